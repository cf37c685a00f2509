#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/memory_budget.h"
#include "base/semaphore.h"
#include "coordinator/admission/tail_pass_queue.h"
#include "coordinator/recall/recall_sampler.h"
#include "coordinator/search/search_batcher.h"
#include "coordinator/selection/hit_selection.h"

namespace sivf {

// Runs the searches that have HitOptions, each on one snapshot. Each is
// admitted by the cost of its first round, which a search by vector also
// batches. Later rounds and searches by ID run alone on their pinned snapshot.
// The selected hits are audited. Use it on the event loop.
class SelectingSearcher {
 public:
  using Results = SearchBatcher::Results;

  // The pinned searches in progress, beyond which others are refused.
  static constexpr uint64_t kMaxPinnedSearchCount = 128;

  // Retains its arguments. The hits of pinned rounds count towards `budget`.
  SelectingSearcher(const SearchContext& context, SearchBatcher& batcher,
                    RecallSampler& sampler, TailPassQueue& tail_passes,
                    const MemoryBudget& budget)
      : context_(context),
        batcher_(batcher),
        sampler_(sampler),
        tail_passes_(tail_passes),
        budget_(budget),
        pinned_searches_(context.loop, kMaxPinnedSearchCount) {}

  // Requires valid `queries`, and none with `hit_options.row_id`. Yields
  // NotFound if that row is absent.
  Task<Results> Search(std::shared_ptr<Collection> collection,
                       MatrixView queries, const SearchOptions& options,
                       const HitOptions& hit_options, MonotonicTime deadline);

 private:
  struct Request {
    // Remembers the segments that did not answer in the round of `result`.
    void RecordRound(const SearchResult& result);

    std::shared_ptr<Collection> collection;
    SearchOptions options;
    const HitOptions& hit_options;
    MonotonicTime deadline;
    // Whether the attributes are read only for the selected hits, instead of by
    // `options`.
    bool defers_attributes = false;
    std::vector<MemoryBudget::Reservation> record_reservations;  // For those.
    // No further round of any query waits for these segments. Ascending.
    std::vector<SegmentId> unanswered_segment_ids;
  };

  Task<Results> PinAndSearchById(Request& request, RowId id);

  // These two yield OutOfRange if the snapshot expires between the rounds.
  Task<Results> SearchByVectors(Request& request, MatrixView queries);
  Task<Results> SearchById(Request& request, const ReadScope& scope, RowId id);

  Task<Results> RunBatchedRound(Request& request, MatrixView queries);
  Task<absl::StatusOr<SearchResult>> RunPinnedRound(Request& request,
                                                    const ReadScope& scope,
                                                    QueryInput query,
                                                    SearchOptions options);
  Task<absl::Status> AddDeferredAttributes(Request& request,
                                           const ReadScope& scope,
                                           SearchResult& result);
  absl::StatusOr<Semaphore::Permit> AdmitPinnedSearch();

  const SearchContext& context_;
  SearchBatcher& batcher_;
  RecallSampler& sampler_;
  TailPassQueue& tail_passes_;
  const MemoryBudget& budget_;
  Semaphore pinned_searches_;
};

}  // namespace sivf
