#include "launcher/etcd_wal.h"

#include <algorithm>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "rpc/rpc.h"
#include "rpc/serialization.h"
#include "sivf/launcher.pb.h"

namespace sivf {
namespace {

// The record types of etcd's package wal.
constexpr int64_t kEntryRecord = 2;
constexpr int64_t kHardStateRecord = 3;
constexpr int64_t kChecksumRecord = 4;
constexpr int64_t kSnapshotRecord = 5;

// A frame is a 64-bit word with the record's length in its low 56 bits, the
// record, and padding to a multiple of 8 bytes. The top byte of a padded frame
// has its high bit set and the padding's length. A zero word ends the file.
constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr int kLengthBitCount = 56;
constexpr uint64_t kLengthMask = (uint64_t{1} << kLengthBitCount) - 1;
constexpr uint64_t kPaddingFlag = 0x80;

// The term of the entries that a member writes before any election.
constexpr uint64_t kBootstrapTerm = 1;

// The last record may end with zeros.
constexpr size_t kKeptZeroCount = size_t{2} << 20;

uint64_t AddPadding(uint64_t length) {
  return (length + kWordBytes - 1) & ~(kWordBytes - 1);
}

absl::StatusOr<std::vector<Path>> ListWalFiles(FileSystem& file_system,
                                               const Path& data_directory) {
  const Path directory = data_directory / "member" / "wal";
  SIVF_ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(directory));
  std::vector<Path> paths;
  for (const std::string& name : names) {
    if (name.ends_with(".wal")) paths.push_back(directory / name);
  }
  return paths;
}

absl::Status ReadWalStart(FileSystem& file_system, const Path& data_directory) {
  // Covers the entries that precede the first election.
  constexpr uint64_t kStartBytes = uint64_t{64} << 10;
  SIVF_ASSIGN_OR_RETURN(const std::vector<Path> paths,
                        ListWalFiles(file_system, data_directory));
  if (paths.empty()) return absl::OkStatus();
  SIVF_ASSIGN_OR_RETURN(
      const auto file,
      file_system.OpenFile(paths.front(), FileSystem::OpenMode::kRead));
  SIVF_ASSIGN_OR_RETURN(const uint64_t byte_count, file->GetByteCount());
  std::string bytes(std::min(byte_count, kStartBytes), '\0');
  return file->ReadAt(0, bytes);
}

class WalScanner {
 public:
  // Scans the files up to the first damaged record.
  WalScanner(FileSystem& file_system, const Path& data_directory) {
    const std::vector<Path> paths =
        ListWalFiles(file_system, data_directory).value_or(std::vector<Path>());
    for (const Path& path : paths) {
      const auto file = file_system.OpenFile(path, FileSystem::OpenMode::kRead);
      if (!file.ok()) break;
      const auto mapping = (*file)->Map();
      if (!mapping.ok()) break;
      if (path == paths.back()) last_path_ = path;
      if (!ScanFile((*mapping)->GetBytes())) break;
    }
  }

  RaftPosition GetPosition() const { return position_; }
  uint64_t GetTerm() const {
    return std::max(hard_state_.term(), position_.term);
  }

  // Appends a record that commits every scanned entry.
  absl::Status AppendCommitRecord(FileSystem& file_system) const {
    // etcd refuses a log with damage before its last file.
    if (last_path_.empty()) return absl::OkStatus();
    proto::EtcdWalHardState state = hard_state_;
    state.set_term(GetTerm());
    state.set_commit(position_.index);
    proto::EtcdWalRecord record;
    record.set_type(kHardStateRecord);
    record.set_data(SerializeMessage(state).value());
    record.set_checksum(ComputeCrc32c(record.data(), checksum_));
    std::string body = SerializeMessage(record).value();
    uint64_t word = body.size();
    const uint64_t padding = AddPadding(word) - word;
    if (padding != 0) word |= (kPaddingFlag | padding) << kLengthBitCount;
    body.append(padding, '\0');

    SIVF_ASSIGN_OR_RETURN(
        const auto file,
        file_system.OpenFile(last_path_, FileSystem::OpenMode::kReadWrite));
    SIVF_RETURN_IF_ERROR(file->Truncate(end_offset_));
    SIVF_RETURN_IF_ERROR(file->WriteAt(
        end_offset_, std::string(ViewAsBytes(std::vector{word})) + body));
    return file->Sync();
  }

