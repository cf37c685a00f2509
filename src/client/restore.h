// Restores a backup as a bulk import.

#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/file_system.h"
#include "client/backup_format.h"
#include "rpc/endpoint.h"

namespace sivf {

struct RestoreSettings {
  Path directory;  // Or kBackupStreamPath.
  // The defaults are those in the backup.
  std::optional<std::string> collection_name;
  std::optional<uint64_t> replication_factor;
  // Receives a one-line description of the current step, on one thread at a
  // time.
  std::function<void(std::string_view)> report_progress;
};

// Verifies all files, creates the collection, and imports the rows with the
// saved centroids. Has the contract of ImportRows from there on. A stream
// is verified while it is imported.
//
// Returns AlreadyExists if the collection has rows, a model or other settings.
// A restoring collection may have rows and other attributes, and the writes
// since it began restoring win.
absl::StatusOr<BackupSummary> RestoreCollection(
    const ClusterEndpoints& endpoints, const RestoreSettings& settings);

}  // namespace sivf
