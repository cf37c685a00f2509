#pragma once

#include <cstdint>

#include "controller/term.h"

namespace sivf {

// Trains a new model and rebuilds all segments with it, in steps. The first
// step makes the model current, so a later attempt continues with it. A
// `list_count` of 0 selects the collection's.
Task<absl::Status> TrainCollection(const Scope& job, uint32_t list_count);

// Makes `model` current, without shards, and rewrites the segments of all other
// models, in steps. Does not publish the job.
Task<absl::Status> ReplaceModels(const Scope& job,
                                 const proto::ModelInfo& model);

}  // namespace sivf
