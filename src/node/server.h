#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/status.h"
#include "cluster/credentials.h"
#include "node/node.h"

namespace sivf {

struct ServerOptions {
  NodeOptions node;  // RunServer sets the addresses of its registration.
  Path data_directory;
  // The "host:port" addresses to listen on.
  std::string http_address;
  std::string rpc_address;
  // The host at which others reach this node. Empty selects those above.
  std::string advertised_host;
  std::vector<std::string> etcd_endpoints;
  // The member on this machine, or "none". Empty selects FindLocalEtcdUrls.
  std::string local_etcd_endpoint;
  SecurityOptions security;
  TlsFiles api_tls_files;   // If set, replaces the node's for the public API.
  size_t thread_count = 1;  // Of each pool that computes.
  // Sizes the buffers; see FitBudgetsToMemory. 0 selects the available memory.
  uint32_t memory_budget_mib = 0;
};

// Runs a node with real sockets, threads and files on the calling thread.
// Returns only if the node cannot start: a node has no shutdown procedure,
// since it must survive being killed at any point anyway.
absl::Status RunServer(ServerOptions options);

}  // namespace sivf