 private:
  // Returns false at a damaged record.
  bool ScanFile(std::string_view bytes) {
    end_offset_ = 0;
    while (bytes.size() >= kWordBytes) {
      const uint64_t length =
          CopyFromBytes<uint64_t>(bytes.substr(0, kWordBytes))[0] & kLengthMask;
      if (length == 0) break;
      bytes.remove_prefix(kWordBytes);
      const auto record = ParseMessage<proto::EtcdWalRecord>(
          std::string(bytes.substr(0, length)));
      if (!record.ok() || !ApplyRecord(*record)) return false;
      end_offset_ += kWordBytes + AddPadding(length);
      bytes.remove_prefix(std::min<uint64_t>(AddPadding(length), bytes.size()));
    }
    return true;
  }

  bool ApplyRecord(const proto::EtcdWalRecord& record) {
    // Each file starts with the checksum of all earlier records.
    const uint32_t checksum = record.type() == kChecksumRecord
                                  ? record.checksum()
                                  : ComputeCrc32c(record.data(), checksum_);
    if (checksum != record.checksum()) return false;
    checksum_ = checksum;
    if (record.type() == kEntryRecord) {
      // An entry replaces the earlier ones from its index on.
      proto::EtcdWalEntry entry;
      if (!entry.ParseFromString(record.data())) return false;
      position_ = {entry.term(), entry.index()};
    } else if (record.type() == kHardStateRecord) {
      return hard_state_.ParseFromString(record.data());
    } else if (record.type() == kSnapshotRecord) {
      proto::EtcdWalSnapshot snapshot;
      if (!snapshot.ParseFromString(record.data())) return false;
      position_ = std::max(position_, {snapshot.term(), snapshot.index()});
    }
    return true;
  }

  uint32_t checksum_ = 0;
  RaftPosition position_;
  proto::EtcdWalHardState hard_state_;
  Path last_path_;           // Of the last file, if the scan reached it.
  uint64_t end_offset_ = 0;  // Of the intact records in the file scanned last.
};

}  // namespace

std::optional<RaftPosition> ReadLastEtcdPosition(FileSystem& file_system,
                                                 const Path& data_directory) {
  const WalScanner scanner(file_system, data_directory);
  if (scanner.GetPosition().term <= kBootstrapTerm) return std::nullopt;
  return scanner.GetPosition();
}

bool IsEtcdLogUnreadable(FileSystem& file_system, const Path& data_directory) {
  const absl::Status status = ReadWalStart(file_system, data_directory);
  return !status.ok() && !absl::IsNotFound(status);
}

uint64_t ReadEtcdTerm(FileSystem& file_system, const Path& data_directory) {
  return WalScanner(file_system, data_directory).GetTerm();
}

absl::Status CommitWholeEtcdLog(FileSystem& file_system,
                                const Path& data_directory) {
  return WalScanner(file_system, data_directory)
      .AppendCommitRecord(file_system);
}

absl::Status ReleaseEtcdLogSpace(FileSystem& file_system,
                                 const Path& member_directory) {
  const Path directory = member_directory / "wal";
  SIVF_ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(directory));
  for (const std::string& name : names) {
    SIVF_ASSIGN_OR_RETURN(
        const auto file,
        file_system.OpenFile(directory / name,
                             FileSystem::OpenMode::kReadWrite));
    SIVF_ASSIGN_OR_RETURN(auto mapping, file->Map());
    const size_t byte_count = mapping->GetBytes().size();
    const size_t kept_count =
        AddPadding(mapping->GetBytes().find_last_not_of('\0') + 1) +
        kKeptZeroCount;
    mapping.reset();
    if (kept_count < byte_count)
      SIVF_RETURN_IF_ERROR(file->Truncate(kept_count));
  }
  return absl::OkStatus();
}

}  // namespace sivf
