#include "controller/policy/recall_policy.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <vector>

#include "base/test_support.h"
#include "controller/policy/test_manifest.h"
#include "metadata/probe_inputs.h"
#include "metadata/recall_methods.h"

namespace sivf {
namespace {

constexpr EffortLevel kCalibratedLevel = 8;
constexpr double kPermittedMiss = 0.05;

// The mean miss of searches with k = 1.
struct Traffic {
  double GetMiss(EffortLevel level) const {
    if (level == kExactLevel) return 0;
    const double halving_count =
        (static_cast<double>(level) - kCalibratedLevel) / 6;
    return std::min(1.0, code_loss + (list_miss * std::exp2(-halving_count)));
  }

  double list_miss = 0;  // At kCalibratedLevel.
  double code_loss = 0;
};

// A policy whose choices are applied to its manifest at once.
class AuditedCollection {
 public:
  explicit AuditedCollection(uint64_t seed = 1) : random_(seed) {
    manifest.mutable_calibration()->mutable_stored_row_levels()->Resize(
        kBucketKs.size(), kCalibratedLevel);
    policy.ObserveManifest(manifest);
  }

  proto::RecallSample DrawSample(Traffic traffic, SearchClass search_class) {
    const double draw = std::uniform_real_distribution<>()(random_);
    proto::RecallSample sample;
    *sample.mutable_conditions() = GetRecallConditions(manifest);
    sample.set_class_index(search_class.GetIndex());
    sample.set_query_count(1);
    for (const EffortLevel level : kTrialLevels) {
      sample.add_misses(draw < traffic.GetMiss(level) ? 1 : 0);
    }
    sample.set_recall(draw < traffic.GetMiss(GetLevel(search_class)) ? 0 : 1);
    sample.set_miss_factor(GetEffortLevels(manifest).ComputeMissFactor());
    return sample;
  }

  // Evaluates after every 20 audits, as at ten queries per second.
  void RunAudits(size_t count, Traffic traffic, SearchClass search_class = {}) {
    for (size_t i = 1; i <= count; ++i) {
      policy.RecordSample(DrawSample(traffic, search_class));
      if (i % 20 != 0) continue;
      policy.EvaluateSamples(manifest);
      if (const auto levels = policy.ChooseLevels(manifest)) {
        *manifest.mutable_audited_levels() = *levels;
        ++change_count;
      }
      policy.ObserveManifest(manifest);
    }
  }

  EffortLevel GetLevel(SearchClass search_class = {}) const {
    return GetEffortLevels(manifest).GetLevel(search_class);
  }

  bool IsAudited() const { return GetEffortLevels(manifest).IsAudited({}); }

  proto::Manifest manifest = MakeTestManifest();
  RecallPolicy policy;
  size_t change_count = 0;

 private:
  std::mt19937_64 random_;
};

TEST(RecallPolicyTest, ConfirmsASufficientLevelWithOneChange) {
  AuditedCollection collection;
  collection.RunAudits(240, {0.01});
  EXPECT_FALSE(collection.IsAudited());
  collection.RunAudits(5000, {0.01});
  EXPECT_TRUE(collection.IsAudited());
  EXPECT_EQ(collection.GetLevel(), kCalibratedLevel);
  EXPECT_EQ(collection.change_count, 1);
}

TEST(RecallPolicyTest, RestoresTheRecallWithinAMinuteOfAuditsAfterAnyHistory) {
  std::vector<double> misses;
  for (const double list_miss : {0.1, 0.25, 0.6}) {
    for (const size_t earlier_count : {0, 3000}) {
      for (uint64_t seed = 0; seed < 20; ++seed) {
        AuditedCollection collection(seed);
        collection.RunAudits(earlier_count, {0.01});
        collection.RunAudits(500, {list_miss});
        misses.push_back(Traffic{list_miss}.GetMiss(collection.GetLevel()));
      }
    }
  }
  // A bound at two standard errors is wrong in one of 44 cases, and then
  // slightly.
  EXPECT_LE(std::ranges::count_if(
                misses, [](double miss) { return miss > kPermittedMiss; }),
            misses.size() / 44);
  EXPECT_LT(std::ranges::max(misses), 1.2 * kPermittedMiss);
}

TEST(RecallPolicyTest, CorrectsATooSmallIncreaseWithoutASecondProof) {
  const auto record_trials = [](ClassAudits& audits, size_t count,
                                EffortLevel needed_level) {
    LevelTrial trial;
    for (size_t i = 0; kTrialLevels[i] < needed_level; ++i) trial.misses[i] = 1;
    for (size_t i = 0; i < count; ++i) audits.RecordTrial(trial);
  };
  ClassAudits audits(kPermittedMiss);
  record_trials(audits, 8, 22);
  const EffortLevel level = audits.JudgeLevel(kCalibratedLevel).value().level;
  ASSERT_LE(level, 22);
  record_trials(audits, 10, 0);
  EXPECT_EQ(audits.JudgeLevel(level), std::nullopt);
  record_trials(audits, 2, 48);
  EXPECT_GT(audits.JudgeLevel(level).value().level, 40);

  // Without an earlier proof, the same misses may be chance.
  ClassAudits other_audits(kPermittedMiss);
  record_trials(other_audits, 18, 0);
  record_trials(other_audits, 2, 48);
  EXPECT_EQ(other_audits.JudgeLevel(level), std::nullopt);
}

// Audits of searches with k = 50, whose misses vary widely.
class WeightedAudits {
 public:
  explicit WeightedAudits(uint64_t seed) : random_(seed) {}

