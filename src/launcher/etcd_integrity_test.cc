#include "launcher/etcd_integrity.h"

#include "cluster/local_etcd_monitor.h"
#include "launcher/etcd_calls.h"
#include "launcher/etcd_configuration.h"
#include "launcher/test_support.h"

namespace sivf {
namespace {

using absl::StatusCode;

class EtcdIntegrityTest : public EtcdTest {
 protected:
  void SetUp() override {
    EtcdTest::SetUp();
    for (size_t index = 0; index < kEtcdMemberCount; ++index) {
      members_[index] = {ProcessTable::GetName(kEtcd, index),
                         *ParseNetworkAddress(table_->GetAddress(
                             index, PortOffset::kEtcdClient))};
    }
    CreateKey("old");
  }

  // Starts a stopped member with its log, without the checks of StartEtcd.
  void RestartMember(size_t index) {
    const EtcdProcessOptions process = {
        GetEtcdExecutable(), GetMemberDirectory(index), kLoopbackHost, 300ms};
    ASSERT_OK(table_->StartProcess(
        kEtcd, index,
        BuildEtcdArguments(members_, index, process, EtcdStartMode::kJoin),
        GetDeadline()));
    ASSERT_TRUE(PollUntil([&] { return IsEtcdServing(members_[index]); },
                          GetDeadline()));
  }

  // Retries during an election. Returns "none" or "undecided" without a name.
  std::string FindCorruptName(std::span<const EtcdMember> voters) {
    absl::StatusOr<std::optional<std::string>> name;
    const auto is_decided = [&] {
      name = FindCorruptEtcdMember(voters);
      return name.ok() || absl::IsDataLoss(name.status());
    };
    EXPECT_TRUE(PollUntil(is_decided, GetDeadline())) << name.status();
    return name.ok() ? name->value_or("none") : "undecided";
  }

  // Retries the join of member 2 until it fails with `text`.
  void ExpectJoinRefusal(std::string_view text) {
    absl::Status status;
    const auto is_decided = [&] {
      status = AssignNewEtcdIdentity(members_, 2, /*is_learner=*/true).status();
      return status.ok() || GetMessage(status).find(text) != std::string::npos;
    };
    EXPECT_TRUE(PollUntil(is_decided, GetDeadline())) << status;
    EXPECT_FALSE(status.ok());
  }

  EtcdMembers members_;
};

TEST_F(EtcdIntegrityTest, AcceptsMembersAfterACompactionAndARestart) {
  CreateKey("new");
  const auto compact = [&] {
    const auto response =
        CallEtcdMember(members_[0], "/v3/kv/range", MakeQuorumRead());
    if (!response.ok()) return false;
    const int64_t revision = GetJsonInteger(*response, "/header/revision");
    return CallEtcdMember(members_[0], "/v3/kv/compaction",
                          {{"revision", revision}})
        .ok();
  };
  ASSERT_TRUE(PollUntil(compact, GetDeadline()));
  SignalMember(1, SIGKILL);
  RestartMember(1);
  EXPECT_EQ(FindCorruptName(members_), "none");
}

TEST_F(EtcdIntegrityTest, GivesNoVerdictOnAPausedMember) {
  SignalMember(0, SIGSTOP);
  CreateKey("new");
  const absl::Status status = FindCorruptEtcdMember(members_).status();
  EXPECT_THAT(status, IsError(StatusCode::kDeadlineExceeded, "etcd0"));
  SignalMember(0, SIGCONT);
  EXPECT_EQ(FindCorruptName(members_), "none");
}

TEST_F(EtcdIntegrityTest, NeedsThreeMembersToIdentifyAWrongValue) {
  WaitUntilStored(1, "present");
  SignalMember(1, SIGKILL);
  FlipDatabaseBit(1, "present", 0);
  RestartMember(1);
  EXPECT_EQ(FindCorruptName(members_), "etcd1");
  SignalMember(2, SIGKILL);
  EXPECT_EQ(FindCorruptName(std::span(members_).first(2)), "undecided");
  ExpectJoinRefusal("no third member confirms either");
}

TEST_F(EtcdIntegrityTest, FrozenMemberIsNoSpareVoterAndSeedsNoLearner) {
  WaitUntilStored(0, "present");
  SignalMember(0, SIGKILL);
  FreezeMember(0);
  RestartMember(0);
  EXPECT_EQ(FindCorruptName(members_), "etcd0");

  std::vector<std::string> urls;
  for (const EtcdMember& member : members_) {
    urls.push_back(member.GetClientUrl());
  }
  ASSERT_OK_AND_ASSIGN(const auto monitor,
                       LocalEtcdMonitor::Start(loop_, {urls}, {}));
  EXPECT_THAT(loop_.RunTask(monitor->CheckSpareVoter()),
              IsError(StatusCode::kUnavailable, urls[0]));

  SignalMember(2, SIGKILL);
  ExpectJoinRefusal("'etcd0' has a corrupt database");
}

}  // namespace
}  // namespace sivf
