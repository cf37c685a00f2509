#include "launcher/etcd_calls.h"

#include <utility>

#include "cluster/etcd_gateway.h"

namespace sivf {
namespace {

namespace json = boost::json;

absl::StatusOr<json::value> CallEtcd(const ClusterEndpoints& endpoints,
                                     std::string target,
                                     const json::value& request,
                                     Duration timeout) {
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(EtcdGateway gateway,
                        EtcdGateway::Create(loop, endpoints));
  SIVF_ASSIGN_OR_RETURN(EtcdGateway::Response response,
                        loop.RunTask(gateway.Call(std::move(target), request,
                                                  loop.GetTime() + timeout)));
  return std::move(response.body);
}

}  // namespace

absl::StatusOr<json::value> CallEtcdMember(const EtcdMember& member,
                                           std::string target,
                                           const json::value& request,
                                           Duration timeout) {
  return CallEtcd({{member.GetClientUrl()}, {member.client_tls}},
                  std::move(target), request, timeout);
}

bool HasEtcdQuorum(const EtcdMembers& members,
                   const EtcdMemberIndexes& indexes) {
  ClusterEndpoints endpoints{.credentials = {members.front().client_tls}};
  for (const size_t index : indexes) {
    endpoints.urls.push_back(members[index].GetClientUrl());
  }
  return CallEtcd(endpoints, "/v3/kv/range", MakeQuorumRead(), kEtcdCallTimeout)
      .ok();
}

bool IsEtcdServing(const EtcdMember& member, Duration timeout) {
  return CallEtcdMember(member, "/v3/kv/range", MakeQuorumRead(), timeout).ok();
}

}  // namespace sivf
