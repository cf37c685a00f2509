#pragma once

#include "controller/policy/extra_copy_policy.h"
#include "controller/term.h"

namespace sivf {

// The activity that polls the workers' loads, and adds and removes copies of
// shards as ExtraCopyPolicy decides.
class ExtraCopyBalancer {
 public:
  Task<absl::Status> operator()(Term& term);

 private:
  ExtraCopyPolicy policy_;
  MonotonicTime next_poll_time_;
};

}  // namespace sivf
