#include "metadata/session_table.h"

#include <rapidcheck.h>

#include <set>
#include <vector>

#include "base/test_support.h"

namespace sivf {
namespace {

constexpr auto kInvalidArgument = absl::StatusCode::kInvalidArgument;

TEST(SessionTableTest, MatchesSetOfAppliedNumbersInAnyOrderAndAfterRestore) {
  EXPECT_TRUE(rc::check([](const std::vector<int8_t>& offsets) {
    SessionTable table;
    table.OpenSession(1);
    std::set<uint64_t> expected;
    for (const int8_t offset : offsets) {
      // Negative offsets wrap, which covers both ends of the range.
      const auto number = static_cast<uint64_t>(offset % 16);
      const bool is_new = expected.insert(number).second;
      RC_ASSERT(*table.IsApplied(1, number) == !is_new);
      if (is_new) table.MarkApplied(1, number, 2);
      proto::Checkpoint checkpoint;
      table.SaveSessions(checkpoint);
      table = SessionTable::RestoreSessions(checkpoint);
    }
  }));
}

TEST(SessionTableTest, ExpiresLeastRecentlyUsedSession) {
  SessionTable table;
  constexpr LogIndex kCount = SessionTable::kMaxSessionCount;
  for (LogIndex index = 1; index <= kCount; ++index) table.OpenSession(index);
  table.MarkApplied(1, 5, kCount + 1);
  table.OpenSession(kCount + 2);

  EXPECT_EQ(table.IsApplied(1, 5), absl::StatusOr<bool>(true));
  EXPECT_THAT(table.IsApplied(2, 5), IsError(kInvalidArgument, "expired"));
}

TEST(SessionTableTest, RefusesForgottenSequenceNumbers) {
  SessionTable table;
  table.OpenSession(1);
  for (uint64_t i = 0; i <= SessionTable::kMaxRangeCount; ++i) {
    table.MarkApplied(1, 2 * i, 2);
  }
  EXPECT_THAT(table.IsApplied(1, 0), IsError(kInvalidArgument, "expired"));
  EXPECT_EQ(table.IsApplied(1, 1), absl::StatusOr<bool>(false));
  EXPECT_EQ(table.IsApplied(1, 2), absl::StatusOr<bool>(true));
}

}  // namespace
}  // namespace sivf
