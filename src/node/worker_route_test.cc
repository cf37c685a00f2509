// Jobs finish although the controller or all peers have no link to a worker.

#include "base/logging.h"
#include "controller/policy/placement.h"
#include "metadata/manifest.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

constexpr const char* kName = MaintainedCollection::kName;

// The parameter is the seed.
class WorkerRouteTest : public testing::TestWithParam<uint64_t> {
 protected:
  WorkerRouteTest() { SetMinimumSeverity(Severity::kError); }

  absl::Status CommitAndAwaitImport(const std::string& job_id) {
    SIVF_RETURN_IF_ERROR(collection_.Call(&Service::CommitImport, job_id,
                                          ImportOptions{.part_count = 1}));
    collection_.ExpectRows(rows_);
    return collection_.WaitForJob(job_id);
  }

  MaintainedCollection collection_{{.seed = GetParam(), .node_count = 3}};
  SimulatedNodes& nodes_ = collection_.GetNodes();
  const size_t controller_ = collection_.FindController().value();
  const size_t worker_ = (controller_ + 2) % 3;
  const RowBatch rows_ = collection_.GenerateRows(0, 50);
};

INSTANTIATE_TEST_SUITE_P(Seeds, WorkerRouteTest,
                         testing::Range<uint64_t>(1, 5));

TEST_P(WorkerRouteTest, ImportsAPartWithoutALinkToItsHolder) {
  ASSERT_OK_AND_ASSIGN(const std::string job_id,
                       collection_.UploadParts(worker_, {rows_}));
  nodes_.CutLink(controller_, worker_);
  nodes_.RunFor(10s);
  ASSERT_OK(CommitAndAwaitImport(job_id));
  collection_.VerifyRows();
}

// The first tasks take the link before the controller knows that it is cut.
TEST_P(WorkerRouteTest, CompactsOntoAllWorkersWithoutALinkToOne) {
  ASSERT_OK(collection_.Call(&Service::UpdateCollection, kName,
                             SettingsUpdate{.replication_factor = 3}));
  collection_.UpsertRows(rows_);
  nodes_.CutLink(controller_, worker_);
  const MonotonicTime start_time = nodes_.GetTime();
  ASSERT_OK(collection_.Compact());
  EXPECT_LT(nodes_.GetTime() - start_time, 30s);
  collection_.VerifyRows();
}

TEST_P(WorkerRouteTest, NodeThatReceivesNoCallsStoresPartsOnAnother) {
  // The next test blocks the log's leader.
  const NodeId leader_id =
      collection_.GetCollection().GetLog().GetStatus().replica_node_ids[0];
  const size_t blocked = nodes_.GetNodeId(worker_) == leader_id
                             ? collection_.GetClientIndex()
                             : worker_;
  collection_.SetClientIndex(controller_);
  // As behind a firewall, its own calls still succeed.
  nodes_.GetNetwork().BlockIncomingCalls(nodes_.GetHostName(blocked));
  nodes_.RunFor(20s);
  ASSERT_OK_AND_ASSIGN(const std::string job_id,
                       collection_.UploadParts(blocked, {rows_}));
  ASSERT_OK(CommitAndAwaitImport(job_id));
  collection_.VerifyRows();
}

TEST_P(WorkerRouteTest, LogLeaderThatReceivesNoCallsIsSucceeded) {
  const auto get_leader_id = [&] {
    return collection_.GetCollection().GetLog().GetStatus().replica_node_ids[0];
  };
  const NodeId leader_id = get_leader_id();
  const size_t blocked = std::stoul(leader_id.substr(1));
  collection_.SetClientIndex((blocked + 1) % nodes_.GetNodeCount());
  nodes_.GetNetwork().BlockIncomingCalls(nodes_.GetHostName(blocked));
  ASSERT_TRUE(
      nodes_.RunUntil([&] { return get_leader_id() != leader_id; }, 10s));
  collection_.UpsertRows(0, 10);
  EXPECT_FALSE(
      nodes_.RunUntil([&] { return get_leader_id() == leader_id; }, 40s));
  collection_.VerifyRows();
}

TEST_P(WorkerRouteTest, PlacesNoSegmentOnlyOnRelayedWorkers) {
  MaintainedCollection collection({.seed = GetParam(), .node_count = 5});
  SimulatedNodes& nodes = collection.GetNodes();
  const size_t controller = collection.FindController().value();
  collection.UpsertRows(0, 3000);
  NodeIds relayed_ids;
  for (const size_t offset : {2, 3}) {
    nodes.CutLink(controller, (controller + offset) % 5);
    relayed_ids.push_back(nodes.GetNodeId((controller + offset) % 5));
  }
  nodes.RunFor(10s);
  ASSERT_OK(collection.Compact());
  const proto::Manifest manifest = collection.GetManifest();
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    EXPECT_FALSE(IsHolder(segment, relayed_ids[0]) &&
                 IsHolder(segment, relayed_ids[1]));
  }
}

}  // namespace
}  // namespace sivf
