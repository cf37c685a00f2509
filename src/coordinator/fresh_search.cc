#include "coordinator/fresh_search.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/async.h"
#include "base/bytes.h"
#include "coordinator/fresh_read.h"
#include "coordinator/query_chunks.h"
#include "log/replicated_log.h"

namespace sivf {
namespace {

// Longer than the log takes to reach a worker around a paused relay.
constexpr Duration kEarlySnapshotAge = 100ms;

bool CanSearchEarly(const Collection& collection,
                    const SearchOptions& options) {
  // A partial result has no time left for a repetition. Attribute records and a
  // filter's probe count depend on the rows that disappear.
  return collection.HasFencedEarlierProcess() &&
         !collection.GetLatestSnapshot().manifest->segments().empty() &&
         !options.allow_partial && !options.includes_attributes &&
         options.compiled_filter.empty();
}

// A forced recovery may revive rows, because it discards changes.
bool CanRowsOnlyDisappear(const Snapshot& early, const Snapshot& fresh) {
  return fresh.manifest->commit_index() == early.manifest->commit_index() &&
         fresh.index / kForcedRecoveryIndexGap ==
             early.index / kForcedRecoveryIndexGap;
}

// Turns matches at `early_index` into those at `snapshot`; they then point into
// `storage`. Returns false if too few candidates remain to tell.
bool AdvanceMatches(LogIndex early_index, const Snapshot& snapshot, size_t k,
                    SegmentMatches& matches, std::vector<Candidate>& storage) {
  storage = MergeCandidates(matches, k + kSpareCandidateCount).TakeSorted();
  const size_t removed_count =
      std::erase_if(storage, [&](const Candidate& candidate) {
        return snapshot.changes.HasChanged(candidate.id, early_index);
      });
  matches.candidate_arrays = {ViewAsBytes(storage)};
  return removed_count == 0 || storage.size() >= k ||
         !matches.result.missing_segment_ids.empty();
}

// Yields nothing if the search must be repeated on a fresh snapshot.
Task<std::optional<SearchOutcomes>> SearchEarly(const SearchContext& context,
                                                Collection& collection,
                                                MatrixView queries,
                                                const SearchOptions& options,
                                                MonotonicTime deadline,
                                                MonotonicTime tail_deadline) {
  const Snapshot& early = collection.GetRecentSnapshot(kEarlySnapshotAge);
  const ReadScope scope{collection.GetId(), early,
                        context.fanout.GetLayout(early), deadline};
  const Promise<absl::StatusOr<Snapshot>> pinned(context.loop);
  Spawn(context.loop, PinFreshSnapshot(context.fanout, collection, deadline),
        [pinned](absl::StatusOr<Snapshot> snapshot) {
          pinned.Resolve(std::move(snapshot));
        });
  absl::StatusOr<std::vector<SegmentMatches>> matches =
      co_await SearchSegments(context, scope, queries, options);
  const absl::StatusOr<Snapshot> fresh = co_await pinned;
  if (!fresh.ok()) co_return fresh.status();
  if (!CanRowsOnlyDisappear(scope.snapshot, *fresh) ||
      absl::IsOutOfRange(matches.status())) {
    co_return std::nullopt;
  }
  if (!matches.ok()) co_return matches.status();

  std::vector<std::vector<Candidate>> storage(matches->size());
  if (fresh->changes.CountChanges(scope.snapshot.index) > 0) {
    std::vector<uint8_t> is_advanced(matches->size());
    co_await RunQueryChunks(context.loop, context.executor, matches->size(),
                            tail_deadline, [&](size_t begin, size_t count) {
                              for (size_t i = begin; i < begin + count; ++i) {
                                is_advanced[i] = AdvanceMatches(
                                    scope.snapshot.index, *fresh, options.k,
                                    (*matches)[i], storage[i]);
                              }
                            });
    if (std::ranges::count(is_advanced, 0) > 0) co_return std::nullopt;
  }
  for (SegmentMatches& query_matches : *matches) {
    query_matches.result.snapshot_version = fresh->index;
  }
  co_return co_await CompleteSearch(context, fresh->tail, queries, options,
                                    *std::move(matches), tail_deadline);
}

}  // namespace

Task<SearchOutcomes> SearchFreshSnapshot(const SearchContext& context,
                                         Collection& collection,
                                         MatrixView queries,
                                         const SearchOptions& options,
                                         MonotonicTime deadline,
                                         MonotonicTime tail_deadline) {
  if (CanSearchEarly(collection, options)) {
    std::optional<SearchOutcomes> outcomes = co_await SearchEarly(
        context, collection, queries, options, deadline, tail_deadline);
    if (outcomes.has_value()) co_return *std::move(outcomes);
  }
  co_return co_await ReadFreshSnapshot(
      context.fanout, collection, deadline, [&](const ReadScope& scope) {
        return SearchSnapshot(context, scope, queries, options, tail_deadline);
      });
}

}  // namespace sivf
