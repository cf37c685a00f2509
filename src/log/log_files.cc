#include "log/log_files.h"

#include <algorithm>
#include <cstring>
#include <limits>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/strings/numbers.h"
#include "base/bytes.h"
#include "base/crc32c.h"
#include "base/disk_budget.h"
#include "base/logging.h"
#include "log/history.h"
#include "log/validation.h"

namespace sivf::replication {
namespace {

constexpr uint32_t kFormatVersion = 2;
// Of releases up to 0.4.0, whose frames name no collection and no file.
constexpr uint32_t kLegacyFormatVersion = 1;
constexpr std::string_view kCheckpointName = "checkpoint";
constexpr std::string_view kLogFilePrefix = "log-";

// Bounds the memory of a verification, and exceeds a checkpoint's header.
constexpr uint64_t kVerificationChunkBytes = uint64_t{1} << 20;

struct FrameHeader {
  uint32_t byte_count;
  uint32_t body_checksum;
  uint32_t header_checksum;
};

// Covers the offset, so that a frame inside a payload is not taken for a
// record.
uint32_t ComputeHeaderChecksum(const FrameHeader& header, uint64_t offset) {
  const uint64_t fields[] = {offset, header.byte_count, header.body_checksum};
  return ComputeCrc32c(ViewAsBytes(fields));
}

uint32_t ComputeFileTag(CollectionId collection_id, uint64_t file_number) {
  const uint64_t fields[] = {collection_id, file_number};
  return ComputeCrc32c(ViewAsBytes(fields));
}

std::string EncodeFrame(const google::protobuf::MessageLite& message,
                        uint64_t offset) {
  std::string frame(sizeof(FrameHeader), '\0');
  // A record has a few batches, far below protobuf's limit.
  SIVF_CHECK(message.AppendToString(&frame));
  const auto body = std::string_view(frame).substr(sizeof(FrameHeader));
  FrameHeader header{static_cast<uint32_t>(body.size()), ComputeCrc32c(body)};
  header.header_checksum = ComputeHeaderChecksum(header, offset);
  std::memcpy(frame.data(), &header, sizeof(header));
  return frame;
}

// Parses the frame at `offset` into `message`, and returns the offset of its
// end. Returns nullopt if no intact frame starts there.
std::optional<size_t> DecodeFrame(std::string_view bytes, size_t offset,
                                  google::protobuf::MessageLite& message) {
  FrameHeader header{};
  if (bytes.size() - offset < sizeof(header)) return std::nullopt;
  std::memcpy(&header, bytes.data() + offset, sizeof(header));
  const auto body = bytes.substr(offset + sizeof(header), header.byte_count);
  if (body.empty() || body.size() != header.byte_count ||
      header.header_checksum != ComputeHeaderChecksum(header, offset) ||
      header.body_checksum != ComputeCrc32c(body) ||
      !message.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return std::nullopt;
  }
  return offset + sizeof(header) + body.size();
}

absl::Status CheckFormatVersion(const Path& path, uint32_t version) {
  if (version == kFormatVersion || version == kLegacyFormatVersion) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s has format version %d, expected %d or %d", path.string(), version,
      kLegacyFormatVersion, kFormatVersion));
}

// Returns DataLoss if the cause of an error is the file's medium.
absl::StatusOr<std::string> ReadStoredFile(FileSystem& file_system,
                                           const Path& path) {
  absl::StatusOr<std::string> bytes = ReadWholeFile(file_system, path);
  if (absl::IsUnavailable(bytes.status()) &&
      !IsProcessLimitError(bytes.status()) &&
      file_system.OpenFile(path, FileSystem::OpenMode::kRead).ok()) {
    return absl::DataLossError(bytes.status().message());
  }
  return bytes;
}

}  // namespace

Checkpoint Checkpoint::Create(Position position, Configuration configuration,
                              std::string data) {
  Checkpoint checkpoint{.data = std::move(data)};
  checkpoint.header.set_format_version(kFormatVersion);
  *checkpoint.header.mutable_position() = position.ToProto();
  *checkpoint.header.mutable_configuration() = std::move(configuration);
  checkpoint.header.set_byte_count(checkpoint.data.size());
  checkpoint.header.set_checksum(ComputeCrc32c(checkpoint.data));
  return checkpoint;
}

absl::Status Checkpoint::Verify() const {
  const uint32_t checksum = ComputeCrc32c(data);
  if (data.size() == header.byte_count() && checksum == header.checksum()) {
    return ValidateMessage(header);
  }
  return absl::DataLossError(absl::StrFormat(
      "checkpoint %d has %d bytes with checksum %08x, expected %d with %08x",
      header.position().index(), data.size(), checksum, header.byte_count(),
      header.checksum()));
}

