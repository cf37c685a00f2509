#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "cluster/etcd_gateway.h"
#include "rpc/network_address.h"

namespace sivf {

// Returns the URLs in `etcd_urls` whose host is this machine: it equals that of
// the node's advertised `http_address`, or resolves to an address of a local
// interface. Among several, returns only the one whose port follows the node's
// two, if that exists, since the hosts of a deployment may share one address.
// Blocks for up to 2 s while it resolves names.
std::vector<std::string> FindLocalEtcdUrls(
    const std::vector<std::string>& etcd_urls,
    const NetworkAddress& http_address);

// Tells whether the members of etcd on this machine count in its quorum, so
// that another machine may be taken down. Use it on the loop, which it must
// outlive.
class LocalEtcdMonitor {
 public:
  // `local_urls` may be empty.
  static absl::StatusOr<std::unique_ptr<LocalEtcdMonitor>> Start(
      AsioEventLoop& loop, const ClusterEndpoints& endpoints,
      const std::vector<std::string>& local_urls);

  // Returns Unavailable until each local member has answered a linearizable
  // read, which only a caught-up voter does, and later while it fails to
  // although another member answers. An outage of all of etcd changes nothing,
  // because the nodes keep serving through it.
  absl::Status CheckMembers() const;

  // Yields Unavailable unless every member answers a linearizable read now. It
  // is for a node that cannot tell which member shares its machine.
  Task<absl::Status> CheckAllMembers();

  // Yields Unavailable if a member is missing, so that etcd would lose its
  // quorum with one more. A deliberately smaller etcd, all of whose endpoints
  // serve, passes.
  Task<absl::Status> CheckSpareVoter();

 private:
  struct LocalMember {
    std::string url;
    EtcdGateway gateway;
    bool is_voter = false;
  };

  struct ReadResults {
    std::set<std::string> serving_ids;  // Of the members that responded.
    std::vector<std::string> failed_urls;
  };

  LocalEtcdMonitor(AsioEventLoop& loop, ClusterEndpoints endpoints,
                   EtcdGateway all_members)
      : loop_(loop),
        endpoints_(std::move(endpoints)),
        all_members_(std::move(all_members)) {}

  struct ReadResponse {
    std::string member_id;
    int64_t revision = 0;
  };

  // Sends a linearizable read to each of `urls`. A member fails if it stays
  // below a revision that another has returned, since it skips writes.
  Task<ReadResults> ReadFromMembers(std::vector<std::string> urls);
  Task<std::optional<ReadResponse>> ReadFromMember(std::string url);
  Task<bool> IsServing(EtcdGateway& gateway);
  Task<> MonitorMember(LocalMember& member);

  AsioEventLoop& loop_;
  const ClusterEndpoints endpoints_;
  EtcdGateway all_members_;
  std::vector<LocalMember> local_members_;
  // Never erased, since a gateway must outlive its calls.
  std::map<std::string, EtcdGateway> gateways_by_url_;
};

}  // namespace sivf
