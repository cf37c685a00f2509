#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "kernels/removed_row_keys.h"
#include "kernels/top_k.h"

namespace sivf {

inline constexpr double kNoMaxKey = std::numeric_limits<double>::infinity();

// What one or more scan rounds have yielded for one query.
struct SegmentMatches {
  // Adds the matches of a further round, but not its `requested_max_key`.
  void AddRound(SegmentMatches round);

  // Prepares a round that scans the same lists again, for rows up to `max_key`.
  // Only `routing_count` and `asked_node_ids` remain.
  void DiscardRows(double max_key);

  // Keeps only the `k` lowest candidates. Returns a bound such that no row with
  // a greater key can be among them, or else `requested_max_key`.
  double KeepLowest(size_t k);

  // No round requested rows with a greater key. The bound is either predicted,
  // or proven by discarded candidates.
  double requested_max_key = kNoMaxKey;
  std::vector<Candidate> candidates;  // Of distinct rows, in any order.
  std::vector<std::pair<RowId, std::string>> attribute_records;  // On request.
  // On request. Those below the key of any of the lowest candidates are exact.
  RemovedRowKeys removed_keys;
  // The rows that the workers compared to find the candidates.
  uint64_t scanned_row_count = 0;
  uint32_t routing_count = 0;
  std::vector<NodeId> asked_node_ids;  // Distinct; without hedges and retries.
  std::vector<SegmentId> missing_segment_ids;
  std::vector<SegmentId> unanswered_segment_ids;  // See SearchResult.
  absl::Status last_error;  // Of the read that lacked those segments.
};

}  // namespace sivf
