#include "cluster/release_check.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "absl/strings/str_join.h"
#include "base/async.h"
#include "base/logging.h"
#include "base/state_version.h"
#include "cluster/cluster_keys.h"
#include "cluster/store_mirror.h"

namespace sivf {
namespace {

constexpr Duration kMinPollInterval = 250ms;
// All nodes of a cluster poll at once, and each read returns keys of all.
constexpr Duration kPollIntervalPerKey = 5ms;

// Earlier releases give every node the default lease.
constexpr Duration kMaxAbandonedLeaseDuration =
    kDefaultStoreIntervals.GetMaxAbandonedLeaseDuration();

}  // namespace

absl::Status CheckReleases(const ClusterView& stored, const NodeId& node_id) {
  const auto own = stored.members.find(node_id);
  const bool is_upgraded =
      own != stored.members.end() &&
      own->second.registration.state_version() == kStateVersion;
  std::vector<std::string> descriptions;
  for (const auto& [id, member] : stored.members) {
    const uint32_t version = member.registration.state_version();
    if (member.runs_other_release &&
        (version > kStateVersion || !is_upgraded)) {
      descriptions.push_back(
          absl::StrFormat("%s runs %s", id, FormatRelease(version)));
    }
  }
  if (descriptions.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "releases cannot be mixed: this is %s, but %s; to upgrade, stop all "
      "nodes, and then start all with the later release",
      FormatRelease(kStateVersion), absl::StrJoin(descriptions, ", ")));
}

Task<absl::Status> CheckStoredReleases(EventLoop& loop, KeyValueStore& store,
                                       NodeId node_id, bool requires_store) {
  MonotonicTime refusal_time = MonotonicTime::max();
  Duration interval = kMinPollInterval;
  for (bool has_warned = false;; co_await SleepFor(loop, interval)) {
    const MonotonicTime start_time = loop.GetTime();
    const absl::StatusOr<KeyValueStore::Range> range =
        co_await store.ReadPrefix(std::string(kClusterKeyPrefix),
                                  start_time + kStoreTimeout);
    if (!range.ok()) {
      if (!requires_store) co_return absl::OkStatus();
      if (!std::exchange(has_warned, true)) {
        LogWarning("waiting for etcd to list the releases of the nodes: %s",
                   range.status().message());
      }
      // No lease expires while the store is unavailable.
      refusal_time = MonotonicTime::max();
      continue;
    }
    const absl::Status status =
        CheckReleases(ParseStoredCluster(range->entries).view, node_id);
    if (status.ok() || start_time >= refusal_time) co_return status;
    requires_store = true;
    interval =
        std::clamp<Duration>(kPollIntervalPerKey * std::ssize(range->entries),
                             kMinPollInterval, kMaxAbandonedLeaseDuration / 2);
    refusal_time =
        std::min(refusal_time, start_time + kMaxAbandonedLeaseDuration);
  }
}

}  // namespace sivf
