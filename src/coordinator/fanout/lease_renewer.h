#pragma once

#include <memory>
#include <vector>

#include "base/event_loop.h"
#include "base/task.h"
#include "coordinator/fanout/segment_layout.h"
#include "rpc/rpc.h"

namespace sivf {

// A read for which the holders of its segments keep its snapshot.
struct LeasedRead {
  CollectionId collection_id = 0;
  LogIndex snapshot_index = 0;
  std::shared_ptr<const SegmentLayout> layout;
  MonotonicTime start_time;
  MonotonicTime deadline;
};

// Renews the workers' leases on the snapshots of long reads. A paused or
// cut-off coordinator renews nothing, so its snapshots expire. Use it on the
// event loop.
class LeaseRenewer {
 public:
  LeaseRenewer(EventLoop& loop, Transport& transport)
      : loop_(loop), rpc_(loop, transport) {}

  // Renews the leases until the result is destroyed or `read.deadline`. Returns
  // null if the workers retain the snapshot for that long anyway.
  std::shared_ptr<const LeasedRead> AddRead(LeasedRead read);

 private:
  // Runs while `reads_` is not empty.
  Task<> RunRenewals();
  void SendRenewals();

  EventLoop& loop_;
  const Rpc rpc_;
  std::vector<std::weak_ptr<const LeasedRead>> reads_;
};

}  // namespace sivf
