#include "controller/procedures/train.h"

#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "controller/policy/training_policy.h"
#include "controller/procedures/flush.h"
#include "controller/steps/build_step.h"
#include "controller/steps/transaction.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// The last round locks the tail, so it blocks flushes. Earlier rounds catch up
// until the last one has few rows to rebuild, or cannot outpace the writes.
constexpr uint64_t kMaxFinalRoundRowCount = 200'000;
constexpr size_t kMaxCatchUpRoundCount = 4;

// The segments that one training has rebuilt so far, and the locks on their
// predecessors.
class Generation {
 public:
  Generation(const Scope& job, proto::ModelInfo model)
      : job_(job),
        model_(std::move(model)),
        placement_(proto::Manifest(), job.term.GetNodes().GetWorkerZones()) {}

  Task<absl::Status> RebuildSegments(std::unique_ptr<Transaction> transaction) {
    const Transaction& round = *rounds_.emplace_back(std::move(transaction));
    RemoveSegments(round.GetSegments(), edit_);

    BuildPlan plan{
        .model = model_,
        .max_segment_rows = job_.term.GetManifest()->settings().segment_rows()};
    for (const proto::SegmentInfo& segment : round.GetSegments()) {
      plan.inputs.push_back(MakeSegmentInput({segment}));
    }
    SIVF_CO_ASSIGN_OR_RETURN(
        Segments segments,
        co_await BuildSegments(round.GetScope(), std::move(plan), placement_));
    round.AddSegments(std::move(segments), edit_);
    co_return absl::OkStatus();
  }

  // Rebuilds the segments that were flushed since the first round. Afterwards
  // the tail is locked, so no segment of the old model can appear.
  Task<absl::Status> CatchUp() {
    bool is_tail_locked = false;
    while (!is_tail_locked || !FindRemainingSegments().empty()) {
      const bool locks_tail =
          !is_tail_locked && (rounds_.size() > kMaxCatchUpRoundCount ||
                              CountUnmarkedRows(FindRemainingSegments()) <=
                                  kMaxFinalRoundRowCount);
      SIVF_CO_ASSIGN_OR_RETURN(
          auto transaction,
          co_await LockForJob(job_, {.tail = locks_tail, .segments = true}));
      is_tail_locked |= locks_tail;
      SIVF_CO_RETURN_IF_ERROR(co_await RebuildSegments(std::move(transaction)));
    }
    co_return absl::OkStatus();
  }

  Task<absl::Status> Commit() {
    AddModelToEdit(*job_.term.GetManifest(), model_, edit_);
    edit_.set_current_fingerprint(model_.fingerprint());
    edit_.set_job_id(job_.job_id);
    for (size_t i = 0; i + 1 < rounds_.size(); ++i) {
      edit_.add_transaction_ids(rounds_[i]->GetId());
    }
    return rounds_.back()->Commit(std::move(edit_));
  }

 private:
  Segments FindRemainingSegments() const {
    const auto manifest = job_.term.GetManifest();
    const std::set<SegmentId> rebuilt_ids(edit_.removed_segment_ids().begin(),
                                          edit_.removed_segment_ids().end());
    Segments segments;
    for (const proto::SegmentInfo& segment : manifest->segments()) {
      if (!rebuilt_ids.contains(segment.segment_id())) {
        segments.push_back(segment);
      }
    }
    return segments;
  }

  const Scope& job_;
  const proto::ModelInfo model_;
  Placement placement_;
  std::vector<std::unique_ptr<Transaction>> rounds_;
  proto::CommitTransactions edit_;
};

}  // namespace

Task<absl::Status> TrainCollection(const Scope& job, uint32_t list_count) {
  const bool is_first_model =
      job.term.GetManifest()->current_fingerprint().empty();
  // A flush needs the current model. Without one, the rows stay in the tail.
  if (is_first_model ||
      FindModelReplacement(*job.term.GetManifest()) == nullptr) {
    SIVF_CO_ASSIGN_OR_RETURN(const auto flush,
                             co_await LockForJob(job, {.tail = true}));
    SIVF_CO_RETURN_IF_ERROR(co_await FlushTail(
        *flush, {.list_count = list_count, .publishes_job = is_first_model}));
  }
  if (is_first_model) co_return absl::OkStatus();

  SIVF_CO_ASSIGN_OR_RETURN(auto first_round,
                           co_await LockForJob(job, {.segments = true}));
  TaskInput input = MakeSegmentInput(first_round->GetSegments());
  if (IsModelReplacement(job)) {
    // The tail was not flushed, and may have all live rows.
    const TaskInput tail = MakeTailInput(
        first_round->GetId(),
        job.term.GetCollection()->GetLatestSnapshot().tail.GetRowCount());
    input.sources.push_back(tail.sources.front());
    input.row_count += tail.row_count;
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto model,
      co_await BuildModel(first_round->GetScope(), input,
                          ChooseListCount(job.term.GetManifest()->settings(),
                                          list_count, input.row_count)));
  // Without a live row to train on, the current model stays.
  const auto manifest = job.term.GetManifest();
  Generation generation(job, model.value_or(*FindModel(
                                 *manifest, manifest->current_fingerprint())));
  SIVF_CO_RETURN_IF_ERROR(
      co_await generation.RebuildSegments(std::move(first_round)));
  SIVF_CO_RETURN_IF_ERROR(co_await generation.CatchUp());
  co_return co_await generation.Commit();
}

}  // namespace sivf
