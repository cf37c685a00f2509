#include "base/file_system.h"

#include "absl/strings/cord.h"

namespace sivf {
namespace {

constexpr const char* kProcessLimitPayloadUrl = "sivf/process_limit";

}  // namespace

absl::Status UnreadablePageCheck::CheckPages() const {
  const uint64_t count = file_system_.GetUnreadablePageCount() - initial_count_;
  if (count == 0) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrFormat("%d pages of mapped files became unreadable", count));
}

absl::StatusOr<std::string> ReadWholeFile(FileSystem& file_system,
                                          const Path& path,
                                          FileSystem::OpenMode mode) {
  SIVF_ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                        file_system.OpenFile(path, mode));
  SIVF_ASSIGN_OR_RETURN(const uint64_t byte_count, file->GetByteCount());
  std::string contents(byte_count, '\0');
  SIVF_RETURN_IF_ERROR(file->ReadAt(0, contents));
  return contents;
}

absl::Status WriteFileAtomically(FileSystem& file_system, const Path& path,
                                 std::string_view contents) {
  const Path temporary_path = path.string() + ".tmp";
  SIVF_ASSIGN_OR_RETURN(
      const std::unique_ptr<File> file,
      file_system.OpenFile(temporary_path, FileSystem::OpenMode::kCreate));
  absl::Status status = file->WriteAt(0, contents);
  if (status.ok()) status = file->Sync();
  if (!status.ok()) {
    // Frees the space, which matters most on a full disk.
    file_system.RemovePath(temporary_path).IgnoreError();
    return status;
  }
  SIVF_RETURN_IF_ERROR(file_system.RenameFile(temporary_path, path));
  return file_system.SyncDirectory(GetParentDirectory(path));
}

Path GetParentDirectory(const Path& path) {
  return path.has_parent_path() ? path.parent_path() : Path(".");
}

absl::Status MakeFileError(std::string_view operation, const Path& path,
                           std::error_code error) {
  absl::StatusCode code = absl::StatusCode::kUnavailable;
  if (error == std::errc::no_such_file_or_directory) {
    code = absl::StatusCode::kNotFound;
  } else if (error == std::errc::no_space_on_device ||
             error == std::errc::file_too_large || error.value() == EDQUOT) {
    code = absl::StatusCode::kResourceExhausted;
  }
  absl::Status status(code, absl::StrFormat("cannot %s %s: %s", operation,
                                            path.string(), error.message()));
  if (error == std::errc::too_many_files_open ||
      error == std::errc::too_many_files_open_in_system ||
      error == std::errc::not_enough_memory) {
    status.SetPayload(kProcessLimitPayloadUrl, absl::Cord());
  }
  return status;
}

bool IsProcessLimitError(const absl::Status& error) {
  return error.GetPayload(kProcessLimitPayloadUrl).has_value();
}

absl::Status MakeShortReadError(const Path& path, uint64_t end_offset) {
  return absl::DataLossError(
      absl::StrFormat("%s is truncated: expected at least %d bytes",
                      path.string(), end_offset));
}

}  // namespace sivf
