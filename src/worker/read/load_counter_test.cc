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

}  // namespace
}  // namespace sivf
