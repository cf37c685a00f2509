#include "worker/tasks/snapshot_rows.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "attributes/record.h"
#include "worker/read/row_access.h"

namespace sivf {
namespace {

// Overlaps the round trips to holders, without queuing many large responses
// for the event loop.
constexpr size_t kMaxConcurrentReads = 2;

struct SegmentChunk {
  const proto::SegmentInfo* segment = nullptr;
  IndexRange positions;  // Within the segment.
  RowBatch rows;         // Those that the delete bitmap does not mark.
};

std::vector<SegmentChunk> PlanChunks(const Snapshot& snapshot,
                                     IndexRange positions) {
  const uint64_t max_row_count = GetMaxStratumCount(
      proto::RowSelection::ALL, snapshot.manifest->settings().dimension());
  std::vector<SegmentChunk> chunks;
  uint64_t offset = snapshot.tail.GetRowCount();
  for (const proto::SegmentInfo& segment : snapshot.manifest->segments()) {
    const uint64_t end = std::min(positions.end, offset + segment.row_count());
    for (uint64_t begin = std::max(positions.begin, offset); begin < end;
         begin += max_row_count) {
      chunks.push_back(
          {&segment,
           {begin - offset, std::min(end, begin + max_row_count) - offset}});
    }
    offset += segment.row_count();
  }
  return chunks;
}

Task<absl::Status> ReadChunk(const TaskContext& task, SegmentChunk& chunk,
                             std::set<NodeId>& failed_node_ids) {
  const proto::SegmentInfo& segment = *chunk.segment;
  proto::ReadRowsRequest request;
  *request.mutable_scope() = task.scope;
  // Without its ID, the segment is read regardless of the holder's snapshot.
  *request.mutable_unpublished_segment() = segment;
  request.mutable_unpublished_segment()->clear_segment_id();
  request.mutable_selection()->set_begin(chunk.positions.begin);
  request.mutable_selection()->set_end(chunk.positions.end);
  request.mutable_selection()->set_stratum_count(chunk.positions.GetSize());
  request.set_is_low_priority(true);
  absl::StatusOr<RowChunk> read = co_await ReadRows(
      task, request, {segment.node_ids().begin(), segment.node_ids().end()},
      failed_node_ids);
  if (!read.ok()) {
    co_return absl::UnavailableError(
        absl::StrFormat("no holder returned the rows of segment %d: %s",
                        segment.segment_id(), GetMessage(read.status())));
  }
  chunk.rows = std::move(read->rows);
  co_return absl::OkStatus();
}

RowBatch CollectLiveRows(const Snapshot& snapshot, IndexRange positions,
                         std::vector<SegmentChunk> chunks) {
  RowBatch rows{.dimension = snapshot.manifest->settings().dimension()};
  rows.values.reserve(positions.GetSize() * rows.dimension);
  if (positions.begin < snapshot.tail.GetRowCount()) {
    uint64_t position = 0;
    snapshot.tail.VisitRowsWithAttributes([&](RowId id, LogIndex /*index*/,
                                              std::span<const float> vector,
                                              const PatchedRecord& record) {
      if (positions.begin <= position && position < positions.end) {
        rows.AppendRow(id, vector, record.CopyRecord());
      }
      ++position;
    });
  }
  for (SegmentChunk& chunk : chunks) {
    const RowBatch stored = snapshot.edits.ApplyEdits(
        GetEditIndex(*chunk.segment), std::move(chunk.rows));
    for (size_t i = 0; i < stored.ids.size(); ++i) {
      const RowId id = stored.ids[i];
      if (snapshot.changes.HasChanged(id, chunk.segment->base_index())) {
        continue;
      }
      rows.AppendRow(id, stored.GetVectors().GetRow(i),
                     GetAttributeRecord(stored.attribute_records, i));
    }
  }
  return rows;
}

}  // namespace

Task<absl::StatusOr<RowBatch>> ReadRowsAtPositions(const TaskContext& task,
                                                   const Snapshot& snapshot,
                                                   IndexRange positions) {
  std::vector<SegmentChunk> chunks = PlanChunks(snapshot, positions);
  std::set<NodeId> failed_node_ids;
  const UnreadablePageCheck page_check(task.context.node.file_system);
  SIVF_CO_RETURN_IF_ERROR(co_await RunConcurrently(
      task.context.node.loop, chunks.size(), kMaxConcurrentReads,
      [&](size_t index) {
        return ReadChunk(task, chunks[index], failed_node_ids);
      }));
  SIVF_CO_RETURN_IF_ERROR(page_check.CheckPages());
  co_return co_await task.RunInBackground(
      [&] { return CollectLiveRows(snapshot, positions, std::move(chunks)); });
}

}  // namespace sivf
