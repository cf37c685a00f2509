#include "client/backup_reader.h"

#include <algorithm>
#include <mutex>
#include <sstream>

#include "base/quoted_text.h"
#include "base/resource_limits.h"
#include "base/sha256.h"
#include "base/thread_pool.h"
#include "client/json_fields.h"

namespace sivf {
namespace {

absl::Status VerifyChecksum(const OpenedBackup& backup, const std::string& name,
                            std::string_view contents) {
  const auto expected = backup.checksums.find(name);
  if (expected == backup.checksums.end()) {
    return absl::DataLossError(absl::StrFormat(
        "%s is truncated or corrupt: it has no checksum of %s",
        (backup.directory / kBackupChecksumsName).string(), name));
  }
  const std::string checksum = ComputeSha256(contents);
  if (checksum == expected->second) return absl::OkStatus();
  return absl::DataLossError(absl::StrFormat(
      "%s is corrupt: its checksum is '%s', expected %s as in %s",
      (backup.directory / name).string(), checksum, QuoteText(expected->second),
      kBackupChecksumsName));
}

class BackupDirectorySource final : public BackupSource {
 public:
  explicit BackupDirectorySource(OpenedBackup backup)
      : backup_(std::move(backup)) {}

  const boost::json::value& GetManifest() const override {
    return backup_.manifest;
  }

  std::string GetRestoreToken() const override {
    std::string checksums;
    for (const auto& [name, checksum] : backup_.checksums) {
      checksums += checksum;
    }
    return ComputeSha256(checksums);
  }

  bool IsEmpty() const override {
    const auto has_rows = [&](const BackupSequence& sequence) {
      return std::ranges::any_of(GetArrayField(backup_.manifest, sequence.name),
                                 [](const boost::json::value& file) {
                                   return GetCountField(file, "row_count") > 0;
                                 });
    };
    return !has_rows(kBackupRows) && !has_rows(kBackupCentroids);
  }

  absl::StatusOr<Readers> OpenReaders(
      const std::function<void(std::string_view)>& report_progress) override {
    constexpr size_t kMaxThreadCount = 16;
    ThreadPool pool("verify",
                    std::min(GetAvailableCoreCount(), kMaxThreadCount));
    SIVF_ASSIGN_OR_RETURN(BackupRowReader centroids,
                          BackupRowReader::Open(backup_, kBackupCentroids, pool,
                                                report_progress));
    SIVF_ASSIGN_OR_RETURN(
        BackupRowReader rows,
        BackupRowReader::Open(backup_, kBackupRows, pool, report_progress));
    return Readers{std::make_unique<BackupRowReader>(std::move(centroids)),
                   std::make_unique<BackupRowReader>(std::move(rows))};
  }

 private:
  const OpenedBackup backup_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<BackupSource>> OpenBackupDirectory(
    FileSystem& file_system, const Path& directory) {
  SIVF_ASSIGN_OR_RETURN(OpenedBackup backup,
                        OpenBackup(file_system, directory));
  return std::make_unique<BackupDirectorySource>(std::move(backup));
}

absl::StatusOr<OpenedBackup> OpenBackup(FileSystem& file_system,
                                        const Path& directory) {
  SIVF_RETURN_IF_ERROR(file_system.ListDirectory(directory).status());
  const absl::StatusOr<std::string> checksums =
      ReadWholeFile(file_system, directory / kBackupChecksumsName);
  if (absl::IsNotFound(checksums.status())) {
    return absl::NotFoundError(absl::StrFormat(
        "%s is not a backup, or an incomplete one: %s is missing",
        directory.string(), kBackupChecksumsName));
  }
  SIVF_RETURN_IF_ERROR(checksums.status());
  OpenedBackup backup{&file_system, directory};
  std::istringstream words(*checksums);
  for (std::string checksum, name; words >> checksum >> name;) {
    backup.checksums[name] = checksum;
  }

  const Path path = directory / kBackupManifestName;
  SIVF_ASSIGN_OR_RETURN(const std::string text,
                        ReadWholeFile(file_system, path));
  SIVF_RETURN_IF_ERROR(VerifyChecksum(backup, kBackupManifestName, text));
  backup.manifest = ParseResponseBody(text).value_or(nullptr);
  const uint64_t version = GetCountField(backup.manifest, "format_version");
  if (version != kBackupFormatVersion) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%s has format_version %d, expected %d", path.string(),
                        version, kBackupFormatVersion));
  }
  return backup;
}

