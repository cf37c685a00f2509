#include "rpc/frame.h"

#include <algorithm>
#include <bit>
#include <cstddef>
#include <utility>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "base/state_version.h"
#include "rpc/transport.h"

namespace sivf {
namespace {

// Keeps the processes of different releases from exchanging any message.
constexpr uint8_t kProtocolVersion{kStateVersion};

// Keeps the copying of a growing payload to a third of its size.
constexpr size_t kPayloadGrowthFactor = 4;

// Little-endian. `version` stays the first byte in every version.
struct WireHeader {
  uint8_t version;
  FrameKind kind;
  uint16_t code;
  uint32_t payload_byte_count;
  uint64_t call_id;
  int64_t timeout_ns;
  uint32_t payload_checksum;
  uint32_t header_checksum;  // Of the preceding fields.
};

uint32_t ComputeHeaderChecksum(const WireHeader& header) {
  const auto bytes = std::bit_cast<FrameHeaderBytes>(header);
  return ComputeCrc32c(
      ViewAsBytes(bytes).substr(0, offsetof(WireHeader, header_checksum)));
}

absl::Status VerifyChecksum(std::string_view part, uint32_t actual,
                            uint32_t expected) {
  if (actual == expected) return absl::OkStatus();
  return absl::DataLossError(absl::StrFormat(
      "frame %s has checksum %08x, expected %08x", part, actual, expected));
}

}  // namespace

FrameHeaderBytes EncodeFrameHeader(const Frame& frame) {
  WireHeader header{
      .version = kProtocolVersion,
      .kind = frame.kind,
      .code = frame.code,
      .payload_byte_count = static_cast<uint32_t>(frame.payload.size()),
      .call_id = frame.call_id,
      .timeout_ns = std::chrono::nanoseconds(frame.timeout).count(),
      .payload_checksum = ComputeCrc32c(frame.payload)};
  header.header_checksum = ComputeHeaderChecksum(header);
  return std::bit_cast<FrameHeaderBytes>(header);
}

absl::StatusOr<std::optional<Frame>> FrameDecoder::DecodeFrame(
    std::string_view& input) {
  if (header_byte_count_ < kFrameHeaderBytes) {
    const size_t byte_count = input.copy(
        &header_[header_byte_count_], kFrameHeaderBytes - header_byte_count_);
    input.remove_prefix(byte_count);
    header_byte_count_ += byte_count;
    if (header_byte_count_ < kFrameHeaderBytes) return std::nullopt;
    SIVF_RETURN_IF_ERROR(ParseHeader());
  }
  const std::string_view bytes =
      input.substr(0, expected_payload_bytes_ - frame_.payload.size());
  input.remove_prefix(bytes.size());
  AppendPayload(bytes);
  if (frame_.payload.size() < expected_payload_bytes_) return std::nullopt;
  SIVF_RETURN_IF_ERROR(
      VerifyChecksum("payload", checksum_, expected_checksum_));
  header_byte_count_ = 0;
  return std::exchange(frame_, {});
}

absl::Status FrameDecoder::ParseHeader() {
  const auto header = std::bit_cast<WireHeader>(header_);
  if (header.version != kProtocolVersion) {
    return absl::DataLossError(
        absl::StrFormat("frame has protocol version %d, expected %d",
                        header.version, kProtocolVersion));
  }
  SIVF_RETURN_IF_ERROR(VerifyChecksum("header", ComputeHeaderChecksum(header),
                                      header.header_checksum));
  if (header.kind > FrameKind::kResponse) {
    return absl::DataLossError(absl::StrFormat("frame has unknown kind %d",
                                               static_cast<int>(header.kind)));
  }
  if (header.payload_byte_count > kMaxMessageBytes) {
    return absl::DataLossError(
        absl::StrFormat("frame has %d payload bytes, expected at most %d",
                        header.payload_byte_count, kMaxMessageBytes));
  }
  frame_ = {header.kind, header.code, header.call_id,
            std::chrono::nanoseconds(header.timeout_ns)};
  expected_payload_bytes_ = header.payload_byte_count;
  expected_checksum_ = header.payload_checksum;
  checksum_ = 0;
  return absl::OkStatus();
}

void FrameDecoder::AppendPayload(std::string_view bytes) {
  const size_t byte_count = frame_.payload.size() + bytes.size();
  if (byte_count > frame_.payload.capacity()) {
    frame_.payload.reserve(
        std::min(byte_count * kPayloadGrowthFactor, expected_payload_bytes_));
  }
  frame_.payload.append(bytes);
  checksum_ = ComputeCrc32c(bytes, checksum_);
}

}  // namespace sivf
