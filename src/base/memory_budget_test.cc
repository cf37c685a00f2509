#include "base/memory_budget.h"

#include <vector>

#include "base/test_support.h"

namespace sivf {
namespace {

constexpr uint64_t kLimitBytes = 6400;
constexpr uint64_t kSmallBytes = 100;

// Returns those of 100 small reservations that succeed.
std::vector<MemoryBudget::Reservation> ReserveSmallBuffers(
    const MemoryBudget& budget) {
  std::vector<MemoryBudget::Reservation> reservations;
  for (int i = 0; i < 100; ++i) {
    auto reservation = budget.Reserve(kSmallBytes);
    if (reservation.ok()) reservations.push_back(*std::move(reservation));
  }
  return reservations;
}

TEST(MemoryBudgetTest, AdmitsALoneBufferAndBoundedSmallOnesBesideIt) {
  const MemoryBudget budget(kLimitBytes, "rows");
  ASSERT_OK_AND_ASSIGN(const auto large, budget.Reserve(10 * kLimitBytes));
  EXPECT_THAT(
      budget.Reserve(kSmallBytes + 1).status(),
      IsError(absl::StatusCode::kResourceExhausted, "6400 bytes of rows"));
  EXPECT_EQ(ReserveSmallBuffers(budget).size(), 16);
}

TEST(MemoryBudgetTest, SmallBuffersMayAlsoUseTheWholeLimit) {
  const MemoryBudget budget(kLimitBytes, "rows");
  EXPECT_EQ(ReserveSmallBuffers(budget).size(), 16 + 64);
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
