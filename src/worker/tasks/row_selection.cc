#include "worker/tasks/row_selection.h"

#include <algorithm>
#include <limits>
#include <random>
#include <ranges>

#include "worker/files/file_key.h"
#include "worker/files/part_file.h"
#include "worker/index_range.h"
#include "worker/tasks/wire_rows.h"

namespace sivf {
namespace {

using Selection = proto::RowSelection;

absl::Status ValidateSelection(const Selection& selection, uint64_t row_count,
                               size_t dimension) {
  const uint64_t limit = GetMaxStratumCount(selection.columns(), dimension);
  if (selection.begin() <= selection.end() && selection.end() <= row_count &&
      selection.stratum_count() <= selection.end() - selection.begin() &&
      selection.stratum_count() <= limit) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "the selection has %d of the positions [%d, %d), expected at most %d "
      "within %d rows",
      selection.stratum_count(), selection.begin(), selection.end(), limit,
      row_count));
}

bool SelectsEveryPosition(const Selection& selection) {
  return selection.stratum_count() == selection.end() - selection.begin();
}

// Calls `visit(position)` in ascending order, until it returns an error.
template <typename Visit>
absl::Status VisitPositions(const Selection& selection, Visit visit) {
  const IndexRange positions{selection.begin(), selection.end()};
  const bool is_sample = !SelectsEveryPosition(selection);
  std::mt19937_64 random(selection.seed());
  for (uint64_t index = 0; index < selection.stratum_count(); ++index) {
    uint64_t position = positions.begin + index;
    if (is_sample) {
      const IndexRange stratum =
          positions.GetPart(index, selection.stratum_count());
      position = stratum.begin + random() % stratum.GetSize();
    }
    SIVF_RETURN_IF_ERROR(visit(position));
  }
  return absl::OkStatus();
}

RowChunk MakeEmptyChunk(const Selection& selection, size_t dimension) {
  RowChunk chunk{.rows = {.dimension = dimension}};
  if (selection.columns() == Selection::ALL) {
    chunk.rows.values.reserve(selection.stratum_count() * dimension);
  }
  return chunk;
}

ListId FindList(const Segment& segment, uint64_t position) {
  const auto list_ids = std::views::iota(
      ListId{0}, static_cast<ListId>(segment.GetModel().GetListCount()));
  const auto ends_earlier = [&](ListId id) {
    return segment.GetListBegin(id + 1) <= position;
  };
  return std::ranges::partition_point(list_ids, ends_earlier) -
         list_ids.begin();
}

}  // namespace

uint64_t GetMaxStratumCount(Selection::Columns columns, size_t dimension) {
  if (columns == Selection::NONE) return std::numeric_limits<uint64_t>::max();
  return kMaxRowChunkBytes /
         GetRowBytes(columns == Selection::IDS ? 0 : dimension);
}

RowChunk SelectTailRows(std::span<const TailRowView> rows, size_t dimension,
                        const Selection& selection) {
  RowChunk chunk = MakeEmptyChunk(selection, dimension);
  chunk.row_count = selection.stratum_count();
  VisitPositions(selection, [&](uint64_t position) {
    chunk.rows.AppendRow(rows[position].id, rows[position].vector,
                         rows[position].attribute_record.CopyRecord());
    return absl::OkStatus();
  }).IgnoreError();
  return chunk;
}

absl::StatusOr<RowChunk> SelectSegmentRows(const LiveSegment& live,
                                           const ChangeSnapshot& changes,
                                           const Selection& selection) {
  const Segment& segment = *live.segment;
  const size_t dimension = segment.GetDimension();
  SIVF_RETURN_IF_ERROR(
      ValidateSelection(selection, segment.GetRowCount(), dimension));
  RowChunk chunk = MakeEmptyChunk(selection, dimension);
  if (selection.columns() == Selection::ALL &&
      SelectsEveryPosition(selection)) {
    segment.PrefetchRows(selection.begin(), selection.end());
  }
  // The list range of `live.info` may come from a request, so it is not used.
  ListId list_id =
      segment.HasModel() ? FindList(segment, selection.begin()) : 0;
  SIVF_RETURN_IF_ERROR(
      VisitPositions(selection, [&](RowPosition position) -> absl::Status {
        SIVF_ASSIGN_OR_RETURN(const RowId id, segment.GetRowId(position));
        std::vector<float> vector;
        if (selection.columns() == Selection::ALL) {
          SIVF_ASSIGN_OR_RETURN(vector, segment.GetVector(position));
        }
        if (!live.IsLive(changes, position, id)) return absl::OkStatus();
        ++chunk.row_count;
        if (selection.columns() == Selection::IDS) chunk.rows.ids.push_back(id);
        if (selection.columns() != Selection::ALL) return absl::OkStatus();
        chunk.rows.AppendRow(id, vector, live.GetRecord(position));
        if (!segment.HasModel()) return absl::OkStatus();
        while (segment.GetListBegin(list_id + 1) <= position) ++list_id;
        chunk.list_ids.push_back(list_id);
        return absl::OkStatus();
      }));
  return chunk;
}

absl::StatusOr<RowChunk> SelectPartRows(const File& file,
                                        const proto::ImportPartInfo& info,
                                        size_t dimension,
                                        const Selection& selection) {
  if (selection.columns() != Selection::ALL) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "columns is %d, expected ALL for an import part", selection.columns()));
  }
  SIVF_RETURN_IF_ERROR(
      ValidateSelection(selection, info.row_count(), dimension));
  SIVF_ASSIGN_OR_RETURN(const PartFile part,
                        PartFile::Open(file, info.row_count(), dimension,
                                       GetChecksumSeed(info.file())));
  RowChunk chunk = MakeEmptyChunk(selection, dimension);
  chunk.row_count = selection.stratum_count();
  if (SelectsEveryPosition(selection)) {
    SIVF_RETURN_IF_ERROR(
        part.ReadRows({selection.begin(), selection.end()}, chunk.rows));
    return chunk;
  }
  SIVF_RETURN_IF_ERROR(VisitPositions(selection, [&](uint64_t position) {
    return part.ReadRows({position, position + 1}, chunk.rows);
  }));
  return chunk;
}

}  // namespace sivf
