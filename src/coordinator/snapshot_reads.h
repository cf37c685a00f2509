// The reads of a snapshot other than search. They are complete or refused.

#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/admission/tail_pass_queue.h"
#include "coordinator/search/search_context.h"
#include "service/service.h"

namespace sivf {

// Yields the live rows among `ids`, in that order. An ID has one live row, so
// the other segments need not answer once all are found.
Task<absl::StatusOr<RowBatch>> LookUpRows(const SearchContext& context,
                                          TailPassQueue& tail_passes,
                                          const ReadScope& scope,
                                          const std::vector<RowId>& ids,
                                          bool includes_vectors = true);

// These three take a serialized proto::Filter, which is empty for all rows.

// Yields the `limit` lowest IDs from `min_id` of the live rows that match.
Task<absl::StatusOr<std::vector<RowId>>> ListRowIds(
    const SearchContext& context, TailPassQueue& tail_passes,
    const ReadScope& scope, const std::string& filter, RowId min_id,
    uint32_t limit);

Task<absl::StatusOr<RowCount>> CountSnapshotRows(const SearchContext& context,
                                                 TailPassQueue& tail_passes,
                                                 const ReadScope& scope,
                                                 const std::string& filter);

// Ignores `request.filter`. The workers together list a few pages of IDs, and
// each row of the final page is looked up only in its segment.
Task<absl::StatusOr<ScanPage>> ScanSnapshotRows(const SearchContext& context,
                                                TailPassQueue& tail_passes,
                                                const ReadScope& scope,
                                                const std::string& filter,
                                                const ScanRequest& request);

// Yields all fields but `name` and `log_node_ids`.
Task<absl::StatusOr<CollectionDescription>> DescribeSnapshot(
    const SearchContext& context, const ReadScope& scope);

}  // namespace sivf