// What the checkpoint and the records so far imply for the next record.
struct LogFiles::Replay {
  // Returns false if `committed` is of another log than the earlier ones. That
  // detects foreign bytes of the legacy format, and those of a clone.
  bool AddConfiguration(const Configuration& committed) {
    if (HaveDiverged({latest_configuration}, {committed})) {
      return false;
    }
    if (GetPosition(committed) > GetPosition(latest_configuration)) {
      latest_configuration = committed;
    }
    return true;
  }

  Configuration latest_configuration;
  Position synced_position;
  // No release writes the legacy format after the present one.
  bool accepts_legacy = true;
};

LogFiles::LogFiles(FileSystem& file_system, Path directory,
                   CollectionId collection_id, size_t file_bytes)
    : file_system_(file_system),
      directory_(std::move(directory)),
      collection_id_(collection_id),
      file_bytes_(file_bytes) {}

absl::StatusOr<StoredLog> LogFiles::Load(
    const Configuration& initial_configuration, bool is_read_only) {
  StoredLog stored{.log = EntryLog({}, initial_configuration)};
  const auto names = file_system_.ListDirectory(directory_);
  if (absl::IsNotFound(names.status())) return stored;
  SIVF_RETURN_IF_ERROR(names.status());

  Replay replay;
  SIVF_ASSIGN_OR_RETURN(stored.checkpoint, LoadCheckpoint());
  if (stored.checkpoint) {
    const proto::LogCheckpointHeader& header = stored.checkpoint->header;
    stored.log = EntryLog(Position::FromProto(header.position()),
                          header.configuration());
    stored.stable_index = header.position().index();
    replay.latest_configuration = header.configuration();
    SIVF_ASSIGN_OR_RETURN(
        checkpoint_version_,
        file_system_.GetFileVersion(directory_ / kCheckpointName));
  }
  files_.clear();
  for (const std::string& name : *names) {
    FileInfo file;
    if (name.starts_with(kLogFilePrefix) &&
        absl::SimpleAtoi(name.substr(kLogFilePrefix.size()), &file.number)) {
      SIVF_RETURN_IF_ERROR(ReplayFile(file, stored, replay, is_read_only));
      files_.push_back(file);
    }
  }
  // The checkpoint may have superseded the last record's entries.
  const Position base = stored.log.GetBase();
  const Position synced_position = replay.synced_position;
  if (synced_position.index > base.index && synced_position > base &&
      !stored.log.Contains(synced_position)) {
    LogWarning("%s has lost synced entries: it ends at index %d, expected %d",
               directory_.string(), stored.log.GetLastIndex(),
               synced_position.index);
    stored.state.set_is_complete(false);
  }
  if (is_read_only) return stored;
  // A killed process leaves unsynced renames in the page cache.
  SIVF_RETURN_IF_ERROR(file_system_.SyncDirectory(directory_));
  return stored;
}

absl::Status LogFiles::RemoveLoadedFiles() {
  SIVF_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                        file_system_.ListDirectory(directory_));
  checkpoint_version_.reset();
  // After an interruption, the last file still has the replica's state, and
  // shows that entries are missing.
  for (const std::string& name : names) {
    if (name != kCheckpointName && !name.starts_with(kLogFilePrefix)) continue;
    SIVF_RETURN_IF_ERROR(file_system_.RemovePath(directory_ / name));
    SIVF_RETURN_IF_ERROR(file_system_.SyncDirectory(directory_));
  }
  return absl::OkStatus();
}

absl::Status LogFiles::AppendRecord(proto::LogFileRecord record) {
  if (open_file_) {
    SIVF_ASSIGN_OR_RETURN(const FileVersion version, open_file_->GetVersion());
    FileInfo& file = files_.back();
    if (version.byte_count < synced_byte_count_) file.was_truncated = true;
    if (version.modification_time != file.writes->modification_time) {
      file.writes->needs_verification = true;
    }
  }
  if (std::exchange(has_failed_write_, true) && open_file_) {
    // After a failed sync, only rewriting the bytes makes them durable.
    SIVF_RETURN_IF_ERROR(open_file_->Truncate(synced_byte_count_));
  }
  if (!open_file_ || is_sealed_ || synced_byte_count_ >= file_bytes_) {
    SIVF_RETURN_IF_ERROR(CreateLogFile());
  }
  record.set_format_version(kFormatVersion);
  record.set_file_tag(ComputeFileTag(collection_id_, files_.back().number));
  const std::string frame = EncodeFrame(record, synced_byte_count_);
  const absl::Status status = open_file_->WriteAt(synced_byte_count_, frame);
  SIVF_ASSIGN_OR_RETURN(const FileVersion written, open_file_->GetVersion());
  files_.back().writes->modification_time = written.modification_time;
  SIVF_RETURN_IF_ERROR(status);
  SIVF_RETURN_IF_ERROR(open_file_->Sync());
  has_failed_write_ = false;
  synced_byte_count_ += frame.size();
  files_.back().byte_count = synced_byte_count_;
  files_.back().max_index =
      std::max(files_.back().max_index, GetEndPosition(record.batch()).index);
  return absl::OkStatus();
}

