// The encodings that gRPC adds to HTTP/2, as in gRPC's doc/PROTOCOL-HTTP2.md.

#pragma once

#include <google/protobuf/message_lite.h>

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/types.h"

namespace sivf {

inline constexpr std::string_view kGrpcContentType = "application/grpc";

// Returns `message` with its length prefix, uncompressed.
std::string FrameGrpcMessage(const google::protobuf::MessageLite& message);

// Splits the bytes of a stream into messages.
class GrpcMessageReader {
 public:
  void Append(std::string_view bytes);

  // Removes and returns the next message, or nothing if it is incomplete.
  // Returns InvalidArgument as soon as its prefix announces more than
  // `max_message_bytes`, and Internal, as gRPC specifies, if it is compressed.
  absl::StatusOr<std::optional<std::string>> TakeMessage(
      size_t max_message_bytes);

  // Both require that TakeMessage has returned nothing. The first returns the
  // received part of the incomplete message. The second requires that this is
  // not empty, and also discards the rest of the message as it arrives.
  std::string_view PeekMessage() const;
  void DiscardMessage();

  size_t GetBufferedBytes() const { return buffer_.size() - offset_; }

 private:
  std::string buffer_;
  size_t offset_ = 0;           // Of the next message's prefix.
  size_t discarded_bytes_ = 0;  // That have yet to arrive.
};

// Returns the value of a grpc-timeout header, clamped to a year.
absl::StatusOr<Duration> ParseGrpcTimeout(std::string_view text);

// Returns `text` as the value of a grpc-message header.
std::string EncodeGrpcStatusMessage(std::string_view text);

// The inverse. Leaves an invalid escape sequence as it is.
std::string DecodeGrpcStatusMessage(std::string_view text);

}  // namespace sivf
