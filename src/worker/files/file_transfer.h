#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster_directory.h"
#include "sivf/worker_peer.pb.h"
#include "worker/files/file_store.h"

namespace sivf {

// Copies one collection's files between nodes. Use it on the event loop.
class FileTransfer {
 public:
  FileTransfer(const NodeContext& node, Rpc peer_rpc,
               const ClusterDirectory& directory, CollectionId collection_id,
               FileStore& store);

  // Replaces the nodes that count as absent even if they have a lease.
  void SetAbsentPeers(std::set<NodeId> node_ids) {
    absent_peer_ids_ = std::move(node_ids);
  }

  // Returns `node_ids` without this node, the absent ones last, after those
  // that have recently timed out, and otherwise in random order, which spreads
  // the load.
  std::vector<NodeId> OrderPeers(std::vector<NodeId> node_ids) const;

  std::vector<NodeId> GetMemberIds() const;

  // Writes `file` to the store from the first of `holder_ids` whose copy
  // matches the reference. Yields Unavailable if none supplies it. Requires the
  // file's lock.
  Task<absl::Status> FetchFile(const proto::FileReference& file,
                               std::vector<NodeId> holder_ids,
                               Throttle& throttle);

  // As FetchFile, but yields the contents and writes nothing.
  Task<absl::StatusOr<std::string>> FetchContents(
      const proto::FileReference& file, std::vector<NodeId> holder_ids,
      Throttle& throttle);

  Task<absl::StatusOr<proto::ReadFileResponse>> ReadChunk(
      const proto::ReadFileRequest& request);

 private:
  // Runs on the disk executor.
  using ChunkWriter =
      std::function<absl::Status(uint64_t offset, std::string_view chunk)>;

  // Calls `fetch` for one holder after another while it yields Unavailable.
  Task<absl::Status> TryHolders(
      const proto::FileReference& file, std::vector<NodeId> holder_ids,
      std::function<Task<absl::Status>(const NodeId&)> fetch);

  // Yields Unavailable if the holder or its copy is at fault.
  Task<absl::Status> CopyChunks(const proto::FileReference& file,
                                const NodeId& holder_id, Throttle& throttle,
                                ChunkWriter write_chunk);

  const NodeContext& node_;
  const Rpc peer_rpc_;
  const ClusterDirectory& directory_;
  const CollectionId collection_id_;
  FileStore& store_;
  std::set<NodeId> absent_peer_ids_;
  // By holder. A timeout doubles the entry, and a quick copy resets it.
  std::map<NodeId, Duration> chunk_timeouts_;
  // By holder, until when its last timeout makes OrderPeers prefer others.
  std::map<NodeId, MonotonicTime> avoidance_end_times_;
};

}  // namespace sivf
