#pragma once

#include <cstdint>
#include <span>

#include "base/executor.h"
#include "base/file_system.h"
#include "base/status.h"
#include "kernels/matrix.h"
#include "routing/routing_model.h"
#include "segment/format/segment_format.h"

namespace sivf {

struct SegmentSummary {
  uint64_t byte_count = 0;
  uint32_t checksum = 0;  // CRC-32C of the whole file.
  uint64_t row_count = 0;
  RowId min_row_id = 0;
  RowId max_row_id = 0;
  // Every row belongs to a list in [list_begin, list_end).
  ListId list_begin = 0;
  ListId list_end = 0;
};

// Writes a segment to the empty `file`, without syncing it. Of rows with equal
// IDs, the last is kept. `list_ids` is either empty or the result of
// model.AssignLists for `rows`. The bytes depend only on the model, the kept
// rows and `checksum_seed`, which ties the contents to one file. Components are
// stored as float16 if that changes no bit of any row. Requires between 1 and
// 2^31 valid rows of the model's dimension.
absl::StatusOr<SegmentSummary> WriteSegment(const RoutingModel& model,
                                            const RowBatch& rows,
                                            std::span<const ListId> list_ids,
                                            Executor& executor, File& file,
                                            uint32_t checksum_seed = 0);

}  // namespace sivf
