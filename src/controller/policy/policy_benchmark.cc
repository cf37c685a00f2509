// The cost of each policy on a balanced manifest of 1,000 workers, 4,000 shards
// and 20,000 segments, in which no work is due.

#include <benchmark/benchmark.h>

#include "absl/strings/str_format.h"
#include "controller/policy/compaction_policy.h"
#include "controller/policy/repair_policy.h"
#include "controller/policy/shard_policy.h"
#include "controller/policy/test_manifest.h"
#include "controller/policy/training_policy.h"

namespace sivf {
namespace {

constexpr size_t kWorkerCount = 1000;
constexpr uint32_t kShardCount = 4000;
constexpr uint32_t kListsPerShard = 16;
constexpr int kSegmentsPerShard = 5;

struct LargeCluster {
  LargeCluster() {
    for (size_t i = 0; i < kWorkerCount; ++i) {
      workers.live_node_ids.push_back(absl::StrFormat("worker-%d", i));
    }
    workers.destination_node_ids = workers.live_node_ids;
    manifest.mutable_settings()->set_layout(proto::LAYOUT_LIST_RANGE);
    manifest.mutable_models(0)->set_list_count(kShardCount * kListsPerShard);
    manifest.mutable_models(0)->set_trained_row_count(UINT32_MAX);
    proto::ShardMap& map = *manifest.mutable_shard_map();
    map.set_fingerprint("a");
    map.add_boundaries(0);
    for (const NodeIds& holders :
         PlaceShards(kShardCount, workers.live_node_ids, 2)) {
      const uint32_t list_begin = *map.boundaries().rbegin();
      map.add_boundaries(list_begin + kListsPerShard);
      for (int i = 0; i < kSegmentsPerShard; ++i) {
        proto::SegmentInfo& segment =
            AddTestSegment(manifest, 400'000, holders);
        segment.set_list_begin(list_begin);
        segment.set_list_end(list_begin + kListsPerShard);
      }
    }
  }

  proto::Manifest manifest = MakeTestManifest();
  WorkerAvailability workers;
};

void BenchmarkPolicy(benchmark::State& state, auto plan) {
  const LargeCluster cluster;
  while (state.KeepRunning()) benchmark::DoNotOptimize(plan(cluster));
}

BENCHMARK_CAPTURE(BenchmarkPolicy, Repairs, [](const LargeCluster& cluster) {
  return PlanRepairs(cluster.manifest, cluster.workers, {});
});
BENCHMARK_CAPTURE(BenchmarkPolicy, Rebalancing,
                  [](const LargeCluster& cluster) {
                    return PlanRebalancing(cluster.manifest, cluster.workers);
                  });
BENCHMARK_CAPTURE(BenchmarkPolicy, Merges, [](const LargeCluster& cluster) {
  return PlanMerges(cluster.manifest);
});
BENCHMARK_CAPTURE(BenchmarkPolicy, Shuffle, [](const LargeCluster& cluster) {
  return NeedsShuffle(cluster.manifest, kWorkerCount, 0);
});
BENCHMARK_CAPTURE(BenchmarkPolicy, Training, [](const LargeCluster& cluster) {
  return PlanTrainingJob(cluster.manifest, 0, 0s);
});
BENCHMARK_CAPTURE(BenchmarkPolicy, Fold, [](const LargeCluster& cluster) {
  return SelectFoldInputs(
      cluster.manifest, [](LogIndex) { return 100'000; },
      [](const NodeId&) { return true; });
});
BENCHMARK_CAPTURE(BenchmarkPolicy, Placement, [](const LargeCluster& cluster) {
  return Placement(cluster.manifest, cluster.workers.zones);
});

}  // namespace
}  // namespace sivf

BENCHMARK_MAIN();
