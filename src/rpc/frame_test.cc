#include "rpc/frame.h"

#include <vector>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "base/test_support.h"

namespace sivf {
namespace {

using absl::StatusCode;

std::string EncodeFrame(const Frame& frame) {
  return std::string(ViewAsBytes(EncodeFrameHeader(frame))) + frame.payload;
}

// Returns a header with a valid checksum and `bytes` at `offset`.
std::string EncodeModifiedHeader(size_t offset, std::string_view bytes) {
  std::string header = EncodeFrame({});
  header.replace(offset, bytes.size(), bytes);
  header.resize(kFrameHeaderBytes - sizeof(uint32_t));
  return header.append(ViewAsBytes(std::array{ComputeCrc32c(header)}));
}

absl::StatusOr<std::vector<Frame>> DecodeInChunks(std::string_view stream,
                                                  size_t chunk_bytes) {
  FrameDecoder decoder;
  std::vector<Frame> frames;
  for (size_t offset = 0; offset < stream.size(); offset += chunk_bytes) {
    for (auto chunk = stream.substr(offset, chunk_bytes); !chunk.empty();) {
      SIVF_ASSIGN_OR_RETURN(const auto frame, decoder.DecodeFrame(chunk));
      if (frame.has_value()) frames.push_back(*frame);
    }
  }
  return frames;
}

TEST(FrameDecoderTest, DecodesTheSameFramesForEveryChunkSize) {
  const std::vector<Frame> expected = {
      {FrameKind::kRequest, 7, 1, 5ms, std::string(100, 'a')},
      {FrameKind::kHeartbeat},
      {FrameKind::kResponse, 14, UINT64_MAX, 0s, "error"},
      {FrameKind::kHello}};
  std::string stream;
  for (const Frame& frame : expected) stream += EncodeFrame(frame);
  for (size_t chunk_bytes = 1; chunk_bytes <= stream.size(); ++chunk_bytes) {
    ASSERT_OK_AND_ASSIGN(const auto frames,
                         DecodeInChunks(stream, chunk_bytes));
    EXPECT_EQ(frames, expected) << "chunk_bytes=" << chunk_bytes;
  }
}

TEST(FrameDecoderTest, RejectsEverySingleBitError) {
  const std::string valid =
      EncodeFrame({FrameKind::kRequest, 7, 1, 5ms, "abc"});
  for (size_t bit = 0; bit < valid.size() * 8; ++bit) {
    std::string stream = valid;
    stream[bit / 8] = static_cast<char>(stream[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_THAT(DecodeInChunks(stream, 64),
                IsError(StatusCode::kDataLoss, "expected"))
        << "bit=" << bit;
  }
}

TEST(FrameDecoderTest, RejectsInvalidFieldsWithValidChecksum) {
  EXPECT_THAT(DecodeInChunks(EncodeModifiedHeader(0, "\x01"), 64),
              IsError(StatusCode::kDataLoss, "protocol version 1, expected"));
  EXPECT_THAT(DecodeInChunks(EncodeModifiedHeader(1, "\x09"), 64),
              IsError(StatusCode::kDataLoss, "kind 9"));
  EXPECT_THAT(DecodeInChunks(EncodeModifiedHeader(4, "\xff\xff\xff\xff"), 64),
              IsError(StatusCode::kDataLoss, "4294967295 payload bytes"));
}

}  // namespace
}  // namespace sivf
