#include "coordinator/search/filtered_probing.h"

#include <gtest/gtest.h>

namespace sivf {
namespace {

constexpr uint32_t kListCount = 10'000;

// An unfiltered search scans 40 lists of 100 rows.
proto::Manifest MakeCalibratedManifest() {
  proto::Manifest manifest;
  manifest.mutable_calibration()->set_probe_count(40);
  manifest.add_models()->set_list_count(kListCount);
  manifest.add_segments()->set_row_count(uint64_t{100} * kListCount);
  return manifest;
}

TEST(FilteredProbingTest, GrowsWithTheRootOfTheShortfall) {
  const FilteredProbing probing(MakeCalibratedManifest(), kListCount);
  EXPECT_EQ(probing.GetInitialProbeCount(std::nullopt), 80);
  EXPECT_EQ(probing.GetNextProbeCount(80, 3000), 80);
  EXPECT_EQ(probing.GetNextProbeCount(80, 2999), 160);
  EXPECT_EQ(probing.GetNextProbeCount(80, 80), 640);
  EXPECT_EQ(probing.GetNextProbeCount(640, 640), 640);
  EXPECT_EQ(probing.GetNextProbeCount(80, 0), 1280);
  EXPECT_EQ(probing.GetNextProbeCount(1280, 0), kListCount);
}

TEST(FilteredProbingTest, ProbesAllListsWithoutCalibration) {
  proto::Manifest manifest = MakeCalibratedManifest();
  manifest.clear_calibration();
  EXPECT_EQ(
      FilteredProbing(manifest, kListCount).GetInitialProbeCount(std::nullopt),
      kListCount);
}

TEST(FilteredProbingTest, SkipsRoundsOnlyIfNoneCanHaveEnoughMatches) {
  const FilteredProbing probing(MakeCalibratedManifest(), kListCount);
  EXPECT_EQ(probing.GetInitialProbeCount(0), kListCount);
  EXPECT_EQ(probing.GetInitialProbeCount(24), kListCount);
  for (uint32_t probe_count = 80; probe_count < kListCount; ++probe_count) {
    ASSERT_GT(probing.GetNextProbeCount(probe_count, 24), probe_count);
  }
  EXPECT_EQ(probing.GetInitialProbeCount(25), 80);
}

Snapshot MakeSnapshot(CollectionId collection_id, LogIndex commit_index) {
  const auto manifest = std::make_shared<proto::Manifest>();
  manifest->set_commit_index(commit_index);
  Snapshot snapshot;
  snapshot.collection_id = collection_id;
  snapshot.manifest = manifest;
  return snapshot;
}

TEST(MatchCountCacheTest, FindsCountOnlyForTheSameSegmentsAndFilter) {
  MatchCountCache cache;
  cache.RecordMatchCount(MakeSnapshot(1, 5), "a", 7);
  EXPECT_EQ(cache.FindMatchCount(MakeSnapshot(1, 5), "a"), 7);
  EXPECT_EQ(cache.FindMatchCount(MakeSnapshot(1, 5), "b"), std::nullopt);
  EXPECT_EQ(cache.FindMatchCount(MakeSnapshot(1, 6), "a"), std::nullopt);
  EXPECT_EQ(cache.FindMatchCount(MakeSnapshot(2, 5), "a"), std::nullopt);
}

TEST(MatchCountCacheTest, DropsEntriesWhenFull) {
  const Snapshot snapshot = MakeSnapshot(1, 5);
  const std::string large_filter(size_t{1} << 20, 'a');
  MatchCountCache cache;
  cache.RecordMatchCount(snapshot, large_filter, 7);
  cache.RecordMatchCount(snapshot, "b", 8);
  EXPECT_EQ(cache.FindMatchCount(snapshot, large_filter), std::nullopt);
  EXPECT_EQ(cache.FindMatchCount(snapshot, "b"), 8);
}

}  // namespace
}  // namespace sivf
