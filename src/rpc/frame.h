// The wire format of TcpTransport: a 32-byte header, then a payload.

#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/types.h"

namespace sivf {

enum class FrameKind : uint8_t {
  kHello,  // The listener's first frame. The payload is its node ID.
  kHeartbeat,
  kRequest,
  kResponse,  // The payload of an error is its message.
};

struct Frame {
  FrameKind kind = FrameKind::kHeartbeat;
  uint16_t code = 0;  // A request's method ID, a response's status code.
  uint64_t call_id = 0;
  Duration timeout{};  // Of a request, when it was sent.
  std::string payload;

  bool operator==(const Frame&) const = default;
};

inline constexpr size_t kFrameHeaderBytes = 32;
using FrameHeaderBytes = std::array<char, kFrameHeaderBytes>;

// Returns the bytes that precede the payload of `frame`.
FrameHeaderBytes EncodeFrameHeader(const Frame& frame);

// Reassembles frames from a byte stream. Performs no I/O. Its memory is
// proportional to the bytes received, whatever length a header declares.
class FrameDecoder {
 public:
  // Consumes `input` up to the end of the next frame and returns that frame, or
  // consumes all of `input` and returns nullopt.
  //
  // Returns DataLoss for a wrong version, kind or checksum, or a payload above
  // kMaxMessageBytes. The decoder is unusable afterwards.
  absl::StatusOr<std::optional<Frame>> DecodeFrame(std::string_view& input);

  // Returns the bytes received of the incomplete frame's payload.
  size_t GetBufferedByteCount() const { return frame_.payload.size(); }

 private:
  absl::Status ParseHeader();
  void AppendPayload(std::string_view bytes);

  FrameHeaderBytes header_{};
  size_t header_byte_count_ = 0;
  Frame frame_;
  size_t expected_payload_bytes_ = 0;
  uint32_t expected_checksum_ = 0;
  uint32_t checksum_ = 0;
};

}  // namespace sivf
