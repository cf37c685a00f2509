#include "quarantine/quarantine.h"

#include <algorithm>
#include <set>
#include <utility>

#include "absl/strings/ascii.h"
#include "base/disk_budget.h"
#include "base/logging.h"
#include "base/quoted_text.h"
#include "cluster/record_file.h"
#include "quarantine/data_layout.h"

namespace sivf {
namespace {

constexpr absl::Duration kRetentionPeriod = absl::Hours(7 * 24);

constexpr const char* kDirectoryName = "quarantine";
constexpr const char* kAgesName = "quarantine_ages";

// The name of an entry's record is its state, so each change is one rename.
constexpr const char* kCompleteName = "record";
constexpr const char* kIncompleteName = "record.incomplete";
constexpr const char* kRemovedName = "record.removed";

// The rest of the cluster either has these rows, or was told to delete them.
bool IsExpiring(proto::QuarantineRecord::Cause cause) {
  return cause == proto::QuarantineRecord::MISSED_DROP ||
         cause == proto::QuarantineRecord::UNREADABLE_LOG;
}

absl::StatusOr<std::vector<std::string>> ListOptionalDirectory(
    FileSystem& file_system, const Path& directory) {
  auto names = file_system.ListDirectory(directory);
  if (absl::IsNotFound(names.status())) return std::vector<std::string>();
  return names;
}

}  // namespace

std::optional<absl::Time> QuarantineEntry::GetExpiryTime() const {
  if (!IsExpiring(record.cause())) return std::nullopt;
  return absl::FromUnixSeconds(record.creation_time_s()) + kRetentionPeriod;
}

std::string QuarantineEntry::GetCauseName() const {
  return absl::AsciiStrToLower(
      proto::QuarantineRecord::Cause_Name(record.cause()));
}

Quarantine::Quarantine(FileSystem& file_system, Path data_directory)
    : file_system_(file_system), data_directory_(std::move(data_directory)) {}

absl::Status Quarantine::SetAside(const SetAsideRequest& request) const {
  const CollectionId id = request.collection_id;
  std::vector<Link> links;
  if (request.includes_log) {
    SIVF_RETURN_IF_ERROR(AddLinks(sivf::GetLogDirectory(data_directory_, id),
                                  /*is_log=*/true, links));
  }
  if (request.includes_files) {
    SIVF_RETURN_IF_ERROR(AddLinks(sivf::GetFileDirectory(data_directory_, id),
                                  /*is_log=*/false, links));
  }
  SIVF_ASSIGN_OR_RETURN(const bool is_redundant,
                        AreLinksRedundant(request, links));
  if (is_redundant) return absl::OkStatus();

  proto::HistoryRecord history;
  if (!ReadRecordFile(file_system_, GetHistoryRecordPath(data_directory_, id),
                      history)
           .ok()) {
    history = request.default_history;
  }
  QuarantineEntry entry{absl::StrFormat("%016x", request.nonce)};
  proto::QuarantineRecord& record = entry.record;
  record.set_cause(request.cause);
  record.set_collection_id(id);
  *record.mutable_collection() = history.collection();
  record.set_creation_time_s(absl::ToUnixSeconds(absl::Now()));
  record.set_has_log(std::ranges::any_of(links, &Link::is_log));
  for (const Link& link : links) {
    record.set_byte_count(record.byte_count() + link.version.byte_count);
    if (!link.is_log) continue;
    (*record.mutable_log_byte_counts())[link.source.filename().string()] =
        link.version.byte_count;
  }
  if (absl::Status status = WriteEntry(entry, links); !status.ok()) {
    // RemoveIncompleteEntries repeats a failed removal.
    RemoveEntry(entry.name).IgnoreError();
    return status;
  }
  LogWarning(
      "collection '%s': set %d files with %d bytes aside as quarantine entry "
      "%s (%s); see `sivf quarantine`",
      record.collection().name(), links.size(), record.byte_count(), entry.name,
      entry.GetCauseName());
  return absl::OkStatus();
}

absl::StatusOr<std::vector<QuarantineEntry>> Quarantine::ListEntries() const {
  SIVF_ASSIGN_OR_RETURN(const std::vector<std::string> names, ListNames());
  std::vector<QuarantineEntry> entries;
  for (const std::string& name : names) {
    QuarantineEntry entry{name};
    const Path directory = GetFileDirectory(name);
    const absl::Status status =
        ReadRecordFile(file_system_, directory / kCompleteName, entry.record);
    if (absl::IsNotFound(status)) {
      // Files whose record was lost remain an entry.
      const auto is_pending = [](const std::string& file_name) {
        return file_name.starts_with(kCompleteName);
      };
      const auto files = ListOptionalDirectory(file_system_, directory);
      const auto logs =
          ListOptionalDirectory(file_system_, GetLogDirectory(name));
      if (!files.ok() || !logs.ok() || (files->empty() && logs->empty()) ||
          std::ranges::any_of(*files, is_pending)) {
        continue;
      }
    }
    entries.push_back(std::move(entry));
  }
  std::ranges::sort(entries, {}, [](const QuarantineEntry& entry) {
    return std::pair(entry.record.creation_time_s(), entry.name);
  });
  return entries;
}

std::vector<QuarantineEntry> Quarantine::ListStoredCollections() const {
  proto::CatalogFile catalog;
  ReadRecordFile(file_system_, data_directory_ / "catalog", catalog)
      .IgnoreError();
  std::vector<QuarantineEntry> entries;
  for (const CollectionId id : ListStoredIds(file_system_, data_directory_)) {
    QuarantineEntry& entry = entries.emplace_back();
    entry.name = absl::StrFormat("collection-%d", id);
    entry.record.set_collection_id(id);
    entry.record.set_creation_time_s(absl::ToUnixSeconds(absl::Now()));
    for (const proto::CatalogEntry& collection : catalog.collections()) {
      if (collection.collection_id() != id) continue;
      *entry.record.mutable_collection() = collection;
    }
  }
  return entries;
}

absl::StatusOr<QuarantineEntry> Quarantine::GetEntry(
    const std::string& name) const {
  SIVF_ASSIGN_OR_RETURN(const auto entries, ListEntries());
  const auto entry = std::ranges::find(entries, name, &QuarantineEntry::name);
  if (entry != entries.end()) return *entry;
  return absl::NotFoundError(absl::StrFormat("%s has no quarantine entry %s",
                                             data_directory_.string(),
                                             QuoteText(name)));
}

Path Quarantine::GetFileDirectory(const std::string& name) const {
  return data_directory_ / kDirectoryName / name;
}

Path Quarantine::GetLogDirectory(const std::string& name) const {
  return data_directory_ / "logs" / kDirectoryName / name;
}

absl::Status Quarantine::RemoveEntry(const std::string& name) const {
  const Path directory = GetFileDirectory(name);
  for (const char* state : {kIncompleteName, kCompleteName}) {
    absl::Status status =
        file_system_.RenameFile(directory / state, directory / kRemovedName);
    if (status.ok()) status = file_system_.SyncDirectory(directory);
    if (!absl::IsNotFound(status)) SIVF_RETURN_IF_ERROR(status);
  }
  return RemoveDirectories(name);
}

absl::Status Quarantine::AdvanceAges(absl::Duration elapsed) const {
  SIVF_ASSIGN_OR_RETURN(const auto entries, ListEntries());
  const proto::QuarantineAges previous = ReadAges();
  proto::QuarantineAges ages;
  for (const QuarantineEntry& entry : entries) {
    if (!IsExpiring(entry.record.cause())) continue;
    const auto age = previous.ages_s().find(entry.name);
    (*ages.mutable_ages_s())[entry.name] =
        age == previous.ages_s().end()
            ? 0
            : age->second + absl::ToInt64Seconds(elapsed);
  }
  if (ages.ages_s().empty() && previous.ages_s().empty()) {
    return absl::OkStatus();
  }
  return WriteRecordFile(file_system_, data_directory_ / kAgesName, ages);
}

absl::Status Quarantine::RemoveExpiringEntries(bool is_disk_full) const {
  SIVF_ASSIGN_OR_RETURN(const auto entries, ListEntries());
  if (entries.empty()) return absl::OkStatus();
  const proto::QuarantineAges ages = ReadAges();
  for (const QuarantineEntry& entry : entries) {
    if (!IsExpiring(entry.record.cause())) continue;
    const auto age = ages.ages_s().find(entry.name);
    const bool has_expired = age != ages.ages_s().end() &&
                             absl::Seconds(age->second) >= kRetentionPeriod;
    if (!has_expired && !is_disk_full && !IsSpaceScarce(entry)) continue;
    SIVF_RETURN_IF_ERROR(RemoveEntry(entry.name));
    LogWarning("collection '%s': removed quarantine entry %s (%s), because %s",
               entry.record.collection().name(), entry.name,
               entry.GetCauseName(),
               has_expired ? "it has expired" : "the disk is nearly full");
  }
  return absl::OkStatus();
}

absl::Status Quarantine::RemoveIncompleteEntries() const {
  SIVF_ASSIGN_OR_RETURN(const std::vector<std::string> names, ListNames());
  for (const std::string& name : names) {
    const Path directory = GetFileDirectory(name);
    // Of this rename and the one that completes the entry, only one succeeds.
    file_system_
        .RenameFile(directory / kIncompleteName, directory / kRemovedName)
        .IgnoreError();
    if (file_system_.GetFileVersion(directory / kRemovedName).ok()) {
      SIVF_RETURN_IF_ERROR(RemoveDirectories(name));
    }
  }
  return absl::OkStatus();
}

proto::QuarantineAges Quarantine::ReadAges() const {
  proto::QuarantineAges ages;
  if (!ReadRecordFile(file_system_, data_directory_ / kAgesName, ages).ok()) {
    ages.Clear();
  }
  return ages;
}

absl::StatusOr<std::vector<std::string>> Quarantine::ListNames() const {
  std::set<std::string> names;
  for (const Path& parent : {GetFileDirectory(""), GetLogDirectory("")}) {
    SIVF_ASSIGN_OR_RETURN(const std::vector<std::string> children,
                          ListOptionalDirectory(file_system_, parent));
    names.insert(children.begin(), children.end());
  }
  return std::vector(names.begin(), names.end());
}

absl::Status Quarantine::AddLinks(const Path& directory, bool is_log,
                                  std::vector<Link>& links) const {
  SIVF_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                        ListOptionalDirectory(file_system_, directory));
  for (const std::string& name : names) {
    const Path source = directory / name;
    if (name.ends_with(".tmp") || file_system_.ListDirectory(source).ok()) {
      continue;
    }
    // A file that vanishes fails the call, since the listing lacks its
    // successor.
    SIVF_ASSIGN_OR_RETURN(const FileVersion version,
                          file_system_.GetFileVersion(source));
    links.push_back({source, version, is_log});
  }
  return absl::OkStatus();
}

