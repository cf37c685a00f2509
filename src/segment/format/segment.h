#pragma once

#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "attributes/columns.h"
#include "base/file_system.h"
#include "base/status.h"
#include "base/types.h"
#include "routing/routing_model.h"
#include "segment/format/list_directory.h"
#include "segment/format/segment_codes.h"
#include "segment/format/segment_format.h"
#include "segment/format/verified_array.h"

namespace sivf {

// An immutable file of rows with distinct IDs, grouped by the lists of one
// routing model. Compact codes are resident; IDs and rows are mapped
// from the file. Each read verifies a copy, since a mapping can change.
// Thread-safe.
class Segment {
 public:
  struct Row {
    RowId id = 0;
    std::span<const float> vector;
  };

  // Verifies every section but the records, that the file carries the
  // fingerprint of `model` and was encoded with its centroids, and that `model`
  // assigns a sample of rows to the lists that store them. Returns DataLoss if
  // a check fails. `checksum_seed` applies if the file was written with one.
  static absl::StatusOr<std::shared_ptr<const Segment>> Open(
      const File& file, std::shared_ptr<const RoutingModel> model,
      uint32_t checksum_seed = 0);

  // Opens a segment whose model is lost. It has no lists and no codes, and
  // supports only reads of IDs, vectors and attributes.
  static absl::StatusOr<std::shared_ptr<const Segment>> OpenWithoutModel(
      const File& file, size_t dimension, uint32_t checksum_seed);

  bool HasModel() const { return model_ != nullptr; }
  const RoutingModel& GetModel() const { return *model_; }
  size_t GetDimension() const { return header_.dimension; }
  size_t GetRowCount() const { return header_.row_count; }

  // Returns whether the bytes of another file fail the checksums. If not, a row
  // is known to be intact only if the file was so when it was opened.
  bool HasChecksumSeed() const { return checksum_seed_ != 0; }

  // Returns the memory that the segment allocates; its mapping is evictable.
  size_t GetResidentByteCount() const;

  // Returns the position of the first row whose list ID is at least `list_id`,
  // which may equal the list count.
  RowPosition GetListBegin(ListId list_id) const {
    return directory_.GetListBegin(list_id);
  }

  // The following return DataLoss if the bytes that they read fail their
  // checksum.

  absl::StatusOr<RowId> GetRowId(RowPosition position) const;

  // Calls `visit` for each position in turn.
  absl::Status VisitRowIds(
      absl::FunctionRef<void(RowPosition, RowId)> visit) const;

  // Calls `visit` for the rows from `min_id` by ascending ID, while it returns
  // true.
  absl::Status VisitRowsById(
      RowId min_id, absl::FunctionRef<bool(RowPosition, RowId)> visit) const;

  // Returns the attributes, by position.
  const AttributeColumns& GetAttributes() const { return attributes_; }

  // Takes logarithmic time.
  absl::StatusOr<std::optional<RowPosition>> FindRow(RowId id) const;

  // Returns the stored rows among `ids`, in that order. Faster than FindRow for
  // each, because the cache misses of the searches overlap.
  absl::StatusOr<std::vector<std::pair<RowPosition, RowId>>> FindRows(
      std::span<const RowId> ids) const;

  // Returns the stored bits.
  absl::StatusOr<std::vector<float>> GetVector(RowPosition position) const;

  // Starts reading the rows at the positions [begin, end) from the
  // disk.
  void PrefetchRows(RowPosition begin, RowPosition end) const {
    mapping_->Prefetch(GetRecords(begin, end));
  }

  bool IsRowCached(RowPosition position) const {
    return mapping_->IsCached(GetRecords(position, position + 1));
  }

  // See MappedFile::KeepCached.
  void KeepRowsCached() const {
    mapping_->KeepCached(GetRecords(0, GetRowCount()));
  }

  // Reads all rows and keeps them in memory. See MappedFile::Lock.
  absl::Status LockRows() const {
    return mapping_->Lock(GetRecords(0, GetRowCount()));
  }

  // Returns the unverified bytes of the whole file, also after its removal.
  std::string_view GetFileBytes() const { return mapping_->GetBytes(); }

  // The following methods serve scans.

  const ListDirectory& GetDirectory() const { return directory_; }

  // Returns null if the file has an earlier version, or codes of another codec
  // than that of the model.
  const SegmentCodes* GetCodes() const { return codes_.get(); }

  // Returns the unverified bytes that ReadRow reads for the positions [begin,
  // end).
  std::string_view GetRecords(RowPosition begin, RowPosition end) const {
    return {records_ + (begin * record_byte_count_),
            (end - begin) * record_byte_count_};
  }

  // Returns nothing if the row is corrupt. The result refers to `buffer`.
  std::optional<Row> ReadRow(RowPosition position,
                             std::vector<float>& buffer) const;

  // Returns the error for a row that fails its checksum.
  static absl::Status MakeCorruptRowError(RowPosition position);

 private:
  Segment(const SegmentHeader& header,
          std::shared_ptr<const RoutingModel> model,
          std::unique_ptr<MappedFile> mapping);

  absl::Status LoadRows(const File& file, const SectionTable& table);
  absl::Status ComputeRowChecksums(const File& file, uint64_t records_offset);
  absl::Status LoadLists(const SectionTable& table);
  absl::Status LoadAttributes(const SectionTable& table);
  absl::Status VerifyAssignments() const;

  // Returns the row at an index of the order by ID.
  absl::StatusOr<std::pair<RowPosition, RowId>> GetSortedRow(
      size_t index) const;

  // Writes the lower bound of each ID in the order by ID, from unverified
  // bytes.
  void SearchIdIndex(std::span<const RowId> ids, size_t* indexes) const;

  // Proves that `index` is the lower bound of `id`, and returns its row if any.
  absl::StatusOr<std::optional<RowPosition>> VerifySearch(RowId id,
                                                          size_t index) const;

  SegmentHeader header_;
  size_t record_byte_count_;
  uint32_t checksum_seed_ = 0;
  ListDirectory directory_;
  std::shared_ptr<const RoutingModel> model_;
  std::unique_ptr<const SegmentCodes> codes_;
  std::unique_ptr<MappedFile> mapping_;
  // These point into `mapping_`.
  const char* records_ = nullptr;
  VerifiedArray<RowId> row_ids_;
  VerifiedArray<RowPosition> id_index_;
  // Only for a file without a seed, whose own checksums miss some errors: what
  // ComputeRecordChecksum returned for each row on opening.
  std::vector<uint32_t> row_checksums_;
  AttributeColumns attributes_;
};

}  // namespace sivf
