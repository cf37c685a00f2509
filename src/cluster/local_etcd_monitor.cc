#include "cluster/local_etcd_monitor.h"

#include <algorithm>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <utility>

#include "base/async.h"

namespace sivf {
namespace {

namespace ip = boost::asio::ip;

constexpr Duration kReadTimeout = 2s;
constexpr Duration kHealthyPollInterval = 250ms;
constexpr Duration kUnhealthyPollInterval = 50ms;
// From the HTTP port to etcd's client port, by default and in scripts/deploy.
constexpr int kEtcdPortOffset = 2;

// A socket binds only to an address of this machine.
bool IsLocalHost(const std::string& host) {
  boost::asio::io_context io_context;
  boost::system::error_code error;
  return std::ranges::any_of(
      ip::tcp::resolver(io_context).resolve(host, "0", error),
      [&](const auto& entry) {
        const ip::udp::endpoint endpoint(entry.endpoint().address(), 0);
        ip::udp::socket socket(io_context);
        return !socket.open(endpoint.protocol(), error) &&
               !socket.bind(endpoint, error);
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
  return select_urls(
      [](const auto& address) { return IsLocalHost(address.host); });
}

absl::StatusOr<std::unique_ptr<LocalEtcdMonitor>> LocalEtcdMonitor::Start(
    AsioEventLoop& loop, const ClusterEndpoints& endpoints,
    const std::vector<std::string>& local_urls) {
  SIVF_ASSIGN_OR_RETURN(EtcdGateway all_members,
                        EtcdGateway::Create(loop, endpoints));
  std::unique_ptr<LocalEtcdMonitor> monitor(
      new LocalEtcdMonitor(loop, std::move(all_members)));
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