Path Quarantine::GetLinkPath(const std::string& name, const Link& link) const {
  return (link.is_log ? GetLogDirectory(name) : GetFileDirectory(name)) /
         link.source.filename();
}

absl::StatusOr<bool> Quarantine::AreLinksRedundant(
    const SetAsideRequest& request, const std::vector<Link>& links) const {
  SIVF_ASSIGN_OR_RETURN(std::vector<QuarantineEntry> entries, ListEntries());
  std::erase_if(entries, [&](const QuarantineEntry& entry) {
    return entry.record.collection_id() != request.collection_id ||
           (IsExpiring(entry.record.cause()) && !IsExpiring(request.cause));
  });
  // A killed process may have left the completion of an entry unsynced.
  for (const QuarantineEntry& entry : entries) {
    SIVF_RETURN_IF_ERROR(
        file_system_.SyncDirectory(GetFileDirectory(entry.name)));
  }
  const std::set endangered_names(request.endangered_names.begin(),
                                  request.endangered_names.end());
  return std::ranges::all_of(links, [&](const Link& link) {
    const auto has_file = [&](const QuarantineEntry& entry) {
      const auto version =
          file_system_.GetFileVersion(GetLinkPath(entry.name, link));
      return version.ok() && version->inode_number == link.version.inode_number;
    };
    return (!endangered_names.empty() &&
            !endangered_names.contains(link.source.filename())) ||
           std::ranges::any_of(entries, has_file);
  });
}

