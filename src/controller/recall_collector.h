#pragma once

#include <map>
#include <optional>

#include "base/status.h"
#include "base/task.h"
#include "controller/policy/recall_policy.h"
#include "controller/term.h"
#include "metadata/collection_registry.h"

namespace sivf {

// While this node is the controller, collects the recall samples of all nodes
// and sends them the estimates, with one call per node for all collections. A
// new controller starts without samples. Use it on the event loop.
class RecallCollector {
 public:
  RecallCollector(ControllerContext& context,
                  const CollectionRegistry& registry);

  // Proposes the miss factor that the collection's policy has chosen, if any.
  Task<absl::Status> UpdateMissFactor(Term& term);

 private:
  struct CollectionRecall {
    RecallPolicy policy;
    // As of the last poll.
    std::optional<proto::RecallEstimate> estimate;
    std::optional<double> next_miss_factor;
  };

  Task<> RunPolls();
  Task<> PollNodes();
  void RecordSamples(const proto::ExchangeRecallResponse& response);

  ControllerContext& context_;
  const CollectionRegistry& registry_;
  std::map<CollectionId, CollectionRecall> collections_;
};

}  // namespace sivf
