#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "absl/time/time.h"
#include "base/file_system.h"
#include "client/backup_sink.h"

namespace sivf {

// Returns the argument of BackupSink::Complete. `description` is a response
// of POST /v1/collections/{name}/backups.
boost::json::object MakeBackupManifest(const std::string& collection_name,
                                       absl::Time start_time,
                                       const boost::json::value& description);

// Writes the directory of a backup. Its destruction removes the written files,
// unless Complete has succeeded.
class BackupWriter final : public BackupSink {
 public:
  // Creates `directory` if it is absent. Returns AlreadyExists unless it is
  // empty, also if another process starts to write it at the same time.
  static absl::StatusOr<std::unique_ptr<BackupWriter>> Create(
      FileSystem& file_system, Path directory);

  ~BackupWriter() override;

  // Writes and syncs one file. Thread-safe.
  absl::Status WritePart(const BackupSequence& sequence, size_t index,
                         std::string_view part) override;

  // Adds the format version and the files to `manifest`, and durably marks the
  // backup as complete. Returns DataLoss unless the files with consecutive
  // indexes from 0 hold as many rows as the field "row_count" states.
  absl::Status Complete(boost::json::object manifest) override;

 private:
  struct WrittenFile {
    uint64_t row_count = 0;
    uint64_t byte_count = 0;
    std::string checksum;
  };

  BackupWriter(FileSystem& file_system, Path directory);

  absl::Status CheckEntryCount(size_t expected_count) const;
  absl::Status AddFile(const std::string& name, std::string_view contents,
                       uint64_t row_count);
  absl::Status WriteFile(const std::string& name, std::string_view contents);

  FileSystem& file_system_;
  const Path directory_;
  // A file with a unique name that claims the directory, and finally becomes
  // the list of checksums.
  const std::string marker_name_;
  bool is_complete_ = false;
  std::mutex mutex_;
  std::map<std::string, WrittenFile> files_;  // By name.
};

}  // namespace sivf
