// Sends arbitrary requests and commands to the log. Nodes trust each other, so
// a request may damage the collection, but it must not stop a node.

#include "base/fuzz_support.h"
#include "log/log_methods.h"
#include "node/fuzzed_cluster.h"

namespace sivf {

std::vector<std::string> GenerateFuzzSeeds() { return GenerateRandomSeeds(64); }

void RunFuzzInput(std::string_view input) {
  FuzzedCluster cluster(input);
  MaintainedCollection& maintained = cluster.GetCollection();
  Collection& collection = maintained.GetCollection();
  SimulatedNodes& nodes = maintained.GetNodes();
  const EventLoop& loop = nodes.GetContext(maintained.GetClientIndex()).loop;
  for (size_t count = cluster.GetGenerator().ChooseIndex(8); count > 0;
       --count) {
    proto::Command command;
    cluster.GetGenerator().FillMessage(command);
    // The collection would no longer exist for the following requests.
    if (command.has_drop_collection()) continue;
    nodes
        .RunTask(maintained.GetClientIndex(),
                 collection.Propose(command, loop.GetTime() + 1s))
        .IgnoreError();
  }

  const std::string position = absl::StrFormat(
      "{ epoch: 1 index: %d }", collection.GetLatestSnapshot().index);
  cluster.AddExample<proto::LogAppendRequest>(
      "epoch: 1 leader_node_id: 'n0' batch { previous " + position +
      " entries { epoch: 1 } }");
  cluster.AddExample<proto::LogProposeRequest>(
      "epoch: 1 request_number: 1 entries {}");
  cluster.SendRequests(
      replication::kGetStatus, replication::kVote, replication::kAppend,
      replication::kPropose, replication::kFetch, replication::kReadCheckpoint,
      replication::kReplaceReplica, replication::kForceLeadership);
}

}  // namespace sivf
