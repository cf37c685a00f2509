// One fan-out of scans: each worker gets one request, with those queries and
// lists that concern its segments.

#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/segment_search.h"

namespace sivf {

struct ProbedList {
  ListId list_id = 0;
  uint32_t interval_index = 0;  // In the scope's layout.
};

struct RoundQuery {
  std::span<const float> vector;
  std::span<const ProbedList> lists;  // Nearest first; empty if workers route.
  // Rows with a greater key cannot be in the result.
  double max_key = std::numeric_limits<double>::infinity();
  SegmentMatches* matches = nullptr;
};

struct ScanRound {
  const SearchOptions& options;
  // Of the model that selected the lists; empty if workers route.
  const std::string& fingerprint;
  uint32_t probe_count = 0;
  MonotonicTime deadline;
  std::vector<RoundQuery> queries;
};

// Adds each query's candidates, statistics and missing segments to its matches.
Task<absl::Status> RunScanRound(FanoutDriver& fanout, const ReadScope& scope,
                                const ScanRound& round);

}  // namespace sivf
