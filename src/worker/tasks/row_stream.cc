#include "worker/tasks/row_stream.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "attributes/schema.h"
#include "metadata/import_parts.h"
#include "routing/list_assignment.h"
#include "worker/read/row_access.h"
#include "worker/tasks/wire_rows.h"

namespace sivf {
namespace {

// The reads of a list range are small, so only many of them hide the round
// trip.
constexpr size_t kMaxConcurrentReads = 64;

// Bounds the rows that a stream buffers, in chunks of kMaxRowChunkBytes.
constexpr uint64_t kMaxBufferedChunkCount = 16;

// Stands for the positions of runs until their holder has counted them.
constexpr uint64_t kMaxRunRowCount = uint64_t{1} << 40;

// Bounds the attributes of a chunk, which are normally far below their limit.
constexpr uint64_t kMaxChunkAttributeBytes = 4 * kMaxRowChunkBytes;

uint64_t GetMaxChunkRowCount(proto::RowSelection::Columns columns,
                             const proto::CollectionSettings& settings) {
  const uint64_t row_count = GetMaxStratumCount(columns, settings.dimension());
  if (columns != proto::RowSelection::ALL || settings.attributes().empty()) {
    return row_count;
  }
  return std::min(row_count,
                  kMaxChunkAttributeBytes /
                      GetMaxAttributeRecordBytes(settings.attributes()));
}

std::vector<TailRowView> CollectTailRows(
    const TailSnapshot& tail, LogIndex max_index,
    absl::FunctionRef<bool(RowId)> is_selected) {
  std::vector<TailRowView> rows;
  // The output receives the edits after `max_index`, its transaction.
  tail.VisitRowsWithAttributesAt(
      max_index, [&](RowId id, LogIndex index, std::span<const float> vector,
                     const PatchedRecord& attribute_record) {
        if (index <= max_index && is_selected(id)) {
          rows.push_back({id, vector, attribute_record});
        }
      });
  return rows;
}

}  // namespace

Task<absl::StatusOr<uint64_t>> RowStream::AddSources(
    const RowSources& sources) {
  SIVF_CHECK(sources_.empty());
  if (std::ranges::count_if(sources, &proto::RowSource::has_tail_max_index) >
      1) {
    co_return absl::InvalidArgumentError("sources names the tail repeatedly");
  }
  const Snapshot snapshot = task_.context.collection->GetLatestSnapshot();
  tail_ = snapshot.tail;
  for (const proto::RowSource& source : sources) {
    SIVF_CO_ASSIGN_OR_RETURN(
        Source resolved, co_await ResolveSource(source, *snapshot.manifest));
    sources_.push_back(std::move(resolved));
  }
  uint64_t row_count = 0;
  SIVF_CO_RETURN_IF_ERROR(co_await RunConcurrently(
      task_.context.node.loop, sources_.size(), kMaxConcurrentReads,
      [&](size_t index) {
        return AddLiveRowCount(sources_[index], row_count);
      }));
  co_return row_count;
}

Task<> RowStream::AddTailRows(LogIndex max_index,
                              std::function<bool(RowId)> is_selected) {
  SIVF_CHECK(sources_.empty());
  tail_ = task_.context.collection->GetLatestSnapshot().tail;
  Source& source = sources_.emplace_back();
  source.tail_rows = co_await task_.RunInBackground(
      [&] { return CollectTailRows(tail_, max_index, is_selected); });
  source.positions = {0, source.tail_rows.size()};
}

void RowStream::AddUnpublishedSegment(const proto::SegmentInfo& segment) {
  proto::SegmentInfo& added = *sources_.emplace_back(MakeSegmentSource(segment))
                                   .request.mutable_unpublished_segment();
  added = segment;
  added.clear_segment_id();
}

void RowStream::SelectSample(double fraction, uint64_t seed) {
  std::mt19937_64 random(seed);
  sample_fraction_ = std::min(fraction, 1.0);
  sample_remainder_ =
      fraction < 1 ? std::uniform_real_distribution<double>()(random) : 0;
  next_seed_ = random();
}

Task<absl::StatusOr<std::vector<RowStream::SourceChunk>>>
RowStream::ReadChunks() {
  SIVF_CO_RETURN_IF_ERROR(task_.CheckCancellation());
  std::vector<PlannedRead> reads;
  const uint64_t max_row_count =
      kMaxBufferedChunkCount * GetMaxChunkRowCount(columns_, task_.settings);
  for (uint64_t row_count = 0; !IsAtEnd() && row_count < max_row_count &&
                               reads.size() < kMaxConcurrentReads;) {
    PlannedRead read = PlanNextRead();
    row_count += read.selection.stratum_count();
    if (read.selection.stratum_count() > 0) reads.push_back(std::move(read));
  }
  std::vector<SourceChunk> chunks(reads.size());
  SIVF_CO_RETURN_IF_ERROR(co_await RunConcurrently(
      task_.context.node.loop, reads.size(), kMaxConcurrentReads,
      [&](size_t index) { return ReadChunk(reads[index], chunks[index]); }));
  co_return chunks;
}

RowStream::Source RowStream::MakeAssignedTailSource(
    const TailSnapshot& tail, const proto::AssignedTailRows& assigned) {
  absl::flat_hash_map<RowId, ListId> list_ids;
  for (int i = 0; i < assigned.ids_size(); ++i) {
    list_ids[assigned.ids(i)] = assigned.list_ids(i);
  }
  Source source;
  source.tail_rows = CollectTailRows(tail, assigned.max_index(), [&](RowId id) {
    return list_ids.contains(id);
  });
  for (const TailRowView& row : source.tail_rows) {
    source.tail_list_ids.push_back(list_ids[row.id]);
  }
  source.positions = {0, source.tail_rows.size()};
  return source;
}

RowStream::Source RowStream::MakeSegmentSource(
    const proto::SegmentInfo& segment) {
  return {.positions = {0, segment.row_count()},
          .holder_ids = {segment.node_ids().begin(), segment.node_ids().end()},
          .fingerprint = segment.fingerprint()};
}

Task<absl::StatusOr<RowStream::Source>> RowStream::ResolveSource(
    const proto::RowSource& source, const proto::Manifest& manifest) {
  Source resolved;
  if (source.has_tail_max_index()) {
    resolved.tail_rows = co_await task_.RunInBackground([&] {
      return CollectTailRows(tail_, source.tail_max_index(),
                             [](RowId /*id*/) { return true; });
    });
    resolved.positions = {0, resolved.tail_rows.size()};
  } else if (source.has_assigned_tail_rows()) {
    const proto::AssignedTailRows& assigned = source.assigned_tail_rows();
    if (!model_ || assigned.ids_size() != assigned.list_ids_size()) {
      co_return absl::InvalidArgumentError(absl::StrFormat(
          "assigned_tail_rows has %d IDs and %d list IDs, expected equal "
          "counts and a task with a model",
          assigned.ids_size(), assigned.list_ids_size()));
    }
    resolved = co_await task_.RunInBackground(
        [&] { return MakeAssignedTailSource(tail_, assigned); });
    resolved.fingerprint = model_->GetFingerprint();
  } else if (source.has_runs()) {
    if (!model_) {
      co_return absl::InvalidArgumentError(
          "a source has runs, expected a task with a model");
    }
    resolved.positions = {0, kMaxRunRowCount};
    resolved.holder_ids = {source.runs().node_id()};
    resolved.fingerprint = model_->GetFingerprint();
    *resolved.request.mutable_runs() = source.runs();
    *resolved.request.mutable_lists() = source.lists();
  } else if (source.has_segment_id()) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const proto::SegmentInfo* segment,
        GetPublishedSegment(manifest, source.segment_id()));
    resolved = MakeSegmentSource(*segment);
    resolved.request.set_segment_id(source.segment_id());
    if (source.has_lists()) *resolved.request.mutable_lists() = source.lists();
  } else {
    const proto::RowSource::PartRange& range = source.part_range();
    if (!range.has_part() || range.row_begin() > range.row_end() ||
        range.row_end() > range.part().row_count() ||
        range.part().row_count() > kMaxMessageBytes) {
      co_return absl::InvalidArgumentError(absl::StrFormat(
          "a source has the rows [%d, %d) of a part of %d rows, expected the "
          "tail, a segment or a range within an uploaded part",
          range.row_begin(), range.row_end(), range.part().row_count()));
    }
    resolved.positions = {range.row_begin(), range.row_end()};
    resolved.holder_ids = GetPartHolders(range.part());
    *resolved.request.mutable_part() = range.part();
  }
  resolved.is_paced =
      source.has_lists() &&
      std::ranges::count(resolved.holder_ids, task_.context.node.node_id) == 0;
  co_return resolved;
}

