#include "coordinator/search/fresh_search.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/async.h"
#include "coordinator/fresh_read.h"
#include "coordinator/search/live_rows.h"
#include "coordinator/search/search_executor.h"
#include "log/feed_pacer.h"
#include "log/replicated_log.h"
#include "metadata/manifest.h"
#include "metadata/probe_inputs.h"

namespace sivf {
namespace {

// Longer than the log takes to reach a worker through three paced levels of
// its tree, and around a paused relay.
constexpr Duration kEarlySnapshotAge =
    (3 * replication::FeedPacer::kInterval) + 150ms;

bool CanSearchEarly(const Collection& collection,
                    const SearchOptions& options) {
  // A partial result has no time left for a repetition. Attribute records and a
  // filter's probe count depend on the rows that disappear.
  return collection.HasFencedEarlierProcess() &&
         !collection.GetLatestSnapshot().manifest->segments().empty() &&
         !options.allow_partial && !options.includes_attributes &&
         options.compiled_filter.empty();
}

bool HaveEqualAuditedLevels(const proto::Manifest& left,
                            const proto::Manifest& right) {
  if (&left == &right) return true;
  const EffortLevels left_levels = GetEffortLevels(left);
  const EffortLevels right_levels = GetEffortLevels(right);
  return std::ranges::equal(left_levels.audited_levels,
                            right_levels.audited_levels) &&
         std::ranges::equal(left_levels.is_audited, right_levels.is_audited);
}

// A forced recovery may revive rows, because it discards changes. Another
// target, effort level or number of live rows selects other lists. A delete by
// filter does not name its rows.
bool CanRowsOnlyDisappear(const Snapshot& early, const Snapshot& fresh) {
  return fresh.manifest->commit_index() == early.manifest->commit_index() &&
         fresh.edits.GetLoadAfter(early.index).delete_count == 0 &&
         GetTargetRecall(fresh.manifest->settings()) ==
             GetTargetRecall(early.manifest->settings()) &&
         HaveEqualAuditedLevels(*fresh.manifest, *early.manifest) &&
         MayHaveFewLiveRows(fresh) == MayHaveFewLiveRows(early) &&
         MayHaveRemovedRows(fresh) == MayHaveRemovedRows(early) &&
         GetHistoryNumber(fresh.index) == GetHistoryNumber(early.index);
}

// One attempt at the requests of a batch. All its results have the same
// snapshot.
class BatchAttempt {
 public:
  BatchAttempt(const SearchContext& context, Collection& collection,
               SearchBatch& batch)
      : context_(context),
        collection_(collection),
        batch_(batch),
        snapshot_pinned_(context.loop) {}

  // Removes the requests to which it has responded from the batch.
  Task<absl::Status> Run(bool is_early) {
    Spawn(
        context_.loop,
        PinFreshSnapshot(context_.fanout, collection_, batch_.segment_deadline),
        [this](absl::StatusOr<Snapshot> snapshot) {
          fresh_snapshot_ = std::move(snapshot);
          snapshot_pinned_.NotifyAll();
        });
    if (!is_early) SIVF_CO_RETURN_IF_ERROR(co_await WaitForFreshSnapshot());
    const Snapshot& snapshot =
        is_early ? SelectEarlySnapshot(collection_) : GetFreshSnapshot();
    MonotonicTime deadline = batch_.segment_deadline;
    if (batch_.options.may_have_later_rounds) {
      deadline -= (deadline - context_.loop.GetTime()) / kLaterRoundTimeDivisor;
    }
    const ReadScope scope = context_.fanout.CreateScope(snapshot, deadline);
    const SearchJob job{
        .context = context_,
        .scope = scope,
        .options = batch_.options,
        .tail_deadline = batch_.tail_deadline,
        .wait_for_result_snapshot =
            [&] { return WaitForResultSnapshot(scope.snapshot); },
        .deliver = std::bind_front(&BatchAttempt::RecordOutcome, this)};
    const absl::Status status = co_await RunSearch(job, CollectInputs());
    // A refusal stands even if other queries of its request need a repetition.
    for (size_t i = 0; i < responses_.size(); ++i) {
      if (responses_[i].missing_count > 0 && !responses_[i].refusal.ok()) {
        SendResponse(i);
      }
    }
    std::erase_if(batch_.requests, [](const SearchBatch::Request& request) {
      return request.respond == nullptr;
    });
    SIVF_CO_RETURN_IF_ERROR(co_await WaitForFreshSnapshot());
    // An error of the replaced segments says nothing about the current ones.
    co_return CanRowsOnlyDisappear(scope.snapshot, GetFreshSnapshot())
        ? status
        : absl::OkStatus();
  }

