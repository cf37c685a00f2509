// How often a node calls the store. See journal/etcd-load.md.

#pragma once

#include "base/types.h"
#include "sivf/cluster.pb.h"

namespace sivf {

struct StoreIntervals {
  // A lease that lasts this long is being renewed: an election in the store
  // extends an abandoned one to little more than twice its time to live.
  constexpr Duration GetMaxAbandonedLeaseDuration() const {
    return (2 * lease_time_to_live) + 2s;
  }

  // After this time without a renewal, the store counts as unobserved.
  constexpr Duration GetMaxRenewalGap() const { return 3 * lease_renewal; }

  // Survives five missed renewals, such as during an election in the store.
  Duration lease_time_to_live;
  Duration lease_renewal;
  // A watch on a paused member of the store is silent, so it is replaced.
  Duration watch_timeout;
  // Every node watches each change, so in a large cluster it waits between two
  // watches, and the next one yields the changes of that time together.
  Duration watch_delay_per_node;
  // A read or write that has failed is retried at a random time within at least
  // this duration, also before the node count is known.
  Duration min_retry_spread;
  // A call is also sent to the next member after this time. In an overloaded
  // store, each copy adds to the load.
  Duration hedge_delay;
};

// The hedge delay is far above a healthy call (3 ms), and about as long as an
// election.
inline constexpr StoreIntervals kDefaultStoreIntervals{3s,  500ms, 1s,
                                                       1ms, 0s,    250ms};

// Pure workers are most of a large cluster. No election waits for their leases,
// and the controller's pings notice their failures.
inline constexpr StoreIntervals kPureWorkerStoreIntervals{12s, 2s, 8s,
                                                          4ms, 5s, 1500ms};

inline bool IsPureWorker(const proto::NodeRegistration& node) {
  return node.is_worker() && !node.is_coordinator() && !node.is_log_replica() &&
         !node.is_controller();
}

inline const StoreIntervals& GetStoreIntervals(
    const proto::NodeRegistration& node) {
  return IsPureWorker(node) ? kPureWorkerStoreIntervals
                            : kDefaultStoreIntervals;
}

}  // namespace sivf
