#include "tail/tail.h"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <ranges>

#include "attributes/record_matcher.h"
#include "tail/tail_chunk.h"
#include "tail/tail_projector.h"
#include "tail/tail_scan.h"

namespace sivf {
namespace {

// A scan encodes each query once per chunk, so chunks should be long. These
// limits bound the memory of unused capacity and of dropped rows.
constexpr size_t kMaxChunkBytes = 4 << 20;
constexpr size_t kMaxChunkRows = 8192;

// The ID table shrinks when it has this many slots per live row.
constexpr size_t kMaxSlotsPerRow = 8;

// A component has a float and a byte of screen codes.
size_t EstimateRowBytes(size_t dimension, std::string_view attribute_record) {
  constexpr size_t kOverheadBytes = 64;
  return (dimension * (sizeof(float) + 1)) + kOverheadBytes +
         attribute_record.size();
}

}  // namespace

void TailSnapshot::VisitChunks(
    absl::FunctionRef<void(const TailChunk&, size_t, size_t)> visit) const {
  if (chunks_ == nullptr) return;
  size_t begin = first_chunk_begin_;
  size_t remaining_count = stored_row_count_;
  for (const auto& chunk : *chunks_) {
    const size_t end = std::min(chunk->GetCapacity(), begin + remaining_count);
    visit(*chunk, begin, end);
    remaining_count -= end - begin;
    begin = 0;
  }
}

void TailSnapshot::Scan(MatrixView queries, std::span<TopK> results,
                        const proto::Filter* attribute_filter) const {
  if (live_row_count_ == 0) return;
  const std::shared_ptr<const Projection> projection =
      projector_->GetProjection();
  // Projecting a chunk takes milliseconds, so a scan projects at most one.
  bool may_project = projection != nullptr;
  std::vector<ChunkRange> ranges;
  VisitChunks([&](const TailChunk& chunk, size_t begin, size_t end) {
    if (may_project && end == chunk.GetCapacity()) {
      may_project = !chunk.ProjectRows(projection);
    }
    ranges.push_back({&chunk, begin, end});
  });
  std::optional<RecordMatcher> matcher;
  if (attribute_filter != nullptr) matcher.emplace(*attribute_filter);
  ScanChunks(ranges, {metric_, index_, matcher ? &*matcher : nullptr}, queries,
             results);
}

void TailSnapshot::TrainProjectionIfDue(Executor& executor) const {
  if (projector_ == nullptr ||
      !projector_->ClaimTraining(stored_row_count_, appended_row_count_)) {
    return;
  }
  executor.Submit([snapshot = *this] {
    const size_t sample_count = snapshot.projector_->GetSampleRowCount();
    std::vector<float> values;
    for (size_t i = 0; i < sample_count; ++i) {
      const auto [chunk, row_index] =
          snapshot.LocateRow(i * snapshot.stored_row_count_ / sample_count);
      const auto row = chunk->GetVectors(row_index + 1).GetRow(row_index);
      values.insert(values.end(), row.begin(), row.end());
    }
    snapshot.projector_->Train({values, values.size() / sample_count});
  });
}

void TailSnapshot::VisitRows(
    absl::FunctionRef<void(RowId, LogIndex, std::span<const float>)> visit)
    const {
  VisitRowsWithAttributes(
      [&](RowId id, LogIndex index, std::span<const float> vector,
          const PatchedRecord& /*record*/) { visit(id, index, vector); });
}

void TailSnapshot::VisitRowsWithAttributes(
    absl::FunctionRef<void(RowId, LogIndex, std::span<const float>,
                           const PatchedRecord&)>
        visit) const {
  VisitRowsWithAttributesAt(index_, visit);
}

void TailSnapshot::VisitRowsWithAttributesAt(
    LogIndex index,
    absl::FunctionRef<void(RowId, LogIndex, std::span<const float>,
                           const PatchedRecord&)>
        visit) const {
  VisitChunks([&](const TailChunk& chunk, size_t begin, size_t end) {
    for (size_t i = begin; i < end; ++i) {
      const TailRow& row = chunk.GetRow(i);
      if (!row.IsLiveAt(index_)) continue;
      visit(row.id, row.insert_index, chunk.GetVectors(end).GetRow(i),
            chunk.GetAttributeRecord(i, std::min(index, index_)));
    }
  });
}

size_t TailSnapshot::CountUnsharedRows(const TailSnapshot& later) const {
  const TailChunk* const first_later_chunk =
      later.chunks_ == nullptr ? nullptr : later.chunks_->front().get();
  size_t row_count = 0;
  bool is_shared = false;
  VisitChunks([&](const TailChunk& chunk, size_t begin, size_t end) {
    is_shared = is_shared || &chunk == first_later_chunk;
    if (!is_shared) row_count += end - begin;
  });
  return row_count;
}

std::optional<PatchedRecord> TailSnapshot::SampleRecord(size_t number) const {
  constexpr size_t kPrimeStride = 2'654'435'761;
  if (stored_row_count_ == 0) return std::nullopt;
  const auto [chunk, row_index] =
      LocateRow(number * kPrimeStride % stored_row_count_);
  if (!chunk->GetRow(row_index).IsLiveAt(index_)) return std::nullopt;
  return chunk->GetAttributeRecord(row_index, index_);
}

size_t TailSnapshot::EstimateRowsPerMatch(const RecordMatcher& matcher) const {
  constexpr size_t kMaxSampleCount = 64;
  constexpr size_t kMinMatchCount = 2;
  size_t match_count = 0;
  for (size_t count = 1; count <= kMaxSampleCount; ++count) {
    const std::optional<PatchedRecord> record = SampleRecord(count);
    if (!record.has_value() || !matcher.Matches(*record)) continue;
    if (++match_count == kMinMatchCount) return count / kMinMatchCount;
  }
  return 0;
}

size_t TailSnapshot::EstimateElementsPerRow(
    const RecordMatcher& matcher) const {
  constexpr size_t kSampleCount = 16;
  size_t element_count = 0;
  for (size_t number = 1; number <= kSampleCount; ++number) {
    const std::optional<PatchedRecord> record = SampleRecord(number);
    if (record.has_value()) element_count += matcher.CountElements(*record);
  }
  return std::bit_floor(element_count / kSampleCount);
}

LogIndex TailSnapshot::GetInsertIndex(size_t position) const {
  const auto [chunk, row_index] = LocateRow(position);
  return chunk->GetRow(row_index).insert_index;
}

std::pair<const TailChunk*, size_t> TailSnapshot::LocateRow(
    size_t position) const {
  position += first_chunk_begin_;
  auto chunk = chunks_->begin();
  for (; position >= (*chunk)->GetCapacity(); ++chunk) {
    position -= (*chunk)->GetCapacity();
  }
  return {chunk->get(), position};
}

TailSnapshot TailSnapshot::SelectRows(LogIndex index_begin,
                                      LogIndex index_end) const {
  TailSnapshot selection = *this;
  selection.stored_row_count_ = 0;
  const auto chunks = std::make_shared<ChunkList>();
  size_t chunk_count = 0;
  VisitChunks([&](const TailChunk& chunk, size_t begin, size_t end) {
    ++chunk_count;
    const auto get_index = [&](size_t row) {
      return chunk.GetRow(row).insert_index;
    };
    if (get_index(begin) >= index_end || get_index(end - 1) < index_begin)
      return;
    const auto find_row = [&](LogIndex index) {
      const auto rows = std::views::iota(begin, end);
      return *std::ranges::lower_bound(rows, index, {}, get_index);
    };
    begin = find_row(index_begin);
    end = find_row(index_end);
    if (chunks->empty()) selection.first_chunk_begin_ = begin;
    chunks->push_back((*chunks_)[chunk_count - 1]);
    selection.stored_row_count_ += end - begin;
  });
  selection.chunks_ = selection.stored_row_count_ == 0 ? nullptr : chunks;
  selection.live_row_count_ =
      std::min(live_row_count_, selection.stored_row_count_);
  return selection;
}

std::vector<TailSnapshot> TailSnapshot::SplitRows(size_t max_row_count) const {
  if (stored_row_count_ <= max_row_count) return {*this};
  std::vector<TailSnapshot> slices;
  std::shared_ptr<ChunkList> slice_chunks;
  size_t chunk_index = 0;
  VisitChunks([&](const TailChunk& /*chunk*/, size_t begin, size_t end) {
    while (begin < end) {
      if (slices.empty() || slices.back().stored_row_count_ == max_row_count) {
        slice_chunks = std::make_shared<ChunkList>();
        TailSnapshot& slice = slices.emplace_back(*this);
        slice.chunks_ = slice_chunks;
        slice.first_chunk_begin_ = begin;
        slice.stored_row_count_ = 0;
      }
      size_t& slice_row_count = slices.back().stored_row_count_;
      const size_t row_count =
          std::min(end - begin, max_row_count - slice_row_count);
      slice_chunks->push_back((*chunks_)[chunk_index]);
      slice_row_count += row_count;
      begin += row_count;
    }
    ++chunk_index;
  });
  return slices;
}

Tail::Tail(Metric metric, size_t dimension) : dimension_(dimension) {
  contents_.metric_ = metric;
  contents_.projector_ = std::make_shared<TailProjector>(metric, dimension);
}

void Tail::UpsertRow(RowId id, std::span<const float> vector, LogIndex index,
                     std::string_view attribute_record) {
  SIVF_CHECK(vector.size() == dimension_);
  if (contents_.chunks_ == nullptr || contents_.chunks_->back()->IsFull()) {
    AppendChunk();
  }
  TailRow*& live_row = live_rows_[id];
  if (live_row != nullptr) live_row->MarkRemoved(index);
  live_row = &contents_.chunks_->back()->AppendRow(id, vector, index);
  ++contents_.stored_row_count_;
  ++contents_.appended_row_count_;
  contents_.row_byte_count_ += EstimateRowBytes(dimension_, attribute_record);
  UncountAttributes(id);
  if (attribute_record.empty()) return;
  contents_.chunks_->back()->SetLastAttributeRecord(attribute_record);
  attribute_byte_counts_[id] = attribute_record.size();
  attribute_byte_count_ += attribute_record.size();
}

void Tail::UncountAttributes(RowId id) {
  if (attribute_byte_counts_.empty()) return;
  if (const auto entry = attribute_byte_counts_.extract(id)) {
    attribute_byte_count_ -= entry.mapped();
  }
}

void Tail::RemoveRow(RowId id, LogIndex max_insert_index, LogIndex index) {
  const auto entry = live_rows_.find(id);
  if (entry == live_rows_.end()) return;
  if (entry->second->insert_index > max_insert_index) return;
  entry->second->MarkRemoved(index);
  live_rows_.erase(entry);
  UncountAttributes(id);
}

PatchedRecord Tail::GetLatestRecord(const TailRow& row) const {
  const auto chunk =
      std::ranges::find_if(*contents_.chunks_, [&row](const auto& candidate) {
        const TailRow* const first = &candidate->GetRow(0);
        return std::less_equal()(first, &row) &&
               std::less()(&row, first + candidate->GetCapacity());
      });
  return (*chunk)->GetAttributeRecord(&row - &(*chunk)->GetRow(0),
                                      std::numeric_limits<LogIndex>::max());
}

void Tail::PatchRow(RowId id, std::string_view patch, LogIndex index) {
  const auto entry = live_rows_.find(id);
  if (entry == live_rows_.end()) return;
  const PatchedRecord record = GetLatestRecord(*entry->second);
  if (!record.IsChangedBy(patch)) return;
  std::string combined = CombinePatches(std::array{record.patch, patch});
  const size_t record_bytes =
      PatchedRecord{record.stored, combined}.CountBytes();
  attribute_byte_count_ +=
      record_bytes - std::exchange(attribute_byte_counts_[id], record_bytes);
  contents_.version_byte_count_ +=
      RecordVersions::kOverheadBytes + combined.size();
  entry->second->updated_records.AddVersion(index, std::move(combined));
}

void Tail::SetAttributeRecord(RowId id, std::string_view record,
                              LogIndex index) {
  const auto entry = live_rows_.find(id);
  if (entry == live_rows_.end()) return;
  PatchRow(id,
           CreatePatch(GetLatestRecord(*entry->second).CopyRecord(), record),
           index);
}

void Tail::DropRows(LogIndex max_insert_index) {
  size_t dropped_row_count = 0;
  size_t first_chunk_begin = 0;
  TailSnapshot::ChunkList kept_chunks;
  size_t chunk_index = 0;
  contents_.VisitChunks([&](const TailChunk& chunk, size_t begin, size_t end) {
    for (; begin < end; ++begin) {
      const TailRow& row = chunk.GetRow(begin);
      if (row.insert_index > max_insert_index) break;
      if (!row.IsRemoved()) {
        live_rows_.erase(row.id);
        UncountAttributes(row.id);
      }
      ++dropped_row_count;
      contents_.row_byte_count_ -= EstimateRowBytes(
          dimension_, chunk.GetAttributeRecord(begin, /*log_index=*/0).stored);
      contents_.version_byte_count_ -= row.updated_records.CountBytes();
    }
    if (kept_chunks.empty()) first_chunk_begin = begin;
    if (begin < end) kept_chunks.push_back((*contents_.chunks_)[chunk_index]);
    ++chunk_index;
  });
  contents_.stored_row_count_ -= dropped_row_count;
  contents_.first_chunk_begin_ = kept_chunks.empty() ? 0 : first_chunk_begin;
  contents_.chunks_ =
      kept_chunks.empty()
          ? nullptr
          : std::make_shared<TailSnapshot::ChunkList>(std::move(kept_chunks));
  // Under steady writes the table keeps its size: growing it stalls the caller.
  if (live_rows_.empty() ||
      live_rows_.capacity() >
          kMaxSlotsPerRow * (live_rows_.size() + dropped_row_count)) {
    live_rows_.rehash(0);
    attribute_byte_counts_.rehash(0);
  }
}

TailSnapshot Tail::GetSnapshot(LogIndex index) const {
  TailSnapshot snapshot = contents_;
  snapshot.index_ = index;
  snapshot.live_row_count_ = live_rows_.size();
  return snapshot;
}

void Tail::AppendChunk() {
  // Capacity grows with the tail, so a small tail takes little memory.
  const size_t max_capacity =
      std::min(kMaxChunkRows, kMaxChunkBytes / (dimension_ * sizeof(float)));
  const size_t capacity = std::bit_floor(std::clamp(
      4 * contents_.stored_row_count_, kScreenBlockRows, max_capacity));
  // Snapshots share the old list.
  auto chunks = std::make_shared<TailSnapshot::ChunkList>();
  if (contents_.chunks_ != nullptr) *chunks = *contents_.chunks_;
  chunks->push_back(
      std::make_shared<TailChunk>(contents_.metric_, dimension_, capacity));
  contents_.chunks_ = std::move(chunks);
}

}  // namespace sivf
