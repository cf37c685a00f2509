#include "controller/procedures/move.h"

#include <algorithm>
#include <utility>

#include "controller/steps/install_step.h"
#include "controller/steps/transaction.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// Per destination. Leaves most of a gigabit link to queries.
constexpr uint64_t kMoveBytesPerSecond = 50'000'000;

Task<absl::Status> CopySegments(const Scope& scope,
                                std::vector<SegmentCopy> copies) {
  co_return (
      co_await InstallSegments(scope, std::move(copies),
                               {.max_bytes_per_second = kMoveBytesPerSecond}))
      .status();
}

// A worker ends a request at its first error, so each segment gets its own.
// Removes the updates of those that fail from `edit`, which has one per copy.
Task<absl::Status> CopySegmentsSeparately(
    const Scope& scope, const std::vector<SegmentCopy>& copies,
    const MoveOptions& options, proto::CommitTransactions& edit) {
  auto updates = std::move(*edit.mutable_updated_segments());
  edit.clear_updated_segments();
  absl::Status first_error;
  for (int i = 0; i < updates.size(); ++i) {
    const absl::Status status =
        co_await CopySegments(scope, std::vector(1, copies[i]));
    SIVF_CO_RETURN_IF_ERROR(scope.CheckActive());
    first_error.Update(status);
    if (status.ok()) {
      *edit.add_updated_segments() = std::move(updates[i]);
    } else if (options.record_failure) {
      options.record_failure(updates[i].segment_id());
    }
    // Each further request to that worker might take as long.
    if (absl::IsDeadlineExceeded(status)) break;
  }
  co_return edit.updated_segments().empty() ? first_error : absl::OkStatus();
}

}  // namespace

Task<absl::Status> MoveSegments(Term& term, std::vector<SegmentMove> moves,
                                MoveOptions options) {
  std::ranges::sort(moves, {}, &SegmentMove::segment_id);
  std::vector<SegmentId> segment_ids;
  for (const SegmentMove& move : moves) segment_ids.push_back(move.segment_id);
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                           co_await LockSegments(term, std::move(segment_ids)));
  if (!options.is_preemptible) transaction->PreventPreemption();

  // Live holders that stay take part too, so that a copy is dropped only after
  // the remaining ones are confirmed.
  std::vector<SegmentCopy> copies;
  proto::CommitTransactions edit;
  for (size_t i = 0; i < moves.size(); ++i) {
    const proto::SegmentInfo& segment = transaction->GetSegments()[i];
    NodeIds& holders = moves[i].holders;
    proto::SegmentInfo& update = *edit.add_updated_segments() = segment;
    update.mutable_node_ids()->Assign(holders.begin(), holders.end());
    std::erase_if(holders, [&](const NodeId& node_id) {
      return IsHolder(segment, node_id) && !term.GetNodes().IsLive(node_id);
    });
    copies.push_back({segment, std::move(holders)});
  }
  const Scope& scope = transaction->GetScope();
  absl::Status status = co_await CopySegments(scope, copies);
  if (absl::IsUnavailable(status) || absl::IsDataLoss(status) ||
      absl::IsResourceExhausted(status)) {
    status = co_await CopySegmentsSeparately(scope, copies, options, edit);
  }
  SIVF_CO_RETURN_IF_ERROR(status);
  co_return co_await transaction->Commit(std::move(edit));
}

}  // namespace sivf
