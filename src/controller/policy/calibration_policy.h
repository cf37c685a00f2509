// Decides when to calibrate and judges measured recall. Performs no I/O.

#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/types.h"
#include "controller/policy/compaction_policy.h"
#include "sivf/manifest.pb.h"

namespace sivf {

// The k at which recall is measured.
inline constexpr size_t kRecallDepth = 50;

// Returns a calibration that names the rows and models of the manifest's
// segments, with `probe_count`. Adds `recall_deficit` to that of these models.
proto::Calibration MakeCalibration(const proto::Manifest& manifest,
                                   uint32_t probe_count,
                                   double recall_deficit = 0);

// Returns the segments that were published after the calibration began.
Segments GetUncalibratedSegments(const proto::Manifest& manifest);

// Returns whether, since the calibration, the segments have changed their
// models, lost or rewritten notably many rows, or received `added_share` times
// the rows they had.
bool NeedsCalibration(const proto::Manifest& manifest, double added_share);

// Returns whether enough rows were added to lower the mean recall, since both
// the calibration and the manifest that had `checked_added_row_count`.
bool NeedsDriftCheck(const proto::Manifest& manifest,
                     uint64_t checked_added_row_count);

// Returns how many stored rows a calibration uses as queries.
uint64_t ChooseCalibrationQueryCount(const proto::Manifest& manifest,
                                     size_t worker_count);

// Returns a generous probe count for a commit that starts to use a model of
// `list_count` lists, valid until the next measurement.
proto::Calibration MakeProvisionalCalibration(const proto::Manifest& manifest,
                                              uint32_t list_count);

// Compares the first kRecallDepth IDs of `result` with those of `truth`, or
// fewer if either is shorter. Returns nullopt if either is empty.
std::optional<double> ComputeRecall(std::span<const RowId> result,
                                    std::span<const RowId> truth);

// Returns whether a sample of `row_count` stored rows shows with high
// confidence that unseen queries reach a mean recall of 0.95. `recalls` are
// those of its first queries. Returns nullopt if the `remaining_query_count`
// others could change the outcome.
std::optional<bool> JudgeRecalls(std::span<const double> recalls,
                                 size_t remaining_query_count,
                                 uint64_t row_count);

// Returns the rows added since the calibration times the recall that they lack,
// given the `recalls` of a sample of the uncalibrated segments. Returns 0 if
// sampling error can explain the shortfall.
double ComputeRecallDeficit(const proto::Manifest& manifest,
                            std::span<const double> recalls);

// Finds the smallest sufficient probe count in [1, `max_probe_count`] to within
// 1/32, by doubling and then bisection. Assumes that the maximum is sufficient.
class ProbeCountSearch {
 public:
  explicit ProbeCountSearch(uint32_t max_probe_count)
      : sufficient_(max_probe_count) {}

  bool IsFinished() const;

  // Returns the next count to measure. Requires !IsFinished().
  uint32_t GetCandidate() const;

  // Records the outcome for GetCandidate().
  void RecordOutcome(bool is_sufficient);

  uint32_t GetResult() const { return sufficient_; }

 private:
  uint32_t insufficient_ = 0;
  uint32_t sufficient_;
};

}  // namespace sivf
