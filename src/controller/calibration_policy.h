// Decides when to calibrate and judges measured recall. Performs no I/O.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/types.h"
#include "sivf/manifest.pb.h"

namespace sivf {

// The k at which recall is measured.
inline constexpr size_t kRecallDepth = 50;

// Returns a calibration that names the rows and models of the manifest's
// segments, with `probe_count`.
proto::Calibration MakeCalibration(const proto::Manifest& manifest,
                                   uint32_t probe_count);

// Returns whether, since the calibration, the segments have changed their
// models, lost notably many rows, or received `added_share` times the rows they
// had.
bool NeedsCalibration(const proto::Manifest& manifest, double added_share);

// Returns a generous probe count for a commit that starts to use a model of
// `list_count` lists, valid until the next measurement.
proto::Calibration MakeProvisionalCalibration(const proto::Manifest& manifest,
                                              uint32_t list_count);

// Compares the first kRecallDepth IDs of each result with those of its truth,
// or fewer if either is shorter. Returns one recall per query that has any.
std::vector<double> ComputeRecalls(std::span<const std::vector<RowId>> results,
                                   std::span<const std::vector<RowId>> truths);

// Returns whether the per-query `recalls` show with high confidence that unseen
// queries reach a mean recall of 0.95. The queries are among `row_count` stored
// rows.
bool IsRecallSufficient(std::span<const double> recalls, uint64_t row_count);

// Finds the smallest sufficient probe count in [1, `max_probe_count`] to within
// 1/16, by doubling and then bisection. Assumes that the maximum is sufficient.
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
