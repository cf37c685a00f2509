// Backup through the public HTTP API.

#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/file_system.h"
#include "client/backup_format.h"
#include "rpc/endpoint.h"
#include "service/service.h"

namespace sivf {

struct BackupSettings {
  std::string collection_name;
  Path directory;  // Or kBackupStreamPath.
  // Bounds the retries of one request, and how long the cluster keeps the
  // snapshot after this process has stopped.
  Duration timeout = kDefaultBackupTimeout;
  std::optional<uint64_t> file_rows;  // Lowers the maximum rows per file.
  // Receives a one-line description of the current step.
  std::function<void(std::string_view)> report_progress;
};

// Writes one snapshot of a collection to an empty or absent directory. Spreads
// the requests over `endpoints`, and continues while one of them serves. Starts
// again with a later snapshot if restarted nodes have lost the first,
// except for a stream.
//
// Handles SIGINT and SIGTERM while it runs, by returning Cancelled. After any
// error it removes the files that it wrote.
absl::StatusOr<BackupSummary> BackUpCollection(
    const ClusterEndpoints& endpoints, const BackupSettings& settings);

}  // namespace sivf
