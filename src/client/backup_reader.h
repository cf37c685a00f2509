// Reads the directory of a backup. Errors name the file and the cause.

#pragma once

#include <boost/json/value.hpp>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/executor.h"
#include "base/file_system.h"
#include "client/backup_format.h"
#include "client/backup_source.h"
#include "client/row_reader.h"

namespace sivf {

// A complete backup whose manifest is verified.
struct OpenedBackup {
  FileSystem* file_system = nullptr;
  Path directory;
  std::map<std::string, std::string> checksums;  // By file name.
  boost::json::value manifest;
};

absl::StatusOr<OpenedBackup> OpenBackup(FileSystem& file_system,
                                        const Path& directory);

// Its readers have verified all files.
absl::StatusOr<std::unique_ptr<BackupSource>> OpenBackupDirectory(
    FileSystem& file_system, const Path& directory);

// The rows or centroids of a backup. Every read verifies its files again.
class BackupRowReader final : public RowReader {
 public:
  // Reads and verifies all files of `sequence` on `executor`. Calls
  // `report_progress` on one thread at a time. Retains `backup`.
  static absl::StatusOr<BackupRowReader> Open(
      const OpenedBackup& backup, const BackupSequence& sequence,
      Executor& executor,
      const std::function<void(std::string_view)>& report_progress);

  size_t GetDimension() const override { return dimension_; }
  uint64_t GetRowCount() const override { return row_offsets_.back(); }
  bool IsChunked() const override { return true; }
  absl::StatusOr<size_t> CountPartRows(uint64_t begin,
                                       size_t max_bytes) const override;
  absl::StatusOr<RowBatch> ReadRows(uint64_t begin,
                                    size_t count) const override;

 private:
  BackupRowReader(const OpenedBackup& backup, const BackupSequence& sequence);

  size_t FindFileIndex(uint64_t row) const;
  absl::StatusOr<RowBatch> ReadFile(size_t index) const;

  const OpenedBackup* backup_;
  BackupSequence sequence_;
  size_t dimension_;
  std::vector<uint64_t> byte_counts_;
  // The index of each file's first row, followed by the row count.
  std::vector<uint64_t> row_offsets_ = {0};
  std::vector<size_t> part_byte_counts_;  // MeasurePartBytes of each file.
};

}  // namespace sivf
