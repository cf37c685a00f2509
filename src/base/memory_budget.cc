#include "base/memory_budget.h"

#include <atomic>

namespace sivf {

struct MemoryBudget::State {
  struct Share {
    const uint64_t limit_bytes;
    std::atomic<uint64_t> used_bytes = 0;
  };

  explicit State(uint64_t limit_bytes)
      : small{limit_bytes / kSmallShareDivisor}, large{limit_bytes} {}

  Share& GetShare(uint64_t byte_count) {
    return byte_count <= large.limit_bytes / kSmallBufferDivisor ? small
                                                                 : large;
  }

  Share small;
  Share large;
};

void MemoryBudget::Reservation::Resize(uint64_t byte_count) {
  if (byte_count == byte_count_) return;
  state_->GetShare(byte_count).used_bytes += byte_count;
  state_->GetShare(byte_count_).used_bytes -= byte_count_;
  byte_count_ = byte_count;
}

MemoryBudget::MemoryBudget(uint64_t limit_bytes, std::string_view purpose)
    : state_(std::make_shared<State>(limit_bytes)), purpose_(purpose) {}

absl::StatusOr<MemoryBudget::Reservation> MemoryBudget::Reserve(
    uint64_t byte_count) const {
  State::Share& share = state_->GetShare(byte_count);
  const uint64_t used_bytes = share.used_bytes.fetch_add(byte_count);
  Reservation reservation(*this);
  reservation.byte_count_ = byte_count;
  if (used_bytes < share.limit_bytes) return reservation;
  return absl::ResourceExhaustedError(
      absl::StrFormat("the node is at its limit of %d bytes of %s; retry later",
                      share.limit_bytes, purpose_));
}

}  // namespace sivf
