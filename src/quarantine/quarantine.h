// Keeps the files that a node gives up without knowing that they are redundant.
// See docs/storage.md and journal/quarantine.md.

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "absl/time/time.h"
#include "base/file_system.h"
#include "base/types.h"
#include "sivf/quarantine.pb.h"

namespace sivf {

struct QuarantineEntry {
  // Returns when the entry expires if its node keeps running, or nullopt if
  // only an operator removes it.
  std::optional<absl::Time> GetExpiryTime() const;

  // Returns a name such as "missed_drop".
  std::string GetCauseName() const;

  std::string name;
  proto::QuarantineRecord record;
};

struct SetAsideRequest {
  CollectionId collection_id = 0;
  proto::QuarantineRecord::Cause cause = proto::QuarantineRecord::UNKNOWN;
  uint64_t nonce = 0;  // Random; makes the entry's name unique.
  bool includes_log = true;
  bool includes_files = true;
  // Unless empty, the only names in `files/ID` that may need a new entry.
  std::vector<std::string> endangered_names;
  // Describes the collection if the data directory has no HistoryRecord.
  proto::HistoryRecord default_history;
};

// The quarantine of one data directory. An entry consists of hard links, so it
// takes no space while the originals exist, and is complete before any of them
// may be removed. It has no state in memory: all calls block, and may overlap
// those of other threads and processes.
class Quarantine {
 public:
  Quarantine(FileSystem& file_system, Path data_directory);

  // Durably links the collection's present files into a new entry, and logs
  // that. Adds none if there are no files, or other entries have them all. The
  // caller removes the originals afterwards. An error leaves no entry.
  absl::Status SetAside(const SetAsideRequest& request) const;

  // Returns the complete entries, the oldest first.
  absl::StatusOr<std::vector<QuarantineEntry>> ListEntries() const;

  // Describes each collection whose files are in their usual directories, under
  // the name "collection-ID". A directory that no node has used since a forced
  // recovery has its only copies there.
  std::vector<QuarantineEntry> ListStoredCollections() const;

  // Returns NotFound, naming the directory, unless ListEntries has `name`.
  absl::StatusOr<QuarantineEntry> GetEntry(const std::string& name) const;

  // The second is below `logs`, which may be another file system.
  Path GetFileDirectory(const std::string& name) const;
  Path GetLogDirectory(const std::string& name) const;

  absl::Status RemoveEntry(const std::string& name) const;

  // Adds `elapsed`, the monotonic time since the previous call, to the stored
  // age of each expiring entry that existed then. The wall clock can jump, so
  // only these ages let an entry expire. Calls must not overlap each other.
  absl::Status AdvanceAges(absl::Duration elapsed) const;

  // Removes the entries that have expired. While a disk is nearly full, or with
  // `is_disk_full`, also those that expire later. Logs each.
  absl::Status RemoveExpiringEntries(bool is_disk_full) const;

  // Removes what interrupted calls have left. A concurrent SetAside may fail.
  absl::Status RemoveIncompleteEntries() const;

 private:
  struct Link {
    Path source;
    FileVersion version;
    bool is_log = false;
  };

  // Returns no ages if their file is missing or corrupt.
  proto::QuarantineAges ReadAges() const;
  absl::StatusOr<std::vector<std::string>> ListNames() const;
  absl::Status AddLinks(const Path& directory, bool is_log,
                        std::vector<Link>& links) const;
  Path GetLinkPath(const std::string& name, const Link& link) const;
  absl::StatusOr<bool> AreLinksRedundant(const SetAsideRequest& request,
                                         const std::vector<Link>& links) const;
  absl::Status WriteEntry(const QuarantineEntry& entry,
                          const std::vector<Link>& links) const;
  bool IsSpaceScarce(const QuarantineEntry& entry) const;
  // Requires that the entry is not complete, and cannot become so.
  absl::Status RemoveDirectories(const std::string& name) const;

  FileSystem& file_system_;
  const Path data_directory_;
};

}  // namespace sivf
