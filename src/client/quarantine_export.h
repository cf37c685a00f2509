// Converts an entry of a quarantine to a backup, without a cluster.

#pragma once

#include <string>
#include <vector>

#include "base/file_system.h"
#include "client/backup_format.h"

namespace sivf {

struct ExportSettings {
  // One has the entry. All are searched for the files that its log names.
  std::vector<Path> data_directories;
  std::string entry_name;
  Path output_directory;
  bool allows_partial = false;
};

struct ExportSummary {
  BackupSummary backup;
  // What the backup lacks, as sentences. Also its manifest's field "missing".
  std::vector<std::string> missing;
};

// Writes the collection as of the last entry in the log of the entry, committed
// or not. If several directories have the entry, uses the most recent log.
// Without a log, writes the newest row of each ID in its segments.
// Changes no data directory. Unless `allows_partial`, returns DataLoss, naming
// all that is missing, and leaves no file.
absl::StatusOr<ExportSummary> ExportQuarantineEntry(
    FileSystem& file_system, const ExportSettings& settings);

}  // namespace sivf
