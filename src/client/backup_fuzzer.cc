// The input is a backup's manifest, a newline, and the contents of each of its
// files. The checksums always match.

#include <algorithm>

#include "base/fuzz_support.h"
#include "base/sha256.h"
#include "base/thread_pool.h"
#include "client/backup_reader.h"
#include "formats/import_part.h"
#include "simulation/memory_file_system.h"

namespace sivf {
namespace {

constexpr const char* kDirectory = "/backup";

void WriteBackup(std::string_view input, FileSystem& file_system) {
  SIVF_CHECK(file_system.CreateDirectories(kDirectory).ok());
  std::string checksums;
  const auto write_file = [&](const std::string& name, std::string_view bytes) {
    SIVF_CHECK(
        WriteFileAtomically(file_system, Path(kDirectory) / name, bytes).ok());
    return absl::StrFormat("%s  %s\n", ComputeSha256(bytes), name);
  };
  const size_t manifest_size = std::min(input.find('\n'), input.size() - 1) + 1;
  checksums += write_file(kBackupManifestName, input.substr(0, manifest_size));
  for (const std::string& name :
       {kBackupRows.GetFileName(0), kBackupRows.GetFileName(1),
        kBackupCentroids.GetFileName(0)}) {
    checksums += write_file(name, input.substr(manifest_size));
  }
  write_file(kBackupChecksumsName, checksums);
}

}  // namespace

std::vector<std::string> GenerateFuzzSeeds() {
  const RowBatch rows{2, {7, 8}, {1, 2, 3, 4}};
  const std::string prefix =
      R"({"format_version":1,"settings":{"dimension":2},)";
  return {prefix +
              R"("rows":[{"row_count":2},{"row_count":2,"byte_count":9}]})" +
              "\n" + EncodeImportPart(rows, true) + R"([{"name":"a"},{}])",
          prefix + R"("centroids":[{"row_count":2}]})" + "\n" +
              EncodeImportPart(rows, false)};
}

void RunFuzzInput(std::string_view input) {
  if (input.empty()) return;
  MemoryFileSystem file_system;
  WriteBackup(input, file_system);
  const auto backup = OpenBackup(file_system, kDirectory);
  if (!backup.ok()) return;
  ThreadPool executor("fuzzer", 1);
  for (const BackupSequence& sequence : {kBackupRows, kBackupCentroids}) {
    const auto reader = BackupRowReader::Open(*backup, sequence, executor,
                                              [](std::string_view) {});
    if (!reader.ok()) continue;
    const auto rows = reader->ReadRows(0, reader->GetRowCount());
    SIVF_CHECK(rows.ok() && rows->ids.size() == reader->GetRowCount());
  }
}

}  // namespace sivf
