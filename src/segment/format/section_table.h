#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/file_system.h"
#include "base/status.h"
#include "segment/format/segment_format.h"

namespace sivf {

// The verified header and section table of a segment file. Malformed or
// corrupt contents yield DataLoss.
class SectionTable {
 public:
  // Accepts arbitrary `file_bytes`, the mapping of `file`. Both must outlive
  // the result. `checksum_seed` applies if the file has kSeededChecksumFeature.
  static absl::StatusOr<SectionTable> Parse(const File& file,
                                            std::string_view file_bytes,
                                            uint32_t checksum_seed);

  const SegmentHeader& GetHeader() const { return header_; }

  // Returns 0 if the file has no seed.
  uint32_t GetChecksumSeed() const { return checksum_seed_; }

  bool HasSection(SectionKind kind) const;

  // Returns the mapped, unverified bytes of a section that holds
  // `element_count` elements, or any number if it is absent.
  absl::StatusOr<std::string_view> GetUnverifiedSection(
      SectionKind kind, size_t element_byte_count,
      std::optional<uint64_t> element_count) const;

  // These two verify the checksum of a section that GetUnverifiedSection has
  // returned. They read through the file, because a mapping without read-ahead
  // would load an uncached section one page at a time.
  absl::Status CopySection(SectionKind kind, char* output) const;
  absl::StatusOr<std::vector<uint32_t>> ComputeBlockChecksums(
      SectionKind kind, size_t block_byte_count) const;

  // Returns a verified copy of a section; see GetUnverifiedSection.
  template <typename T>
  absl::StatusOr<std::vector<T>> ReadArray(
      SectionKind kind, std::optional<uint64_t> element_count = {}) const {
    SIVF_ASSIGN_OR_RETURN(const std::string_view bytes,
                          GetUnverifiedSection(kind, sizeof(T), element_count));
    std::vector<T> values(bytes.size() / sizeof(T));
    SIVF_RETURN_IF_ERROR(
        CopySection(kind, reinterpret_cast<char*>(values.data())));
    return values;
  }

 private:
  // Reads into `output`, or into a reused buffer if that is null.
  absl::Status ReadSection(
      SectionKind kind, char* output,
      absl::FunctionRef<void(std::string_view)> consume_chunk) const;

  const File* file_ = nullptr;
  std::string_view file_bytes_;
  SegmentHeader header_;
  uint32_t checksum_seed_ = 0;
  std::vector<SectionEntry> entries_;
};

}  // namespace sivf
