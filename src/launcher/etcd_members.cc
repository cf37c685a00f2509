#include "launcher/etcd_members.h"

#include <chrono>

#include "absl/strings/str_join.h"
#include "rpc/endpoint.h"

namespace sivf {
namespace {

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
  return FormatEndpoint(GetAddress(kEtcdPeerPortOffset).ToString(),
                        client_tls.IsEnabled());
}

std::vector<std::string> BuildEtcdArguments(
    const EtcdMembers& members, size_t index, const EtcdProcessOptions& options,
    EtcdStartMode mode, const std::vector<EtcdMember>& configuration) {
  const EtcdMember& member = members[index];
  const EtcdMember listener = {
      member.name,
      {options.listen_host, member.client_address.port},
      member.client_tls};
  const int64_t election_timeout_ms = options.election_timeout / 1ms;
  const auto format_peer = [](std::string* text, const EtcdMember& peer) {
    *text += peer.name + "=" + peer.GetPeerUrl();
  };
  const std::string peers =
      configuration.empty() ? absl::StrJoin(members, ",", format_peer)
                            : absl::StrJoin(configuration, ",", format_peer);
  std::vector<std::string> arguments = {
      options.executable,
      "--name=" + member.name,
      "--data-dir=" + options.data_directory.string(),
      "--listen-client-urls=" + listener.GetClientUrl(),
      "--advertise-client-urls=" + member.GetClientUrl(),
      "--listen-peer-urls=" + listener.GetPeerUrl(),
      "--initial-advertise-peer-urls=" + member.GetPeerUrl(),
      "--initial-cluster=" + peers,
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

absl::StatusOr<Path> SetEtcdDataAside(const Path& data_directory) {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  Path target =
      data_directory / absl::StrFormat("abandoned-member-%d", time / 1ms);
  SIVF_RETURN_IF_ERROR(
      GetPosixFileSystem().RenameFile(data_directory / "member", target));
  return target;
}

EtcdMemberIndexes ListOtherEtcdMembers(size_t index) {
  return {(index + 1) % kEtcdMemberCount, (index + 2) % kEtcdMemberCount};
}

}  // namespace sivf
