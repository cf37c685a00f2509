#pragma once

#include <string>
#include <thread>

#include "base/types.h"
#include "rpc/asio_event_loop.h"
#include "rpc/endpoint.h"

namespace sivf {

// Keeps an import or a backup from expiring while this object exists. It has
// its own thread, so no slow input or output delays a renewal. Errors are
// ignored, since the transfer reports one that persists.
class ImportRenewer {
 public:
  static constexpr Duration kDefaultInterval = 10s;

  ImportRenewer(const ClusterEndpoints& endpoints, const std::string& job_id,
                Duration interval = kDefaultInterval);

  // Abandons a pending request.
  ~ImportRenewer() { loop_.Stop(); }

 private:
  AsioEventLoop loop_;
  std::jthread thread_;
};

}  // namespace sivf
