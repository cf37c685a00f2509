#include "controller/policy/compaction_policy.h"

#include <algorithm>
#include <cmath>
#include <random>

#include "base/test_support.h"
#include "controller/policy/test_manifest.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

Segments SelectMergeInputs(const proto::Manifest& manifest,
                           uint64_t merge_factor = kMergeFactor) {
  const std::vector<Segments> merges = PlanMerges(manifest, merge_factor);
  return merges.empty() ? Segments() : merges.front();
}

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;
using ::testing::UnorderedElementsAre;

// Replaces `inputs` as a worker would: by equal segments without deleted rows.
void RewriteSegments(const Segments& inputs, proto::Manifest& manifest) {
  const std::vector<SegmentId> input_ids = GetSegmentIds(inputs);
  auto& segments = *manifest.mutable_segments();
  segments.erase(std::remove_if(segments.begin(), segments.end(),
                                [&](const proto::SegmentInfo& segment) {
                                  return std::ranges::count(
                                      input_ids, segment.segment_id());
                                }),
                 segments.end());
  const uint64_t row_count = CountUnmarkedRows(inputs);
  const uint64_t limit = manifest.settings().segment_rows();
  const uint64_t output_count = (row_count + limit - 1) / limit;
  for (uint64_t i = 0; i < output_count; ++i) {
    AddTestSegment(manifest, (row_count + i) / output_count);
  }
}

std::vector<Segments> PlanFullCompaction(const proto::Manifest& manifest) {
  return sivf::PlanFullCompaction(GetSegments(manifest),
                                  manifest.settings().segment_rows());
}

