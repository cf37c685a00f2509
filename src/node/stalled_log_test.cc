// Maintenance continues beside a node that responds to pings, but cannot follow
// the collection's log.

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/logging.h"
#include "metadata/manifest.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

constexpr size_t kRowCount = 100;
constexpr Duration kMaxJobDuration = 45s;

// The parameter is the seed.
class StalledLogTest : public testing::TestWithParam<uint64_t> {
 protected:
  StalledLogTest() { SetMinimumSeverity(Severity::kError); }

  void StartCluster(size_t node_count) {
    collection_.emplace(
        MaintainedCollection::Options{.seed = GetParam(),
                                      .node_count = node_count,
                                      .segment_rows = 20,
                                      .controller = {.repair_delay = 3s}});
    CompactNewRows();
  }

  SimulatedNodes& GetNodes() { return collection_->GetNodes(); }

  void CompactNewRows() {
    collection_->UpsertRows(next_id_, kRowCount);
    next_id_ += kRowCount;
    const MonotonicTime start_time = GetNodes().GetTime();
    EXPECT_OK(collection_->Compact());
    EXPECT_LT(GetNodes().GetTime() - start_time, kMaxJobDuration);
  }

  // Restarts the node with a directory at the path of one of its log files.
  void RestartWithUnloadableLog(size_t node_index, CollectionId collection_id) {
    GetNodes().CrashNode(node_index, SimulatedCluster::CrashMode::kProcessKill);
    FileSystem& file_system = GetNodes().GetFileSystem(node_index);
    const Path directory = Path("/data/logs") / std::to_string(collection_id);
    ASSERT_OK_AND_ASSIGN(const auto names,
                         file_system.ListDirectory(directory));
    const auto name = std::ranges::find_if(names, [](const std::string& name) {
      return name.starts_with("log-");
    });
    ASSERT_NE(name, names.end());
    ASSERT_OK(file_system.RemovePath(directory / *name));
    ASSERT_OK(file_system.CreateDirectories(directory / *name));
    GetNodes().StartNode(node_index);
  }

  bool HoldsSegment(size_t node_index) {
    return std::ranges::any_of(
        collection_->GetManifest().segments(), [&](const auto& segment) {
          return IsHolder(segment, GetNodes().GetNodeId(node_index));
        });
  }

  std::optional<MaintainedCollection> collection_;
  RowId next_id_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, StalledLogTest, testing::Range<uint64_t>(1, 4));

TEST_P(StalledLogTest, AvoidsWorkerWithoutOutgoingCallsUntilItCatchesUp) {
  StartCluster(/*node_count=*/6);
  SimulatedNodes& nodes = GetNodes();
  const std::vector<NodeId> replica_ids =
      collection_->GetCollection().GetLog().GetStatus().replica_node_ids;
  size_t worker = 0;
  while (worker == collection_->FindController() ||
         worker == collection_->GetClientIndex() ||
         std::ranges::count(replica_ids, nodes.GetNodeId(worker)) > 0) {
    ++worker;
  }
  nodes.GetNetwork().BlockOutgoingCalls(nodes.GetHostName(worker));
  nodes.RunFor(10s);
  CompactNewRows();
  CompactNewRows();
  EXPECT_TRUE(nodes.RunUntil([&] { return !HoldsSegment(worker); }, 1min));
  collection_->VerifyRows();

  nodes.GetNetwork().UnblockOutgoingCalls(nodes.GetHostName(worker));
  nodes.RunFor(10s);
  CompactNewRows();
  EXPECT_TRUE(HoldsSegment(worker));
}

// The leader still sends it the entries, but it can fetch no file.
TEST_P(StalledLogTest, JobsFinishBesideLogReplicaWithoutOutgoingCalls) {
  StartCluster(/*node_count=*/3);
  SimulatedNodes& nodes = GetNodes();
  const size_t worker = (collection_->GetClientIndex() + 1) % 3;
  nodes.GetNetwork().BlockOutgoingCalls(nodes.GetHostName(worker));
  nodes.RunFor(10s);
  CompactNewRows();
  CompactNewRows();
  collection_->VerifyRows();
}

TEST_P(StalledLogTest, AvoidsWorkerOnlyForTheLogThatItCannotLoad) {
  StartCluster(/*node_count=*/3);
  SimulatedNodes& nodes = GetNodes();
  const size_t client = collection_->GetClientIndex();
  RestartWithUnloadableLog((client + 1) % 3,
                           collection_->GetCollection().GetId());
  CompactNewRows();
  CompactNewRows();
  collection_->VerifyRows();

  proto::CollectionSettings settings;
  settings.set_dimension(MaintainedCollection::kDimension);
  settings.set_replication_factor(3);
  ASSERT_OK(collection_->Call(&Service::CreateCollection, "other", settings));
  ASSERT_OK(nodes.UpsertRows(client, "other",
                             collection_->GenerateRows(0, kRowCount)));
  EXPECT_OK(nodes.Compact(client, "other"));
}

TEST_P(StalledLogTest, ControllerThatCannotLoadALogResigns) {
  StartCluster(/*node_count=*/3);
  RestartWithUnloadableLog(collection_->FindController().value(),
                           collection_->GetCollection().GetId());
  CompactNewRows();
  CompactNewRows();
  collection_->VerifyRows();
}

TEST_P(StalledLogTest, CandidatesThatEachLackAnotherLogTakeTurns) {
  StartCluster(/*node_count=*/3);
  SimulatedNodes& nodes = GetNodes();
  const std::vector<std::string> names = {"first", "second", "third"};
  proto::CollectionSettings settings;
  settings.set_dimension(MaintainedCollection::kDimension);
  for (size_t node = 0; node < names.size(); ++node) {
    ASSERT_OK(
        nodes.Call(node, &Service::CreateCollection, names[node], settings));
    ASSERT_OK(nodes.UpsertRows(node, names[node],
                               collection_->GenerateRows(0, kRowCount)));
  }
  nodes.RunFor(10s);
  for (size_t node = 0; node < names.size(); ++node) {
    const auto& collections =
        nodes.GetNode(node).GetRegistry().GetCollections();
    const auto entry = std::ranges::find(
        collections, names[node],
        [](const auto& entry) { return entry.second->GetName(); });
    RestartWithUnloadableLog(node, entry->first);
    nodes.RunFor(20s);
  }
  nodes.RunFor(1min);
  const size_t controller = collection_->FindController().value();
  const size_t client = (controller + 1) % names.size();
  const auto job_id =
      nodes.Call(client, &Service::StartCompaction, names[controller], false);
  EXPECT_TRUE(nodes.RunUntil(
      [&] { return collection_->FindController() != controller; }, 3min));
  EXPECT_OK(nodes.WaitForJob(client, job_id));
}

TEST_P(StalledLogTest, ControllerStaysIfNoCandidateCanLoadTheLog) {
  StartCluster(/*node_count=*/3);
  const size_t controller = collection_->FindController().value();
  const CollectionId collection_id = collection_->GetCollection().GetId();
  for (const size_t node_index : {0, 1, 2}) {
    RestartWithUnloadableLog(node_index, collection_id);
  }
  GetNodes().RunFor(5s);
  EXPECT_FALSE(GetNodes().RunUntil(
      [&] { return collection_->FindController() != controller; }, 1min));
}

}  // namespace
}  // namespace sivf
