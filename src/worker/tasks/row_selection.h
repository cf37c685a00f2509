// Reading the selected rows of a local source. The functions block.

#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "attributes/patch.h"
#include "base/file_system.h"
#include "kernels/matrix.h"
#include "metadata/change_history.h"
#include "sivf/manifest.pb.h"
#include "sivf/worker_peer.pb.h"
#include "worker/files/part_file.h"
#include "worker/index_range.h"
#include "worker/live_segment.h"

namespace sivf {

// Bounds the rows of one selection, and so the size of a response.
inline constexpr uint64_t kMaxRowChunkBytes = uint64_t{2} << 20;

// The selected live rows, by ascending position.
struct RowChunk {
  uint64_t row_count = 0;
  RowBatch rows;                 // Has only the selected columns.
  std::vector<ListId> list_ids;  // Empty, or one per row.
  IndexRange positions;          // Set if the request named lists.
};

struct TailRowView {
  RowId id = 0;
  std::span<const float> vector;
  PatchedRecord attribute_record;
};

// Returns the most positions that one selection of `columns` may select.
uint64_t GetMaxStratumCount(proto::RowSelection::Columns columns,
                            size_t dimension);

// Requires a selection within `rows` and the limit.
RowChunk SelectTailRows(std::span<const TailRowView> rows, size_t dimension,
                        const proto::RowSelection& selection);

// Both return InvalidArgument for a selection that exceeds the source or the
// limit, and DataLoss if a row fails its checksum.
absl::StatusOr<RowChunk> SelectSegmentRows(
    const LiveSegment& live, const ChangeSnapshot& changes,
    const proto::RowSelection& selection);
absl::StatusOr<RowChunk> SelectPartRows(const File& file,
                                        const proto::ImportPartInfo& info,
                                        size_t dimension,
                                        const proto::RowSelection& selection);

}  // namespace sivf
