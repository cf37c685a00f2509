#pragma once

#include <array>
#include <cstddef>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/status.h"
#include "base/types.h"
#include "cluster/credentials.h"
#include "launcher/etcd_recovery_plan.h"
#include "rpc/network_address.h"

namespace sivf {

inline constexpr uint16_t kEtcdPeerPortOffset = 1;
// A member takes a snapshot, and truncates its log, after this many entries.
inline constexpr int64_t kEtcdSnapshotEntryCount = 10'000;

struct EtcdMember {
  // Returns the client address with `offset` added to its port.
  NetworkAddress GetAddress(uint16_t offset) const;
  std::string GetClientUrl() const;
  std::string GetPeerUrl() const;  // Has the port after the client port.

  std::string name;
  NetworkAddress client_address;
  TlsContext client_tls;  // For calls to the member. Equal for all members.
};

using EtcdMembers = std::array<EtcdMember, kEtcdMemberCount>;

// How a member enters the cluster.
enum class EtcdStartMode : uint8_t {
  kBootstrap,
  // Under its old identity if it has a log; otherwise it must have been added.
  kJoin,
  // As the only member, with the committed entries of its log.
  kForceNewCluster,
};

struct EtcdProcessOptions {
  Path executable;
  Path data_directory;
  std::string listen_host;
  Duration election_timeout;
  SecurityOptions security;  // Has credentials iff the members use TLS.
};

// Returns the command line of member `index`. `configuration` lists the members
// that the cluster has, by default `members`, which matters only to a member
// without a log.
std::vector<std::string> BuildEtcdArguments(
    const EtcdMembers& members, size_t index, const EtcdProcessOptions& options,
    EtcdStartMode mode, const std::vector<EtcdMember>& configuration = {});

// Removes a stopped member's data, but not `data_directory`, which may be a
// mount point.
absl::Status RemoveEtcdData(const Path& data_directory);

// Renames a stopped member's data, if any, to `abandoned-member-N`, and
// releases the preallocated space of its log.
absl::Status SetEtcdDataAside(const Path& data_directory);

// Returns ResourceExhausted unless etcd can preallocate a new log in the
// existing `data_directory` once the stopped member's data is removed.
absl::Status CheckSpaceForNewEtcdMember(const Path& data_directory);

}  // namespace sivf