  // Each audit stands for `weight` searches. Evaluates after every fourth.
  void RunAudits(size_t count, double weight, Traffic traffic) {
    for (size_t i = 1; i <= count; ++i) {
      const double factor = std::gamma_distribution<>(0.4, 2.5)(random_);
      LevelTrial trial{.weight = weight};
      std::ranges::transform(
          kTrialLevels, trial.misses.begin(), [&](EffortLevel trial_level) {
            return std::min(1.0, factor * traffic.GetMiss(trial_level));
          });
      audits_.RecordTrial(trial);
      if (i % 4 != 0) continue;
      if (const auto verdict = audits_.JudgeLevel(level)) {
        level = std::max(kCalibratedLevel, verdict->level);
      }
      max_level = std::max(max_level, level);
    }
  }

  EffortLevel level = kCalibratedLevel;
  EffortLevel max_level = kCalibratedLevel;

 private:
  ClassAudits audits_{kPermittedMiss};
  std::mt19937_64 random_;
};

TEST(RecallPolicyTest, FewAuditsOfAnOverloadedNodeDoNotRaiseASufficientLevel) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    WeightedAudits audits(seed);
    audits.RunAudits(352, 8, {0.03});
    audits.RunAudits(64, 3000, {0.03});
    EXPECT_LE(audits.max_level, kCalibratedLevel + 2) << "seed=" << seed;
  }
}

TEST(RecallPolicyTest, UncertaintyDoesNotRaiseALevelJustAboveTheTarget) {
  constexpr Traffic kTraffic{0.042};
  constexpr uint64_t kSeedCount = 20;
  size_t raised_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    WeightedAudits audits(seed);
    for (int burst = 0; burst < 5; ++burst) {
      audits.RunAudits(400, 8, kTraffic);
      audits.RunAudits(16, seed % 2 == 0 ? 8 : 3000, kTraffic);
    }
    raised_count += audits.max_level > kCalibratedLevel ? 1 : 0;
  }
  EXPECT_LE(raised_count, kSeedCount / 10);
}

TEST(RecallPolicyTest, CorrectsARecallJustBelowTheTarget) {
  constexpr Traffic kTraffic{0.054};
  for (uint64_t seed = 0; seed < 5; ++seed) {
    WeightedAudits audits(seed);
    audits.RunAudits(ClassAudits::kMaxAuditCount, 8, kTraffic);
    EXPECT_LE(kTraffic.GetMiss(audits.level), kPermittedMiss)
        << "seed=" << seed;
  }
}

TEST(RecallPolicyTest, FirstAuditsOfKOneCorrectADeficitThatTheyCannotProve) {
  constexpr Traffic kTraffic{0.06};
  constexpr uint64_t kSeedCount = 40;
  size_t uncorrected_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    AuditedCollection collection(seed);
    collection.RunAudits(500, kTraffic);
    uncorrected_count += collection.GetLevel() == kCalibratedLevel ? 1 : 0;
  }
  EXPECT_LE(uncorrected_count, kSeedCount / 20);
}

TEST(RecallPolicyTest, AuditsBeforeACalibrationDoNotUndoIt) {
  AuditedCollection collection;
  const proto::Calibration calibration = collection.manifest.calibration();
  collection.manifest.clear_calibration();
  collection.RunAudits(300, {0.01});
  ASSERT_TRUE(collection.IsAudited());
  ASSERT_EQ(collection.GetLevel(), kAllListsLevel);

  *collection.manifest.mutable_calibration() = calibration;
  EXPECT_FALSE(collection.policy.ChooseLevels(collection.manifest).has_value());
  collection.RunAudits(20, {0.01});
  EXPECT_EQ(collection.GetLevel(), kCalibratedLevel);
}

TEST(RecallPolicyTest, AuditsOfAnOverloadedNodeRestoreALowRecall) {
  for (const double list_miss : {0.08, 0.15, 0.4}) {
    for (uint64_t seed = 0; seed < 20; ++seed) {
      WeightedAudits audits(seed);
      audits.RunAudits(1000, 8, {0.01});
      audits.RunAudits(2 * ClassAudits::kMinAuditCount, 3000, {list_miss});
      EXPECT_LE(Traffic{list_miss}.GetMiss(audits.level), kPermittedMiss)
          << "list_miss=" << list_miss << ", seed=" << seed;
    }
  }
}

