// Sets the first effort levels from searches for stored rows. See
// docs/recall.md.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"
#include "kernels/matrix.h"
#include "probing/level_trials.h"
#include "probing/list_pruning.h"

namespace sivf {

// A stored row is compared with this many nearest rows, to find its near
// duplicates.
inline constexpr uint32_t kDuplicateSearchK = 256;

// Up to this size, a calibration costs more than precise levels can save. So it
// measures fewer buckets with fewer queries, and central queries scan all
// lists.
inline constexpr uint64_t kMaxCoarseCalibrationRowCount = 10'000;

// Returns whether the trials of the next bucket stand for those of `bucket` in
// a collection of `row_count` rows. Those of the previous one cover its lower
// end.
bool SharesNextTrials(size_t bucket, uint64_t row_count);

struct RowExcess {
  RowId id = 0;
  // This row's distance less that of the query's own row. It can be negative
  // only under kDot.
  double excess = 0;
};

// Returns the `rows` that precede the last jump in their excess, which must
// ascend. An unseen query would have no such near duplicates.
std::vector<RowId> SelectNearDuplicates(std::span<const RowExcess> rows);

// Queries that are measured together.
struct CalibrationBatch {
  RowBatch queries;    // Has IDs only if they are stored rows.
  uint32_t max_k = 0;  // Replaces the first of kBucketKs that exceeds it.
  // The effect of a level depends on the target, so a snapshot with another one
  // aborts the batch.
  double target_recall = 0;
  uint32_t typical_probe_count = 0;    // 0 if no batch has measured it yet.
  std::optional<ListPruning> pruning;  // That of the trials of the levels.
  // Unless empty, the batch measures only the losses of these settings.
  std::vector<ListPruning> compared_prunings;
};

// By bucket, the trials of its greatest k.
struct CalibrationTrials {
  void Append(const CalibrationTrials& other);

  const std::vector<LevelTrial>& GetTypicalTrials() const {
    return unseen_items[FindBucket(kTypicalK)];
  }

  // Returns the means of `pruning_losses`, or none without a query.
  std::vector<double> ComputeMeanLosses() const;

  // A stored row stands for an unseen item if its near duplicates are held out,
  // and otherwise for a further view of a stored item.
  std::array<std::vector<LevelTrial>, kBucketKs.size()> unseen_items;
  std::array<std::vector<LevelTrial>, kBucketKs.size()> further_views;

  // Per query, the loss of each of CalibrationBatch::compared_prunings.
  std::vector<std::vector<double>> pruning_losses;
};

// Returns whether the central queries of `trials` need so many lists that a
// precise level is not worth further trials.
bool NeedsMostLists(const CalibrationTrials& trials, double target_recall);

// Returns for each bucket the least level at which unseen queries like those of
// `trials` reach `target_recall` with high confidence, in a collection of
// `row_count` rows. Without trials, that is kAllListsLevel. The buckets after
// the last measured one get further levels, as queries of `type` need.
std::vector<EffortLevel> FitBucketLevels(const CalibrationTrials& trials,
                                         double target_recall,
                                         uint64_t row_count,
                                         QueryType type = QueryType::kOrdinary);

}  // namespace sivf