absl::Status Quarantine::WriteEntry(const QuarantineEntry& entry,
                                    const std::vector<Link>& links) const {
  const Path directory = GetFileDirectory(entry.name);
  SIVF_RETURN_IF_ERROR(
      WriteRecordFile(file_system_, directory / kIncompleteName, entry.record));
  std::vector<Path> directories = {directory};
  if (entry.record.has_log()) {
    directories.push_back(GetLogDirectory(entry.name));
    SIVF_RETURN_IF_ERROR(file_system_.CreateDirectories(directories.back()));
  }
  for (const Link& link : links) {
    SIVF_RETURN_IF_ERROR(
        file_system_.LinkFile(link.source, GetLinkPath(entry.name, link)));
  }
  for (const Path& synced_directory : directories) {
    SIVF_RETURN_IF_ERROR(file_system_.SyncDirectory(synced_directory));
  }
  SIVF_RETURN_IF_ERROR(file_system_.RenameFile(directory / kIncompleteName,
                                               directory / kCompleteName));
  return file_system_.SyncDirectory(directory);
}

// Entries go before the first write is refused.
bool Quarantine::IsSpaceScarce(const QuarantineEntry& entry) const {
  const auto is_scarce = [&](const Path& directory) {
    const DiskSpace space =
        file_system_.GetDiskSpace(directory).value_or(DiskSpace());
    return !HasDiskSpace(space, DiskPriority::kGrowth,
                         GetReservedBytes(space, DiskPriority::kGrowth));
  };
  return is_scarce(GetFileDirectory(entry.name)) ||
         (entry.record.has_log() && is_scarce(GetLogDirectory(entry.name)));
}

// The record goes last, since files without one count as an entry.
absl::Status Quarantine::RemoveDirectories(const std::string& name) const {
  const Path log_directory = GetLogDirectory(name);
  SIVF_RETURN_IF_ERROR(file_system_.RemovePath(log_directory));
  const absl::Status status =
      file_system_.SyncDirectory(log_directory.parent_path());
  if (!absl::IsNotFound(status)) SIVF_RETURN_IF_ERROR(status);
  const Path directory = GetFileDirectory(name);
  SIVF_ASSIGN_OR_RETURN(const std::vector<std::string> file_names,
                        ListOptionalDirectory(file_system_, directory));
  for (const std::string& file_name : file_names) {
    if (file_name == kRemovedName) continue;
    SIVF_RETURN_IF_ERROR(file_system_.RemovePath(directory / file_name));
  }
  return file_system_.RemovePath(directory);
}

}  // namespace sivf
