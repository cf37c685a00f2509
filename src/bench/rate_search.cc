#include "bench/rate_search.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace sivf {
namespace {

// Below this rate a short trial has too few requests for a 99th percentile.
constexpr double kMinRate = 25;
constexpr double kResolution = 1.04;

// Exceeds kResolution by more than its rounding errors.
constexpr double kMinBisectedRatio = kResolution + 0.001;

using TrialFunction = absl::FunctionRef<bool(double, TrialKind)>;

// Returns the highest rate that passed a short trial, or else kMinRate.
double LocateLimit(double rate, TrialFunction run_trial) {
  double passed_rate = 0;
  double failed_rate = std::numeric_limits<double>::infinity();
  while (failed_rate > std::max(kMinRate, passed_rate * kResolution)) {
    // One stall of the machine fails a short trial. Repeating it is cheap,
    // because an overloaded trial ends early.
    bool has_passed = run_trial(rate, TrialKind::kShort);
    if (!has_passed) has_passed = run_trial(rate, TrialKind::kShort);
    (has_passed ? passed_rate : failed_rate) = rate;
    if (std::isinf(failed_rate)) {
      rate *= 2;
    } else if (passed_rate == 0) {
      rate = std::max(kMinRate, rate / 2);
    } else {
      rate = std::sqrt(passed_rate * failed_rate);
    }
  }
  return std::max(kMinRate, passed_rate);
}

}  // namespace

std::optional<double> FindSustainedRate(double initial_rate,
                                        TrialFunction run_trial) {
  double rate = LocateLimit(initial_rate, run_trial);
  double failed_rate = std::numeric_limits<double>::infinity();
  // A confirmation spans flushes and merges that a short trial may miss. Each
  // failed one lowers the rate by one more step than the previous failure did.
  for (int attempt = 1; !run_trial(rate, TrialKind::kConfirmation); ++attempt) {
    if (rate <= kMinRate) return std::nullopt;
    failed_rate = rate;
    rate = std::max(kMinRate, rate / std::pow(kResolution, attempt));
  }
  // The last step may have been large, or the short trials may have failed
  // during maintenance.
  for (int attempt = 1; failed_rate > rate * kMinBisectedRatio; ++attempt) {
    const double next_rate = std::isinf(failed_rate)
                                 ? rate * std::pow(kResolution, attempt)
                                 : std::sqrt(rate * failed_rate);
    (run_trial(next_rate, TrialKind::kConfirmation) ? rate : failed_rate) =
        next_rate;
  }
  return rate;
}

}  // namespace sivf
