#include "metadata/session_table.h"

#include <rapidcheck.h>

#include <random>
#include <set>
#include <vector>

#include "base/test_support.h"
#include "metadata/state_limits.h"

namespace sivf {
namespace {

constexpr auto kNotApplied = absl::StatusCode::kInvalidArgument;
constexpr auto kUnknown = absl::StatusCode::kUnknown;

SessionTable SaveAndRestore(const SessionTable& table) {
  proto::Checkpoint checkpoint;
  table.SaveSessions(checkpoint);
  return SessionTable::RestoreSessions(checkpoint);
}

class SessionTableTest : public testing::Test {
 protected:
  void MarkApplied(uint64_t session_id, uint64_t number) {
    ASSERT_EQ(table_.IsApplied(session_id, number),
              absl::StatusOr<bool>(false));
    table_.MarkApplied(session_id, number, ++index_, limits_);
  }

  uint64_t OpenSession() {
    table_.OpenSession(++index_, limits_);
    return index_;
  }

  proto::StateLimits limits_ = GetDefaultStateLimits();
  SessionTable table_;
  LogIndex index_ = 0;
};

TEST_F(SessionTableTest, AnswersOnlyTheAppliedNonceAsARetry) {
  limits_.set_max_session_count(1);
  const uint64_t session_id = OpenSession();
  table_.MarkApplied(session_id, 1, ++index_, limits_, /*nonce=*/70);
  table_.MarkApplied(session_id, 2, ++index_, limits_, /*nonce=*/80);
  EXPECT_EQ(table_.IsApplied(session_id, 3, 70), absl::StatusOr<bool>(false));
  const SessionTable open_table = table_;
  OpenSession();  // Expires the first.
  for (const SessionTable& table : {open_table, SaveAndRestore(table_)}) {
    EXPECT_EQ(table.IsApplied(session_id, 1, 70), absl::StatusOr<bool>(true));
    EXPECT_EQ(table.IsApplied(session_id, 1), absl::StatusOr<bool>(true));
    EXPECT_THAT(table.IsApplied(session_id, 1, 80),
                IsError(kUnknown, "another nonce"));
  }
}

TEST_F(SessionTableTest, FindsTheIndexOfAWriteAlsoAfterARestore) {
  const uint64_t session_id = OpenSession();
  table_.MarkApplied(session_id, 1, /*index=*/50, limits_, /*nonce=*/70);
  table_.MarkApplied(session_id, 2, /*index=*/60, limits_, /*nonce=*/80);
  for (const SessionTable& table : {table_, SaveAndRestore(table_)}) {
    EXPECT_EQ(table.FindWriteIndex(session_id, 1, 70), 50);
    EXPECT_EQ(table.FindWriteIndex(session_id, 2, 80), 60);
    EXPECT_EQ(table.FindWriteIndex(session_id, 2, 70), std::nullopt);
  }
}

TEST_F(SessionTableTest, IgnoresContentDigestsInSessionsOfEarlierReleases) {
  const uint64_t old_id = OpenSession();
  table_.MarkApplied(old_id, 1, ++index_, limits_);
  table_.MarkApplied(old_id, 2, ++index_, limits_, /*nonce=*/70);
  proto::Checkpoint old_checkpoint;
  table_.SaveSessions(old_checkpoint);
  old_checkpoint.clear_write_indexes();
  old_checkpoint.clear_max_undigested_session_id();
  const SessionTable upgraded = SessionTable::RestoreSessions(old_checkpoint);
  EXPECT_EQ(upgraded.IsApplied(old_id, 2, 70), absl::StatusOr<bool>(true));
  EXPECT_EQ(upgraded.FindWriteIndex(old_id, 2, 70), std::nullopt);
  const uint64_t new_id = OpenSession();
  for (const SessionTable& table : {table_, SaveAndRestore(table_), upgraded}) {
    EXPECT_EQ(table.SelectNonce(old_id, 0, /*content_digest=*/5), 0);
    EXPECT_EQ(table.SelectNonce(old_id, 70, /*content_digest=*/0), 70);
    EXPECT_EQ(table.SelectNonce(new_id, 0, /*content_digest=*/5), 5);
  }
}

TEST_F(SessionTableTest, ReportsAForgottenNonceAsUnknown) {
  const uint64_t session_id = OpenSession();
  for (uint64_t i = 1; i <= SessionTable::kMaxWriteDigestCount + 1; ++i) {
    table_.MarkApplied(session_id, i, ++index_, limits_, /*nonce=*/i);
  }
  EXPECT_THAT(table_.IsApplied(session_id, 1, 1),
              IsError(kUnknown, "writes ago"));
  EXPECT_EQ(table_.IsApplied(session_id, 2, 2), absl::StatusOr<bool>(true));
}

TEST_F(SessionTableTest, MatchesSetOfAppliedNumbersInAnyOrderAndAfterRestore) {
  EXPECT_TRUE(rc::check([&](const std::vector<int8_t>& offsets) {
    SessionTable table;
    table.OpenSession(1, limits_);
    std::set<uint64_t> expected;
    for (const int8_t offset : offsets) {
      // Negative offsets wrap, which covers both ends of the range.
      const auto number = static_cast<uint64_t>(offset % 16);
      const bool is_new = expected.insert(number).second;
      RC_ASSERT(*table.IsApplied(1, number) == !is_new);
      if (is_new) table.MarkApplied(1, number, 2, limits_);
      table = SaveAndRestore(table);
    }
  }));
}

TEST_F(SessionTableTest, NeverCallsAnAppliedWriteNotAppliedUnderAnyLimits) {
  limits_.set_max_session_count(2);
  limits_.set_max_ranges_per_session(3);
  limits_.set_max_sequence_range_count(4);
  std::mt19937_64 random(1);
  std::vector<uint64_t> session_ids = {OpenSession()};
  std::set<std::pair<uint64_t, uint64_t>> applied;
  for (int step = 0; step < 20'000; ++step) {
    if (random() % 100 == 0) session_ids.push_back(OpenSession());
    const uint64_t id =
        session_ids
            .rbegin()[random() % std::min<size_t>(session_ids.size(), 12)];
    const uint64_t number = random() % 24;
    const absl::StatusOr<bool> is_applied = table_.IsApplied(id, number);
    if (absl::IsUnknown(is_applied.status())) continue;
    ASSERT_EQ(is_applied.value_or(false), applied.contains({id, number}));
    if (!is_applied.ok() || *is_applied) continue;
    MarkApplied(id, number);
    applied.emplace(id, number);
    table_ = SaveAndRestore(table_);
  }
}

TEST_F(SessionTableTest, ExpiredSessionAnswersRetriesUntilItIsForgotten) {
  limits_.set_max_session_count(2);
  const uint64_t recent_id = OpenSession();
  const uint64_t id = OpenSession();
  for (const uint64_t number : {1, 5, 6}) MarkApplied(id, number);
  MarkApplied(recent_id, 1);
  OpenSession();
  table_ = SaveAndRestore(table_);

  EXPECT_EQ(table_.IsApplied(recent_id, 2), absl::StatusOr<bool>(false));
  EXPECT_EQ(table_.IsApplied(id, 6), absl::StatusOr<bool>(true));
  EXPECT_THAT(table_.IsApplied(id, 7), IsError(kNotApplied, "expired"));
  EXPECT_THAT(table_.IsApplied(id, 1), IsError(kUnknown, "forgotten"));

  for (size_t i = 0; i < 20; ++i) OpenSession();
  EXPECT_THAT(table_.IsApplied(id, 6), IsError(kUnknown, "forgotten"));
  EXPECT_THAT(table_.IsApplied(index_ + 1, 6), IsError(kNotApplied, "unknown"));
}

TEST_F(SessionTableTest, AcceptsRandomNumbersUpToTheLimitAndThenNamesTheRule) {
  const uint64_t id = OpenSession();
  std::mt19937_64 random(1);
  for (uint64_t i = 0; i <= limits_.max_ranges_per_session(); ++i) {
    MarkApplied(id, random());
  }
  EXPECT_THAT(table_.IsApplied(id, 0), IsError(kUnknown, "increasing order"));
}

TEST_F(SessionTableTest, ForgetsOnlyTheNumbersUpToItsLowestRange) {
  const uint64_t id = OpenSession();
  for (uint64_t i = 0; i <= limits_.max_ranges_per_session(); ++i) {
    MarkApplied(id, 2 * i);
  }
  EXPECT_THAT(table_.IsApplied(id, 0), IsError(kUnknown, "forgotten"));
  EXPECT_EQ(table_.IsApplied(id, 1), absl::StatusOr<bool>(false));
  EXPECT_EQ(table_.IsApplied(id, 2), absl::StatusOr<bool>(true));
}

TEST_F(SessionTableTest, LargestSessionForgetsWhenAllHaveTooManyRanges) {
  limits_.set_max_sequence_range_count(10);
  const uint64_t small_id = OpenSession();
  const uint64_t large_id = OpenSession();
  for (const uint64_t number : {2, 4}) MarkApplied(small_id, number);
  for (uint64_t number = 0; number < 200; number += 2) {
    MarkApplied(large_id, number);
  }
  EXPECT_EQ(table_.IsApplied(small_id, 2), absl::StatusOr<bool>(true));
  EXPECT_EQ(table_.IsApplied(large_id, 198), absl::StatusOr<bool>(true));
  EXPECT_THAT(table_.IsApplied(large_id, 182), IsError(kUnknown, "forgotten"));
}

}  // namespace
}  // namespace sivf
