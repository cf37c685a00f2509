#pragma once

#include "controller/term.h"

namespace sivf {

// Keeps a collection's default nprobe at the smallest count that gives unseen
// queries a recall@50 of 0.95. See journal/calibration.md.
class Calibrator {
 public:
  // Calibrates if NeedsCalibration with `added_share`, or if queries like the
  // recently added rows miss that recall. Must not run concurrently with a job,
  // since jobs change the models.
  Task<absl::Status> UpdateCalibration(const Scope& scope, double added_share);

 private:
  // The manifest's `added_row_count` at this controller's last drift check.
  uint64_t checked_added_row_count_ = 0;
};

}  // namespace sivf
