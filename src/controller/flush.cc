#include "controller/flush.h"

#include <optional>
#include <utility>

#include "controller/build_step.h"
#include "controller/training_policy.h"
#include "metadata/manifest.h"

namespace sivf {

Task<absl::Status> FlushTail(const Transaction& transaction,
                             FlushOptions options) {
  const Scope& scope = transaction.GetScope();
  const auto manifest = scope.term.GetManifest();
  const TaskInput input = MakeTailInput(
      transaction.GetId(),
      scope.term.GetCollection()->GetLatestSnapshot().tail.GetRowCount());
  proto::CommitTransactions edit;
  edit.set_flush_tail(true);
  if (options.publishes_job) edit.set_job_id(scope.job_id);
  if (input.row_count == 0) co_return co_await transaction.Commit(edit);

  std::optional<proto::ModelInfo> model;
  if (manifest->current_fingerprint().empty()) {
    SIVF_CO_ASSIGN_OR_RETURN(
        model, co_await BuildModel(
                   scope, input,
                   ChooseListCount(manifest->settings(), options.list_count,
                                   input.row_count)));
    if (!model.has_value()) {
      co_return absl::AbortedError("the sampled tail rows were deleted");
    }
    AddModelToEdit(*manifest, *model, edit);
    edit.set_current_fingerprint(model->fingerprint());
  } else {
    model = *FindModel(*manifest, manifest->current_fingerprint());
  }
  Placement placement(*manifest);
  SIVF_CO_ASSIGN_OR_RETURN(
      Segments segments,
      co_await BuildSegments(
          scope, {{input}, *model, manifest->settings().segment_rows()},
          placement));
  transaction.AddSegments(std::move(segments), edit);
  co_return co_await transaction.Commit(std::move(edit));
}

}  // namespace sivf
