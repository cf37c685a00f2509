#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "absl/status/status.h"

namespace sivf {
namespace {

TEST(StatusTsanWrapperTest, ReferenceCountAloneOrdersReadAndDeletion) {
  absl::Status status = absl::UnavailableError("no leader");
  // Relaxed accesses add no ordering of their own.
  std::atomic<bool> is_copy_released = false;
  const std::jthread reader([&is_copy_released, copy = status]() mutable {
    EXPECT_EQ(copy.message(), "no leader");
    copy = absl::OkStatus();
    is_copy_released.store(true, std::memory_order_relaxed);
  });
  while (!is_copy_released.load(std::memory_order_relaxed)) {
    std::this_thread::yield();
  }
  status = absl::OkStatus();
}

}  // namespace
}  // namespace sivf
