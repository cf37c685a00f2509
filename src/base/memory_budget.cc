#include "base/memory_budget.h"

#include <algorithm>
#include <mutex>

namespace sivf {

struct MemoryBudget::State {
  explicit State(uint64_t limit_bytes) : limit_bytes(limit_bytes) {}

  bool IsSmall(uint64_t byte_count) const {
    return byte_count <= limit_bytes / kSmallBufferDivisor;
  }

  uint64_t& GetUsedBytes(uint64_t byte_count) {
    return IsSmall(byte_count) ? small_bytes : large_bytes;
  }

  const uint64_t limit_bytes;
  std::mutex mutex;  // Guards the two counters.
  uint64_t small_bytes = 0;
  uint64_t large_bytes = 0;
};

void MemoryBudget::Reservation::Resize(uint64_t byte_count) {
  if (byte_count == byte_count_) return;
  const std::lock_guard lock(state_->mutex);
  state_->GetUsedBytes(byte_count) += byte_count;
  state_->GetUsedBytes(byte_count_) -= byte_count_;
  byte_count_ = byte_count;
}

MemoryBudget::MemoryBudget(uint64_t limit_bytes, std::string_view purpose)
    : state_(std::make_shared<State>(limit_bytes)), purpose_(purpose) {}

absl::StatusOr<MemoryBudget::Reservation> MemoryBudget::Reserve(
    uint64_t byte_count) const {
  const uint64_t small_share = state_->limit_bytes / kSmallShareDivisor;
  const std::lock_guard lock(state_->mutex);
  const uint64_t small_excess =
      std::max(state_->small_bytes, small_share) - small_share;
  const bool fits_small_share =
      state_->IsSmall(byte_count) && state_->small_bytes < small_share;
  if (!fits_small_share &&
      state_->large_bytes + small_excess >= state_->limit_bytes) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "the node is at its limit of %d bytes of %s; retry later",
        state_->limit_bytes, purpose_));
  }
  state_->GetUsedBytes(byte_count) += byte_count;
  return Reservation(state_, byte_count);
}

}  // namespace sivf