absl::Status LogFiles::WriteCheckpoint(const Checkpoint& checkpoint) {
  SIVF_RETURN_IF_ERROR(file_system_.CreateDirectories(directory_));
  // An attempt that cannot succeed would fill the disk until it fails.
  SIVF_RETURN_IF_ERROR(CheckDiskSpace(file_system_, directory_,
                                      DiskPriority::kControl,
                                      checkpoint.data.size()));
  const Path path = directory_ / kCheckpointName;
  proto::LogCheckpointHeader header = checkpoint.header;
  header.set_collection_id(collection_id_);
  SIVF_RETURN_IF_ERROR(WriteFileAtomically(
      file_system_, path, EncodeFrame(header, /*offset=*/0) + checkpoint.data));
  SIVF_ASSIGN_OR_RETURN(checkpoint_version_, file_system_.GetFileVersion(path));
  return absl::OkStatus();
}

std::function<absl::Status()> LogFiles::CaptureFileCheck(
    LogIndex checkpoint_index) const {
  std::vector<FileInfo> files;
  for (const FileInfo& file : files_) {
    // The last file also holds the replica's state.
    if (file.max_index > checkpoint_index || &file == &files_.back()) {
      files.push_back(file);
    }
  }
  return [this, files = std::move(files), checkpoint = checkpoint_version_] {
    std::string lost_names;
    const auto check_file = [&](const Path& path, const auto& is_expected) {
      const auto version = file_system_.GetFileVersion(path);
      if (!version.ok() || !is_expected(*version)) {
        lost_names += " " + path.filename().string();
      }
    };
    if (checkpoint.has_value()) {
      check_file(directory_ / kCheckpointName, [&](const FileVersion& version) {
        return version == checkpoint;
      });
    }
    for (const FileInfo& file : files) {
      check_file(GetLogFilePath(file.number), [&](const FileVersion& version) {
        return version.inode_number == file.inode_number &&
               version.byte_count >= file.byte_count && !file.was_truncated &&
               !IsOverwritten(file, version);
      });
    }
    if (lost_names.empty()) return absl::OkStatus();
    return absl::DataLossError(
        absl::StrFormat("files in %s were removed, truncated or replaced:%s",
                        directory_.string(), lost_names));
  };
}

absl::Status LogFiles::VerifyCheckpoint() const {
  const Path path = directory_ / kCheckpointName;
  SIVF_ASSIGN_OR_RETURN(
      const std::unique_ptr<File> file,
      file_system_.OpenFile(path, FileSystem::OpenMode::kReadUncached));
  SIVF_ASSIGN_OR_RETURN(const uint64_t byte_count, file->GetByteCount());
  std::string chunk(std::min(byte_count, kVerificationChunkBytes), '\0');
  SIVF_RETURN_IF_ERROR(file->ReadAt(0, chunk));
  proto::LogCheckpointHeader header;
  const std::optional<size_t> header_end =
      DecodeCheckpointHeader(chunk, header);
  uint32_t checksum = 0;
  for (uint64_t offset = header_end.value_or(byte_count); offset < byte_count;
       offset += chunk.size()) {
    chunk.resize(std::min(byte_count - offset, kVerificationChunkBytes));
    SIVF_RETURN_IF_ERROR(file->ReadAt(offset, chunk));
    checksum = ComputeCrc32c(chunk, checksum);
  }
  if (header_end && checksum == header.checksum()) return absl::OkStatus();
  return absl::DataLossError(path.string() + " has a wrong checksum");
}

absl::StatusOr<std::optional<uint64_t>> LogFiles::VerifyFileAfter(
    uint64_t number) const {
  const auto file =
      std::ranges::upper_bound(files_, number, {}, &FileInfo::number);
  if (file == files_.end()) return std::nullopt;
  SIVF_RETURN_IF_ERROR(VerifyFile(*file));
  return file->number;
}

