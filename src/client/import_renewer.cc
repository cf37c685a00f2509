#include "client/import_renewer.h"

#include "base/async.h"
#include "client/cluster_client.h"

namespace sivf {
namespace {

constexpr Duration kRenewalTimeout = 30s;
constexpr CallOptions kRenewalOptions = {.attempt_timeout = 6s};

Task<absl::Status> RenewPeriodically(AsioEventLoop& loop,
                                     ClusterEndpoints endpoints,
                                     HttpRequest request, Duration interval) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto client,
                           ClusterClient::Create(loop, endpoints));
  while (true) {
    co_await SleepFor(loop, interval);
    (co_await client->Call(request, loop.GetTime() + kRenewalTimeout,
                           kRenewalOptions))
        .IgnoreError();
  }
}

}  // namespace

ImportRenewer::ImportRenewer(const ClusterEndpoints& endpoints,
                             const std::string& job_id, Duration interval) {
  const HttpRequest request{"POST",
                            absl::StrFormat("/v1/jobs/%s/renew", job_id)};
  Spawn(loop_, RenewPeriodically(loop_, endpoints, request, interval),
        [](const absl::Status& /*status*/) {});
  thread_ = std::jthread([this] { loop_.Run(); });
}

}  // namespace sivf
