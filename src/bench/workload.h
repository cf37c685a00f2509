#pragma once

#include <string>
#include <utility>

#include "base/event_loop.h"
#include "base/status.h"
#include "base/task.h"
#include "bench/messages.h"
#include "bench/write_history.h"
#include "client/balanced_client.h"
#include "datasets/synthetic_dataset.h"

namespace sivf {

// The protocol of the measured searches and writes. Other calls use HTTP.
enum class ClientProtocol : bool { kGrpc, kHttp };

// What all load threads share.
struct Workload {
  const SyntheticDataset& dataset;
  const RequestFactory& requests;
  WriteHistory& history;
};

// One thread's access to the cluster.
struct ClusterAccess {
  // Sends a request whose latency is not measured, and yields the body.
  Task<absl::StatusOr<std::string>> CallUntimed(HttpRequest request) const {
    return client.Call(std::move(request), loop.GetTime() + kExactSearchTimeout,
                       Hedging::kDisabled);
  }

  EventLoop& loop;
  BalancedClient& client;
};

}  // namespace sivf
