// What admission charges for a search request. No result depends on it.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <tuple>

#include "absl/container/flat_hash_map.h"
#include "base/types.h"
#include "service/service.h"

namespace sivf {

// The memory that one node's small searches may hold, and likewise its large
// ones.
inline constexpr uint64_t kMaxSearchBytes = 128'000'000;

// The time of a scan includes a filter with this many clauses.
inline constexpr size_t kIncludedClauseCount = 8;

struct SearchCost {
  // Returns 0 for a small search. The work of the large searches of one class
  // differs by at most a factor of 4.
  int GetSizeClass() const;

  Duration work{};  // The estimated duration on all cores of an idle cluster.
  uint64_t byte_count = 1;  // On the coordinator. Positive.
  // The most that the hits' attribute records add once the search has started.
  uint64_t attribute_byte_count = 0;
};

// The properties of a request and its collection that determine its cost.
struct SearchShape {
  CollectionId collection_id = 0;
  const SearchOptions& options;
  size_t query_count = 1;
  uint32_t dimension = 0;
  uint32_t probe_count = 0;  // Of a typical query.
  uint32_t list_count = 0;
  uint64_t segment_row_count = 0;
  uint64_t tail_row_count = 0;
  size_t worker_count = 0;
  size_t threads_per_worker = 1;
  size_t max_attribute_record_bytes = 0;
  size_t segment_count = 0;
  size_t shard_count = 1;  // Positive.
};

// Estimates costs, and corrects them by the rows that similar searches have
// scanned, since the probe rule and filters decide those only after admission.
// Not thread-safe.
class SearchCostEstimator {
 public:
  SearchCost EstimateCost(const SearchShape& shape) const;
  void RecordResults(const SearchShape& shape,
                     std::span<const SearchResult> results);

 private:
  // The collection, whether there is a filter and an explicit probe count, and
  // the bit width of k.
  using Key = std::tuple<CollectionId, bool, bool, int>;

  static Key GetKey(const SearchShape& shape);

  // Moving averages of the scanned rows per row of the typical probe count.
  absl::flat_hash_map<Key, double> scan_ratios_;
};

}  // namespace sivf
