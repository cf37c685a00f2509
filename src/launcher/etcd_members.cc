#include "launcher/etcd_members.h"

#include <chrono>
#include <utility>

#include "absl/strings/str_join.h"
#include "cluster/etcd_gateway.h"

namespace sivf {
namespace {

namespace json = boost::json;

constexpr Duration kCallTimeout = 2s;
// The ratio that etcd's documentation recommends.
constexpr int kHeartbeatsPerElectionTimeout = 10;

constexpr std::array kCommonFlags = {
    "--pre-vote",
    // The check refuses membership changes for 5 s after any member starts.
    "--strict-reconfig-check=false",
    // These bound the disk space.
    "--auto-compaction-mode=revision", "--auto-compaction-retention=1000",
    "--snapshot-count=10000", "--max-snapshots=2", "--max-wals=2",
    "--logger=zap", "--log-level=warn"};

absl::StatusOr<json::value> CallMembers(const EtcdMembers& members,
                                        const EtcdMemberIndexes& indexes,
                                        std::string target,
                                        const json::value& request) {
  ClusterEndpoints endpoints{.credentials = {members.front().client_tls}};
  for (const size_t index : indexes) {
    endpoints.urls.push_back(members[index].GetClientUrl());
  }
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(EtcdGateway gateway,
                        EtcdGateway::Create(loop, endpoints));
  SIVF_ASSIGN_OR_RETURN(
      EtcdGateway::Response response,
      loop.RunTask(gateway.Call(std::move(target), request,
                                loop.GetTime() + kCallTimeout)));
  return std::move(response.body);
}

const json::value* FindMember(const json::value& configuration,
                              const EtcdMember& member) {
  for (const json::value& entry : GetJsonArray(configuration, "/members")) {
    if (GetJsonString(entry, "/peerURLs/0") == member.GetPeerUrl()) {
      return &entry;
    }
  }
  return nullptr;
}

void AppendTlsFlags(const TlsFiles& files,
                    std::vector<std::string>& arguments) {
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.insert(arguments.end(),
                     {prefix + "cert-file=" + files.certificate.string(),
                      prefix + "key-file=" + files.private_key.string(),
                      prefix + "trusted-ca-file=" + files.ca.string(),
                      prefix + "client-cert-auth"});
  }
  // The authority's signature admits a peer, as it does between nodes. Matching
  // its source address too would fail behind NAT and without reverse DNS.
  arguments.emplace_back("--experimental-peer-skip-client-san-verification");
}

}  // namespace

NetworkAddress EtcdMember::GetAddress(uint16_t offset) const {
  return {client_address.host,
          static_cast<uint16_t>(client_address.port + offset)};
}

std::string EtcdMember::GetClientUrl() const {
  return FormatEndpoint(client_address.ToString(), client_tls.IsEnabled());
}

std::string EtcdMember::GetPeerUrl() const {
  return FormatEndpoint(GetAddress(1).ToString(), client_tls.IsEnabled());
}

std::vector<std::string> BuildEtcdArguments(
    const EtcdMembers& members, size_t index, const EtcdProcessOptions& options,
    EtcdStartMode mode, const EtcdMemberIndexes& configuration) {
  const EtcdMember& member = members[index];
  const EtcdMember listener = {
      member.name,
      {options.listen_host, member.client_address.port},
      member.client_tls};
  const int64_t election_timeout_ms = options.election_timeout / 1ms;
  const auto format_peer = [&](std::string* text, size_t peer) {
    *text += members[peer].name + "=" + members[peer].GetPeerUrl();
  };
  std::vector<std::string> arguments = {
      options.executable,
      "--name=" + member.name,
      "--data-dir=" + options.data_directory.string(),
      "--listen-client-urls=" + listener.GetClientUrl(),
      "--advertise-client-urls=" + member.GetClientUrl(),
      "--listen-peer-urls=" + listener.GetPeerUrl(),
      "--initial-advertise-peer-urls=" + member.GetPeerUrl(),
      "--initial-cluster=" + absl::StrJoin(configuration, ",", format_peer),
      absl::StrFormat("--election-timeout=%d", election_timeout_ms),
      absl::StrFormat("--heartbeat-interval=%d",
                      election_timeout_ms / kHeartbeatsPerElectionTimeout)};
  arguments.insert(arguments.end(), kCommonFlags.begin(), kCommonFlags.end());
  if (options.security.HasCredentials()) {
    AppendTlsFlags(options.security.GetTlsFiles(), arguments);
  }
  if (mode == EtcdStartMode::kJoin) {
    arguments.emplace_back("--initial-cluster-state=existing");
  } else if (mode == EtcdStartMode::kForceNewCluster) {
    arguments.emplace_back("--force-new-cluster");
  }
  return arguments;
}

absl::Status RemoveEtcdData(const Path& data_directory) {
  return GetPosixFileSystem().RemovePath(data_directory / "member");
}

bool HasEtcdQuorum(const EtcdMembers& members,
                   const EtcdMemberIndexes& indexes) {
  const json::object read = {{"key", "AA=="}};  // Any key does.
  return CallMembers(members, indexes, "/v3/kv/range", read).ok();
}

absl::StatusOr<EtcdMemberIndexes> AssignNewEtcdIdentity(
    const EtcdMembers& members, size_t index) {
  const auto call_others = [&](const std::string& verb,
                               const json::object& request) {
    return CallMembers(members, ListOtherEtcdMembers(index),
                       "/v3/cluster/member/" + verb, request);
  };
  SIVF_ASSIGN_OR_RETURN(const json::value old_configuration,
                        call_others("list", {}));
  if (const json::value* old = FindMember(old_configuration, members[index])) {
    SIVF_RETURN_IF_ERROR(
        call_others("remove", {{"ID", GetJsonString(*old, "/ID")}}).status());
  }
  const json::array peer_urls(1, json::string(members[index].GetPeerUrl()));
  SIVF_ASSIGN_OR_RETURN(const json::value new_configuration,
                        call_others("add", {{"peerURLs", peer_urls}}));
  EtcdMemberIndexes indexes;
  for (size_t other = 0; other < kEtcdMemberCount; ++other) {
    if (FindMember(new_configuration, members[other]) != nullptr) {
      indexes.push_back(other);
    }
  }
  return indexes;
}

EtcdMemberIndexes ListOtherEtcdMembers(size_t index) {
  return {(index + 1) % kEtcdMemberCount, (index + 2) % kEtcdMemberCount};
}

}  // namespace sivf