TEST(RecallPolicyTest, KeepsTheMeanMissBelowButNearThePermittedOne) {
  constexpr size_t kPollCount = 1000;
  for (const Traffic traffic : {Traffic{0.045}, {0.2}, {0.7}}) {
    SCOPED_TRACE(traffic.list_miss);
    AuditedCollection collection;
    double miss_sum = 0;
    for (size_t poll = 0; poll < kPollCount; ++poll) {
      miss_sum += traffic.GetMiss(collection.GetLevel());
      collection.RunAudits(20, traffic);
    }
    EXPECT_LE(miss_sum / kPollCount, kPermittedMiss);
    EXPECT_GT(traffic.GetMiss(collection.GetLevel()), kPermittedMiss / 3);
  }
}

TEST(RecallPolicyTest, NewModelDiscardsTheAuditsOfTheFormerOne) {
  AuditedCollection collection;
  collection.RunAudits(300, {0.01});
  ASSERT_TRUE(collection.IsAudited());
  const proto::RecallSample former_sample = collection.DrawSample({}, {});
  collection.manifest.set_current_fingerprint("other");
  collection.policy.ObserveManifest(collection.manifest);
  collection.policy.RecordSample(former_sample);
  EXPECT_EQ(collection.policy.GetEstimate(), std::nullopt);
  EXPECT_FALSE(collection.IsAudited());
}

TEST(RecallPolicyTest, LowersTheLevelWhenItsCauseEndsButNotBelowCalibration) {
  AuditedCollection collection;
  collection.RunAudits(3000, {0.4});
  EXPECT_GT(Traffic{0.4}.GetMiss(collection.GetLevel()), kPermittedMiss / 3);
  collection.RunAudits(3000, {0});
  EXPECT_EQ(collection.GetLevel(), kCalibratedLevel);
}

TEST(RecallPolicyTest, ChoosesExactSearchOnlyWhileTheCodesLoseTooMuch) {
  AuditedCollection collection;
  collection.RunAudits(3000, {.code_loss = 0.2});
  EXPECT_EQ(collection.GetLevel(), kExactLevel);
  collection.RunAudits(3000, {.code_loss = 0.005});
  EXPECT_EQ(collection.GetLevel(), kCalibratedLevel);
}

TEST(RecallPolicyTest, RareClassIsRaisedAloneBesideAFrequentOne) {
  constexpr SearchClass kRare{.bucket = 2, .has_filter = true};
  AuditedCollection collection;
  collection.RunAudits(2000, {0});
  collection.RunAudits(60, {0.8}, kRare);
  EXPECT_GT(collection.GetLevel(kRare), 20);
  EXPECT_EQ(collection.GetLevel(), kCalibratedLevel);
  EXPECT_THAT(collection.policy.GetEstimate().value().stable_class_indexes(),
              testing::ElementsAre(0));
}

TEST(RecallPolicyTest, NewControllerTrustsAnAuditedLevelUntilItIsRaised) {
  AuditedCollection collection;
  const auto is_stable = [&] {
    return !collection.policy.GetEstimate()
                .value()
                .stable_class_indexes()
                .empty();
  };
  collection.RunAudits(400, {});
  EXPECT_TRUE(collection.IsAudited());
  EXPECT_FALSE(is_stable());

  collection.policy = {};
  collection.policy.ObserveManifest(collection.manifest);
  collection.RunAudits(20, {});
  EXPECT_TRUE(is_stable());
  collection.RunAudits(20, {0.8});
  EXPECT_GT(collection.GetLevel(), kCalibratedLevel);
  collection.RunAudits(300, {});
  EXPECT_FALSE(is_stable());
}

TEST(RecallPolicyTest, IgnoresInvalidSamplesAndThoseOfOtherConditions) {
  AuditedCollection collection;
  std::vector samples(5, collection.DrawSample({}, {}));
  samples[0].set_recall(NAN);
  samples[1].set_query_count(0);
  samples[2].set_class_index(SearchClass::kCount);
  samples[3].add_misses(0);
  samples[4].mutable_conditions()->set_target_recall(0.9);
  for (const proto::RecallSample& sample : samples) {
    collection.policy.RecordSample(sample);
  }
  EXPECT_EQ(collection.policy.GetEstimate(), std::nullopt);
}

TEST(RecallPolicyTest, WeighsEachSampleByItsQueries) {
  AuditedCollection collection;
  proto::RecallSample sample = collection.DrawSample({}, {});
  collection.policy.RecordSample(sample);
  sample.set_recall(0);
  sample.set_query_count(3);
  collection.policy.RecordSample(sample);
  EXPECT_EQ(collection.policy.GetEstimate().value().mean_recall(), 0.25);
}

}  // namespace
}  // namespace sivf
