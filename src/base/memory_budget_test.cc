#include "base/memory_budget.h"

#include <vector>

#include "base/test_support.h"

namespace sivf {
namespace {

constexpr uint64_t kLimitBytes = 6400;
constexpr uint64_t kSmallBytes = 100;

TEST(MemoryBudgetTest, AdmitsALoneBufferAndBoundedSmallOnesBesideIt) {
  const MemoryBudget budget(kLimitBytes, "rows");
  ASSERT_OK_AND_ASSIGN(const auto large, budget.Reserve(10 * kLimitBytes));
  EXPECT_THAT(
      budget.Reserve(kSmallBytes + 1).status(),
      IsError(absl::StatusCode::kResourceExhausted, "6400 bytes of rows"));
  std::vector<MemoryBudget::Reservation> small;
  for (int i = 0; i < 100; ++i) {
    auto reservation = budget.Reserve(kSmallBytes);
    if (reservation.ok()) small.push_back(*std::move(reservation));
  }
  EXPECT_EQ(small.size(), 16);
}

TEST(MemoryBudgetTest, ReleasesResizedRefusedAndDestroyedReservations) {
  const MemoryBudget budget(kLimitBytes, "rows");
  {
    MemoryBudget::Reservation reservation(budget);
    reservation.Resize(kLimitBytes);
    EXPECT_FALSE(budget.Reserve(kLimitBytes).ok());
    reservation.Resize(kSmallBytes);
    EXPECT_TRUE(budget.Reserve(kLimitBytes).ok());
    reservation.Resize(kLimitBytes);
  }
  EXPECT_TRUE(budget.Reserve(kLimitBytes).ok());
}

}  // namespace
}  // namespace sivf
