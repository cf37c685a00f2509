#pragma once

#include <memory>

#include "base/status.h"
#include "base/task.h"
#include "routing/routing_model.h"

namespace sivf {

// Provides this node's verified copies of routing models. Use it on the loop.
class ModelSource {
 public:
  virtual ~ModelSource() = default;

  // Yields a model that a retained manifest of the collection names, without
  // suspending if it is loaded.
  virtual Task<absl::StatusOr<std::shared_ptr<const RoutingModel>>> GetModel(
      CollectionId collection_id, Fingerprint fingerprint,
      MonotonicTime deadline) = 0;
};

}  // namespace sivf
