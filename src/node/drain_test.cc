// Drains and losses of nodes beside work that is not committed yet.

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "base/logging.h"
#include "node/maintained_collection.h"
#include "node/simulated_files.h"

namespace sivf {
namespace {

using absl::StatusCode;
using State = proto::NodeIntent::State;

constexpr const char* kName = MaintainedCollection::kName;

proto::NodeIntent MakeIntent(size_t node_index, State state) {
  proto::NodeIntent intent;
  intent.set_node_id(SimulatedNodes::GetNodeId(node_index));
  intent.set_state(state);
  return intent;
}

class UncommittedFilesTest : public testing::Test {
 protected:
  UncommittedFilesTest() {
    SetMinimumSeverity(Severity::kError);
    const std::vector<NodeId> replica_ids =
        collection_.GetCollection().GetLog().GetStatus().replica_node_ids;
    for (size_t index = 0; spare_indexes_.size() < 2; ++index) {
      if (index != controller_index_ && index != collection_.GetClientIndex() &&
          std::ranges::count(replica_ids, nodes_.GetNodeId(index)) == 0) {
        spare_indexes_.push_back(index);
      }
    }
  }

  NodeAssignments RequestRemoval(size_t node_index) {
    return collection_
        .Call(&Service::SetNodeState,
              MakeIntent(node_index, proto::NodeIntent::REMOVED))
        .value();
  }

  void RemoveAndStopNode(size_t node_index) {
    for (int attempt = 0; RequestRemoval(node_index).intent.state() !=
                          proto::NodeIntent::REMOVED;
         ++attempt) {
      ASSERT_LT(attempt, 1000);
      nodes_.RunFor(200ms);
    }
    nodes_.CrashNode(node_index);
  }

  std::set<std::string> ListFiles(size_t node_index, std::string_view suffix) {
    std::set<std::string> names;
    for (const auto& [name, contents] : ReadWorkerFiles(nodes_, node_index)) {
      if (name.ends_with(suffix)) names.insert(name);
    }
    return names;
  }

  // Returns once the spare nodes have both copies of an unpublished segment.
  std::string StartSlowImport() {
    nodes_.GetExecutorDelays().background = {300ms, 600ms};
    std::vector<RowBatch> parts;
    while (parts.size() < 10) {
      parts.push_back(collection_.GenerateRows(parts.size() * 400, 400));
    }
    const std::string job_id =
        collection_.StartImport(parts, collection_.GenerateRows(0, 4)).value();
    const auto have_common_segment = [&] {
      const auto names = ListFiles(spare_indexes_[0], ".segment");
      return std::ranges::any_of(
          ListFiles(spare_indexes_[1], ".segment"),
          [&](const std::string& name) { return names.contains(name); });
    };
    for (int step = 0; !have_common_segment(); ++step) {
      SIVF_CHECK(step < 1000);
      nodes_.RunFor(100ms);
    }
    EXPECT_EQ(collection_.GetManifest().segments_size(), 0);
    return job_id;
  }

  // Expects that the first commit of segments names none of `node_indexes`.
  void ExpectPublicationWithout(const std::vector<size_t>& node_indexes) {
    ASSERT_TRUE(collection_.WaitForManifest(
        [](const auto& manifest) { return manifest.segments_size() > 0; },
        10min));
    for (const size_t index : node_indexes) {
      EXPECT_EQ(std::ranges::count_if(collection_.GetManifest().segments(),
                                      [&](const auto& segment) {
                                        return IsHolder(
                                            segment, nodes_.GetNodeId(index));
                                      }),
                0);
    }
    nodes_.GetExecutorDelays() = {};
    collection_.VerifyRows();
  }

