// Many nodes admit searches for the same workers, without coordination.

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "coordinator/admission/admission_controller.h"
#include "coordinator/admission/large_search_scheduler.h"
#include "simulation/random.h"

namespace sivf {
namespace {

using SearchId = LargeSearchScheduler::SearchId;

constexpr CollectionId kCollectionId = 1;
constexpr size_t kNodeCount = 40;  // Each is a coordinator and a worker.
constexpr Duration kTargetLatency = 60ms;
constexpr Duration kTimeout = 1s;
constexpr Duration kStep = 1ms;  // One search arrives per step.
constexpr Duration kWarmUp = 10s;
constexpr Duration kMeasurement = 10s;
// A search occupies all workers for 4 to 6 ms, far longer than its estimate.
constexpr Duration kEstimatedWork = 300us;
constexpr Duration kMeanWork = 5ms;
constexpr size_t kCapacity = kMeasurement / kMeanWork;

// The running searches share the workers equally, in virtual time.
class SharedWorkersTest : public testing::TestWithParam<bool> {
 protected:
  struct Search {
    size_t node_index = 0;
    MonotonicTime arrival_time;
    Duration remaining_work{};
    // Absent once the search has started.
    std::optional<MonotonicTime> latest_start_time;
  };

  void RunStep() {
    now_ += kStep;
    AddSearch();
    const auto running_count =
        std::ranges::count_if(searches_, [](const auto& entry) {
          return !entry.second.latest_start_time.has_value();
        });
    for (auto entry = searches_.begin(); entry != searches_.end();) {
      Search& search = entry->second;
      if (!search.latest_start_time.has_value()) {
        search.remaining_work -= kStep / std::max<ptrdiff_t>(running_count, 1);
      }
      entry = EndSearch(entry->first, search) ? searches_.erase(entry)
                                              : std::next(entry);
    }
  }

  size_t answered_count_ = 0;
  size_t timeout_count_ = 0;

 private:
  static bool AreSearchesLarge() { return GetParam(); }

  void AddSearch() {
    const SearchId id = next_id_++;
    Search search{.node_index = random_.GenerateIndex(kNodeCount),
                  .arrival_time = now_,
                  .remaining_work = random_.GenerateDuration(
                      {kMeanWork - 1ms, kMeanWork + 1ms})};
    if (AreSearchesLarge()) {
      search.latest_start_time = schedulers_[search.node_index].AddSearch(
          id,
          {kCollectionId,
           {.work = kEstimatedWork, .byte_count = 1},
           kTimeout,
           now_ + kTimeout,
           kNodeCount},
          now_);
      if (!search.latest_start_time.has_value()) return;
    } else if (!controllers_[search.node_index].TryAdmit(kCollectionId, 1,
                                                         now_)) {
      return;
    }
    searches_[id] = search;
    MarkStartedSearches(search.node_index);
  }

  void MarkStartedSearches(size_t node_index) {
    for (const SearchId id : schedulers_[node_index].TakeStartedSearches()) {
      searches_.at(id).latest_start_time.reset();
    }
  }

  // Returns false if the search continues.
  bool EndSearch(SearchId id, const Search& search) {
    const bool is_complete = search.remaining_work <= 0ms;
    if (!is_complete && now_ < search.latest_start_time.value_or(
                                   search.arrival_time + kTimeout)) {
      return false;
    }
    if (!search.latest_start_time.has_value()) {
      ++(is_complete ? answered_count_ : timeout_count_);
    }
    if (AreSearchesLarge()) {
      schedulers_[search.node_index].RemoveSearch(id, is_complete, now_);
      MarkStartedSearches(search.node_index);
    } else {
      controllers_[search.node_index].Release(
          kCollectionId, 1, now_ - search.arrival_time, now_, kNodeCount);
    }
    return true;
  }

  Random random_{/*seed=*/1};
  MonotonicTime now_{1h};
  SearchId next_id_ = 0;
  std::map<SearchId, Search> searches_;
  std::vector<AdmissionController> controllers_{
      kNodeCount, AdmissionController(kTargetLatency)};
  std::vector<LargeSearchScheduler> schedulers_{
      kNodeCount, LargeSearchScheduler(kTargetLatency)};
};

TEST_P(SharedWorkersTest, AnswersMostOfTheCapacityAtFiveTimesTheLoad) {
  for (int step = 0; step < kWarmUp / kStep; ++step) RunStep();
  answered_count_ = timeout_count_ = 0;
  for (int step = 0; step < kMeasurement / kStep; ++step) RunStep();
  EXPECT_GT(answered_count_, kCapacity * 3 / 4) << timeout_count_;
}

INSTANTIATE_TEST_SUITE_P(SmallAndLarge, SharedWorkersTest, testing::Bool());

}  // namespace
}  // namespace sivf
