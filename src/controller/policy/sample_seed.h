#pragma once

#include <cstdint>

#include "sivf/manifest.pb.h"

namespace sivf {

// Returns the seed of a training or of a calibration's sample. It depends only
// on the current model and the number of rows in the segments, so equal imports
// yield equal models and effort levels, and a retraining draws a new sample.
// See journal/reproducible-training.md.
uint64_t DeriveSampleSeed(const proto::Manifest& manifest);

}  // namespace sivf
