#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "base/status.h"
#include "service/service.h"

namespace sivf {

// Applies the HitOptions of one query to rounds of ordinary searches on one
// snapshot. Each round asks for more rows than the last, and excludes the
// groups whose best hit is known. Performs no I/O. See
// journal/search-options.md.
class HitSelection {
 public:
  // Retains both arguments.
  HitSelection(const SearchOptions& options, const HitOptions& hit_options);

  // Excludes the group of the row with `attribute_record`, if it has one.
  void ExcludeGroup(std::string_view attribute_record);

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

  const SearchOptions& options_;
  const HitOptions& hit_options_;
  uint32_t round_k_;
  bool is_complete_ = false;
  std::set<std::string> group_keys_;
  absl::flat_hash_set<RowId> ungrouped_ids_;
  // The hits after the cursor, with their attribute records.
  std::vector<std::pair<Hit, std::string>> selected_;
  SearchResult result_;  // That of the last round, without hits.
};

}  // namespace sivf
