#include "launcher/etcd_members.h"

#include <chrono>

#include "absl/strings/str_join.h"
#include "base/logging.h"
#include "rpc/endpoint.h"

namespace sivf {
namespace {

// The ratio that etcd's documentation recommends.
constexpr int kHeartbeatsPerElectionTimeout = 10;

// etcd preallocates two log files of 64 MB, which leaves 6 MB for its database.
constexpr uint64_t kNewMemberBytes = uint64_t{128} << 20;

constexpr std::array kCommonFlags = {
    "--pre-vote",
    // The check refuses membership changes for 5 s after any member starts.
    "--strict-reconfig-check=false",
    // These bound the disk space.
    "--auto-compaction-mode=revision", "--auto-compaction-retention=1000",
    "--max-snapshots=2", "--max-wals=2", "--logger=zap", "--log-level=warn"};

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
      absl::StrFormat("--snapshot-count=%d", kEtcdSnapshotEntryCount),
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

absl::Status SetEtcdDataAside(const Path& data_directory) {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  const Path target =
      data_directory / absl::StrFormat("abandoned-member-%d", time / 1ms);
  const absl::Status status =
      GetPosixFileSystem().RenameFile(data_directory / "member", target);
  if (!status.ok()) return absl::IsNotFound(status) ? absl::OkStatus() : status;
  LogWarning(
      "the member keeps the data of the abandoned cluster or corrupt "
      "store in %s",
      target.string());
  if (const absl::Status release_status =
          ReleaseEtcdLogSpace(GetPosixFileSystem(), target);
      !release_status.ok()) {
    LogWarning("%s", release_status.message());
  }
  return absl::OkStatus();
}

absl::Status CheckSpaceForNewEtcdMember(const Path& data_directory) {
  FileSystem& file_system = GetPosixFileSystem();
  SIVF_ASSIGN_OR_RETURN(const DiskSpace space,
                        file_system.GetDiskSpace(data_directory));
  uint64_t available_bytes = space.available_bytes;
  const Path log_directory = data_directory / "member" / "wal";
  for (const std::string& name : file_system.ListDirectory(log_directory)
                                     .value_or(std::vector<std::string>())) {
    available_bytes += file_system.GetFileVersion(log_directory / name)
                           .value_or(FileVersion())
                           .byte_count;
  }
  if (available_bytes >= kNewMemberBytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "%s has space for %d bytes, expected at least %d for a new member of "
      "etcd",
      data_directory.string(), available_bytes, kNewMemberBytes));
}

}  // namespace sivf
