#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/file_system.h"
#include "base/status.h"
#include "segment/segment_format.h"

namespace sivf {

// The verified header and section table of a segment file. Malformed or
// corrupt contents yield DataLoss.
class SectionTable {
 public:
  // Accepts arbitrary `file_bytes`, the mapping of `file`. Both must outlive
  // the result.
  static absl::StatusOr<SectionTable> Parse(const File& file,
                                            std::string_view file_bytes);

  const SegmentHeader& GetHeader() const { return header_; }

  bool HasSection(SectionKind kind) const;

  // Returns a section that holds `element_count` elements, or any number if it
  // is absent. Verifies the checksum of every kind but kRecords.
  absl::StatusOr<std::string_view> GetSection(
      SectionKind kind, size_t element_byte_count,
      std::optional<uint64_t> element_count) const;

 private:
  const File* file_ = nullptr;
  std::string_view file_bytes_;
  SegmentHeader header_;
  std::vector<SectionEntry> entries_;
};

}  // namespace sivf