TEST(MergePolicyTest, RewritesAFullSegmentOfALegacyFormat) {
  proto::Manifest manifest = MakeTestManifest();
  AddTestSegment(manifest, 500'000);
  AddTestSegment(manifest, 500'000).clear_has_current_format();
  EXPECT_THAT(GetSegmentIds(SelectMergeInputs(manifest)), ElementsAre(2));
  ASSERT_THAT(PlanFullCompaction(manifest), SizeIs(1));
  EXPECT_THAT(GetSegmentIds(PlanFullCompaction(manifest)[0]), ElementsAre(2));
  EXPECT_THAT(SelectReclaimableSegments(manifest), IsEmpty());
  manifest.mutable_settings()->set_auto_compaction(false);
  EXPECT_THAT(PlanMerges(manifest), IsEmpty());
}

TEST(FlushPolicyTest, FlushesByStoredRowsBytesOrAge) {
  proto::Manifest manifest = MakeTestManifest();
  EXPECT_FALSE(ShouldFlush(manifest, {29'999, 29'999, 29s}));
  EXPECT_TRUE(ShouldFlush(manifest, {0, 30'000, 0s}));
  EXPECT_TRUE(ShouldFlush(manifest, {1, 1, 30s}));
  proto::Manifest sharded = manifest;
  sharded.mutable_shard_map()->mutable_boundaries()->Resize(161, 0);
  EXPECT_FALSE(ShouldFlush(sharded, {79'999, 79'999, 59s}));
  EXPECT_TRUE(ShouldFlush(sharded, {1, 1, 60s}));
  EXPECT_FALSE(ShouldFlush(manifest, {0, 1, 1h}));
  manifest.mutable_settings()->set_dimension(4096);
  EXPECT_TRUE(ShouldFlush(manifest, {4096, 4096, 0s}));
}

TEST(FlushPolicyTest, AgeLimitGrowsWithTheShardCount) {
  proto::Manifest manifest = MakeTestManifest();
  manifest.mutable_shard_map()->mutable_boundaries()->Resize(1600, 0);
  EXPECT_FALSE(ShouldFlush(manifest, {79'999, 79'999, 399s}));
  EXPECT_TRUE(ShouldFlush(manifest, {1, 1, 400s}));
  EXPECT_TRUE(ShouldFlush(manifest, {80'000, 80'000, 10s}));
}

TEST(FlushPolicyTest, RequiresAModelAutomaticCompactionAndAnUnlockedTail) {
  std::vector<proto::Manifest> manifests(3, MakeTestManifest());
  manifests[0].clear_current_fingerprint();
  manifests[1].mutable_settings()->set_auto_compaction(false);
  manifests[2].add_transactions()->set_locks_tail(true);
  for (const proto::Manifest& manifest : manifests) {
    EXPECT_FALSE(ShouldFlush(manifest, {50'000, 50'000, 1h}));
  }
}

TEST(MergePolicyTest, MergesFourUnlockedSimilarSegmentsOfOneFingerprint) {
  proto::Manifest manifest = MakeTestManifest();
  for (int i = 0; i < 4; ++i) AddTestSegment(manifest, 30'000);
  manifest.add_transactions()->add_segment_ids(1);
  AddTestSegment(manifest, 200'000);
  AddTestSegment(manifest, 30'000).set_fingerprint("b");
  EXPECT_THAT(SelectMergeInputs(manifest), IsEmpty());
  AddTestSegment(manifest, 30'000);
  EXPECT_THAT(GetSegmentIds(SelectMergeInputs(manifest)),
              UnorderedElementsAre(2, 3, 4, 7));
  manifest.mutable_settings()->set_auto_compaction(false);
  EXPECT_THAT(SelectMergeInputs(manifest), IsEmpty());
}

TEST(MergePolicyTest, RewritesASegmentOnceAQuarterIsDeleted) {
  proto::Manifest manifest = MakeTestManifest();
  AddTestSegment(manifest, 400'000).set_deleted_row_count(99'999);
  AddTestSegment(manifest, 400'000).set_deleted_row_count(100'000);
  EXPECT_THAT(GetSegmentIds(SelectMergeInputs(manifest)), ElementsAre(2));
}

size_t CountSmallSegments(const proto::Manifest& manifest) {
  return std::ranges::count_if(manifest.segments(), [](const auto& segment) {
    return segment.row_count() <= 250'000;
  });
}

struct MergeCost {
  double write_amplification = 0;  // Rows written per flushed row.
  size_t max_small_segment_count = 0;
};

// Flushes 2,000 segments of `flush_row_count` rows, give or take 20%.
MergeCost SimulateFlushes(uint64_t flush_row_count, uint64_t merge_factor) {
  proto::Manifest manifest = MakeTestManifest();
  std::mt19937 random(1);
  uint64_t merged_row_count = 0;
  MergeCost cost;
  for (int flush = 0; flush < 2000; ++flush) {
    AddTestSegment(manifest, flush_row_count * (80 + random() % 41) / 100);
    cost.max_small_segment_count = std::max<size_t>(
        cost.max_small_segment_count, CountSmallSegments(manifest));
    for (Segments inputs;
         !(inputs = SelectMergeInputs(manifest, merge_factor)).empty();) {
      EXPECT_LE(CountUnmarkedRows(inputs), 500'000);
      merged_row_count += CountUnmarkedRows(inputs);
      RewriteSegments(inputs, manifest);
    }
  }
  cost.write_amplification =
      1 + static_cast<double>(merged_row_count) / CountUnmarkedRows(manifest);
  return cost;
}

TEST(MergePolicyTest, BoundsSegmentCountAndWriteAmplification) {
  for (const uint64_t flush_row_count : {1000, 4000, 30'000}) {
    const MergeCost cost = SimulateFlushes(flush_row_count, kMergeFactor);
    const double tier_count =
        std::log(500'000.0 / flush_row_count) / std::log(kMergeFactor);
    EXPECT_LE(cost.write_amplification, 2 + tier_count) << flush_row_count;
    EXPECT_LE(cost.max_small_segment_count, (kMergeFactor + 1) * tier_count + 1)
        << flush_row_count;
  }
}

proto::Manifest MakeOneShardManifest() {
  proto::Manifest manifest = MakeTestManifest();
  manifest.mutable_shard_map()->set_fingerprint("a");
  manifest.mutable_shard_map()->add_boundaries(0);
  manifest.mutable_shard_map()->add_boundaries(1);
  return manifest;
}

bool IsLiveNode(const NodeId& node_id) { return node_id != "absent"; }

TEST(FlushPolicyTest, AbsorbsTheSmallestUnlockedSegmentsWithLiveHolders) {
  proto::Manifest manifest = MakeOneShardManifest();
  for (const uint64_t row_count : {2900, 2000, 500, 10}) {
    AddTestSegment(manifest, row_count);
  }
  manifest.add_transactions()->add_segment_ids(4);
  EXPECT_THAT(SelectAbsorbedSegments(manifest, 500, IsLiveNode),
              ElementsAre(3, 2));
  manifest.mutable_segments(1)->set_node_ids(0, "absent");
  EXPECT_THAT(SelectAbsorbedSegments(manifest, 500, IsLiveNode),
              ElementsAre(3));
}

TEST(FlushPolicyTest, BacklogsAndBulkLoadsAreNotRoutine) {
  const proto::Manifest manifest = MakeTestManifest();
  EXPECT_TRUE(IsRoutineFlush(manifest, {30'000, 30'000, 3s}));
  EXPECT_FALSE(IsRoutineFlush(manifest, {30'000, 30'000, 1s}));
  EXPECT_FALSE(IsRoutineFlush(manifest, {2'000'000, 2'000'000, 1h}));
}

TEST(MergePolicyTest, KeepsFewSmallSegmentsInAShardAtBoundedCost) {
  for (const uint64_t flush_row_count : {500, 2000}) {
    proto::Manifest manifest = MakeOneShardManifest();
    uint64_t written_row_count = 0;
    const auto rewrite = [&](const Segments& inputs) {
      written_row_count += CountUnmarkedRows(inputs);
      RewriteSegments(inputs, manifest);
    };
    for (int flush = 0; flush < 2000; ++flush) {
      Segments inputs;
      for (const SegmentId id :
           SelectAbsorbedSegments(manifest, flush_row_count, IsLiveNode)) {
        inputs.push_back(*FindSegment(manifest, id));
      }
      inputs.push_back(AddTestSegment(manifest, flush_row_count));
      for (; !inputs.empty(); inputs = SelectMergeInputs(manifest)) {
        rewrite(inputs);
      }
      ASSERT_LE(CountSmallSegments(manifest), kMaxSmallSegmentsPerShard);
    }
    EXPECT_LE(written_row_count, 12 * CountUnmarkedRows(manifest));
  }
}

TEST(FullCompactionTest, MergesPartialSegmentsAndKeepsFullOnes) {
  proto::Manifest manifest = MakeTestManifest(1000);
  AddTestSegment(manifest, 1000);
  for (int i = 0; i < 10; ++i) AddTestSegment(manifest, 600);
  for (const Segments& group : PlanFullCompaction(manifest)) {
    RewriteSegments(group, manifest);
  }
  // Each three inputs fill two outputs to 90%, and one input remains.
  EXPECT_EQ(manifest.segments_size(), 1 + 6 + 1);
  EXPECT_EQ(manifest.segments(0).segment_id(), 1);
}

TEST(FullCompactionTest, FillsOutputsCompletelyFromSmallSegments) {
  proto::Manifest manifest = MakeTestManifest(100'000);
  for (int i = 0; i < 300; ++i) AddTestSegment(manifest, 1000);
  EXPECT_THAT(PlanFullCompaction(manifest),
              ElementsAre(SizeIs(100), SizeIs(100), SizeIs(100)));
}

TEST(FullCompactionTest, AddsARemainderToASegmentWithSpareCapacity) {
  proto::Manifest manifest = MakeTestManifest(1000);
  for (const uint64_t row_count : {1000, 950, 30}) {
    AddTestSegment(manifest, row_count);
  }
  const std::vector<Segments> plan = PlanFullCompaction(manifest);
  ASSERT_EQ(plan.size(), 1);
  EXPECT_THAT(GetSegmentIds(plan[0]), ElementsAre(2, 3));
}

TEST(FullCompactionTest, NeverMergesAcrossFingerprints) {
  proto::Manifest manifest = MakeTestManifest(1000);
  AddTestSegment(manifest, 10);
  AddTestSegment(manifest, 10).set_fingerprint("b");
  EXPECT_THAT(PlanFullCompaction(manifest), IsEmpty());
}

TEST(FullCompactionTest, DropsAllDeletedRowsAndThenHasNothingToDo) {
  for (uint32_t seed = 0; seed < 3000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    proto::Manifest manifest = MakeTestManifest(1000);
    for (uint32_t i = random() % 20; i > 0; --i) {
      auto& segment = AddTestSegment(manifest, 1 + random() % 1000);
      if (random() % 3 != 0) continue;
      segment.set_deleted_row_count(
          std::min<uint64_t>(segment.row_count(), random() % 500));
    }
    const uint64_t row_count = CountUnmarkedRows(manifest);
    for (const Segments& group : PlanFullCompaction(manifest)) {
      RewriteSegments(group, manifest);
    }
    EXPECT_EQ(CountUnmarkedRows(manifest), row_count);
    EXPECT_LE(manifest.segments_size(), row_count / 900 + 1);
    for (const proto::SegmentInfo& segment : manifest.segments()) {
      EXPECT_EQ(segment.deleted_row_count(), 0);
    }
    ASSERT_THAT(PlanFullCompaction(manifest), IsEmpty());
  }
}

TEST(FoldPolicyTest, FoldsOldUnlockedSegmentsWhoseHoldersAreLive) {
  proto::Manifest manifest = MakeTestManifest();
  for (const LogIndex base_index : {0, 175'000, 175'001}) {
    AddTestSegment(manifest, 500'000).set_base_index(base_index);
  }
  AddTestSegment(manifest, 500'000, {"n0", "absent"});
  manifest.add_transactions()->add_segment_ids(
      AddTestSegment(manifest, 500'000).segment_id());
  // Each index holds one change.
  const auto select_at = [&](LogIndex last_index) {
    return GetSegmentIds(SelectFoldInputs(
        manifest, [&](LogIndex index) { return last_index - index; },
        IsLiveNode));
  };
  EXPECT_THAT(select_at(199'999), IsEmpty());
  EXPECT_THAT(select_at(200'000), ElementsAre(1, 2));
}

TEST(SegmentLimitTest, MergesNoSegmentsThatWorkersWouldSplitAgain) {
  proto::Manifest manifest = MakeTestManifest(/*segment_rows=*/100'000'000);
  manifest.mutable_settings()->set_dimension(768);
  // 697,234 rows of this dimension fill 2 GiB.
  for (int i = 0; i < 100; ++i) AddTestSegment(manifest, 690'000);
  EXPECT_TRUE(PlanMerges(manifest).empty());
}

}  // namespace
}  // namespace sivf
