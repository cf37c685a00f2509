#include "rpc/serialization.h"

#include <algorithm>
#include <cstdint>

namespace sivf {

absl::StatusOr<std::string> SerializeMessage(
    const google::protobuf::MessageLite& message, size_t max_byte_count) {
  max_byte_count = std::min(max_byte_count, kMaxProtobufBytes);
  const size_t byte_count = message.ByteSizeLong();
  if (byte_count > max_byte_count) {
    return absl::ResourceExhaustedError(
        absl::StrFormat("a %s has %d bytes, expected at most %d",
                        message.GetTypeName(), byte_count, max_byte_count));
  }
  std::string bytes(byte_count, '\0');
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(bytes.data()));
  return bytes;
}

}  // namespace sivf
