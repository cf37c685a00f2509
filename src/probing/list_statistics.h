#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/types.h"
#include "kernels/distance.h"

namespace sivf {

struct LongRowSummary;

// The rows that the segments store in one list.
struct ListSummary {
  float row_count = 0;
  // The mean norm of the residuals that SubtractCenter yields.
  float radius = 0;
};

// Returns two bfloat16 per list.
std::string EncodeListSummaries(std::span<const ListSummary> summaries);

// What a snapshot records about the lists of one routing model.
struct ListStatistics {
  bool HasSummaries() const {
    return encoded_summaries.size() == list_count * sizeof(uint32_t);
  }

  // Requires HasSummaries().
  ListSummary GetSummary(ListId list_id) const;

  // Returns at least 1.
  double GetMeanRowCount() const;

  // Returns the rows of a list, or their mean if there are no summaries. Rows
  // may have been added since, so no list counts as empty.
  double EstimateRowCount(ListId list_id) const;

  Metric metric = Metric::kL2;
  size_t list_count = 1;
  uint64_t row_count = 0;
  // From EncodeListSummaries, or empty until the lists have been measured.
  std::string_view encoded_summaries;
  uint32_t first_list_index = 0;  // The Candidate::list_index of list 0.
  const LongRowSummary* long_rows = nullptr;  // Only under kDot.
  // The first list of each shard, and then `list_count`. May be empty.
  std::span<const ListId> shard_boundaries;
};

}  // namespace sivf
