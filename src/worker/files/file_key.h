#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"
#include "sivf/manifest.pb.h"

namespace sivf {

// The fields of a FileReference that determine the file's name.
struct FileKey {
  // Returns the key for which GetFileName returns `name`, if there is one.
  static std::optional<FileKey> ParseFileName(std::string_view name);

  // Returns "<owner_id>-<nonce in hex>.<kind>".
  std::string GetFileName() const;

  proto::FileReference MakeReference(uint64_t byte_count,
                                     uint32_t checksum) const;

  // Returns the seed of the checksums within the file, if they have one. Never
  // returns 0, which stands for none.
  uint32_t GetChecksumSeed() const;

  // Returns whether the file only carries rows to the task that builds their
  // segment. Such a file is not synced, since its loss loses no published row.
  bool HasIntermediateRows() const {
    return kind == proto::FileReference::IMPORT_PART ||
           kind == proto::FileReference::ROW_RUN;
  }

  friend auto operator<=>(const FileKey&, const FileKey&) = default;

  uint64_t nonce = 0;
  LogIndex owner_id = 0;
  proto::FileReference::Kind kind = proto::FileReference::SEGMENT;
};

inline FileKey GetFileKey(const proto::FileReference& file) {
  return {file.nonce(), file.owner_id(), file.kind()};
}

inline uint32_t GetChecksumSeed(const proto::FileReference& file) {
  return GetFileKey(file).GetChecksumSeed();
}

}  // namespace sivf
