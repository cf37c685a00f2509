// Derives the audited effort levels from the outcomes of audits. Performs no
// I/O and reads no clock. See docs/recall.md.

#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "probing/level_trials.h"
#include "sivf/manifest.pb.h"
#include "sivf/recall.pb.h"

namespace sivf {

// The latest audits of one class of search. Each has tried all levels, so it
// stays valid when the level changes. Not thread-safe.
class ClassAudits {
 public:
  // This many audits confirm a level.
  static constexpr size_t kMinAuditCount = 256;
  static constexpr size_t kMaxAuditCount = 2048;

  struct Verdict {
    friend bool operator==(const Verdict&, const Verdict&) = default;

    EffortLevel level = 0;
    bool is_audited = false;
  };

  explicit ClassAudits(double permitted_miss)
      : permitted_miss_(permitted_miss) {}

  void RecordTrial(const LevelTrial& trial);

  // Returns nullopt if the audits say too little about a class that is searched
  // at `level`. If the latest ones prove a low recall, the queries have
  // changed, so it discards the earlier ones.
  std::optional<Verdict> JudgeLevel(EffortLevel level);

  // Returns whether further audits are unlikely to raise `level`.
  bool IsStable(EffortLevel level) const;

  // Returns whether the latest audits, however few, cast doubt on `level`.
  bool SuggestsLowRecall(EffortLevel level) const;

 private:
  // Returns the fewest latest audits that show a low recall at `level`, with
  // the weights by which they show it. Uncertainty alone shows none.
  std::optional<std::vector<LevelTrial>> FindViolation(EffortLevel level) const;

  // Compares the MissBound of `trials` at `error_count` standard errors.
  bool ExceedsPermittedMiss(std::span<const LevelTrial> trials,
                            EffortLevel level, double error_count) const;

  double permitted_miss_;
  std::vector<LevelTrial> trials_;  // Oldest first.
  // The audits that must still confirm the increase after a violation.
  size_t confirming_audit_count_ = 0;
};

// The audits of one collection. Not thread-safe.
class RecallPolicy {
 public:
  static constexpr size_t kMaxSampleCount = 2000;

  // Takes the latest manifest, and discards the samples that do not apply to
  // it.
  void ObserveManifest(const proto::Manifest& manifest);

  // Ignores a sample that has other conditions, or invalid values.
  void RecordSample(const proto::RecallSample& sample);

  // Evaluates the classes that have new samples or a new calibrated level.
  // `manifest` is the observed one.
  void EvaluateSamples(const proto::Manifest& manifest);

  // Returns the estimate without `collection_id`, or nullopt if it is empty.
  std::optional<proto::RecallEstimate> GetEstimate() const;

  // Returns the audited levels that `manifest` should have, if they differ.
  std::optional<proto::AuditedLevels> ChooseLevels(
      const proto::Manifest& manifest) const;

 private:
  struct ClassState {
    ClassAudits audits;
    bool has_new_samples = false;
    bool is_stable = false;
    // Whether an earlier controller has audited the present level, which then
    // needs no urgent audits. Valid after the first evaluation.
    bool was_audited = true;
    std::optional<ClassAudits::Verdict> verdict;
    // The class's level without audits at the last evaluation. A verdict may
    // only repeat it, so it is void once a calibration has changed that level.
    EffortLevel initial_level = 0;
  };

  struct ServedRecall {
    double recall = 0;
    double weight = 0;
  };

  proto::RecallConditions conditions_;
  double miss_factor_ = 1;
  std::map<uint32_t, ClassState> classes_;   // By SearchClass::GetIndex.
  std::deque<ServedRecall> served_recalls_;  // With `miss_factor_`.
};

}  // namespace sivf
