#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>

#include "base/status.h"

namespace sivf {

// Bounds the memory of one kind of buffer. Small buffers have a further share,
// so that large ones cannot displace them. Thread-safe.
class MemoryBudget {
  struct State;

 public:
  // A buffer of at most this fraction of the limit is small.
  static constexpr uint64_t kSmallBufferDivisor = 64;
  // Small buffers get this fraction of the limit in addition.
  static constexpr uint64_t kSmallShareDivisor = 4;

  // Counts bytes until it is destroyed. Not thread-safe.
  class Reservation {
   public:
    Reservation() = default;  // Counts nothing, and cannot be resized.
    explicit Reservation(const MemoryBudget& budget) : state_(budget.state_) {}
    Reservation(Reservation&& other) noexcept
        : state_(std::move(other.state_)),
          byte_count_(std::exchange(other.byte_count_, 0)) {}
    ~Reservation() { Resize(0); }

    // Changes the counted bytes regardless of the limit.
    void Resize(uint64_t byte_count);

   private:
    friend class MemoryBudget;

    Reservation(std::shared_ptr<State> state, uint64_t byte_count)
        : state_(std::move(state)), byte_count_(byte_count) {}

    std::shared_ptr<State> state_;
    uint64_t byte_count_ = 0;
  };

  // `purpose` names the buffers in errors, and must be a constant.
  MemoryBudget(uint64_t limit_bytes, std::string_view purpose);

  // Returns ResourceExhausted if the limit for buffers of this size is reached.
  // Hence one buffer may exceed it, and a lone one of any size is admitted.
  absl::StatusOr<Reservation> Reserve(uint64_t byte_count) const;

 private:
  const std::shared_ptr<State> state_;
  const std::string_view purpose_;
};

}  // namespace sivf
