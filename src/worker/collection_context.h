#pragma once

#include <map>
#include <memory>
#include <utility>

#include "metadata/collection.h"
#include "worker/files/file_cache.h"
#include "worker/files/file_store.h"
#include "worker/files/file_transfer.h"
#include "worker/files/row_run.h"
#include "worker/read/load_counter.h"
#include "worker/segment_overlay.h"
#include "worker/transfer_pacer.h"

namespace sivf {

struct TrainingState;

// A collection and this node's files of it. Use it on the event loop.
struct CollectionContext : std::enable_shared_from_this<CollectionContext> {
  CollectionContext(const NodeContext& node, Rpc peer_rpc,
                    const ClusterDirectory& directory, Semaphore disk_slots,
                    std::shared_ptr<DiskCallTracker> call_tracker,
                    std::shared_ptr<Collection> opened_collection)
      : node(node),
        peer_rpc(peer_rpc),
        directory(directory),
        collection(std::move(opened_collection)),
        store(node, std::move(disk_slots), collection->GetId(),
              std::move(call_tracker)),
        transfer(node, peer_rpc, directory, collection->GetId(), store),
        cache(store, transfer),
        overlays(node.loop, node.query_executor) {}

  std::shared_ptr<const proto::Manifest> GetLatestManifest() const {
    return collection->GetLatestSnapshot().manifest;
  }

  // Returns NotFound once the collection is dropped.
  absl::Status CheckOpen() const {
    if (!collection->IsClosed()) return absl::OkStatus();
    return absl::NotFoundError(
        absl::StrFormat("collection %s was dropped", collection->GetName()));
  }

  // Returns a throttle that cancels once the collection is dropped.
  Throttle MakeThrottle(uint64_t bytes_per_second) const {
    return {node.loop, bytes_per_second, [this] { return CheckOpen(); }};
  }

  const NodeContext& node;
  const Rpc peer_rpc;  // Relays the calls of peer_methods.h around a cut link.
  const ClusterDirectory& directory;
  const std::shared_ptr<Collection> collection;
  FileStore store;
  FileTransfer transfer;
  FileCache cache;
  OverlayCache overlays;
  std::map<uint64_t, std::shared_ptr<RowRun>> runs;  // By run ID.
  LoadCounter load_counter{node.loop.GetTime()};
  TransferPacer transfer_pacer{
      load_counter, node.query_executor.GetConcurrency(), node.loop.GetTime()};
  LogIndex required_index = 0;  // The highest `min_index` of any task.
  uint64_t max_training_sample_bytes = UINT64_MAX;  // See WorkerOptions.
  std::map<uint64_t, std::shared_ptr<TrainingState>> trainings;  // By ID.
};

}  // namespace sivf
