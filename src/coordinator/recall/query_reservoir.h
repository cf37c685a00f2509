#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <map>
#include <utility>
#include <vector>

namespace sivf {

inline constexpr size_t kReservoirCapacity = 16;

// Keeps a uniform sample of the offered queries of one class. Neither the
// choice of a query nor its weight depends on its cost. Not thread-safe.
template <typename Query>
class QueryReservoir {
 public:
  struct Sample {
    std::vector<Query> queries;
    double weight = 0;  // The offered queries that each stands for.
  };

  // Counts a query. Returns whether to pass it to AddQuery.
  bool OfferQuery(uint64_t random_key) {
    ++offered_count_;
    return queries_.size() < kReservoirCapacity ||
           random_key < queries_.rbegin()->first;
  }

  void AddQuery(uint64_t random_key, Query query) {
    queries_.emplace(random_key, std::move(query));
    if (queries_.size() > kReservoirCapacity)
      queries_.erase(std::prev(queries_.end()));
  }

  uint64_t GetOfferedCount() const { return offered_count_; }

  // Returns at most `max_count` queries, and begins a new sample.
  Sample TakeSample(size_t max_count) {
    Sample sample;
    for (auto& [key, query] : std::exchange(queries_, {})) {
      if (sample.queries.size() == max_count) break;
      sample.queries.push_back(std::move(query));
    }
    sample.weight =
        static_cast<double>(std::exchange(offered_count_, 0)) /
        static_cast<double>(std::max<size_t>(1, sample.queries.size()));
    return sample;
  }

 private:
  std::map<uint64_t, Query> queries_;  // Those with the lowest keys.
  uint64_t offered_count_ = 0;
};

}  // namespace sivf
