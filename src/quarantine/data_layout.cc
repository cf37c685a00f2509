#include "quarantine/data_layout.h"

#include "absl/strings/numbers.h"

namespace sivf {

std::set<CollectionId> ListStoredIds(FileSystem& file_system,
                                     const Path& data_directory) {
  std::set<CollectionId> ids;
  for (const char* parent : {"logs", "files", "histories"}) {
    const auto names = file_system.ListDirectory(data_directory / parent);
    if (!names.ok()) continue;
    for (const std::string& name : *names) {
      if (CollectionId id = 0; absl::SimpleAtoi(name, &id)) ids.insert(id);
    }
  }
  return ids;
}

}  // namespace sivf
