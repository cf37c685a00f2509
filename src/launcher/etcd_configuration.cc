#include "launcher/etcd_configuration.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "absl/strings/escaping.h"
#include "cluster/etcd_gateway.h"
#include "launcher/etcd_calls.h"
#include "launcher/etcd_integrity.h"

namespace sivf {
namespace {

namespace json = boost::json;

absl::StatusOr<json::value> CallClusterApi(const EtcdMember& member,
                                           const std::string& verb,
                                           const json::object& request) {
  return CallEtcdMember(member, "/v3/cluster/member/" + verb, request);
}

json::array MakeUrlList(const std::string& url) {
  return json::array(1, json::string(url));
}

absl::StatusOr<EtcdConfiguration> ParseConfiguration(
    const EtcdMembers& members, const json::value& response) {
  EtcdConfiguration configuration;
  for (const json::value& message : GetJsonArray(response, "/members")) {
    ConfiguredEtcdMember& entry = configuration.emplace_back();
    entry.id = GetJsonString(message, "/ID");
    entry.name = GetJsonString(message, "/name");
    entry.peer_url = GetJsonString(message, "/peerURLs/0");
    entry.is_learner = GetJsonBool(message, "/isLearner");
    entry.client_tls = members.front().client_tls;
    SIVF_ASSIGN_OR_RETURN(const ParsedEndpoint peer,
                          ParseEndpoint(entry.peer_url, {entry.client_tls}));
    entry.client_address = peer.address;
    entry.client_address.port -= kEtcdPeerPortOffset;
    const auto* const namesake = std::ranges::find(
        members, entry.client_address, &EtcdMember::client_address);
    if (entry.name.empty() && namesake != members.end()) {
      entry.name = namesake->name;
    }
  }
  return configuration;
}

// Returns the first of the members other than `index` that serves.
std::optional<size_t> FindServingPeer(const EtcdMembers& members,
                                      size_t index) {
  for (const size_t other : ListOtherEtcdMembers(index)) {
    if (IsEtcdServing(members[other])) return other;
  }
  return std::nullopt;
}

absl::Status CheckSeedingVoters(const std::vector<EtcdMember>& voters,
                                bool accepts_replay) {
  const absl::StatusOr<std::optional<std::string>> corrupt_name =
      FindCorruptEtcdMember(voters);
  if (absl::IsDataLoss(corrupt_name.status()) && accepts_replay &&
      std::ranges::all_of(voters, HasWholeEtcdLog)) {
    return absl::OkStatus();
  }
  SIVF_ASSIGN_OR_RETURN(const std::optional<std::string> name, corrupt_name);
  if (!name.has_value()) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrFormat("member '%s' has a corrupt database", *name));
}

}  // namespace

absl::Status SyncEtcdConfiguration(const EtcdMember& voter) {
  const json::object request = {{"key", absl::Base64Escape("/sivf/absent")}};
  return CallEtcdMember(voter, "/v3/kv/deleterange", request).status();
}

absl::StatusOr<EtcdConfiguration> ReadEtcdConfiguration(
    const EtcdMembers& members, const EtcdMember& source) {
  SIVF_ASSIGN_OR_RETURN(const json::value response,
                        CallClusterApi(source, "list", {}));
  return ParseConfiguration(members, response);
}

absl::Status RemoveEtcdMember(const EtcdMember& voter, const std::string& id) {
  return CallClusterApi(voter, "remove", {{"ID", id}}).status();
}

absl::Status PromoteEtcdLearner(const EtcdMember& voter,
                                const std::string& id) {
  return CallClusterApi(voter, "promote", {{"ID", id}}).status();
}

absl::Status UpdateEtcdPeerUrl(const EtcdMember& voter, const std::string& id,
                               const std::string& peer_url) {
  return CallClusterApi(voter, "update",
                        {{"ID", id}, {"peerURLs", MakeUrlList(peer_url)}})
      .status();
}

absl::StatusOr<EtcdConfiguration> AssignNewEtcdIdentity(
    const EtcdMembers& members, size_t index, bool is_learner,
    bool accepts_replay) {
  // After a linearizable read, the peer's configuration is the current one.
  const std::optional<size_t> peer_index = FindServingPeer(members, index);
  if (!peer_index) return absl::UnavailableError("no other member serves");
  const EtcdMember& peer = members[*peer_index];
  SIVF_ASSIGN_OR_RETURN(const EtcdConfiguration configuration,
                        ReadEtcdConfiguration(members, peer));
  EtcdConfiguration predecessors;
  std::vector<EtcdMember> voters;
  for (const ConfiguredEtcdMember& entry : configuration) {
    const bool is_kept = std::ranges::any_of(
        ListOtherEtcdMembers(index),
        [&](size_t other) { return members[other].name == entry.name; });
    if (!is_kept) predecessors.push_back(entry);
    if (is_kept && !entry.is_learner)
      voters.push_back(static_cast<const EtcdMember&>(entry));
    if (entry.is_learner || IsEtcdServing(entry) == is_kept) continue;
    return absl::UnavailableError(absl::StrFormat(
        "member '%s' at %s %s", entry.name, entry.GetClientUrl(),
        is_kept ? "does not serve, and the quorum would need it"
                : "still serves; stop it, or correct --members"));
  }
  SIVF_RETURN_IF_ERROR(CheckSeedingVoters(voters, accepts_replay));
  for (const ConfiguredEtcdMember& entry : predecessors) {
    SIVF_RETURN_IF_ERROR(RemoveEtcdMember(peer, entry.id));
  }
  SIVF_ASSIGN_OR_RETURN(
      const json::value response,
      CallClusterApi(peer, "add",
                     {{"peerURLs", MakeUrlList(members[index].GetPeerUrl())},
                      {"isLearner", is_learner}}));
  return ParseConfiguration(members, response);
}

}  // namespace sivf
