#pragma once

#include <boost/json/value.hpp>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"
#include "client/row_reader.h"

namespace sivf {

// A backup whose manifest is verified.
class BackupSource {
 public:
  struct Readers {
    std::unique_ptr<RowReader> centroids;
    std::unique_ptr<RowReader> rows;
  };

  virtual ~BackupSource() = default;

  // Has at least the fields of MakeBackupManifest.
  virtual const boost::json::value& GetManifest() const = 0;

  // Distinguishes the backups of different snapshots or collections.
  virtual std::string GetRestoreToken() const = 0;

  // Returns whether the backup has neither rows nor a model.
  virtual bool IsEmpty() const = 0;

  // Verifies what can be read in advance. At most one call. Calls
  // `report_progress` on one thread at a time. The readers retain this source.
  virtual absl::StatusOr<Readers> OpenReaders(
      const std::function<void(std::string_view)>& report_progress) = 0;
};

}  // namespace sivf
