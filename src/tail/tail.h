// The rows that were written to the log and are not in a segment yet.

#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "attributes/patch.h"
#include "base/executor.h"
#include "base/types.h"
#include "kernels/distance.h"
#include "kernels/matrix.h"
#include "kernels/top_k.h"

namespace sivf {

class RecordMatcher;
class TailChunk;
class TailProjector;
struct TailRow;

// The tail at one log index. Holds at most one live row per ID. Copying takes
// constant time. Thread-safe, also while the Tail changes or after it is gone.
class TailSnapshot {
 public:
  // Offers the live rows to `results[i]` for query i, with key = canonical
  // distance, so that each result is as if every row had been offered. Only a
  // proven error bound discards a row. Scratch memory is independent of the row
  // count. Requires valid queries and one result per query. Skips the rows that
  // do not match `attribute_filter`, unless it is null.
  void Scan(MatrixView queries, std::span<TopK> results,
            const proto::Filter* attribute_filter = nullptr) const;

  // Starts on `executor` the occasional training of a projection, with which
  // later scans of all snapshots read fewer bytes. Cheap if none is due.
  void TrainProjectionIfDue(Executor& executor) const;

  // Calls `visit` for each live row in insertion order, with the log index that
  // inserted it. The vector stays valid as long as this snapshot exists.
  void VisitRows(
      absl::FunctionRef<void(RowId, LogIndex, std::span<const float>)> visit)
      const;

  // The same, with each row's attribute record, which stays valid as long.
  void VisitRowsWithAttributes(
      absl::FunctionRef<void(RowId, LogIndex, std::span<const float>,
                             const PatchedRecord&)>
          visit) const;

  // The same, with each row's record as of `index` instead. It is exact for the
  // index of a snapshot, unless the rows were copied to a new Tail since.
  void VisitRowsWithAttributesAt(
      LogIndex index,
      absl::FunctionRef<void(RowId, LogIndex, std::span<const float>,
                             const PatchedRecord&)>
          visit) const;

  // Returns about how many stored rows there are per live row that matches
  // `matcher`, or 0 if a sample of 64 rows has too few matches.
  size_t EstimateRowsPerMatch(const RecordMatcher& matcher) const;

  // Returns about how many array elements `matcher` reads per stored row. It is
  // 0 or a power of two, so that it rarely differs between snapshots.
  size_t EstimateElementsPerRow(const RecordMatcher& matcher) const;

  // Returns the number of live rows, in constant time.
  size_t GetRowCount() const { return live_row_count_; }

  // Returns the number of rows that occupy memory, including removed ones but
  // not dropped ones, of which less than one chunk (4 MiB) can remain.
  size_t GetStoredRowCount() const { return stored_row_count_; }

  // Returns about how much memory the stored rows occupy with the versions of
  // their records, in constant time.
  size_t GetStoredByteCount() const {
    return row_byte_count_ + version_byte_count_;
  }

  // Returns the part of that memory that the versions occupy.
  size_t GetVersionByteCount() const { return version_byte_count_; }

  // Returns the number of stored rows in the chunks that `later`, a snapshot of
  // the same collection, does not share.
  size_t CountUnsharedRows(const TailSnapshot& later) const;

  // Returns the log index that inserted the stored row at `position`, which
  // must be less than GetStoredRowCount. It ascends with `position`.
  LogIndex GetInsertIndex(size_t position) const;

  // Returns the rows that the log indexes [`index_begin`, `index_end`)
  // inserted. GetRowCount and GetStoredByteCount of the result are only upper
  // bounds.
  TailSnapshot SelectRows(LogIndex index_begin, LogIndex index_end) const;

  // Returns consecutive selections of at most `max_row_count` > 0 stored rows
  // each, which cover this snapshot.
  std::vector<TailSnapshot> SplitRows(size_t max_row_count) const;

 private:
  friend class Tail;
  using ChunkList = std::vector<std::shared_ptr<TailChunk>>;

  // Returns the chunk of the stored row at `position`, and its index there.
  std::pair<const TailChunk*, size_t> LocateRow(size_t position) const;

  // Returns the record of a pseudorandom stored row, unless that is removed.
  std::optional<PatchedRecord> SampleRecord(size_t number) const;

  // Calls `visit` for each chunk with the range of its rows in this snapshot.
  void VisitChunks(
      absl::FunctionRef<void(const TailChunk&, size_t begin, size_t end)> visit)
      const;

  Metric metric_ = Metric::kL2;
  LogIndex index_ = 0;
  // Null if there is no stored row. All chunks but the last are full.
  std::shared_ptr<const ChunkList> chunks_;
  size_t first_chunk_begin_ = 0;  // The rows before it are dropped.
  size_t stored_row_count_ = 0;
  size_t row_byte_count_ = 0;
  size_t version_byte_count_ = 0;
  size_t live_row_count_ = 0;
  uint64_t appended_row_count_ = 0;  // Including dropped ones.
  std::shared_ptr<TailProjector> projector_;
};

// The mutable tail of one collection. Not thread-safe. Each call's `index` is
// at least that of the previous call and greater than that of every snapshot
// taken.
class Tail {
 public:
  Tail(Metric metric, size_t dimension);
  Tail(Tail&&) = default;
  Tail& operator=(Tail&&) = default;

  // Inserts a valid vector and removes the live row of `id`, if any.
  void UpsertRow(RowId id, std::span<const float> vector, LogIndex index,
                 std::string_view attribute_record = {});

  // Removes the live row of `id` if it was inserted at or before
  // `max_insert_index`.
  void RemoveRow(RowId id, LogIndex max_insert_index, LogIndex index);

  // Applies `patch` to the live row of `id`, if any. Its insert index stays.
  // The new version copies the row's earlier patches, but not its record.
  void PatchRow(RowId id, std::string_view patch, LogIndex index);

  // Replaces the attributes of the live row of `id`, if any.
  void SetAttributeRecord(RowId id, std::string_view record, LogIndex index);

  // Releases all rows inserted at or before `max_insert_index`. Snapshots taken
  // earlier keep them.
  void DropRows(LogIndex max_insert_index);

  // Returns the current contents in constant time. Requires that `index` is at
  // least that of every change so far.
  TailSnapshot GetSnapshot(LogIndex index) const;

  // Returns the size of the live rows' attribute records.
  size_t GetAttributeByteCount() const { return attribute_byte_count_; }

 private:
  void AppendChunk();
  PatchedRecord GetLatestRecord(const TailRow& row) const;
  void UncountAttributes(RowId id);

  size_t dimension_;
  TailSnapshot contents_;  // Without an index and a live row count.
  absl::flat_hash_map<RowId, TailRow*> live_rows_;
  // The record size of each live row that has attributes, and their sum.
  absl::flat_hash_map<RowId, size_t> attribute_byte_counts_;
  size_t attribute_byte_count_ = 0;
};

}  // namespace sivf
