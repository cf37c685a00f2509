// The results of a benchmark, as text and as JSON.

#pragma once

#include <string>
#include <vector>

#include "bench/exact_comparison.h"
#include "bench/ground_truth.h"
#include "bench/load_generator.h"
#include "bench/measurements.h"

namespace sivf {

inline constexpr double kMinRecall = 0.95;

struct MixResult {
  // Returns the lower of the two recalls, ignoring one without queries.
  double GetRecall() const;

  // Returns the answer rate of the last trial, or 0 if it missed the latency
  // limit, or if the mix missed the recall or had a wrong answer.
  double GetSustainedRate() const;

  std::vector<TrialResult> trials;  // The last is the reported one.
  // The following cover all trials and the comparison with exact search.
  RecallCount truth_recall;
  ExactComparison comparison;
  WrongAnswers wrong_answers;
};

// Returns one line, without a line end.
std::string FormatTrial(const TrialResult& trial);

// Both require at least one result, each with a trial. The text ends with the
// line "sustained_qps=N recall=R p99_ms=T", for the mix with the lowest rate.
std::string FormatReportAsText(const std::vector<MixResult>& results);
std::string FormatReportAsJson(const std::vector<MixResult>& results);

}  // namespace sivf
