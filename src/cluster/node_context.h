#pragma once

#include <cstdint>
#include <functional>

#include "base/event_loop.h"
#include "base/executor.h"
#include "base/file_system.h"
#include "base/status.h"
#include "base/types.h"
#include "cluster/key_value_store.h"
#include "rpc/rpc.h"
#include "rpc/transport.h"

namespace sivf {

// Everything through which a node's components reach the outside. They use no
// other clock, thread, socket or file, and act in no order that depends on
// addresses or hash seeds, so a whole cluster runs in a seeded simulation.
//
// Components live as long as the loop runs: a node stops only by crashing.
struct NodeContext {
  Rpc GetRpc() const { return {loop, transport}; }

  NodeId node_id;
  Path data_directory;
  EventLoop& loop;
  Transport& transport;
  KeyValueStore& store;
  FileSystem& file_system;
  Executor& query_executor;       // Computation that a query waits for.
  Executor& background_executor;  // Long computation, at low priority.
  Executor& disk_executor;        // Blocking file system calls.
  // Two processes with the same value never run at the same time.
  uint64_t instance_id = 0;
  // Ends this process because another one has its node ID, and reports why. In
  // a simulation, it returns first.
  std::function<void(const absl::Status&)> stop_process;
};

}  // namespace sivf