// The time alone proves nothing: `touch` changes it, and so does a sync on NFS.
bool LogFiles::IsOverwritten(const FileInfo& file,
                             const FileVersion& version) const {
  WriteTracker& writes = *file.writes;
  uint64_t known_time = writes.modification_time;
  if (!writes.needs_verification.exchange(false) &&
      known_time == version.modification_time) {
    return false;
  }
  const absl::Status status = VerifyFile(file);
  if (!status.ok()) writes.needs_verification = true;
  writes.modification_time.compare_exchange_strong(known_time,
                                                   version.modification_time);
  return absl::IsDataLoss(status);
}

absl::Status LogFiles::VerifyFile(const FileInfo& file) const {
  const Path path = GetLogFilePath(file.number);
  SIVF_ASSIGN_OR_RETURN(
      const std::string bytes,
      ReadWholeFile(file_system_, path, FileSystem::OpenMode::kReadUncached));
  proto::LogFileRecord record;
  for (size_t offset = 0; offset < file.byte_count;) {
    const std::optional<size_t> end =
        DecodeRecord(bytes, offset, file.number, file.is_legacy, record);
    if (!end) {
      return absl::DataLossError(absl::StrFormat(
          "%s has no intact record at offset %d", path.string(), offset));
    }
    offset = *end;
  }
  return absl::OkStatus();
}

DiskSpace LogFiles::GetDiskSpace() const {
  return file_system_.GetDiskSpace(directory_).value_or(DiskSpace());
}

uint64_t LogFiles::GetByteCount() const {
  uint64_t byte_count = 0;
  for (const FileInfo& file : files_) byte_count += file.byte_count;
  return byte_count;
}

absl::Status LogFiles::RemoveFilesUpTo(LogIndex index) {
  // Until the open file has a record, an older file holds the replica's state.
  if (synced_byte_count_ == 0) return absl::OkStatus();
  while (files_.size() > 1 && files_.front().max_index <= index) {
    SIVF_RETURN_IF_ERROR(
        file_system_.RemovePath(GetLogFilePath(files_.front().number)));
    files_.pop_front();
  }
  return absl::OkStatus();
}

absl::Status LogFiles::RemoveEntries(const proto::LogReplicaState& state) {
  if (synced_byte_count_ > 0) SIVF_RETURN_IF_ERROR(CreateLogFile());
  proto::LogFileRecord record;
  *record.mutable_state() = state;
  SIVF_RETURN_IF_ERROR(AppendRecord(std::move(record)));
  SIVF_RETURN_IF_ERROR(RemoveFilesUpTo(std::numeric_limits<LogIndex>::max()));
  SIVF_RETURN_IF_ERROR(file_system_.RemovePath(directory_ / kCheckpointName));
  checkpoint_version_.reset();
  return file_system_.SyncDirectory(directory_);
}

absl::Status LogFiles::RemoveDirectory() {
  open_file_.reset();
  return file_system_.RemovePath(directory_);
}

Path LogFiles::GetLogFilePath(uint64_t number) const {
  return directory_ / absl::StrFormat("%s%012d", kLogFilePrefix, number);
}

std::optional<size_t> LogFiles::DecodeRecord(
    std::string_view bytes, size_t offset, uint64_t file_number,
    bool accepts_legacy, proto::LogFileRecord& record) const {
  const std::optional<size_t> end = DecodeFrame(bytes, offset, record);
  if (!end) return std::nullopt;
  const bool is_foreign =
      record.format_version() == kFormatVersion
          ? record.file_tag() != ComputeFileTag(collection_id_, file_number)
          : record.format_version() == kLegacyFormatVersion && !accepts_legacy;
  return is_foreign ? std::nullopt : end;
}

std::optional<size_t> LogFiles::DecodeCheckpointHeader(
    std::string_view bytes, proto::LogCheckpointHeader& header) const {
  const std::optional<size_t> end = DecodeFrame(bytes, /*offset=*/0, header);
  const bool is_foreign = header.format_version() == kFormatVersion &&
                          header.collection_id() != collection_id_;
  return is_foreign ? std::nullopt : end;
}

