#include "launcher/etcd_wal.h"

#include <algorithm>
#include <string>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "rpc/rpc.h"
#include "sivf/launcher.pb.h"

namespace sivf {
namespace {

// The record types of etcd's package wal.
constexpr int64_t kEntryRecord = 2;
constexpr int64_t kChecksumRecord = 4;
constexpr int64_t kSnapshotRecord = 5;

// A frame is a 64-bit word with the record's length in its low 56 bits, the
// record, and padding to a multiple of 8 bytes. A zero word ends the file.
constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr uint64_t kLengthMask = (uint64_t{1} << 56) - 1;

// The term of the entries that a member writes before any election.
constexpr uint64_t kBootstrapTerm = 1;

class WalScanner {
 public:
  // Returns false at a damaged record.
  bool ScanFile(std::string_view bytes) {
    while (bytes.size() >= kWordBytes) {
      const uint64_t length =
          CopyFromBytes<uint64_t>(bytes.substr(0, kWordBytes))[0] & kLengthMask;
      if (length == 0) break;
      bytes.remove_prefix(kWordBytes);
      const auto record = ParseMessage<proto::EtcdWalRecord>(
          std::string(bytes.substr(0, length)));
      if (!record.ok() || !ApplyRecord(*record)) return false;
      const uint64_t padded = (length + kWordBytes - 1) & ~(kWordBytes - 1);
      bytes.remove_prefix(std::min<uint64_t>(padded, bytes.size()));
    }
    return true;
  }

  RaftPosition GetPosition() const { return position_; }

 private:
  bool ApplyRecord(const proto::EtcdWalRecord& record) {
    // Each file starts with the checksum of all earlier records.
    checksum_ = record.type() == kChecksumRecord
                    ? record.checksum()
                    : ComputeCrc32c(record.data(), checksum_);
    if (checksum_ != record.checksum()) return false;
    if (record.type() == kEntryRecord) {
      // An entry replaces the earlier ones from its index on.
      proto::EtcdWalEntry entry;
      if (!entry.ParseFromString(record.data())) return false;
      position_ = {entry.term(), entry.index()};
    } else if (record.type() == kSnapshotRecord) {
      proto::EtcdWalSnapshot snapshot;
      if (!snapshot.ParseFromString(record.data())) return false;
      position_ = std::max(position_, {snapshot.term(), snapshot.index()});
    }
    return true;
  }

  uint32_t checksum_ = 0;
  RaftPosition position_;
};

}  // namespace

std::optional<RaftPosition> ReadLastEtcdPosition(FileSystem& file_system,
                                                 const Path& data_directory) {
  const Path directory = data_directory / "member" / "wal";
  const auto names = file_system.ListDirectory(directory);
  if (!names.ok()) return std::nullopt;
  WalScanner scanner;
  for (const std::string& name : *names) {
    if (!name.ends_with(".wal")) continue;
    const auto file =
        file_system.OpenFile(directory / name, FileSystem::OpenMode::kRead);
    if (!file.ok()) break;
    const auto mapping = (*file)->Map();
    if (!mapping.ok() || !scanner.ScanFile((*mapping)->GetBytes())) break;
  }
  if (scanner.GetPosition().term <= kBootstrapTerm) return std::nullopt;
  return scanner.GetPosition();
}

}  // namespace sivf
