#pragma once

#include <string>
#include <vector>

#include "fitting/study_collection.h"
#include "probing/effort.h"

namespace sivf {

// The means over the searches of one kind.
struct CaseResult {
  std::string name;
  double miss_share = 0;
  double probe_count = 0;
  double round_count = 0;
  double deepened_share = 0;  // Of the searches that ranked more than once.
  // The scanned rows, divided by those of the constant nprobe of equal recall.
  double cost_ratio = 0;
};

struct Evaluation {
  EffortLevel calibrated_level = 0;
  std::vector<CaseResult> cases;
};

// Calibrates the probe rule for a target recall of 0.95, then runs it for each
// kind of query, for several k and for each kind of filter.
Evaluation EvaluateProbeRule(const StudyCollection& collection);

}  // namespace sivf
