// Tests cluster/local_etcd_monitor.h, here because the launcher runs etcd.

#include "cluster/local_etcd_monitor.h"

#include "absl/strings/str_replace.h"
#include "launcher/test_support.h"

namespace sivf {
namespace {

using LocalEtcdMonitorTest = EtcdTest;

TEST_F(LocalEtcdMonitorTest, CheckOfAllMembersNamesAStoppedOne) {
  std::vector<std::string> urls;
  for (const proto::LocalProcess& member : table_->GetCluster().etcd()) {
    urls.push_back(member.endpoint());
  }
  ASSERT_OK_AND_ASSIGN(const auto monitor,
                       LocalEtcdMonitor::Start(loop_, {urls}, {}));
  const auto check_members = [&] {
    return loop_.RunTask(monitor->CheckAllMembers());
  };
  EXPECT_TRUE(PollUntil([&] { return check_members().ok(); }, GetDeadline()));
  SignalMember(0, SIGKILL);
  EXPECT_THAT(check_members(),
              IsError(absl::StatusCode::kUnavailable, urls[0]));
}

TEST_F(LocalEtcdMonitorTest, StoppedVoterUnderAnotherUrlIsNotSpare) {
  std::vector<std::string> urls;
  for (const proto::LocalProcess& member : table_->GetCluster().etcd()) {
    urls.push_back(
        absl::StrReplaceAll(member.endpoint(), {{kLoopbackHost, "localhost"}}));
  }
  ASSERT_OK_AND_ASSIGN(const auto monitor,
                       LocalEtcdMonitor::Start(loop_, {urls}, {}));
  const auto check_voters = [&] {
    return loop_.RunTask(monitor->CheckSpareVoter());
  };
  EXPECT_TRUE(PollUntil([&] { return check_voters().ok(); }, GetDeadline()));
  SignalMember(0, SIGKILL);
  CreateKey("after_election");
  EXPECT_THAT(check_voters(), IsError(absl::StatusCode::kUnavailable, urls[0]));
}

}  // namespace
}  // namespace sivf
