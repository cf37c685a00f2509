#include "client/endpoint_order.h"

#include <gtest/gtest.h>

#include <set>

namespace sivf {
namespace {

constexpr size_t kMaxEndpointCount = 400;

TEST(EndpointOrderTest, ReachesEveryEndpointInEachRound) {
  for (size_t count = 1; count <= kMaxEndpointCount; ++count) {
    for (const size_t round : {0, 1}) {
      std::set<size_t> offsets;
      for (size_t step = 0; step < count; ++step) {
        offsets.insert(ComputeEndpointOffset((round * count) + step,
                                             ComputeStride(count), count));
      }
      ASSERT_EQ(offsets.size(), count);
      ASSERT_EQ(*offsets.rbegin(), count - 1);
    }
  }
}

TEST(EndpointOrderTest, LeavesTheFirstZoneInBlocksAndInterleaved) {
  for (size_t count = 3; count <= kMaxEndpointCount; ++count) {
    // No stride leaves the zone in both layouts of 5 or 7 endpoints.
    const size_t attempt_index = count == 5 || count == 7 ? 2 : 1;
    const size_t offset =
        ComputeEndpointOffset(attempt_index, ComputeStride(count), count);
    for (size_t start = 0; start < count; ++start) {
      const size_t second = (start + ComputeStride(count)) % count;
      const size_t last = (start + offset) % count;
      const auto leaves_zone = [&](auto get_zone) {
        return get_zone(second) != get_zone(start) ||
               get_zone(last) != get_zone(start);
      };
      ASSERT_TRUE(leaves_zone([&](size_t index) { return index * 3 / count; }))
          << "blocks, count=" << count << " start=" << start;
      ASSERT_TRUE(leaves_zone([](size_t index) { return index % 3; }))
          << "interleaved, count=" << count << " start=" << start;
    }
  }
}

}  // namespace
}  // namespace sivf
