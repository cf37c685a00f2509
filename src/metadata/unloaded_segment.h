// The error with which a worker names a segment that it cannot read. An RPC
// carries only the code and the message of an error, and every release uses
// this message.

#pragma once

#include <charconv>
#include <optional>
#include <string_view>

#include "base/status.h"
#include "base/types.h"

namespace sivf {

inline absl::Status MakeUnloadedSegmentError(SegmentId segment_id,
                                             std::string_view file_name) {
  return absl::UnavailableError(absl::StrFormat(
      "segment %d: file %s is not loaded", segment_id, file_name));
}

// Returns the `segment_id` of MakeUnloadedSegmentError, or nullopt for another
// status.
inline std::optional<SegmentId> ParseUnloadedSegmentId(
    const absl::Status& status) {
  constexpr std::string_view kPrefix = "segment ";
  const std::string_view message = GetMessage(status);
  const size_t end = message.rfind(": file ");
  const size_t prefix_offset = message.rfind(kPrefix, end);
  if (!absl::IsUnavailable(status) || !message.ends_with(" is not loaded") ||
      end == std::string_view::npos ||
      prefix_offset == std::string_view::npos) {
    return std::nullopt;
  }
  const size_t begin = prefix_offset + kPrefix.size();
  SegmentId segment_id = 0;
  if (std::from_chars(message.data() + begin, message.data() + message.size(),
                      segment_id)
          .ec != std::errc()) {
    return std::nullopt;
  }
  return segment_id;
}

}  // namespace sivf