absl::StatusOr<std::optional<Checkpoint>> LogFiles::LoadCheckpoint() const {
  const Path path = directory_ / kCheckpointName;
  absl::StatusOr<std::string> bytes = ReadStoredFile(file_system_, path);
  if (absl::IsNotFound(bytes.status())) return std::nullopt;
  SIVF_RETURN_IF_ERROR(bytes.status());
  Checkpoint checkpoint;
  if (const auto end = DecodeCheckpointHeader(*bytes, checkpoint.header)) {
    SIVF_RETURN_IF_ERROR(
        CheckFormatVersion(path, checkpoint.header.format_version()));
    checkpoint.data = std::move(bytes->erase(0, *end));
    if (checkpoint.Verify().ok()) return checkpoint;
  }
  LogWarning("%s has a wrong checksum and is ignored", path.string());
  return std::nullopt;
}

absl::Status LogFiles::ReplayFile(FileInfo& file, StoredLog& stored,
                                  Replay& replay, bool is_read_only) const {
  const Path path = GetLogFilePath(file.number);
  SIVF_ASSIGN_OR_RETURN(const std::string bytes,
                        ReadStoredFile(file_system_, path));
  proto::LogFileRecord record;
  size_t intact_start = 0;
  size_t intact_end = 0;
  bool is_corrupt = false;
  // Invalid bytes at the end are a torn write. If an intact record follows
  // them, they were synced and are corrupt.
  for (size_t offset = 0; offset < bytes.size();) {
    const std::optional<size_t> end =
        DecodeRecord(bytes, offset, file.number, replay.accepts_legacy, record);
    if (!end) {
      ++offset;
      continue;
    }
    if (offset != intact_end) {
      is_corrupt = true;
      LogWarning("%s is corrupt in bytes [%d, %d)", path.string(), intact_end,
                 offset);
    }
    intact_start = offset;
    offset = intact_end = *end;
    SIVF_RETURN_IF_ERROR(CheckFormatVersion(path, record.format_version()));
    SIVF_RETURN_IF_ERROR(
        AddContext(ValidateMessage(record.batch()), path.string()));
    replay.accepts_legacy = record.format_version() == kLegacyFormatVersion;
    file.is_legacy |= replay.accepts_legacy;
    if (file.is_legacy != replay.accepts_legacy ||
        !replay.AddConfiguration(record.state().committed_configuration())) {
      return absl::DataLossError(absl::StrFormat(
          "the record at offset %d of %s belongs to another log than the "
          "checkpoint or an earlier record",
          intact_start, path.string()));
    }
    stored.state = record.state();
    replay.synced_position = GetEndPosition(record.batch());
    const LogIndex end_index = replay.synced_position.index;
    file.max_index = std::max(file.max_index, end_index);
    // Corrupt bytes may be the start of another file's block.
    if (file.is_legacy && is_corrupt) continue;
    if (stored.log.Merge(std::move(*record.mutable_batch()),
                         stored.stable_index)) {
      stored.stable_index = std::max(
          stored.stable_index, std::min(record.stable_index(), end_index));
    }
  }
  file.byte_count = intact_end;
  if (!bytes.empty()) stored.has_invalid_end = intact_end < bytes.size();
  if (is_read_only) return absl::OkStatus();
  // The last record may be only in the page cache, and after a failed sync even
  // count as clean there.
  SIVF_ASSIGN_OR_RETURN(
      const std::unique_ptr<File> handle,
      file_system_.OpenFile(path, FileSystem::OpenMode::kReadWrite));
  SIVF_RETURN_IF_ERROR(handle->WriteAt(
      intact_start,
      std::string_view(bytes).substr(intact_start, intact_end - intact_start)));
  SIVF_ASSIGN_OR_RETURN(const FileVersion version, handle->GetVersion());
  file.inode_number = version.inode_number;
  file.writes->modification_time = version.modification_time;
  return handle->Sync();
}

absl::Status LogFiles::CreateLogFile() {
  const uint64_t number = files_.empty() ? 1 : files_.back().number + 1;
  SIVF_RETURN_IF_ERROR(file_system_.CreateDirectories(directory_));
  SIVF_ASSIGN_OR_RETURN(std::unique_ptr<File> file,
                        file_system_.OpenFile(GetLogFilePath(number),
                                              FileSystem::OpenMode::kCreate));
  SIVF_RETURN_IF_ERROR(file_system_.SyncDirectory(directory_));
  SIVF_ASSIGN_OR_RETURN(const FileVersion version, file->GetVersion());
  open_file_ = std::move(file);
  is_sealed_ = false;
  synced_byte_count_ = 0;
  files_.push_back({.number = number, .inode_number = version.inode_number});
  files_.back().writes->modification_time = version.modification_time;
  return absl::OkStatus();
}

}  // namespace sivf::replication
