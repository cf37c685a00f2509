#include "client/backup_writer.h"

#include <boost/json/serialize.hpp>
#include <random>
#include <utility>

#include "base/quoted_text.h"
#include "base/sha256.h"
#include "client/json_fields.h"
#include "formats/import_part.h"

namespace sivf {

boost::json::object MakeBackupManifest(const std::string& collection_name,
                                       absl::Time start_time,
                                       const boost::json::value& description) {
  boost::json::object manifest = {
      {"collection", collection_name},
      {"start_time",
       absl::FormatTime("%FT%TZ", start_time, absl::UTCTimeZone())}};
  for (const std::string_view name :
       {"snapshot_version", "row_count", "settings", "trained_row_count"}) {
    manifest[name] = GetField(description, name);
  }
  return manifest;
}

absl::StatusOr<std::unique_ptr<BackupWriter>> BackupWriter::Create(
    FileSystem& file_system, Path directory) {
  SIVF_RETURN_IF_ERROR(file_system.CreateDirectories(directory));
  std::unique_ptr<BackupWriter> writer(
      new BackupWriter(file_system, std::move(directory)));
  SIVF_RETURN_IF_ERROR(writer->CheckEntryCount(0));
  SIVF_RETURN_IF_ERROR(writer->WriteFile(writer->marker_name_, ""));
  SIVF_RETURN_IF_ERROR(writer->CheckEntryCount(1));
  return writer;
}

BackupWriter::BackupWriter(FileSystem& file_system, Path directory)
    : file_system_(file_system),
      directory_(std::move(directory)),
      marker_name_(absl::StrFormat("INCOMPLETE-%08x", std::random_device()())) {
}

BackupWriter::~BackupWriter() {
  if (is_complete_) return;
  for (const auto& [name, file] : files_) {
    file_system_.RemovePath(directory_ / name).IgnoreError();
  }
  file_system_.RemovePath(directory_ / marker_name_).IgnoreError();
}

absl::Status BackupWriter::WritePart(const BackupSequence& sequence,
                                     size_t index, std::string_view part) {
  return AddFile(sequence.GetFileName(index), part,
                 GetImportPartRowCount(part));
}

absl::Status BackupWriter::Complete(boost::json::object manifest) {
  const uint64_t expected_row_count = GetCountField(manifest, "row_count");
  manifest["format_version"] = kBackupFormatVersion;
  uint64_t row_count = 0;
  for (const BackupSequence& sequence : {kBackupCentroids, kBackupRows}) {
    boost::json::array& entries = manifest[sequence.name].emplace_array();
    while (files_.contains(sequence.GetFileName(entries.size()))) {
      const WrittenFile& file = files_[sequence.GetFileName(entries.size())];
      entries.push_back(
          {{"row_count", file.row_count}, {"byte_count", file.byte_count}});
      if (sequence.has_ids) row_count += file.row_count;
    }
  }
  SIVF_RETURN_IF_ERROR(CheckBackupRowCount(row_count, expected_row_count));
  SIVF_RETURN_IF_ERROR(AddFile(kBackupManifestName,
                               boost::json::serialize(manifest) + "\n",
                               /*row_count=*/0));
  std::string checksums;
  for (const auto& [name, file] : files_) {
    absl::StrAppendFormat(&checksums, "%s  %s\n", file.checksum, name);
  }
  SIVF_RETURN_IF_ERROR(WriteFile(marker_name_, checksums));
  // The other files must survive any power loss that the rename survives.
  SIVF_RETURN_IF_ERROR(file_system_.SyncDirectory(directory_));
  SIVF_RETURN_IF_ERROR(file_system_.RenameFile(
      directory_ / marker_name_, directory_ / kBackupChecksumsName));
  is_complete_ = true;
  return file_system_.SyncDirectory(directory_);
}

absl::Status BackupWriter::CheckEntryCount(size_t expected_count) const {
  SIVF_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                        file_system_.ListDirectory(directory_));
  if (names.size() <= expected_count) return absl::OkStatus();
  return absl::AlreadyExistsError(
      absl::StrFormat("%s contains %s, expected an empty or new directory",
                      directory_.string(), QuoteText(names.front())));
}

absl::Status BackupWriter::AddFile(const std::string& name,
                                   std::string_view contents,
                                   uint64_t row_count) {
  WrittenFile file{row_count, contents.size(), ComputeSha256(contents)};
  {
    const std::scoped_lock lock(mutex_);
    files_[name] = std::move(file);
  }
  return WriteFile(name, contents);
}

absl::Status BackupWriter::WriteFile(const std::string& name,
                                     std::string_view contents) {
  SIVF_ASSIGN_OR_RETURN(
      const std::unique_ptr<File> file,
      file_system_.OpenFile(directory_ / name, FileSystem::OpenMode::kCreate));
  SIVF_RETURN_IF_ERROR(file->WriteAt(0, contents));
  return file->Sync();
}

}  // namespace sivf
