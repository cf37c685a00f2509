#pragma once

#include <map>

#include "base/status.h"
#include "base/task.h"
#include "controller/policy/recall_policy.h"
#include "controller/term.h"
#include "metadata/collection_registry.h"

namespace sivf {

// While this node is the controller, collects the audits of all nodes
// and sends them the estimates, with one call per node for all collections. A
// new controller starts without samples. Use it on the event loop.
class RecallCollector {
 public:
  RecallCollector(ControllerContext& context,
                  const CollectionRegistry& registry);

  // Proposes the levels that the collection's policy has chosen, if any.
  Task<absl::Status> UpdateLevels(Term& term);

 private:
  Task<> RunPolls();
  Task<> PollNodes();

  ControllerContext& context_;
  const CollectionRegistry& registry_;
  std::map<CollectionId, RecallPolicy> policies_;
  double lent_thread_count_ = 0;  // See ExchangeRecallRequest.
};

}  // namespace sivf
