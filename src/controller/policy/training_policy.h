// Decides when to train and how many lists a model gets. Performs no I/O.

#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/types.h"
#include "probing/list_statistics.h"
#include "sivf/manifest.pb.h"

namespace sivf {

// Returns `requested_list_count` unless it is 0, or else the collection's
// setting unless that is 0, or else a default for `row_count` rows.
uint32_t ChooseListCount(const proto::CollectionSettings& settings,
                         uint32_t requested_list_count, uint64_t row_count);

// Returns whether a model has a user's centroids, which no automatic job may
// replace.
bool HasSuppliedCentroids(const proto::Manifest& manifest);

// Records how uneven the `lists` of the model with `fingerprint` are. Requires
// that `calibration` still has the `summary_fingerprint` of the previous lists.
void RecordListImbalance(const std::string& fingerprint,
                         std::span<const ListSummary> lists,
                         proto::Calibration& calibration);

// Returns the job that trains the collection's first model or replaces a model
// that it has outgrown or drifted from, if one is due and no job is running.
// `idle_duration` is the time since the last entry of the collection's log.
std::optional<proto::Job> PlanTrainingJob(const proto::Manifest& manifest,
                                          uint64_t tail_row_count,
                                          Duration idle_duration = {});

// Returns the running job with the lowest ID, or nullptr.
const proto::Job* FindNextJob(const proto::Manifest& manifest);

}  // namespace sivf
