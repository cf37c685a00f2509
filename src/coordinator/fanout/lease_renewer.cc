#include "coordinator/fanout/lease_renewer.h"

#include <map>
#include <set>
#include <utility>

#include "base/async.h"
#include "metadata/collection.h"
#include "metadata/worker_methods.h"

namespace sivf {
namespace {

// A read's first renewal follows its start by one to two intervals, so short
// reads cause no message, and a lease survives a few lost ones.
constexpr Duration kRenewalInterval = Collection::kSnapshotRetention / 5;

}  // namespace

std::shared_ptr<const LeasedRead> LeaseRenewer::AddRead(LeasedRead read) {
  if (read.deadline - read.start_time <= Collection::kSnapshotRetention / 2 ||
      read.layout->GetGroups().empty()) {
    return nullptr;
  }
  auto handle = std::make_shared<const LeasedRead>(std::move(read));
  reads_.push_back(handle);
  if (reads_.size() == 1) Spawn(loop_, RunRenewals());
  return handle;
}

Task<> LeaseRenewer::RunRenewals() {
  while (!reads_.empty()) {
    co_await SleepFor(loop_, kRenewalInterval);
    std::erase_if(reads_, [](const auto& read) { return read.expired(); });
    SendRenewals();
  }
}

void LeaseRenewer::SendRenewals() {
  const MonotonicTime now = loop_.GetTime();
  std::map<std::pair<NodeId, CollectionId>, std::set<LogIndex>> renewals;
  for (const auto& handle : reads_) {
    const std::shared_ptr<const LeasedRead> read = handle.lock();
    if (read == nullptr || now < read->start_time + kRenewalInterval ||
        now >= read->deadline) {
      continue;
    }
    for (const SegmentGroup& group : read->layout->GetGroups()) {
      for (const NodeId& node_id : group.node_ids) {
        renewals[{node_id, read->collection_id}].insert(read->snapshot_index);
      }
    }
  }
  for (const auto& [target, indexes] : renewals) {
    proto::RenewSnapshotLeasesRequest request;
    request.set_collection_id(target.second);
    request.mutable_snapshot_indexes()->Add(indexes.begin(), indexes.end());
    // A read whose lease is lost starts again on a newer snapshot.
    Spawn(loop_,
          rpc_.Call(target.first, kRenewSnapshotLeases, request,
                    now + Collection::kSnapshotRetention),
          [](const auto& /*response*/) {});
  }
}

}  // namespace sivf
