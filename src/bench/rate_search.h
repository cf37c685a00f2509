#pragma once

#include <cstdint>
#include <optional>

#include "absl/functional/function_ref.h"

namespace sivf {

enum class TrialKind : uint8_t { kShort, kConfirmation };

// Returns the highest rate at which `run_trial` passes a confirmation, or
// nothing if no confirmation passes. Short trials first locate the limit to
// within 4%, starting from `initial_rate`. Confirmations then bracket it to the
// same resolution. None is repeated, or runs above one that failed. The last
// trial is a confirmation.
std::optional<double> FindSustainedRate(
    double initial_rate,
    absl::FunctionRef<bool(double rate, TrialKind kind)> run_trial);

}  // namespace sivf
