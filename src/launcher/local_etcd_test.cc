#include "launcher/local_etcd.h"

#include "launcher/etcd_wal.h"
#include "launcher/test_support.h"

namespace sivf {
namespace {

using absl::StatusCode;

enum class Damage : uint8_t {
  kNone,
  kEmpty,
  kOlder,
  kCorruptLog,
  kCorruptData
};

class LocalEtcdTest : public EtcdTest {
 protected:
  void KillAllMembers() {
    ASSERT_OK(table_->KillProcesses(kEtcd, GetDeadline()));
  }

  void ExpectAllMembersRunWithKey(const std::string& key) {
    for (const proto::LocalProcess& member : table_->GetCluster().etcd()) {
      EXPECT_TRUE(IsRunning(member));
      ASSERT_OK_AND_ASSIGN(
          store_, CreateEtcdStore(loop_, {.urls = {member.endpoint()}}));
      EXPECT_EQ(ReadValue(key), "present") << member.endpoint();
    }
  }
};

TEST_F(LocalEtcdTest, RestartsAllMembersWithTheirData) {
  CreateKey("a");
  KillAllMembers();
  ASSERT_OK(StartEtcd());
  ExpectAllMembersRunWithKey("a");
}

TEST_F(LocalEtcdTest, LogPositionsOrderMembersByProgress) {
  CreateKey("a");
  SignalMember(0, SIGKILL);
  CreateKey("b");
  KillAllMembers();
  const auto read_position = [&](size_t index) {
    return ReadLastEtcdPosition(GetPosixFileSystem(),
                                GetMemberDirectory(index));
  };
  ASSERT_TRUE(read_position(0).has_value());
  EXPECT_LT(read_position(0), read_position(1));
  EXPECT_EQ(read_position(3), std::nullopt);
}

TEST_F(LocalEtcdTest, LeavesAMemberStoppedWhileAnotherIsPaused) {
  CreateKey("a");
  SignalMember(0, SIGSTOP);
  SignalMember(1, SIGKILL);
  EXPECT_THAT(StartEtcd(1s), IsError(StatusCode::kDeadlineExceeded, "paused"));
  EXPECT_FALSE(IsRunning(table_->GetProcess(kEtcd, 1)));
  SignalMember(0, SIGCONT);
  ASSERT_OK(StartEtcd());
  ExpectAllMembersRunWithKey("a");
}

TEST_F(LocalEtcdTest, NeedsConsentAfterTwoMembersLoseTheirData) {
  CreateKey("a");
  // Forcing a new cluster keeps only entries with a persisted commit index.
  CreateKey("b");
  CreateKey("c");
  KillAllMembers();
  std::filesystem::remove_all(GetMemberDirectory(0));
  std::filesystem::remove_all(GetMemberDirectory(2));
  EXPECT_THAT(StartEtcd(), IsError(StatusCode::kFailedPrecondition,
                                   "--accept-etcd-data-loss"));
  ASSERT_OK(StartEtcd(60s, /*accepts_data_loss=*/true));
  ExpectAllMembersRunWithKey("a");
}

TEST_F(LocalEtcdTest, NeedsConsentToReplaceUnreadableLogsAndKeepsThem) {
  CreateKey("a");
  KillAllMembers();
  // As after a loss of cluster.json.
  table_->GetCluster().set_is_etcd_bootstrapped(false);
  for (size_t index = 0; index < kEtcdMemberCount; ++index) {
    // Opening a link to itself fails, also for root.
    const Path path = GetMemberDirectory(index) /
                      "member/wal/0000000000000000-0000000000000000.wal";
    std::filesystem::remove(path);
    std::filesystem::create_symlink(path.filename(), path);
  }
  ASSERT_THAT(StartEtcd(),
              IsError(StatusCode::kFailedPrecondition, "cannot be read"));
  ASSERT_OK(StartEtcd(60s, /*accepts_data_loss=*/true));
  for (size_t index = 0; index < kEtcdMemberCount; ++index) {
    EXPECT_THAT(
        GetPosixFileSystem().ListDirectory(GetMemberDirectory(index)).value(),
        testing::Contains(testing::StartsWith("abandoned-member-")));
  }
}

// The parameters are whether member 0 is frozen instead of having a wrong
// value, and whether member 1 lags, so that only the other two start at first.
class FlippedBitTest
    : public LocalEtcdTest,
      public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(FlippedBitTest, ReplacesOnlyTheCorruptMemberAndKeepsItsData) {
  const auto [is_frozen, has_lagging_member] = GetParam();
  CreateKey("old");
  WaitUntilStored(0, "present");
  if (has_lagging_member) {
    SignalMember(1, SIGKILL);
    CreateKey("last");
  }
  KillAllMembers();
  if (is_frozen) {
    FreezeMember(0);
  } else {
    FlipDatabaseBit(0, "present", 0);
  }
  ASSERT_OK(StartEtcd());
  CreateKey("new");
  ExpectAllMembersRunWithKey("old");
  ExpectAllMembersRunWithKey("new");
  for (size_t index = 0; index < kEtcdMemberCount; ++index) {
    EXPECT_EQ(
        GetPosixFileSystem().ListDirectory(GetMemberDirectory(index))->size(),
        index == 0 ? 2 : 1);
  }
}

INSTANTIATE_TEST_SUITE_P(AllCases, FlippedBitTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

// The parameters are the damage to member 0 and the number of members killed.
class DamagedMemberTest
    : public LocalEtcdTest,
      public testing::WithParamInterface<std::tuple<Damage, size_t>> {
 protected:
  void OverwriteFile(const Path& path, uint64_t offset, size_t byte_count) {
    ASSERT_OK_AND_ASSIGN(
        const auto file,
        GetPosixFileSystem().OpenFile(GetMemberDirectory(0) / "member" / path,
                                      FileSystem::OpenMode::kReadWrite));
    ASSERT_OK(file->WriteAt(offset, std::string(byte_count, 'x')));
  }

  void ApplyDamage(Damage damage, const Path& older_copy) {
    if (damage == Damage::kEmpty || damage == Damage::kOlder) {
      std::filesystem::remove_all(GetMemberDirectory(0));
    }
    if (damage == Damage::kOlder) {
      std::filesystem::rename(older_copy, GetMemberDirectory(0));
    } else if (damage == Damage::kCorruptLog) {
      OverwriteFile("wal/0000000000000000-0000000000000000.wal", 600, 16);
    } else if (damage == Damage::kCorruptData) {
      OverwriteFile("snap/db", 0, 16384);
    }
  }
};

TEST_P(DamagedMemberTest, KeepsAWriteThatOnlyOneOtherMemberHas) {
  const auto [damage, killed_count] = GetParam();
  CreateKey("old");
  const Path older_copy = GetDirectory() / "older";
  SignalMember(0, SIGSTOP);
  std::filesystem::copy(GetMemberDirectory(0), older_copy,
                        std::filesystem::copy_options::recursive);
  SignalMember(0, SIGCONT);
  // Member 1 misses the write, and could outvote member 2 with member 0.
  if (killed_count > 1) SignalMember(1, SIGKILL);
  CreateKey("new");
  SignalMember(0, SIGKILL);
  if (killed_count > 2) SignalMember(2, SIGKILL);
  ApplyDamage(damage, older_copy);
  ASSERT_OK(StartEtcd());
  ExpectAllMembersRunWithKey("new");
}

INSTANTIATE_TEST_SUITE_P(
    AllCases, DamagedMemberTest,
    testing::Combine(testing::Values(Damage::kNone, Damage::kEmpty,
                                     Damage::kOlder, Damage::kCorruptLog,
                                     Damage::kCorruptData),
                     testing::Values(1, 2, 3)));

}  // namespace
}  // namespace sivf
