#pragma once

#include <cstddef>
#include <span>

#include "base/executor.h"
#include "fitting/examples.h"
#include "probing/hit_network.h"

namespace sivf {

// Returns the cross-entropy of the example's hit shares and class, in nats, and
// adds its gradient to `gradient`.
double AddGradient(const HitNetwork& network, const TrainingExample& example,
                   HitNetwork& gradient);

// Minimizes that loss with Adam. The result does not depend on the threads.
HitNetwork FitHitNetwork(std::span<const TrainingExample> examples,
                         size_t step_count, Executor& executor);

}  // namespace sivf
