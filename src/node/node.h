#pragma once

#include <memory>

#include "cluster/cluster_directory.h"
#include "cluster/node_context.h"
#include "controller/controller.h"
#include "coordinator/coordinator.h"
#include "metadata/collection_registry.h"
#include "worker/worker.h"

namespace sivf {

struct NodeOptions {
  proto::NodeRegistration registration;
  LogOptions log;  // Except `scrub_period`, which is the worker's.
  CoordinatorOptions coordinator;
  WorkerOptions worker;
  ControllerOptions controller;
};

// All roles of one node, in a real process or in a simulation. `context` must
// outlive it. Use it on the event loop.
class Node {
 public:
  Node(const NodeContext& context, const NodeOptions& options);

  Service& GetService() { return coordinator_; }
  CollectionRegistry& GetRegistry() { return registry_; }
  Worker& GetWorker() { return *worker_; }

  // Gives up the controller's role and the log replicas' duties before an exit,
  // which must follow. Yields by `deadline`.
  Task<> HandOver(MonotonicTime deadline);

 private:
  const std::unique_ptr<ClusterDirectory> directory_;
  CollectionRegistry registry_;
  const std::unique_ptr<Worker> worker_;
  Coordinator coordinator_;
  const std::unique_ptr<Controller> controller_;
};

}  // namespace sivf
