#include "cluster/local_etcd_monitor.h"

#include <algorithm>
#include <boost/asio/ip/udp.hpp>
#include <utility>

#include "base/async.h"
#include "rpc/host_resolver.h"

namespace sivf {
namespace {

namespace ip = boost::asio::ip;

constexpr Duration kReadTimeout = 2s;
constexpr Duration kHealthyPollInterval = 250ms;
constexpr Duration kUnhealthyPollInterval = 50ms;
// From the HTTP port to etcd's client port, by default and in scripts/deploy.
constexpr int kEtcdPortOffset = 2;

// The name of a dead host may time out, which must not delay a node for long.
constexpr Duration kResolutionTimeout = 2s;

// A socket binds only to an address of this machine.
Task<bool> IsLocalUrl(AsioEventLoop& loop, std::string url) {
  const absl::StatusOr<ParsedEndpoint> endpoint = ParseEndpoint(url, {});
  if (!endpoint.ok()) co_return false;
  const absl::StatusOr<IpAddresses> addresses = co_await ResolveHost(
      loop, endpoint->address.host, loop.GetTime() + kResolutionTimeout);
  co_return addresses.ok() &&
      std::ranges::any_of(*addresses, [&](const ip::address& address) {
        const ip::udp::endpoint local_endpoint(address, 0);
        ip::udp::socket socket(loop.GetIoContext());
        boost::system::error_code error;
        return !socket.open(local_endpoint.protocol(), error) &&
               !socket.bind(local_endpoint, error);
      });
}

}  // namespace

std::vector<std::string> FindLocalEtcdUrls(
    const std::vector<std::string>& etcd_urls,
    const NetworkAddress& http_address) {
  const auto select_urls = [&](const auto& predicate) {
    std::vector<std::string> urls;
    for (const std::string& url : etcd_urls) {
      const absl::StatusOr<ParsedEndpoint> endpoint = ParseEndpoint(url, {});
      if (endpoint.ok() && predicate(endpoint->address)) urls.push_back(url);
    }
    return urls;
  };
  std::vector<std::string> urls = select_urls([&](const auto& address) {
    return address.host == http_address.host &&
           address.port == http_address.port + kEtcdPortOffset;
  });
  if (!urls.empty()) return urls;
  urls = select_urls(
      [&](const auto& address) { return address.host == http_address.host; });
  if (!urls.empty()) return urls;
  AsioEventLoop loop;
  std::vector<Task<bool>> checks;
  for (const std::string& url : etcd_urls)
    checks.push_back(IsLocalUrl(loop, url));
  const auto are_local = loop.RunTask(WaitForAll(loop, std::move(checks)));
  for (size_t i = 0; i < etcd_urls.size(); ++i) {
    if (are_local[i]) urls.push_back(etcd_urls[i]);
  }
  return urls;
}

absl::StatusOr<std::unique_ptr<LocalEtcdMonitor>> LocalEtcdMonitor::Start(
    AsioEventLoop& loop, const ClusterEndpoints& endpoints,
    const std::vector<std::string>& local_urls) {
  SIVF_ASSIGN_OR_RETURN(EtcdGateway all_members,
                        EtcdGateway::Create(loop, endpoints));
  std::unique_ptr<LocalEtcdMonitor> monitor(
      new LocalEtcdMonitor(loop, std::move(all_members)));
  const auto add_members =
      [&](const std::vector<std::string>& urls,
          std::vector<LocalMember>& members) -> absl::Status {
    for (const std::string& url : urls) {
      SIVF_ASSIGN_OR_RETURN(
          EtcdGateway gateway,
          EtcdGateway::Create(loop, {{url}, endpoints.credentials}));
      members.push_back({url, std::move(gateway)});
    }
    return absl::OkStatus();
  };
  SIVF_RETURN_IF_ERROR(add_members(local_urls, monitor->local_members_));
  SIVF_RETURN_IF_ERROR(add_members(endpoints.urls, monitor->listed_members_));
  for (LocalMember& member : monitor->local_members_) {
    Spawn(loop, monitor->MonitorMember(member));
  }
  return monitor;
}

absl::Status LocalEtcdMonitor::CheckMembers() const {
  const auto member =
      std::ranges::find(local_members_, false, &LocalMember::is_voter);
  if (member == local_members_.end()) return absl::OkStatus();
  return absl::UnavailableError(absl::StrFormat(
      "this machine's etcd member at %s is not a caught-up voter; start "
      "`sivf etcd`, or see its log",
      member->url));
}

Task<std::vector<std::string>> LocalEtcdMonitor::ListFailedUrls() {
  std::vector<Task<bool>> reads;
  reads.reserve(listed_members_.size());
  for (LocalMember& member : listed_members_) {
    reads.push_back(IsServing(member.gateway));
  }
  const auto are_serving = co_await WaitForAll(loop_, std::move(reads));
  std::vector<std::string> urls;
  for (size_t i = 0; i < listed_members_.size(); ++i) {
    if (!are_serving[i]) urls.push_back(listed_members_[i].url);
  }
  co_return urls;
}

Task<absl::Status> LocalEtcdMonitor::CheckAllMembers() {
  const std::vector<std::string> failed_urls = co_await ListFailedUrls();
  if (failed_urls.empty()) co_return absl::OkStatus();
  co_return absl::UnavailableError(absl::StrFormat(
      "the etcd member at %s is not a caught-up voter, and may be this "
      "machine's; start it, or give this node --local-etcd-endpoint with "
      "its own member or 'none'",
      failed_urls.front()));
}

Task<absl::Status> LocalEtcdMonitor::CheckSpareVoter() {
  const std::vector<std::string> failed_urls = co_await ListFailedUrls();
  if (failed_urls.empty()) co_return absl::OkStatus();
  const boost::json::value request = boost::json::object();
  const auto response = co_await all_members_.Call(
      "/v3/cluster/member/list", request, loop_.GetTime() + kReadTimeout);
  size_t serving_count = listed_members_.size() - failed_urls.size();
  size_t voter_count = listed_members_.size();
  if (response.ok()) {
    serving_count = voter_count = 0;
    for (const auto& member : GetJsonArray(response->body, "/members")) {
      if (GetJsonBool(member, "/isLearner")) continue;
      ++voter_count;
      // A voter at an unlisted address, as after a move, is presumed to serve.
      const auto has_not_failed = [&](const boost::json::value& url) {
        return std::ranges::count(failed_urls, GetJsonString(url, "")) == 0;
      };
      if (std::ranges::any_of(GetJsonArray(member, "/clientURLs"),
                              has_not_failed)) {
        ++serving_count;
      }
    }
  }
  if (serving_count > (voter_count / 2) + 1) co_return absl::OkStatus();
  co_return absl::UnavailableError(absl::StrFormat(
      "the etcd member at %s is not a caught-up voter, so etcd would lose its "
      "quorum with another member; start or replace it, or correct "
      "--etcd-endpoints",
      failed_urls.front()));
}

Task<bool> LocalEtcdMonitor::IsServing(EtcdGateway& gateway) {
  const boost::json::value read = MakeQuorumRead();
  co_return (co_await gateway.Call("/v3/kv/range", read,
                                   loop_.GetTime() + kReadTimeout))
      .ok();
}

Task<> LocalEtcdMonitor::MonitorMember(LocalMember& member) {
  while (true) {
    if (co_await IsServing(member.gateway)) {
      member.is_voter = true;
      // Otherwise the failure of one member would make every node unready.
      if (local_members_.size() > 1) co_return;
    } else if (member.is_voter && co_await IsServing(all_members_)) {
      // The first read may have failed in an election or an outage.
      member.is_voter = co_await IsServing(member.gateway);
    }
    co_await SleepFor(
        loop_, member.is_voter ? kHealthyPollInterval : kUnhealthyPollInterval);
  }
}

}  // namespace sivf
