#pragma once

#include <chrono>
#include <mutex>
#include <string>

#include "base/types.h"
#include "rpc/endpoint.h"

namespace sivf {

// Keeps an import job from expiring while its client checks the files.
// Thread-safe.
class ImportRenewer {
 public:
  // A job expires after an hour without a part.
  static constexpr Duration kDefaultInterval = 10min;

  ImportRenewer(ClusterEndpoints endpoints, const std::string& job_id,
                Duration interval = kDefaultInterval);

  // Blocks for one request if `interval` has passed since the previous one. The
  // upload reports an error that persists.
  void RenewIfDue();

 private:
  const ClusterEndpoints endpoints_;
  const std::string renewal_path_;
  const Duration interval_;
  std::mutex mutex_;
  std::chrono::steady_clock::time_point renewal_time_;
};

}  // namespace sivf
