#pragma once

#include "base/event_loop.h"
#include "base/executor.h"
#include "base/file_system.h"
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
};

}  // namespace sivf
