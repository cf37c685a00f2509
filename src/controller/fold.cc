#include "controller/fold.h"

#include <utility>

#include "controller/bitmap_step.h"
#include "controller/transaction.h"

namespace sivf {

Task<absl::Status> FoldChanges(Term& term, std::vector<SegmentId> segment_ids) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                           co_await LockSegments(term, std::move(segment_ids)));
  const Scope& scope = transaction->GetScope();
  SIVF_CO_ASSIGN_OR_RETURN(
      std::vector<SegmentCopy> copies,
      co_await BuildBitmaps(scope, {.targets = transaction->GetSegments()}));
  SIVF_CO_ASSIGN_OR_RETURN(
      Segments segments,
      co_await InstallSegments(scope, std::move(copies), {}));
  proto::CommitTransactions edit;
  transaction->UpdateSegments(std::move(segments), edit);
  co_return co_await transaction->Commit(std::move(edit));
}

}  // namespace sivf
