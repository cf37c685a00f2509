// See journal/restart-fence.md.

#include "base/logging.h"
#include "node/maintained_collection.h"
#include "node/simulated_files.h"

namespace sivf {
namespace {

constexpr size_t kNodeCount = 5;

// Wipes a node `delay` after the start of a flush, while the controller is
// paused with the confirmations that it has received. Returns whether the node
// became ready before the commit, and the commit names it as a holder.
bool WipeNodeDuringFlush(size_t node_index, Duration delay) {
  MaintainedCollection collection(
      {.node_count = kNodeCount, .segment_rows = 4});
  SimulatedNodes& nodes = collection.GetNodes();
  const size_t controller_index = collection.FindController().value();
  if (node_index == controller_index) return false;
  collection.UpsertRows(0, 20);
  EXPECT_OK(collection.Call(&Service::StartCompaction,
                            MaintainedCollection::kName, false));
  nodes.RunFor(delay);

  nodes.PauseNode(controller_index);
  nodes.RunFor(100ms);  // The node confirms the files that it was asked for.
  nodes.CrashNode(node_index);
  nodes.GetFileSystem(node_index).Wipe();
  nodes.StartNode(node_index);
  const auto get_manifest = [&]() -> const proto::Manifest& {
    return *GetOnlyCollection(nodes, node_index).GetLatestSnapshot().manifest;
  };
  const auto is_ready = [&] {
    return nodes.GetService(node_index).CheckReadiness().ok();
  };
  const auto is_committed = [&] { return get_manifest().segments_size() > 0; };
  if (!nodes.RunUntil(is_ready, 1s) || is_committed()) return false;

  nodes.ResumeNode(controller_index);
  EXPECT_TRUE(nodes.RunUntil(is_committed, 5min));
  const auto files = ReadWorkerFiles(nodes, node_index);
  return std::ranges::any_of(
      get_manifest().segments(), [&](const proto::SegmentInfo& segment) {
        if (!IsHolder(segment, nodes.GetNodeId(node_index))) return false;
        EXPECT_TRUE(files.contains(GetFileKey(segment.file()).GetFileName()))
            << "n" << node_index << " was wiped after " << delay / 1ms
            << " ms, and lacks the file that the commit assigns to it";
        return true;
      });
}

TEST(RestartFenceSimulationTest, CommitCountsNoFileThatAReadyNodeHasLost) {
  SetMinimumSeverity(Severity::kError);
  size_t checked_count = 0;
  for (size_t node_index = 0; node_index < kNodeCount; ++node_index) {
    for (Duration delay = 0ms; delay < 300ms && !HasFailure(); delay += 3ms) {
      checked_count += WipeNodeDuringFlush(node_index, delay) ? 1 : 0;
    }
  }
  EXPECT_GT(checked_count, 0);
}

// Replaces a node that is no log replica. Its former process still runs, and
// the controller loses the store before it learns the new address. Returns
// whether a later commit names the node as a holder.
bool ReplaceNodeBeforeFlush(uint64_t seed) {
  MaintainedCollection collection(
      {.seed = seed, .node_count = kNodeCount, .segment_rows = 4});
  SimulatedNodes& nodes = collection.GetNodes();
  const size_t controller_index = collection.FindController().value();
  const std::vector<NodeId> replica_ids =
      collection.GetCollection().GetLog().GetStatus().replica_node_ids;
  size_t old_index = 0;
  while (old_index < kNodeCount &&
         (old_index == controller_index ||
          old_index == collection.GetClientIndex() ||
          std::ranges::count(replica_ids, nodes.GetNodeId(old_index)) > 0)) {
    ++old_index;
  }
  if (old_index == kNodeCount) return false;
  const NodeId node_id = nodes.GetNodeId(old_index);
  collection.UpsertRows(0, 40);

  nodes.GetStore().SetReachable(nodes.GetHostName(old_index), false);
  const size_t new_index = nodes.AddMachine(node_id);
  nodes.StartNode(new_index);
  nodes.RunFor(2300ms);
  nodes.GetStore().SetReachable(nodes.GetHostName(controller_index), false);
  EXPECT_TRUE(nodes.WaitUntilReady());
  EXPECT_OK(collection.Call(&Service::StartCompaction,
                            MaintainedCollection::kName, false));
  EXPECT_TRUE(collection.WaitForManifest(
      [](const proto::Manifest& manifest) {
        return manifest.segments_size() > 0;
      },
      5min));

  const auto files = ReadWorkerFiles(nodes, new_index);
  return std::ranges::count_if(collection.GetManifest().segments(),
                               [&](const proto::SegmentInfo& segment) {
                                 if (!IsHolder(segment, node_id)) return false;
                                 EXPECT_TRUE(files.contains(
                                     GetFileKey(segment.file()).GetFileName()))
                                     << "seed " << seed;
                                 return true;
                               }) > 0;
}

TEST(RestartFenceSimulationTest, CommitCountsNoFileOfAReplacedProcess) {
  SetMinimumSeverity(Severity::kError);
  size_t checked_count = 0;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    checked_count += ReplaceNodeBeforeFlush(seed) ? 1 : 0;
  }
  EXPECT_GT(checked_count, 0);
}

}  // namespace
}  // namespace sivf
