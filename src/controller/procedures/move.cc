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

}  // namespace

Task<absl::Status> MoveSegments(Term& term, std::vector<SegmentMove> moves) {
  std::ranges::sort(moves, {}, &SegmentMove::segment_id);
  std::vector<SegmentId> segment_ids;
  for (const SegmentMove& move : moves) segment_ids.push_back(move.segment_id);
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                           co_await LockSegments(term, std::move(segment_ids)));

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
  SIVF_CO_RETURN_IF_ERROR(
      (co_await InstallSegments(transaction->GetScope(), std::move(copies),
                                {.max_bytes_per_second = kMoveBytesPerSecond}))
          .status());
  co_return co_await transaction->Commit(std::move(edit));
}

}  // namespace sivf
