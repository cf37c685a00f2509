#pragma once

#include <memory>

#include "base/status.h"
#include "cluster/cluster_directory.h"
#include "metadata/collection_registry.h"
#include "metadata/model_source.h"

namespace sivf {

// Keeps the files that each manifest assigns to this node, under
// <data directory>/files/<collection_id>, and serves reads and maintenance
// tasks on them. Every node runs one, since every node needs the models; only a
// node with the worker role is assigned segments. Use it on the event loop.
class Worker : public ModelSource {
 public:
  static std::unique_ptr<Worker> Start(const NodeContext& context,
                                       ClusterDirectory& directory,
                                       CollectionRegistry& registry);

  // Returns OK if the models and this node's segments in the latest manifest
  // are loaded, or else Unavailable with what is missing.
  virtual absl::Status CheckReadiness(CollectionId collection_id) const = 0;
};

}  // namespace sivf
