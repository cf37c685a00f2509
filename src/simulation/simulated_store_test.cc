#include "simulation/simulated_store.h"

#include "base/test_support.h"

namespace sivf {
namespace {

using absl::StatusCode;

class SimulatedStoreTest : public testing::Test {
 protected:
  MonotonicTime GetDeadline() const { return simulator_.GetTime() + 1s; }

  absl::StatusOr<int64_t> Write(const std::string& key,
                                int64_t expected_revision,
                                KeyValueStore::LeaseId lease_id = 0) {
    return simulator_.RunTask(client_->CompareAndSwap(
        key, expected_revision, "value", lease_id, GetDeadline()));
  }

  bool HasKey(const std::string& key) {
    return simulator_.RunTask(client_->ReadKey(key, GetDeadline()))
        ->has_value();
  }

  Simulator simulator_{1};
  SimulatedStore store_{simulator_};
  std::unique_ptr<KeyValueStore> client_ =
      store_.CreateClient(simulator_.GetLoop(), "n0");
};

TEST_F(SimulatedStoreTest, WritesOnlyAtTheExpectedRevision) {
  ASSERT_OK_AND_ASSIGN(const int64_t revision, Write("a", 0));
  EXPECT_THAT(Write("a", 0), IsError(StatusCode::kAborted, "expected 0"));
  EXPECT_EQ(*Write("a", revision), revision + 1);
}

TEST_F(SimulatedStoreTest, WatchIgnoresOlderChangesAndOtherPrefixes) {
  ASSERT_OK_AND_ASSIGN(const int64_t revision, Write("p/a", 0));
  ASSERT_OK(Write("q", 0));
  ASSERT_OK_AND_ASSIGN(const KeyValueStore::Changes changes,
                       simulator_.RunTask(client_->WatchPrefix(
                           "p/", revision - 1, GetDeadline())));
  EXPECT_THAT(changes.entries,
              testing::ElementsAre(KeyValue{"p/a", "value", revision}));
  EXPECT_THAT(
      simulator_.RunTask(client_->WatchPrefix("p/", revision, GetDeadline())),
      IsError(StatusCode::kDeadlineExceeded, ""));
}

TEST_F(SimulatedStoreTest, LeaseExpiresOnlyWhileTheStoreIsAvailable) {
  ASSERT_OK_AND_ASSIGN(
      const KeyValueStore::LeaseId lease_id,
      simulator_.RunTask(client_->GrantLease(2s, GetDeadline())));
  ASSERT_OK(Write("a", 0, lease_id));
  store_.SetAvailable(false);
  EXPECT_FALSE(Write("b", 0).ok());
  simulator_.RunFor(10s);
  store_.SetAvailable(true);
  EXPECT_TRUE(HasKey("a"));
  simulator_.RunFor(2s);
  EXPECT_FALSE(HasKey("a"));
  EXPECT_THAT(simulator_.RunTask(client_->RenewLease(lease_id, GetDeadline())),
              IsError(StatusCode::kNotFound, "expired"));
}

TEST_F(SimulatedStoreTest, WriteThatTimedOutMayStillApply) {
  store_.SetLatency({2s, 2s});
  EXPECT_THAT(Write("a", 0), IsError(StatusCode::kDeadlineExceeded, ""));
  store_.SetLatency({1ms, 1ms});
  EXPECT_FALSE(HasKey("a"));
  simulator_.RunFor(1s);
  EXPECT_TRUE(HasKey("a"));
}

}  // namespace
}  // namespace sivf
