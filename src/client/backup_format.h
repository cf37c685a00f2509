// What the writers and the readers of backups share. docs/backup.md
// specifies the format.

#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "kernels/matrix.h"

namespace sivf {

inline constexpr uint64_t kBackupFormatVersion = 1;
inline constexpr const char* kBackupManifestName = "backup.json";
// Written last, so a backup is complete if and only if it has this file.
inline constexpr const char* kBackupChecksumsName = "SHA256SUMS";

// One of the two sequences of files, each of which holds an import part.
struct BackupSequence {
  std::string GetFileName(size_t index) const {
    return absl::StrFormat("%s-%06d.bin", name, index);
  }

  std::string_view name;  // Also the field of the manifest that lists them.
  bool has_ids = false;
};

inline constexpr BackupSequence kBackupRows = {"rows", /*has_ids=*/true};
inline constexpr BackupSequence kBackupCentroids = {"centroids"};

// The path that stands for the standard output or input.
inline constexpr std::string_view kBackupStreamPath = "-";

// Returns DataLoss unless the two counts are equal.
absl::Status CheckBackupRowCount(uint64_t row_count, uint64_t expected_count);

// Decodes a part, which may be empty.
absl::StatusOr<RowBatch> DecodeBackupPart(std::string_view part,
                                          const BackupSequence& sequence,
                                          size_t dimension);

// Returns a bound on what `rows`, which were decoded from `encoded_bytes`, add
// to an import part. A node also limits the part's size in its own encoding, in
// which an array is up to five times larger.
size_t MeasurePartBytes(const RowBatch& rows, size_t encoded_bytes);

// Appends the rows [`begin`, `begin` + `count`) of `part` to `rows`.
void AppendBackupRows(const RowBatch& part, size_t begin, size_t count,
                      RowBatch& rows);

// The outcome of a backup or restore.
struct BackupSummary {
  std::string collection_name;
  std::string snapshot_version;  // Of the collection that was backed up.
  uint64_t row_count = 0;
};

}  // namespace sivf
