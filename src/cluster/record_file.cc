#include "cluster/record_file.h"

#include <string>

#include "base/crc32c.h"

namespace sivf {
namespace {

constexpr int kFormatVersion = 1;

std::string PrependHeader(const std::string& body) {
  return absl::StrFormat("%d %08x\n%s", kFormatVersion, ComputeCrc32c(body),
                         body);
}

}  // namespace

absl::Status WriteRecordFile(FileSystem& file_system, const Path& path,
                             const google::protobuf::MessageLite& record) {
  std::string body;
  if (!record.SerializeToString(&body)) {
    return absl::InternalError(
        absl::StrFormat("cannot serialize %d bytes for %s",
                        record.ByteSizeLong(), path.string()));
  }
  SIVF_RETURN_IF_ERROR(file_system.CreateDirectories(path.parent_path()));
  return WriteFileAtomically(file_system, path, PrependHeader(body));
}

absl::Status ReadRecordFile(FileSystem& file_system, const Path& path,
                            google::protobuf::MessageLite& record) {
  SIVF_ASSIGN_OR_RETURN(const std::string contents,
                        ReadWholeFile(file_system, path));
  const std::string body = contents.substr(contents.find('\n') + 1);
  if (contents == PrependHeader(body) && record.ParseFromString(body)) {
    return absl::OkStatus();
  }
  record.Clear();
  return absl::DataLossError(
      absl::StrFormat("%s is corrupt, or has a format version other than %d",
                      path.string(), kFormatVersion));
}

}  // namespace sivf
