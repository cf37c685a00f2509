// The input is a file of etcd's write-ahead log, and the data of one record.

#include "base/fuzz_support.h"
#include "launcher/etcd_wal.h"
#include "simulation/memory_file_system.h"
#include "sivf/launcher.pb.h"

namespace sivf {

namespace {

std::string EncodeRecord(int64_t type, std::string_view data) {
  proto::EtcdWalRecord record;
  record.set_type(type);
  record.set_checksum(ComputeCrc32c(data));
  record.set_data(std::string(data));
  return std::string(
             ViewAsBytes(std::vector<uint64_t>{record.ByteSizeLong()})) +
         record.SerializeAsString();
}

std::optional<RaftPosition> ReadPosition(std::string_view bytes) {
  MemoryFileSystem file_system;
  SIVF_CHECK(file_system.CreateDirectories("/member/wal").ok());
  SIVF_CHECK(WriteFileAtomically(file_system, "/member/wal/0.wal", bytes).ok());
  return ReadLastEtcdPosition(file_system, "/");
}

}  // namespace

std::vector<std::string> GenerateFuzzSeeds() {
  constexpr int64_t kEntryType = 2;
  proto::EtcdWalEntry entry;
  entry.set_term(2);
  entry.set_index(2);
  const std::string file = EncodeRecord(kEntryType, entry.SerializeAsString());
  SIVF_CHECK(ReadPosition(file).has_value());
  return {file, entry.SerializeAsString()};
}

void RunFuzzInput(std::string_view input) {
  constexpr int64_t kMaxRecordType = 5;
  ReadPosition(input);
  for (int64_t type = 1; type <= kMaxRecordType; ++type) {
    ReadPosition(EncodeRecord(type, input));
  }
}

}  // namespace sivf
