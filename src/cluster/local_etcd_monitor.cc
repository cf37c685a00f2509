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
      new LocalEtcdMonitor(loop, endpoints, std::move(all_members)));
  for (const std::string& url : local_urls) {
    SIVF_ASSIGN_OR_RETURN(
        EtcdGateway gateway,
        EtcdGateway::Create(loop, {{url}, endpoints.credentials}));
    monitor->local_members_.push_back({url, std::move(gateway)});
  }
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

Task<LocalEtcdMonitor::ReadResults> LocalEtcdMonitor::ReadFromMembers(
    std::vector<std::string> urls) {
  std::vector<Task<std::optional<ReadResponse>>> reads;
  reads.reserve(urls.size());
  for (const std::string& url : urls) reads.push_back(ReadFromMember(url));
  auto responses = co_await WaitForAll(loop_, std::move(reads));
  int64_t max_revision = 0;
  for (const auto& response : responses) {
    if (response) max_revision = std::max(max_revision, response->revision);
  }
  ReadResults results;
  for (size_t i = 0; i < urls.size(); ++i) {
    std::optional<ReadResponse>& response = responses[i];
    if (response && response->revision < max_revision) {
      response = co_await ReadFromMember(urls[i]);
    }
    if (response && response->revision >= max_revision) {
      results.serving_ids.insert(response->member_id);
    } else {
      results.failed_urls.push_back(urls[i]);
    }
  }
  co_return results;
}

Task<std::optional<LocalEtcdMonitor::ReadResponse>>
LocalEtcdMonitor::ReadFromMember(std::string url) {
  if (!gateways_by_url_.contains(url)) {
    absl::StatusOr<EtcdGateway> gateway =
        EtcdGateway::Create(loop_, {{url}, endpoints_.credentials});
    if (!gateway.ok()) co_return std::nullopt;
    gateways_by_url_.emplace(url, *std::move(gateway));
  }
  const boost::json::value read = MakeQuorumRead();
  const auto response = co_await gateways_by_url_.at(url).Call(
      "/v3/kv/range", read, loop_.GetTime() + kReadTimeout);
  if (!response.ok()) co_return std::nullopt;
  co_return ReadResponse{
      std::string(GetJsonString(response->body, "/header/member_id")),
      GetJsonInteger(response->body, "/header/revision")};
}

Task<absl::Status> LocalEtcdMonitor::CheckAllMembers() {
  const std::vector<std::string> failed_urls =
      (co_await ReadFromMembers(endpoints_.urls)).failed_urls;
  if (failed_urls.empty()) co_return absl::OkStatus();
  co_return absl::UnavailableError(absl::StrFormat(
      "the etcd member at %s is not a caught-up voter, and may be this "
      "machine's; start it, or give this node --local-etcd-endpoint with "
      "its own member or 'none'",
      failed_urls.front()));
}

Task<absl::Status> LocalEtcdMonitor::CheckSpareVoter() {
  ReadResults listed = co_await ReadFromMembers(endpoints_.urls);
  const std::vector<std::string>& failed_urls = listed.failed_urls;
  if (failed_urls.empty()) co_return absl::OkStatus();
  const boost::json::value request = boost::json::object();
  const auto response = co_await all_members_.Call(
      "/v3/cluster/member/list", request, loop_.GetTime() + kReadTimeout);
  size_t serving_count = listed.serving_ids.size();
  size_t voter_count = endpoints_.urls.size();
  if (response.ok()) {
    std::vector<std::string> voter_ids;
    // Of voters that have moved, or whose listed URL is spelled differently.
    std::vector<std::string> unlisted_urls;
    for (const auto& member : GetJsonArray(response->body, "/members")) {
      if (GetJsonBool(member, "/isLearner")) continue;
      voter_ids.emplace_back(GetJsonString(member, "/ID"));
      if (listed.serving_ids.contains(voter_ids.back())) continue;
      for (const auto& url : GetJsonArray(member, "/clientURLs")) {
        if (std::ranges::count(failed_urls, GetJsonString(url, "")) == 0) {
          unlisted_urls.emplace_back(GetJsonString(url, ""));
        }
      }
    }
    ReadResults unlisted = co_await ReadFromMembers(std::move(unlisted_urls));
    listed.serving_ids.merge(unlisted.serving_ids);
    voter_count = voter_ids.size();
    serving_count = std::ranges::count_if(voter_ids, [&](const auto& id) {
      return listed.serving_ids.contains(id);
    });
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
