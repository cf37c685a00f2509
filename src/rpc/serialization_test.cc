#include "rpc/serialization.h"

#include <gtest/gtest.h>

#include "sivf/manifest.pb.h"

namespace sivf {
namespace {

TEST(SerializationTest, AcceptsExactlyMaxByteCount) {
  proto::SegmentInfo segment;
  segment.set_fingerprint("abc");
  const std::string expected = segment.SerializeAsString();
  EXPECT_EQ(SerializeMessage(segment, expected.size()).value(), expected);
  EXPECT_EQ(
      SerializeMessage(segment, expected.size() - 1).status(),
      absl::ResourceExhaustedError(absl::StrFormat(
          "a %s has 5 bytes, expected at most 4", segment.GetTypeName())));
}

TEST(SerializationTest, RefusesMessageAboveProtobufLimit) {
  // The manifest references one segment of 1 MiB 2,048 times.
  proto::SegmentInfo segment;
  segment.mutable_fingerprint()->resize(size_t{1} << 20);
  proto::Manifest manifest;
  auto& segments = *manifest.mutable_segments();
  while (segments.size() < 2048) segments.UnsafeArenaAddAllocated(&segment);
  EXPECT_TRUE(
      absl::IsResourceExhausted(SerializeMessage(manifest, SIZE_MAX).status()));
  while (!segments.empty()) segments.UnsafeArenaReleaseLast();
}

}  // namespace
}  // namespace sivf
