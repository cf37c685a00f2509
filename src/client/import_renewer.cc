#include "client/import_renewer.h"

#include <utility>

#include "client/cluster_client.h"

namespace sivf {
namespace {

constexpr Duration kRenewalTimeout = 15s;

}  // namespace

ImportRenewer::ImportRenewer(ClusterEndpoints endpoints,
                             const std::string& job_id, Duration interval)
    : endpoints_(std::move(endpoints)),
      renewal_path_(absl::StrFormat("/v1/jobs/%s/renew", job_id)),
      interval_(interval),
      renewal_time_(std::chrono::steady_clock::now()) {}

void ImportRenewer::RenewIfDue() {
  const std::scoped_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  if (now - renewal_time_ < interval_) return;
  renewal_time_ = now;
  CallCluster(endpoints_, {"POST", renewal_path_}, kRenewalTimeout)
      .IgnoreError();
}

}  // namespace sivf
