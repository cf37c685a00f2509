#pragma once

#include <memory>

#include "base/status.h"
#include "cluster/key_value_store.h"
#include "cluster/store_intervals.h"
#include "rpc/asio_event_loop.h"
#include "rpc/endpoint.h"

namespace sivf {

// Returns the store of the etcd cluster (3.4 or later) whose members have the
// client URLs `endpoints`, or InvalidArgument unless each has the form
// "http[s]://host:port". A failed or paused member delays one call by at most
// `hedge_delay`. Connects on first use. Applies AddChecksums.
absl::StatusOr<std::unique_ptr<KeyValueStore>> CreateEtcdStore(
    AsioEventLoop& loop, const ClusterEndpoints& endpoints,
    Duration hedge_delay = kDefaultStoreIntervals.hedge_delay);

}  // namespace sivf
