// The nodes here are scripts that never become ready. The end-to-end tests
// cover the launcher with real nodes.

#include "launcher/local_cluster.h"

#include "launcher/test_support.h"
#include "rpc/tcp_socket.h"

namespace sivf {
namespace {

using absl::StatusCode;

class LocalClusterTest : public LauncherTest {
 protected:
  LocalClusterTest() {
    OpenTable();
    port_ = table_->GetCluster().port();
    table_.reset();
    WriteNodeScript("exec sleep 600");
  }

  // The script prints its arguments, then runs `command`.
  void WriteNodeScript(const std::string& command) {
    const Path path = GetDirectory() / "node.sh";
    ASSERT_OK(WriteFileAtomically(GetPosixFileSystem(), path,
                                  "#!/bin/sh\necho \"$@\"\n" + command + "\n"));
    std::filesystem::permissions(path, std::filesystem::perms::owner_all);
  }

  absl::Status Start(LocalClusterOptions options) {
    options.directory = GetDirectory();
    options.sivf_executable = GetDirectory() / "node.sh";
    options.etcd_executable = GetEtcdExecutable();
    return StartLocalCluster(options).status();
  }

  // Starts etcd and three nodes that exit at once.
  void StartExitingNodes() {
    WriteNodeScript("exit 1");
    EXPECT_THAT(
        Start(
            {.port = port_, .threads_per_node = 7, .serve_arguments = {"-x"}}),
        IsError(StatusCode::kFailedPrecondition, "n0 exited"));
    ASSERT_TRUE(PollUntil([&] { return CountRunning(Load().nodes()) == 0; },
                          GetDeadline()));
    WriteNodeScript("exec sleep 600");
  }

  void StartSleepingNodes(LocalClusterOptions options = {}) {
    options.timeout = 200ms;
    EXPECT_THAT(Start(options),
                IsError(StatusCode::kDeadlineExceeded, "not ready"));
  }

  proto::LocalCluster Load() {
    return (*ProcessTable::Open(GetDirectory(), GetDeadline()))->GetCluster();
  }

  static size_t CountRunning(const auto& processes) {
    return std::count_if(processes.begin(), processes.end(), IsRunning);
  }

  uint32_t port_;
};

TEST_F(LocalClusterTest, RerunKeepsTheSettingsAndMayAddNodes) {
  StartExitingNodes();
  WriteNodeScript("exit 1");
  EXPECT_THAT(Start({.node_count = 4}),
              IsError(StatusCode::kFailedPrecondition, "--threads 7 -x"));
  const proto::LocalCluster cluster = Load();
  ASSERT_EQ(cluster.nodes_size(), 4);
  EXPECT_EQ(cluster.nodes(3).node_id(), "n3");
  EXPECT_EQ(cluster.nodes(3).data_dir(), GetDirectory() / "n3");
  EXPECT_EQ(cluster.nodes(3).endpoint(),
            absl::StrFormat("http://127.0.0.1:%d", port_ + 30));
  EXPECT_THAT(Start({.node_count = 3}),
              IsError(StatusCode::kInvalidArgument, "at least 4"));
  EXPECT_THAT(Start({.port = port_ + 1}),
              IsError(StatusCode::kInvalidArgument, "--port"));
}

TEST_F(LocalClusterTest, StartsOnlyExitedNodesAndStopsPausedOnes) {
  StartExitingNodes();
  StartSleepingNodes({.only_node_id = "n1"});
  const proto::LocalCluster first = Load();
  EXPECT_EQ(CountRunning(first.nodes()), 1);
  ASSERT_EQ(kill(first.nodes(1).pid(), SIGSTOP), 0);
  StartSleepingNodes();
  const proto::LocalCluster second = Load();
  EXPECT_EQ(CountRunning(second.nodes()), 3);
  EXPECT_EQ(second.nodes(1).pid(), first.nodes(1).pid());
  EXPECT_EQ(second.etcd(0).pid(), first.etcd(0).pid());
  // A repeated start still waits for the nodes, and restarts none.
  StartSleepingNodes();
  for (const auto& node : second.nodes()) {
    RemoveStartupMarker(GetDirectory(), node);
  }
  EXPECT_OK(Start({}));
  const proto::LocalCluster third = Load();
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(third.nodes(index).pid(), second.nodes(index).pid());
    EXPECT_EQ(third.etcd(index).pid(), first.etcd(index).pid());
  }

  ASSERT_OK(StopLocalCluster(GetDirectory()));
  EXPECT_EQ(CountRunning(second.nodes()) + CountRunning(second.etcd()), 0);
  EXPECT_TRUE(exists(GetDirectory() / "etcd0" / "member"));
}

TEST_F(LocalClusterTest, StoppingACopyLeavesTheOriginalRunning) {
  StartExitingNodes();
  const TemporaryDirectory copy;
  std::filesystem::copy(GetDirectory() / "cluster.json", copy.GetPath());
  ASSERT_OK(StopLocalCluster(copy.GetPath()));
  EXPECT_EQ(CountRunning(Load().etcd()), 3);
}

TEST_F(LocalClusterTest, InvalidFirstStartRecordsNothing) {
  EXPECT_THAT(Start({.node_count = 2}),
              IsError(StatusCode::kInvalidArgument, "at least 3"));
  EXPECT_THAT(Start({.port = 65530}),
              IsError(StatusCode::kInvalidArgument, "65559"));
  EXPECT_THAT(Start({.only_node_id = "n0"}),
              IsError(StatusCode::kInvalidArgument, "--only"));
  const auto occupied = ListenTcp(
      loop_.GetIoContext(), {kLoopbackHost, static_cast<uint16_t>(port_ + 21)});
  EXPECT_THAT(Start({.port = port_}),
              IsError(StatusCode::kUnavailable, "n2: cannot listen"));
  EXPECT_THAT(StopLocalCluster(GetDirectory()),
              IsError(StatusCode::kNotFound, "cluster.json"));
}

}  // namespace
}  // namespace sivf