  MaintainedCollection collection_{{.node_count = 7, .segment_rows = 10}};
  SimulatedNodes& nodes_ = collection_.GetNodes();
  const size_t controller_index_ = collection_.FindController().value();
  // Two nodes that are only workers.
  std::vector<size_t> spare_indexes_;
};

TEST_F(UncommittedFilesTest, RemovalWaitsUntilUnpublishedSegmentsHaveMoved) {
  const std::string job_id = StartSlowImport();
  for (const size_t index : spare_indexes_) {
    EXPECT_GT(RequestRemoval(index).segment_count, 0);
  }
  ExpectPublicationWithout(spare_indexes_);
  for (const size_t index : spare_indexes_) RemoveAndStopNode(index);
  EXPECT_OK(collection_.WaitForJob(job_id));
  collection_.VerifyRows();
}

TEST_F(UncommittedFilesTest, CommitReplacesAHolderThatWasLostDuringTheJob) {
  StartSlowImport();
  nodes_.CrashNode(spare_indexes_[0]);
  ExpectPublicationWithout({spare_indexes_[0]});
}

TEST_F(UncommittedFilesTest, JobRebuildsASegmentWhoseHoldersWereBothLost) {
  StartSlowImport();
  nodes_.RunFor(1s);
  for (const size_t index : spare_indexes_) nodes_.CrashNode(index);
  ExpectPublicationWithout(spare_indexes_);
}

TEST_F(UncommittedFilesTest,
       ControllerWithAStaleViewAssignsNothingAfterADrain) {
  collection_.UpsertRows(0, 200);
  nodes_.GetStore().SetReachable(nodes_.GetHostName(controller_index_), false);
  ASSERT_EQ(RequestRemoval(spare_indexes_[0]).intent.state(),
            proto::NodeIntent::REMOVED);
  ASSERT_OK(collection_.Call(&Service::StartCompaction, kName, false));
  ExpectPublicationWithout({spare_indexes_[0]});
}

TEST_F(UncommittedFilesTest, RemovalWaitsForAnImportPart) {
  const RowBatch rows = collection_.GenerateRows(0, 50);
  ASSERT_OK_AND_ASSIGN(const std::string job_id,
                       collection_.UploadParts(spare_indexes_[0], {rows}));
  EXPECT_EQ(RequestRemoval(spare_indexes_[0]).segment_count, 1);
  EXPECT_EQ(RequestRemoval(spare_indexes_[1]).segment_count, 0);
  ASSERT_OK(collection_.Call(&Service::CommitImport, job_id,
                             ImportOptions{.part_count = 1}));
  RemoveAndStopNode(spare_indexes_[0]);
  EXPECT_OK(collection_.WaitForJob(job_id));
  collection_.ExpectRows(rows);
  collection_.VerifyRows();
}

TEST_F(UncommittedFilesTest, DrainNamesTheUploadAndEndsWithItsIdleTimeout) {
  ASSERT_OK_AND_ASSIGN(const std::string other_job_id,
                       collection_.Call(&Service::StartImport, kName));
  ASSERT_OK_AND_ASSIGN(
      const std::string job_id,
      collection_.Call(&Service::StartConditionalImport, kName,
                       ImportConditions{.idle_timeout_ms = 30'000}));
  ASSERT_OK(nodes_.Call(
      spare_indexes_[0], &Service::AddImportPart,
      ImportPart{.job_id = job_id, .rows = collection_.GenerateRows(0, 10)}));
  for (int i = 0; i < 3; ++i) {
    nodes_.RunFor(20s);
    ASSERT_OK(collection_.Call(&Service::RenewJob, job_id));
    EXPECT_THAT(RequestRemoval(spare_indexes_[0]).blocking_job_ids,
                testing::ElementsAre(job_id));
  }
  RemoveAndStopNode(spare_indexes_[0]);
  ASSERT_OK_AND_ASSIGN(const std::vector<JobDescription> jobs,
                       collection_.Call(&Service::ListJobs, ""));
  ASSERT_EQ(jobs.size(), 2);
  EXPECT_EQ(jobs[0].job_id, other_job_id);
  EXPECT_EQ(jobs[0].state, "uploading");
  EXPECT_THAT(jobs[1].error, IsError(StatusCode::kDeadlineExceeded, "30 s"));
}

TEST_F(UncommittedFilesTest, RecordOfAnEarlierImportIsCommittedOnActiveNodes) {
  ASSERT_OK(collection_.Call(&Service::StartImport, kName));
  nodes_.GetExecutorDelays().background = {300ms, 600ms};
  // The search of this row's ID delays the commit.
  collection_.UpsertRows(0, 1);
  ASSERT_OK(collection_.StartImport({collection_.GenerateRows(0, 10)}));
  std::vector<size_t> holder_indexes;
  for (int step = 0; holder_indexes.size() < 2; ++step) {
    ASSERT_LT(step, 10'000);
    nodes_.RunFor(10ms);
    holder_indexes.clear();
    for (size_t index = 0; index < nodes_.GetNodeCount(); ++index) {
      if (!ListFiles(index, ".record").empty()) holder_indexes.push_back(index);
    }
  }
  ASSERT_EQ(collection_.GetManifest().segments_size(), 0);
  EXPECT_GT(RequestRemoval(holder_indexes[0]).segment_count, 0);
  ExpectPublicationWithout({holder_indexes[0]});
  const auto& files = collection_.GetManifest().jobs(0).import_record().files();
  ASSERT_EQ(files.size(), 1);
  EXPECT_THAT(files[0].node_ids(),
              testing::UnorderedElementsAre(
                  nodes_.GetNodeId(holder_indexes[1]),
                  testing::Ne(nodes_.GetNodeId(holder_indexes[0]))));
}

// Delays one of the first requests to the store after the creation has begun.
TEST(LogPlacementTest, CreationAvoidsANodeWhoseRemovalHasFinished) {
  SetMinimumSeverity(Severity::kError);
  for (uint64_t request_index = 0; request_index < 12; ++request_index) {
    SimulatedNodes nodes(/*seed=*/1, /*node_count=*/5);
    ASSERT_TRUE(nodes.WaitUntilReady());
    nodes.RunFor(1s);
    SimulatedStore& store = nodes.GetStore();
    const uint64_t request_count = store.GetRequestCount() + request_index;
    const auto wait_for_request_count = [&](uint64_t count) {
      while (store.GetRequestCount() < count) nodes.RunFor(100us);
    };
    store.SetLatency({1ms, 1ms});
    proto::CollectionSettings settings;
    settings.set_dimension(2);
    std::optional<absl::StatusOr<CollectionDescription>> description;
    nodes.GetContext(4).loop.StartTimer(
        nodes.GetContext(4).loop.GetTime(), [&] {
          Spawn(nodes.GetContext(4).loop,
                nodes.GetService(4).CreateCollection(kName, settings),
                [&](const auto& result) { description = result; });
        });
    wait_for_request_count(request_count);
    store.SetLatency({900ms, 900ms});
    wait_for_request_count(request_count + 1);
    store.SetLatency({1ms, 1ms});

    ASSERT_OK_AND_ASSIGN(const NodeAssignments assignments,
                         nodes.Call(2, &Service::SetNodeState,
                                    MakeIntent(0, proto::NodeIntent::REMOVED)));
    ASSERT_TRUE(nodes.RunUntil([&] { return description.has_value(); }, 1min));
    ASSERT_OK(*description);
    if (assignments.log_count == 0) {
      EXPECT_THAT((*description)->log_node_ids,
                  testing::Not(testing::Contains(nodes.GetNodeId(0))))
          << "request_index=" << request_index;
    }
  }
}

TEST(LogPlacementTest, PendingReplacementAvoidsANodeWhoseRemovalHasFinished) {
  SetMinimumSeverity(Severity::kError);
  for (const size_t removed_index : {3, 4}) {
    SimulatedNodes nodes(/*seed=*/1, /*node_count=*/5);
    ASSERT_TRUE(nodes.WaitUntilReady());
    nodes.RunFor(1s);
    proto::CollectionSettings settings;
    settings.set_dimension(2);
    ASSERT_OK(nodes.Call(0, &Service::CreateCollection, kName, settings));
    nodes.RunFor(2s);
    // The replacement of node 2 waits until its destination responds.
    for (const size_t index : {3, 4}) nodes.PauseNode(index);
    ASSERT_OK(nodes.Call(0, &Service::SetNodeState,
                         MakeIntent(2, proto::NodeIntent::DRAINING)));
    nodes.RunFor(1s);
    ASSERT_OK_AND_ASSIGN(
        const NodeAssignments assignments,
        nodes.Call(0, &Service::SetNodeState,
                   MakeIntent(removed_index, proto::NodeIntent::REMOVED)));
    ASSERT_EQ(assignments.log_count, 0);
    for (const size_t index : {3, 4}) nodes.ResumeNode(index);

    std::vector<NodeId> replica_ids;
    for (int step = 0; step < 2000; ++step) {
      nodes.RunFor(5ms);
      replica_ids =
          nodes.GetService(0).DescribeCluster()->collections[0].log_node_ids;
      ASSERT_THAT(
          replica_ids,
          testing::Not(testing::Contains(nodes.GetNodeId(removed_index))));
    }
    EXPECT_THAT(replica_ids,
                testing::Not(testing::Contains(nodes.GetNodeId(2))));
  }
}

TEST(LogPlacementTest, ForcedRecoveryPrefersActiveNodes) {
  SetMinimumSeverity(Severity::kError);
  SimulatedNodes nodes(/*seed=*/1, /*node_count=*/6);
  ASSERT_TRUE(nodes.WaitUntilReady());
  nodes.RunFor(1s);
  proto::CollectionSettings settings;
  settings.set_dimension(2);
  ASSERT_OK(nodes.Call(0, &Service::CreateCollection, kName, settings));
  ASSERT_OK(nodes.Call(0, &Service::SetNodeState,
                       MakeIntent(3, proto::NodeIntent::REMOVED)));
  for (const size_t index : {0, 1}) nodes.CrashNode(index);
  nodes.RunFor(20s);
  ASSERT_OK(nodes.Call(2, &Service::RecoverCluster, /*are_nodes_stopped=*/true)
                .value()
                .at(0)
                .error);
  EXPECT_THAT(
      nodes.GetService(2).DescribeCluster()->collections[0].log_node_ids,
      testing::UnorderedElementsAre(nodes.GetNodeId(2), nodes.GetNodeId(4),
                                    nodes.GetNodeId(5)));
}

TEST(RemainingNodesTest, AcceptsOneOfTwoConcurrentDrains) {
  MaintainedCollection collection({});
  SimulatedNodes& nodes = collection.GetNodes();
  const auto start_drain = [&](size_t index) {
    return nodes.GetService(index).SetNodeState(
        MakeIntent(index, proto::NodeIntent::DRAINING));
  };
  nodes.GetStore().SetLatency({50ms, 50ms});
  std::vector<StatusCode> codes;
  for (const size_t index : {0, 1}) {
    Spawn(nodes.GetContext(index).loop, start_drain(index),
          [&](const auto& result) { codes.push_back(result.status().code()); });
  }
  ASSERT_TRUE(nodes.RunUntil([&] { return codes.size() == 2; }, 1min));
  EXPECT_THAT(codes, testing::UnorderedElementsAre(
                         StatusCode::kOk, StatusCode::kInvalidArgument));
}

TEST(RemainingNodesTest, RefusesADrainOrAConcurrentIncreaseOfTheFactor) {
  for (Duration delay = -200ms; delay <= 400ms; delay += 25ms) {
    MaintainedCollection collection({});
    SimulatedNodes& nodes = collection.GetNodes();
    nodes.GetStore().SetLatency({50ms, 50ms});
    std::vector<StatusCode> codes;
    const auto record_code = [&](const auto& result) {
      codes.push_back(result.status().code());
    };
    for (const bool is_drain : {delay >= 0ms, delay < 0ms}) {
      if (is_drain) {
        Spawn(nodes.GetContext(0).loop,
              nodes.GetService(0).SetNodeState(
                  MakeIntent(3, proto::NodeIntent::DRAINING)),
              record_code);
      } else {
        Spawn(nodes.GetContext(1).loop,
              nodes.GetService(1).UpdateCollection(kName,
                                                   {.replication_factor = 4}),
              record_code);
      }
      nodes.RunFor(std::chrono::abs(delay));
    }
    ASSERT_TRUE(nodes.RunUntil([&] { return codes.size() == 2; }, 1min));
    nodes.RunFor(5s);
    EXPECT_EQ(std::ranges::count(codes, StatusCode::kOk), 1) << delay / 1ms;
    EXPECT_EQ(nodes.GetService(0).DescribeCluster().value().nodes[3].state ==
                  proto::NodeIntent::ACTIVE,
              collection.GetManifest().settings().replication_factor() == 4)
        << delay / 1ms;
  }
}

TEST(RemainingNodesTest, CountsOnlyLiveNodesUnlessTheDrainedOneIsDown) {
  MaintainedCollection collection({});
  const size_t down_index = (collection.GetClientIndex() + 1) % 4;
  collection.GetNodes().CrashNode(down_index);
  collection.GetNodes().RunFor(20s);
  EXPECT_THAT(collection.Call(&Service::SetNodeState,
                              MakeIntent(collection.GetClientIndex(),
                                         proto::NodeIntent::DRAINING)),
              IsError(StatusCode::kInvalidArgument, "2 log hosts are live"));
  EXPECT_OK(
      collection.Call(&Service::SetNodeState,
                      MakeIntent(down_index, proto::NodeIntent::DRAINING)));
}

TEST(NodeSessionTest, RepeatedRequestDoesNotRevertALaterState) {
  SimulatedNodes nodes(/*seed=*/1, /*node_count=*/4);
  ASSERT_TRUE(nodes.WaitUntilReady());
  nodes.RunFor(1s);
  const auto open_session = [&](State state) {
    proto::NodeIntent intent = MakeIntent(3, state);
    intent.set_session_id(
        nodes.Call(0, &Service::OpenNodeSession, intent.node_id()).value());
    return intent;
  };
  const proto::NodeIntent removal = open_session(proto::NodeIntent::REMOVED);
  for (const size_t node_index : {0, 1}) {
    ASSERT_OK_AND_ASSIGN(
        const NodeAssignments assignments,
        nodes.Call(node_index, &Service::SetNodeState, removal));
    EXPECT_EQ(assignments.intent.state(), proto::NodeIntent::REMOVED);
  }
  const proto::NodeIntent activation = open_session(proto::NodeIntent::ACTIVE);
  ASSERT_OK(nodes.Call(0, &Service::SetNodeState, activation));
  EXPECT_THAT(nodes.Call(1, &Service::SetNodeState, removal),
              IsError(StatusCode::kInvalidArgument, "to 'active'"));
  ASSERT_OK(nodes.Call(0, &Service::SetNodeState,
                       MakeIntent(3, proto::NodeIntent::DRAINING)));
  EXPECT_THAT(nodes.Call(1, &Service::SetNodeState, activation),
              IsError(StatusCode::kInvalidArgument, "to 'draining'"));
}

TEST(RemainingNodesTest, KeepsThreeLogHostsWithoutACollection) {
  SimulatedNodes nodes(/*seed=*/1, /*node_count=*/3);
  ASSERT_TRUE(nodes.WaitUntilReady());
  nodes.RunFor(1s);
  EXPECT_THAT(nodes.Call(0, &Service::SetNodeState,
                         MakeIntent(2, proto::NodeIntent::DRAINING)),
              IsError(StatusCode::kInvalidArgument, "2 log hosts"));
}

}  // namespace
}  // namespace sivf
