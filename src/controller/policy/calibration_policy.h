// Decides when to calibrate. Performs no I/O.

#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "probing/effort.h"
#include "probing/list_pruning.h"
#include "sivf/manifest.pb.h"

namespace sivf {

inline constexpr uint64_t kMinCalibrationQueryCount = 512;
// Fewer trials of stored rows give no levels.
inline constexpr uint64_t kMinCalibrationTrialCount =
    kMinCalibrationQueryCount / 2;

// Returns the model whose segments have the most rows. Requires a segment.
const proto::ModelInfo& GetLargestModel(const proto::Manifest& manifest);

struct FittedLevels {
  // By bucket.
  std::vector<EffortLevel> stored_row_levels;
  std::vector<EffortLevel> central_levels;
  uint32_t typical_probe_count = 0;
  std::optional<ListPruning> pruning;  // That of the trials.
};

// Returns the manifest's calibration with `fitted`, for its present rows,
// models and target recall.
proto::Calibration MakeCalibration(const proto::Manifest& manifest,
                                   const FittedLevels& fitted);

// Returns whether, since the calibration, the target recall has changed, or the
// segments have changed their models, lost or rewritten notably many rows, or
// received `added_share` times the rows they had.
bool NeedsCalibration(const proto::Manifest& manifest, double added_share);

// Returns whether searches of `typical_probe_count` lists are so costly, and so
// near to a scan of all lists, that a precise level is not worth its trials.
// Requires a segment.
bool IsNearlyExhaustive(const proto::Manifest& manifest,
                        uint32_t typical_probe_count);

// Returns how many stored rows a calibration uses as queries.
uint64_t ChooseCalibrationQueryCount(const proto::Manifest& manifest,
                                     size_t worker_count);

// Returns the calibration of a commit that starts to use a model of
// `list_count` lists. It has upper estimates of the probe count and the levels,
// and still needs a measurement.
proto::Calibration MakeProvisionalCalibration(const proto::Manifest& manifest,
                                              uint32_t list_count);

// The same for the first step of a retraining into `model`, whose lists will
// have the encoded `list_summaries`. If the collection has one calibrated
// model, that keeps its calibration, and the new one inherits its rule.
proto::Calibration MakeRetrainingCalibration(const proto::Manifest& manifest,
                                             const proto::ModelInfo& model,
                                             std::string list_summaries);

}  // namespace sivf