Task<absl::Status> RowStream::AddLiveRowCount(Source& source,
                                              uint64_t& row_count) {
  if (!source.request.has_segment_id() && !source.request.has_runs()) {
    row_count += source.positions.GetSize();
    co_return absl::OkStatus();
  }
  proto::RowSelection selection;
  selection.set_end(source.positions.end);
  selection.set_stratum_count(source.positions.end);
  selection.set_columns(proto::RowSelection::NONE);
  SIVF_CO_ASSIGN_OR_RETURN(const RowChunk chunk,
                           co_await ReadSelection(source, selection));
  row_count += chunk.row_count;
  if (source.request.has_lists()) {
    // Later reads address the positions, so that each has a bounded size.
    source.positions = chunk.positions;
    if (!source.request.has_runs()) source.request.clear_lists();
  }
  co_return absl::OkStatus();
}

uint64_t RowStream::GetRowByteCount() const {
  return GetRowBytes(
      columns_ == proto::RowSelection::IDS ? 0 : task_.settings.dimension());
}

RowStream::PlannedRead RowStream::PlanNextRead() {
  const IndexRange positions = sources_[next_source_index_].positions;
  uint64_t max_stratum_count = GetMaxChunkRowCount(columns_, task_.settings);
  if (sources_[next_source_index_].is_paced) {
    max_stratum_count =
        std::min(max_stratum_count,
                 throttle_.LimitBurst(kMaxRowChunkBytes) / GetRowByteCount());
  }
  const auto position_count = static_cast<uint64_t>(
      std::min(static_cast<double>(positions.GetSize() - next_offset_),
               static_cast<double>(max_stratum_count) / sample_fraction_));
  double stratum_count = 0;
  sample_remainder_ =
      std::modf(sample_remainder_ +
                    static_cast<double>(position_count) * sample_fraction_,
                &stratum_count);

  PlannedRead read{.source_index = next_source_index_};
  read.selection.set_begin(positions.begin + next_offset_);
  read.selection.set_end(read.selection.begin() + position_count);
  read.selection.set_stratum_count(
      std::min({static_cast<uint64_t>(stratum_count), position_count,
                max_stratum_count}));
  read.selection.set_seed(next_seed_++);
  read.selection.set_columns(columns_);
  next_offset_ += position_count;
  if (next_offset_ == positions.GetSize()) {
    ++next_source_index_;
    next_offset_ = 0;
  }
  return read;
}