absl::StatusOr<BackupRowReader> BackupRowReader::Open(
    const OpenedBackup& backup, const BackupSequence& sequence,
    Executor& executor,
    const std::function<void(std::string_view)>& report_progress) {
  BackupRowReader reader(backup, sequence);
  std::mutex mutex;
  absl::Status status;
  uint64_t verified_row_count = 0;
  ParallelFor(executor, reader.byte_counts_.size(), [&](size_t index) {
    if (const std::scoped_lock lock(mutex); !status.ok()) return;
    const absl::StatusOr<RowBatch> rows = reader.ReadFile(index);
    if (rows.ok()) {
      reader.part_byte_counts_[index] =
          MeasurePartBytes(*rows, reader.byte_counts_[index]);
    }
    const std::scoped_lock lock(mutex);
    status.Update(rows.status());
    if (!rows.ok()) return;
    verified_row_count += rows->ids.size();
    report_progress(absl::StrFormat("verified %d of %d %s", verified_row_count,
                                    reader.GetRowCount(), sequence.name));
  });
  SIVF_RETURN_IF_ERROR(status);
  return reader;
}

BackupRowReader::BackupRowReader(const OpenedBackup& backup,
                                 const BackupSequence& sequence)
    : backup_(&backup),
      sequence_(sequence),
      dimension_(
          GetCountField(GetField(backup.manifest, "settings"), "dimension")) {
  for (const auto& file : GetArrayField(backup.manifest, sequence.name)) {
    byte_counts_.push_back(GetCountField(file, "byte_count"));
    row_offsets_.push_back(row_offsets_.back() +
                           GetCountField(file, "row_count"));
  }
  part_byte_counts_.resize(byte_counts_.size());
}

size_t BackupRowReader::FindFileIndex(uint64_t row) const {
  return std::ranges::upper_bound(row_offsets_, row) - row_offsets_.begin() - 1;
}

absl::StatusOr<size_t> BackupRowReader::CountPartRows(uint64_t begin,
                                                      size_t max_bytes) const {
  size_t index = FindFileIndex(begin);
  size_t byte_count = part_byte_counts_[index++];
  while (index < part_byte_counts_.size() &&
         byte_count + part_byte_counts_[index] <= max_bytes) {
    byte_count += part_byte_counts_[index++];
  }
  return row_offsets_[index] - begin;
}

absl::StatusOr<RowBatch> BackupRowReader::ReadRows(uint64_t begin,
                                                   size_t count) const {
  RowBatch rows{.dimension = dimension_};
  rows.values.reserve(count * dimension_);
  for (uint64_t row = begin; row < begin + count;) {
    const size_t index = FindFileIndex(row);
    SIVF_ASSIGN_OR_RETURN(const RowBatch file, ReadFile(index));
    const uint64_t end = std::min(begin + count, row_offsets_[index + 1]);
    AppendBackupRows(file, row - row_offsets_[index], end - row, rows);
    row = end;
  }
  return rows;
}

absl::StatusOr<RowBatch> BackupRowReader::ReadFile(size_t index) const {
  const std::string name = sequence_.GetFileName(index);
  const std::string path = backup_->directory / name;
  SIVF_ASSIGN_OR_RETURN(const std::string contents,
                        ReadWholeFile(*backup_->file_system, path));
  if (contents.size() < byte_counts_[index]) {
    return absl::DataLossError(
        absl::StrFormat("%s is truncated: it has %d bytes, expected %d", path,
                        contents.size(), byte_counts_[index]));
  }
  SIVF_RETURN_IF_ERROR(VerifyChecksum(*backup_, name, contents));
  absl::StatusOr<RowBatch> rows =
      DecodeBackupPart(contents, sequence_, dimension_);
  SIVF_RETURN_IF_ERROR(AddContext(rows.status(), path));
  const uint64_t row_count = row_offsets_[index + 1] - row_offsets_[index];
  if (rows->ids.size() != row_count) {
    return absl::DataLossError(
        absl::StrFormat("%s has %d rows, expected %d as in %s", path,
                        rows->ids.size(), row_count, kBackupManifestName));
  }
  return rows;
}

}  // namespace sivf
