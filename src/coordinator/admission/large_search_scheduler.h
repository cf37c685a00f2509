#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/types.h"
#include "coordinator/admission/fair_quota.h"
#include "coordinator/admission/search_cost.h"

namespace sivf {

// Decides when a node's large searches start. Workers share their threads among
// all requests, so too many at once would all miss their deadlines. Hence few
// run, the others wait, and a search that would wait too long is refused.
//
// Each size class has its own queue, so no search waits for a much longer one.
// Within a class, the collections take turns. Performs no I/O and reads no
// clock. Not thread-safe. See journal/admission-control.md.
class LargeSearchScheduler {
 public:
  using SearchId = uint64_t;  // Ascends with the time of arrival.

  struct Search {
    CollectionId collection_id = 0;
    SearchCost cost;
    Duration timeout{};
    MonotonicTime deadline;
    size_t worker_count = 1;  // Of its collection.
  };

  // The searches of one class that run together take about `target_latency`.
  explicit LargeSearchScheduler(Duration target_latency)
      : target_latency_(target_latency) {}

  // Returns nullopt if the search is refused. Otherwise returns the time at
  // which the caller removes it unless TakeStartedSearches has named it. On an
  // idle node, every search starts at once.
  std::optional<MonotonicTime> AddSearch(SearchId id, const Search& search,
                                         MonotonicTime now);

  // Ends a running or waiting search. The duration of one that `is_complete`
  // measures the cluster's speed, and that of another only under overload.
  void RemoveSearch(SearchId id, bool is_complete, MonotonicTime now);

  // Returns the searches that have started since the last call.
  std::vector<SearchId> TakeStartedSearches();

 private:
  struct Entry {
    Search search;
    std::optional<MonotonicTime> start_time;
    double start_work_integral = 0;
  };

  // The searches of one collection and size class.
  struct Flow {
    size_t running_count = 0;
    std::set<SearchId> waiting_ids;
    Duration waiting_work{};
  };

  struct SizeClass {
    // Brings `work_integral` up to `now`, and discards an old `slowdown`.
    void AdvanceTime(MonotonicTime now);
    // Returns whether the incomplete search has run until about its deadline
    // on many workers, while no other search was measured.
    bool IndicatesOverload(const Entry& entry, MonotonicTime now) const;
    void RecordDuration(const Entry& entry, MonotonicTime now);

    std::map<CollectionId, Flow> flows;  // Without empty ones.
    CollectionId last_started_id = 0;
    size_t running_count = 0;
    size_t running_flow_count = 0;
    Duration running_work{};
    // Of `running_work` over time, in square seconds, until `update_time`.
    double work_integral = 0;
    MonotonicTime update_time;
    // The measured duration per estimated work. It includes the errors of the
    // estimates and the load of other classes and nodes.
    std::optional<double> slowdown;
    MonotonicTime measurement_time;
  };

  bool MayStart(const SizeClass& size_class, const Flow& flow,
                const Search& search) const;
  // Returns whether the last waiting search of `flow` would finish in time.
  bool MayWait(const SizeClass& size_class, const Flow& flow,
               const Search& search, MonotonicTime now) const;
  // Starts the first search that may start, in round-robin order of the flows.
  bool TryStartSearch(SizeClass& size_class, MonotonicTime now);

  const Duration target_latency_;
  std::map<SearchId, Entry> entries_;
  std::map<int, SizeClass> size_classes_;
  FairQuota bytes_;
  // Of the running searches, in separate quotas by size, so that a batch does
  // not delay much smaller searches.
  std::array<FairQuota, 3> attribute_bytes_;
  std::vector<SearchId> started_ids_;
};

}  // namespace sivf
