// Where a data directory holds the files of a collection. See docs/storage.md.

#pragma once

#include <set>
#include <string>

#include "base/file_system.h"
#include "base/types.h"

namespace sivf {

inline Path GetLogDirectory(const Path& data_directory, CollectionId id) {
  return data_directory / "logs" / std::to_string(id);
}

inline Path GetSpareCheckpointDirectory(const Path& data_directory,
                                        CollectionId id) {
  return data_directory / "spare_checkpoints" / std::to_string(id);
}

inline Path GetFileDirectory(const Path& data_directory, CollectionId id) {
  return data_directory / "files" / std::to_string(id);
}

// The file holds a proto::HistoryRecord.
inline Path GetHistoryRecordPath(const Path& data_directory, CollectionId id) {
  return data_directory / "histories" / std::to_string(id);
}

// Returns the IDs of the collections that have any file here.
std::set<CollectionId> ListStoredIds(FileSystem& file_system,
                                     const Path& data_directory);

}  // namespace sivf
