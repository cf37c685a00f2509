#include "coordinator/edit_reads.h"

#include <algorithm>
#include <string>
#include <vector>

#include "base/async.h"
#include "coordinator/edit_compilation.h"
#include "coordinator/fresh_read.h"
#include "coordinator/snapshot_reads.h"
#include "metadata/import_edits.h"
#include "metadata/state_limits.h"
#include "rpc/serialization.h"

namespace sivf {
namespace {

// Leaves most of a request's time for the write.
constexpr Duration kListingTimeout = 4s;

Task<absl::StatusOr<proto::RowEdit>> CompileOffLoop(
    const SearchContext& context, const Snapshot& snapshot,
    const EditRequest& request) {
  co_return co_await RunOn(context.loop, context.executor, [&] {
    return CompileEdit(snapshot.manifest->settings().attributes(), request);
  });
}

Task<absl::Status> ListStoredMatches(const SearchContext& context,
                                     TailPassQueue& tail_passes,
                                     const ReadScope& scope,
                                     const EditRequest& request,
                                     proto::WriteRows& write) {
  if (std::ranges::none_of(scope.snapshot.manifest->jobs(),
                           MayImportReplaceStoredRows)) {
    co_return absl::OkStatus();
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      const proto::RowEdit edit,
      co_await CompileOffLoop(context, scope.snapshot, request));
  SIVF_CO_ASSIGN_OR_RETURN(const std::string filter,
                           SerializeMessage(edit.filter()));
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::vector<RowId> ids,
      co_await ListRowIds(context, tail_passes, scope, filter, /*min_id=*/0,
                          kMaxStoredMatchCount + 1));
  if (ids.size() <= kMaxStoredMatchCount) {
    write.mutable_stored_matches()->set_snapshot_index(scope.snapshot.index);
    write.mutable_stored_matches()->mutable_ids()->Add(ids.begin(), ids.end());
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<> PrepareEdit(const SearchContext& context, TailPassQueue& tail_passes,
                   Collection& collection, const EditRequest& request,
                   proto::WriteRows& write) {
  write.clear_stored_matches();
  if (!request.filter.has_value() || !request.patches.empty()) co_return;
  const MonotonicTime deadline = context.loop.GetTime() + kListingTimeout;
  const absl::StatusOr<Snapshot> snapshot = co_await PinFreshSnapshot(
      context.fanout, collection, deadline, ReadKind::kMetadata);
  if (!snapshot.ok()) co_return;
  const ReadScope scope = context.fanout.CreateScope(*snapshot, deadline);
  (co_await ListStoredMatches(context, tail_passes, scope, request, write))
      .IgnoreError();
}

LogIndex FindReachableEditIndex(const Snapshot& snapshot,
                                const ClusterView* view) {
  if (view == nullptr ||
      snapshot.edits.GetLoadAfter(0).filter_weight < kMaxFilterWeight / 2) {
    return 0;
  }
  LogIndex index =
      std::min(snapshot.index, GetMinPublishingIndex(*snapshot.manifest));
  bool has_unreachable_segment = false;
  for (const proto::SegmentInfo& segment : snapshot.manifest->segments()) {
    if (std::ranges::any_of(segment.node_ids(), [view](const NodeId& node_id) {
          return view->IsLive(node_id);
        })) {
      index = std::min(index, GetEditIndex(segment));
    } else {
      has_unreachable_segment = true;
    }
  }
  return has_unreachable_segment ? index : 0;
}

}  // namespace sivf