Task<absl::StatusOr<RowChunk>> RowStream::ReadSelection(
    const Source& source, proto::RowSelection selection) {
  if (source.request.source_case() == proto::ReadRowsRequest::SOURCE_NOT_SET) {
    co_return co_await task_.RunInBackground([&] {
      return SelectTailRows(source.tail_rows, task_.settings.dimension(),
                            selection);
    });
  }
  proto::ReadRowsRequest request = source.request;
  *request.mutable_scope() = task_.scope;
  *request.mutable_selection() = std::move(selection);
  co_return co_await ReadRows(task_, request, source.holder_ids,
                              failed_node_ids_);
}

Task<absl::Status> RowStream::ReadChunk(const PlannedRead& read,
                                        SourceChunk& chunk) {
  const Source& source = sources_[read.source_index];
  if (source.is_paced) {
    const Semaphore::Permit slot = co_await admission_slot_.Acquire();
    SIVF_CO_RETURN_IF_ERROR(co_await throttle_.AdmitBytes(
        read.selection.stratum_count() * GetRowByteCount()));
  }
  SIVF_CO_ASSIGN_OR_RETURN(RowChunk rows,
                           co_await ReadSelection(source, read.selection));
  chunk = {std::move(rows), read.source_index};
  if (!model_) co_return absl::OkStatus();
  if (!source.tail_list_ids.empty() && sample_fraction_ == 1) {
    const auto list_ids = std::span(source.tail_list_ids)
                              .subspan(read.selection.begin(), chunk.row_count);
    chunk.list_ids.assign(list_ids.begin(), list_ids.end());
  }
  const bool has_list_ids =
      source.fingerprint == model_->GetFingerprint() &&
      chunk.list_ids.size() == chunk.row_count &&
      std::ranges::all_of(chunk.list_ids, [&](ListId list_id) {
        return list_id < model_->GetListCount();
      });
  if (!has_list_ids) {
    chunk.list_ids = co_await task_.RunInBackground([&] {
      return AssignListsInParallel(*model_, chunk.rows.GetVectors(),
                                   task_.context.node.background_executor);
    });
  }
  co_return absl::OkStatus();
}

}  // namespace sivf
