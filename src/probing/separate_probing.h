// A retraining moves the rows from one model to another. Meanwhile, the probe
// rule decides for each model as if it had all rows. That finds the model's
// hits at its own calibrated recall, wherever they are at the time. See
// journal/bug-retraining-overloads-searches.md.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "probing/probe_rule.h"

namespace sivf {

// The state of one query. Not thread-safe.
class SeparateProbing {
 public:
  // Like DecideProbes, but with one of `goals` per model. The result has the
  // ranks that any model scans, which count as scanned from then on. Ignores
  // `progress.is_scanned`.
  ProbeDecision Decide(std::span<const ListRanking> rankings,
                       std::span<const ListStatistics> models,
                       std::span<const ProbeGoal> goals,
                       ProbeProgress progress);

  // Returns for each model its part of the ranks of the last decision to scan.
  // A part is ascending and may be empty.
  const std::vector<std::vector<uint32_t>>& GetModelRanks() const {
    return model_ranks_;
  }

 private:
  // Per model. Each has only `is_scanned` and `query_type`.
  std::vector<ProbeProgress> model_progress_;
  std::vector<std::vector<uint32_t>> model_ranks_;
};

}  // namespace sivf
