#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "base/status.h"
#include "base/task.h"
#include "service/service.h"

namespace sivf {

// Returns the distinct IDs of both arguments, ascending.
std::vector<SegmentId> UniteSegmentIds(std::vector<SegmentId> left,
                                       std::span<const SegmentId> right);

// Returns the SearchClass::selection_mask. With 0, a selection is one ordinary
// search.
uint32_t GetSelectionMask(const HitOptions& options);

// Returns whether a selection may need several rounds.
bool SkipsHits(const HitOptions& options);

// Applies `options.attribute_names` to the whole `record` of a hit.
std::string SelectRequestedAttributes(const HitOptions& options,
                                      std::string record);

// Applies the HitOptions of one query to rounds of ordinary searches on one
// snapshot. Each round asks for more rows than the last, and excludes the
// groups whose best hit is known. Performs no I/O itself. See
// journal/search-options.md.
class HitSelection {
 public:
  // Retains both arguments.
  HitSelection(const SearchOptions& options, const HitOptions& hit_options);

  using RoundFunction =
      absl::FunctionRef<Task<absl::StatusOr<SearchResult>>(SearchOptions)>;

  // Runs the remaining rounds with `run_round`, and yields the result.
  Task<absl::StatusOr<SearchResult>> RunRounds(RoundFunction run_round);

  // Returns the options of the next search. Requires !IsComplete().
  absl::StatusOr<SearchOptions> PlanRound() const;

  // Takes the result of that search. Returns InvalidArgument if the hits lie
  // beyond the rows that a search can return.
  absl::Status AddRound(SearchResult result);

  bool IsComplete() const { return is_complete_; }

  // Requires IsComplete().
  SearchResult TakeResult();

 private:
  // Returns false if an earlier hit had the same group or ID.
  bool RecordGroup(RowId id, std::string_view attribute_record);

  // Adds what `round` says about its search to `result_`.
  void DescribeRound(SearchResult round);

  const SearchOptions& options_;
  const HitOptions& hit_options_;
  uint32_t round_k_;
  bool is_first_round_ = true;
  bool is_complete_ = false;
  std::set<std::string> group_keys_;
  absl::flat_hash_set<RowId> ungrouped_ids_;
  // The hits after the cursor, with their attribute records.
  std::vector<std::pair<Hit, std::string>> selected_;
  SearchResult result_;  // Describes all rounds, and has no hits.
};

}  // namespace sivf
