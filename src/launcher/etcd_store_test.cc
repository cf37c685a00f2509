// Tests cluster/etcd_store.h, here because it needs the launcher to run etcd.

#include "cluster/etcd_store.h"

#include "base/async.h"
#include "cluster/etcd_gateway.h"
#include "launcher/test_support.h"

namespace sivf {
namespace {

using absl::StatusCode;

class EtcdStoreTest : public EtcdTest {
 protected:
  // Succeeds also if `key` exists, since a failed attempt may have created it.
  Task<absl::Status> CreateEmptyKey(std::string key) {
    absl::Status status;
    do {
      status = (co_await store_->CompareAndSwap(key, 0, "", 0, GetDeadline()))
                   .status();
    } while (absl::IsUnavailable(status));
    co_return absl::IsAborted(status) ? absl::OkStatus() : status;
  }
};

TEST_F(EtcdStoreTest, ComparesSwapsAndReadsBinaryKeys) {
  const std::string key("p\xff\0k", 4);
  CreateKey(key);
  CreateKey("q");
  ASSERT_OK_AND_ASSIGN(
      const KeyValueStore::Range range,
      loop_.RunTask(store_->ReadPrefix("p\xff", GetDeadline())));
  ASSERT_EQ(range.entries.size(), 1);
  EXPECT_EQ(range.entries[0], (KeyValue{key, "present", range.revision - 1}));
  const auto swap = [&](int64_t expected_revision, const std::string& value) {
    return loop_.RunTask(store_->CompareAndSwap(key, expected_revision, value,
                                                0, GetDeadline()));
  };
  // A hedged request cannot tell whether it failed because of its own copy.
  absl::Status status;
  PollUntil([&] { return !IsUnavailable(status = swap(0, "b").status()); },
            GetDeadline());
  EXPECT_THAT(status, IsError(StatusCode::kAborted, "revision 0"));
  const absl::StatusOr<int64_t> revision = swap(range.revision - 1, "");
  if (!IsUnavailable(revision.status())) {
    EXPECT_EQ(revision, absl::StatusOr<int64_t>(range.revision + 1));
  }
  EXPECT_EQ(ReadValue(key), "");
  EXPECT_EQ(ReadValue("r"), "absent");
}

TEST_F(EtcdStoreTest, ReadsSeveralPagesAndDeletesOnlyUnchangedKeys) {
  constexpr size_t kKeyCount = 1001;
  const auto create_key = [&](size_t index) {
    return CreateEmptyKey(absl::StrFormat("p/%04d", index));
  };
  ASSERT_OK(loop_.RunTask(RunConcurrently(loop_, kKeyCount, 16, create_key)));
  const auto read_keys = [&] {
    return loop_.RunTask(store_->ReadPrefix("p/", GetDeadline()))
        .value()
        .entries;
  };
  std::vector<KeyValue> keys = read_keys();
  ASSERT_EQ(keys.size(), kKeyCount);
  EXPECT_EQ(keys.back().key, "p/1000");

  keys.resize(KeyValueStore::kMaxDeleteCount);
  --keys.back().revision;
  EXPECT_FALSE(loop_.RunTask(store_->DeleteKeys(keys, GetDeadline())).ok());
  EXPECT_EQ(read_keys().size(), kKeyCount);
  ++keys.back().revision;
  // A hedged request may report a failure although its other copy succeeded.
  loop_.RunTask(store_->DeleteKeys(keys, GetDeadline())).IgnoreError();
  EXPECT_EQ(read_keys().size(), kKeyCount - keys.size());
}

TEST_F(EtcdStoreTest, TransactionalReadIsLoggedButAddsNoRevision) {
  CreateKey("p/a");
  ASSERT_OK_AND_ASSIGN(
      EtcdGateway gateway,
      EtcdGateway::Create(loop_, {{table_->GetCluster().etcd(0).endpoint()}}));
  const auto get_raft_index = [&] {
    const auto status = loop_.RunTask(gateway.Call(
        "/v3/maintenance/status", boost::json::object(), GetDeadline()));
    return GetJsonInteger(status.value().body, "/raftIndex");
  };
  ASSERT_OK_AND_ASSIGN(const KeyValueStore::Range expected,
                       loop_.RunTask(store_->ReadPrefix("p/", GetDeadline())));
  const int64_t initial_index = get_raft_index();
  ASSERT_OK_AND_ASSIGN(const KeyValueStore::Range range,
                       loop_.RunTask(store_->ReadPrefix(
                           "p/", GetDeadline(), ReadMode::kTransaction)));
  EXPECT_EQ(range.revision, expected.revision);
  EXPECT_EQ(range.entries, expected.entries);
  PollUntil([&] { return get_raft_index() > initial_index; }, GetDeadline());
  EXPECT_GT(get_raft_index(), initial_index);
}

TEST_F(EtcdStoreTest, WatchReportsPastAndFutureChangesOfItsPrefixOnly) {
  CreateKey("p/a");
  ASSERT_OK_AND_ASSIGN(const KeyValueStore::Range range,
                       loop_.RunTask(store_->ReadPrefix("p/", GetDeadline())));
  const auto watch = [&](int64_t revision, MonotonicTime deadline) {
    return store_->WatchPrefix("p/", revision, deadline);
  };
  ASSERT_OK_AND_ASSIGN(const KeyValueStore::Changes past,
                       loop_.RunTask(watch(range.revision - 1, GetDeadline())));
  EXPECT_EQ(past.revision, range.revision);
  EXPECT_EQ(past.entries, range.entries);
  const Promise<absl::StatusOr<KeyValueStore::Changes>> change(loop_);
  Spawn(loop_, watch(range.revision, GetDeadline()),
        [change](const auto& changes) { change.Resolve(changes); });
  CreateKey("q");
  EXPECT_THAT(loop_.RunTask(watch(range.revision, GetDeadline(300ms))),
              IsError(StatusCode::kDeadlineExceeded, ""));
  EXPECT_FALSE(change.await_ready());

  CreateKey("p/b");
  CreateKey("p/c");
  ASSERT_OK_AND_ASSIGN(
      const KeyValueStore::Changes next,
      loop_.RunTask(change.WaitUntil(GetDeadline(), absl::UnknownError(""))));
  EXPECT_EQ(next.entries.at(0),
            (KeyValue{"p/b", "present", range.revision + 2}));
}

TEST_F(EtcdStoreTest, DeletesAKeyWhenItsLeaseExpires) {
  ASSERT_OK_AND_ASSIGN(const KeyValueStore::LeaseId lease_id,
                       loop_.RunTask(store_->GrantLease(3s, GetDeadline())));
  const auto create_key = [&] {
    return loop_.RunTask(
        store_->CompareAndSwap("a", 0, "leased", lease_id, GetDeadline()));
  };
  create_key().IgnoreError();
  EXPECT_OK(loop_.RunTask(store_->RenewLease(lease_id, GetDeadline())));
  ASSERT_OK_AND_ASSIGN(const std::optional<KeyValue> leased,
                       loop_.RunTask(store_->ReadKey("a", GetDeadline())));
  ASSERT_TRUE(leased.has_value());
  ASSERT_OK_AND_ASSIGN(
      const KeyValueStore::Changes changes,
      loop_.RunTask(store_->WatchPrefix("a", leased->revision, GetDeadline())));
  EXPECT_EQ(changes.revision, leased->revision + 1);
  EXPECT_THAT(changes.entries, testing::ElementsAre(KeyValue{"a"}));
  EXPECT_EQ(ReadValue("a"), "absent");
  EXPECT_THAT(loop_.RunTask(store_->RenewLease(lease_id, GetDeadline())),
              IsError(StatusCode::kNotFound, "expired"));
  EXPECT_THAT(create_key(), IsError(StatusCode::kNotFound, "lease"));
}

TEST_F(EtcdStoreTest, FailsOverFromEachPausedMemberButNeedsAQuorum) {
  for (size_t index = 0; index < kEtcdMemberCount; ++index) {
    SignalMember(index, SIGSTOP);
    CreateKey(std::to_string(index));
    SignalMember(index, SIGCONT);
  }
  SignalMember(0, SIGKILL);
  SignalMember(1, SIGKILL);
  EXPECT_FALSE(loop_.RunTask(store_->ReadKey("0", GetDeadline(1s))).ok());
}

TEST_F(EtcdStoreTest, CompletesAllWaitingCallsAfterAPauseOfAllMembers) {
  for (size_t index = 0; index < kEtcdMemberCount; ++index) {
    SignalMember(index, SIGSTOP);
  }
  EXPECT_FALSE(loop_.RunTask(store_->ReadKey("a", GetDeadline(3s))).ok());
  constexpr size_t kCallCount = 20;
  const auto create_key = [&](size_t index) {
    return CreateEmptyKey(absl::StrFormat("p/%d", index));
  };
  const Promise<absl::Status> status = StartTask(
      loop_, RunConcurrently(loop_, kCallCount, kCallCount, create_key));
  for (size_t index = 0; index < kEtcdMemberCount; ++index) {
    SignalMember(index, SIGCONT);
  }
  EXPECT_OK(
      loop_.RunTask(status.WaitUntil(GetDeadline(), absl::UnknownError(""))));
}

TEST(EtcdGatewayTest, OpensTwoConnectionsPerSecondWhileNoMemberResponds) {
  AsioEventLoop loop;
  ASSERT_OK_AND_ASSIGN(TcpAcceptor member,
                       ListenTcp(loop.GetIoContext(), {kLoopbackHost, 0}));
  member.non_blocking(true);
  const std::string url = absl::StrFormat("http://%s:%d", kLoopbackHost,
                                          member.local_endpoint().port());
  ASSERT_OK_AND_ASSIGN(EtcdGateway gateway,
                       EtcdGateway::Create(loop, {{url, url, url}}));
  const auto count_connections = [&](size_t call_count) {
    std::vector<Task<absl::StatusOr<EtcdGateway::Response>>> calls;
    const MonotonicTime deadline = loop.GetTime() + 2500ms;
    while (calls.size() < call_count) {
      calls.push_back(gateway.Call("/v3/kv/range", MakeQuorumRead(), deadline));
    }
    for (const auto& result :
         loop.RunTask(WaitForAll(loop, std::move(calls)))) {
      EXPECT_FALSE(result.ok());
    }
    int connection_count = 0;
    boost::system::error_code error;
    while (member.accept(error).is_open()) ++connection_count;
    return connection_count;
  };
  EXPECT_GE(count_connections(1), 1);
  EXPECT_THAT(count_connections(20),
              testing::AllOf(testing::Ge(1), testing::Le(6)));
}

}  // namespace
}  // namespace sivf
