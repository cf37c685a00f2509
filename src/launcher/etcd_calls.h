// Blocking calls to the members of etcd.

#pragma once

#include <boost/json/value.hpp>
#include <string>

#include "base/status.h"
#include "launcher/etcd_members.h"

namespace sivf {

inline constexpr Duration kEtcdCallTimeout = 2s;

// Posts `request` to `target`, such as "/v3/kv/range".
absl::StatusOr<boost::json::value> CallEtcdMember(
    const EtcdMember& member, std::string target,
    const boost::json::value& request, Duration timeout = kEtcdCallTimeout);

// Returns whether one of the members `indexes` answers a linearizable read.
bool HasEtcdQuorum(const EtcdMembers& members,
                   const EtcdMemberIndexes& indexes);

// Returns whether `member` answers a linearizable read. A learner never does.
bool IsEtcdServing(const EtcdMember& member,
                   Duration timeout = kEtcdCallTimeout);

}  // namespace sivf
