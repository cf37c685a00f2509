#pragma once

#include <boost/json/object.hpp>
#include <cstddef>
#include <string_view>

#include "base/status.h"
#include "client/backup_format.h"

namespace sivf {

// Receives one backup. A manifest is a result of MakeBackupManifest.
class BackupSink {
 public:
  virtual ~BackupSink() = default;

  // Precedes all other calls.
  virtual absl::Status Begin(const boost::json::object& /*manifest*/,
                             size_t /*centroid_part_count*/) {
    return absl::OkStatus();
  }

  // Thread-safe. Requires that all centroid parts precede the first row part.
  virtual absl::Status WritePart(const BackupSequence& sequence, size_t index,
                                 std::string_view part) = 0;

  // Marks the backup as complete. Returns DataLoss unless the parts hold as
  // many rows as the field "row_count" states.
  virtual absl::Status Complete(boost::json::object manifest) = 0;
};

}  // namespace sivf
