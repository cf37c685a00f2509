#include "controller/procedures/fold.h"

#include <utility>

#include "controller/steps/bitmap_step.h"
#include "controller/steps/transaction.h"
#include "controller/steps/worker_calls.h"

namespace sivf {
namespace {

// All workers fold at once. These rates per worker keep that to about a tenth
// of a core: 10M row IDs per second, and the bitmaps of 16M rows.
constexpr uint64_t kIdBytesPerSecond = 80'000'000;
constexpr uint64_t kBitmapBytesPerSecond = 2'000'000;
// The files of a collection with attributes may have their columns too.
constexpr uint64_t kAttributeBytesPerSecond = 40'000'000;

Task<absl::StatusOr<Segments>> ReplaceBitmapsSlowly(const Scope& scope,
                                                    Segments targets) {
  SIVF_CO_ASSIGN_OR_RETURN(
      std::vector<SegmentCopy> copies,
      co_await BuildBitmaps(scope,
                            {.targets = std::move(targets),
                             .max_bytes_per_second = kIdBytesPerSecond}));
  const uint64_t rate =
      scope.term.GetManifest()->settings().attributes().empty()
          ? kBitmapBytesPerSecond
          : kAttributeBytesPerSecond;
  co_return co_await InstallSegments(scope, std::move(copies),
                                     {.max_bytes_per_second = rate});
}

}  // namespace

Task<absl::Status> FoldChanges(Term& term, std::vector<SegmentId> segment_ids,
                               bool is_urgent) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                           co_await LockSegments(term, std::move(segment_ids)));
  Scope scope = transaction->GetScope();
  scope.reclaims_space = is_urgent;
  scope.allows_fewer_holders = is_urgent;
  scope.allows_fewer_workers = is_urgent;
  const Segments& targets = transaction->GetSegments();
  SIVF_CO_ASSIGN_OR_RETURN(
      Segments segments,
      co_await (is_urgent ? ReplaceBitmaps(scope, {.targets = targets})
                          : ReplaceBitmapsSlowly(scope, targets)));
  proto::CommitTransactions edit;
  transaction->UpdateSegments(std::move(segments), edit);
  co_return co_await transaction->Commit(std::move(edit));
}

Task<absl::Status> FoldWithoutFullHolders(Term& term, SegmentId segment_id) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto transaction,
      co_await LockSegments(term, std::vector(1, segment_id)));
  Scope scope = transaction->GetScope();
  scope.allows_fewer_holders = true;
  const BitmapPlan plan{.targets = transaction->GetSegments()};
  const BitmapPlan count_plan{.targets = plan.targets, .is_count_only = true};
  SIVF_CO_ASSIGN_OR_RETURN(const std::vector<SegmentCopy> copies,
                           co_await RetryStep(scope, [&] {
                             return BuildBitmaps(scope, count_plan);
                           }));
  proto::CommitTransactions edit;
  if (CountUnmarkedRows(copies.front().segment) == 0) {
    RemoveSegments(plan.targets, edit);
  } else {
    SIVF_CO_ASSIGN_OR_RETURN(Segments segments,
                             co_await ReplaceBitmaps(scope, plan));
    transaction->UpdateSegments(std::move(segments), edit);
  }
  co_return co_await transaction->Commit(std::move(edit));
}

}  // namespace sivf