 private:
  struct PartialResponse {
    std::vector<SearchResult> results;
    size_t missing_count = 0;
    absl::Status refusal;  // Of the first query that was refused.
  };

  struct QueryOrigin {
    size_t request_index = 0;
    size_t query_index = 0;  // In its request.
  };

  std::vector<QueryInput*> CollectInputs() {
    std::vector<QueryInput*> inputs;
    for (SearchBatch::Request& request : batch_.requests) {
      const size_t query_count = request.queries.size();
      for (size_t index = 0; index < query_count; ++index) {
        inputs.push_back(&request.queries[index]);
        origins_.push_back({responses_.size(), index});
      }
      responses_.push_back(
          {std::vector<SearchResult>(query_count), query_count});
      RespondIfComplete(responses_.size() - 1);
    }
    return inputs;
  }

  Task<absl::Status> WaitForFreshSnapshot() {
    if (!fresh_snapshot_.has_value()) {
      co_await snapshot_pinned_.WaitUntil(MonotonicTime::max());
    }
    co_return fresh_snapshot_->status();
  }

  // Requires that WaitForFreshSnapshot succeeded.
  const Snapshot& GetFreshSnapshot() const { return **fresh_snapshot_; }

  Task<absl::StatusOr<const Snapshot*>> WaitForResultSnapshot(
      const Snapshot& searched_snapshot) {
    SIVF_CO_RETURN_IF_ERROR(co_await WaitForFreshSnapshot());
    co_return CanRowsOnlyDisappear(searched_snapshot, GetFreshSnapshot())
        ? &GetFreshSnapshot()
        : nullptr;
  }

  void RecordOutcome(size_t input_index, QueryOutcome outcome) {
    const auto [request_index, query_index] = origins_[input_index];
    PartialResponse& response = responses_[request_index];
    response.refusal.Update(outcome.status());
    if (outcome.ok()) response.results[query_index] = *std::move(outcome);
    --response.missing_count;
    RespondIfComplete(request_index);
  }

  void RespondIfComplete(size_t request_index) {
    if (responses_[request_index].missing_count == 0)
      SendResponse(request_index);
  }

  void SendResponse(size_t request_index) {
    PartialResponse& response = responses_[request_index];
    const auto respond =
        std::exchange(batch_.requests[request_index].respond, nullptr);
    if (!response.refusal.ok()) return respond(response.refusal);
    respond(std::move(response.results));
  }

  const SearchContext& context_;
  Collection& collection_;
  SearchBatch& batch_;
  std::vector<PartialResponse> responses_;  // Per request.
  std::vector<QueryOrigin> origins_;        // Per input of the search.
  std::optional<absl::StatusOr<Snapshot>> fresh_snapshot_;
  Notifier snapshot_pinned_;
};

}  // namespace

const Snapshot& SelectEarlySnapshot(const Collection& collection) {
  const Snapshot& early = collection.GetRecentSnapshot(kEarlySnapshotAge);
  const Snapshot& latest = collection.GetLatestSnapshot();
  return CanRowsOnlyDisappear(early, latest) ? early : latest;
}

Task<> SearchFreshSnapshot(const SearchContext& context, Collection& collection,
                           SearchBatch batch) {
  bool is_early = CanSearchEarly(collection, batch.options);
  absl::Status status;
  while (!batch.requests.empty() &&
         (status.ok() || absl::IsOutOfRange(status))) {
    BatchAttempt attempt(context, collection, batch);
    status = co_await attempt.Run(std::exchange(is_early, false));
  }
  for (const SearchBatch::Request& request : batch.requests) {
    request.respond(status);
  }
}

}  // namespace sivf
