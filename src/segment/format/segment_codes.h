#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/status.h"
#include "codec/codec.h"
#include "kernels/resident_buffer.h"
#include "segment/format/list_directory.h"
#include "segment/format/section_table.h"
#include "segment/format/vector_index.h"

namespace sivf {

// The resident part of a segment that a quantized scan reads. Thread-safe.
class SegmentCodes {
 public:
  // Reads and verifies the sections of a file of the current version, whose
  // valid `lists` are given. Returns null if another codec than `codec` wrote
  // them, and DataLoss if they are corrupt. Retains `codec`.
  static absl::StatusOr<std::unique_ptr<const SegmentCodes>> Load(
      const SectionTable& table, std::span<const ListEntry> lists,
      const Codec& codec);

  const Codec& GetCodec() const { return codec_; }

  // Returns the list's result of ArrangeListCodes.
  const char* GetListCodes(const ListDirectory::Entry& list) const {
    return buffer_.GetBytes().data() + (list.code_begin * kSectionAlignment);
  }

  const VectorIndex& GetVectorIndex() const { return vector_index_; }

  // Returns the runs whose original is at a position in [begin, end).
  std::span<const DuplicateRun> FindDuplicates(RowPosition begin,
                                               RowPosition end) const;

  size_t GetResidentByteCount() const;

 private:
  SegmentCodes(const Codec& codec, size_t byte_count);

  absl::Status ValidateLists(std::span<const ListEntry> lists) const;

  const Codec& codec_;
  ResidentBuffer buffer_;
  VectorIndex vector_index_;
  std::vector<DuplicateRun> duplicates_;
};

}  // namespace sivf
