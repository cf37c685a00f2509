#include "worker/read/load_counter.h"

#include <gtest/gtest.h>

#include <array>

#include "base/bytes.h"

namespace sivf {
namespace {

TEST(LoadCounterTest, ChargesTheShardOfTheProbedListUnlessCalibrating) {
  proto::ShardMap shard_map;
  for (const ListId boundary : {0, 8, 16}) shard_map.add_boundaries(boundary);
  proto::ScanQueries request;
  *request.mutable_list_ids() = ViewAsBytes(std::array<ListId, 1>{9});
  request.add_list_counts(1);
  proto::ScanResults results;
  results.add_scanned_row_counts(1000);
  results.add_candidate_counts(10);
  const MonotonicTime start_time;
  LoadCounter counter(start_time);

  counter.RecordScan(shard_map, request, results);
  const proto::ShardLoads loads = counter.TakeLoads(start_time + 1s);
  ASSERT_EQ(loads.shards_size(), 1);
  EXPECT_EQ(loads.shards(0).list_begin(), 8);
  EXPECT_GT(loads.shards(0).core_count(), 0);

  request.set_is_calibration(true);
  counter.RecordScan(shard_map, request, results);
  EXPECT_EQ(counter.TakeLoads(start_time + 2s).shards_size(), 0);

  request.set_is_calibration(false);
  request.set_is_background(true);
  counter.RecordScan(shard_map, request, results);
  EXPECT_EQ(counter.TakeLoads(start_time + 3s).shards_size(), 0);
}

TEST(LoadCounterTest, AveragesTheOverheadsOfEachInterval) {
  proto::ShardMap shard_map;
  for (const ListId boundary : {0, 8}) shard_map.add_boundaries(boundary);
  const MonotonicTime start_time;
  LoadCounter counter(start_time);
  proto::ScanQueries request;
  counter.RecordScan(shard_map, request, {});
  for (const uint32_t overhead_us : {0, 1000, 5000}) {
    request.set_mean_overhead_us(overhead_us);
    counter.RecordScan(shard_map, request, {});
  }
  const proto::ShardLoads loads = counter.TakeLoads(start_time + 2s);
  EXPECT_EQ(loads.scans_per_second(), 1.5);
  EXPECT_EQ(loads.mean_overhead_us(), 2000);

  counter.RecordScan(shard_map, request, {});
  EXPECT_EQ(counter.TakeLoads(start_time + 4s).mean_overhead_us(), 5000);
  EXPECT_EQ(counter.TakeLoads(start_time + 6s).scans_per_second(), 0);
}

}  // namespace
}  // namespace sivf
