#include <benchmark/benchmark.h>

#include "cluster/cluster_directory.h"
#include "simulation/simulated_cluster.h"

namespace sivf {
namespace {

// One iteration starts five nodes with a ClusterDirectory, runs them for the
// given number of virtual seconds and destroys them.
void SimulateDirectory(benchmark::State& state) {
  uint64_t seed = 0;
  uint64_t event_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    SimulatedCluster cluster(++seed, 5, [](size_t, const NodeContext& context) {
      proto::NodeRegistration registration;
      registration.set_node_id(context.node_id);
      return ClusterDirectory::Start(context, registration);
    });
    cluster.RunFor(std::chrono::seconds(state.range(0)));
    event_count += cluster.GetEventCount();
  }
  state.SetItemsProcessed(static_cast<int64_t>(event_count));
}
BENCHMARK(SimulateDirectory)->Arg(0)->Arg(60);

}  // namespace
}  // namespace sivf

BENCHMARK_MAIN();
