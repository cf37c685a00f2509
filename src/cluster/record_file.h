// Small files that hold one message after a line with the format version and
// the message's CRC-32C. The calls block.

#pragma once

#include "base/file_system.h"
#include "base/status.h"
#include "google/protobuf/message_lite.h"

namespace sivf {

// Durably replaces `path`.
absl::Status WriteRecordFile(FileSystem& file_system, const Path& path,
                             const google::protobuf::MessageLite& record);

// Returns NotFound for a missing file, and DataLoss for a corrupt one or an
// unknown format version.
absl::Status ReadRecordFile(FileSystem& file_system, const Path& path,
                            google::protobuf::MessageLite& record);

}  // namespace sivf
