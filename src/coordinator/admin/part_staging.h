// Stores the uploaded parts of imports on workers, and logs them.

#pragma once

#include <map>
#include <memory>
#include <tuple>
#include <vector>

#include "base/async.h"
#include "base/semaphore.h"
#include "cluster/cluster_directory.h"
#include "cluster/node_context.h"
#include "metadata/collection.h"
#include "sivf/worker.pb.h"

namespace sivf {

// Stores the rows of `request` on a worker, and copies them to a second one.
// The first is this node if possible, unless `manifest` shows that it has too
// many of the job's parts. Sets the file and the holders of `part`. Yields OK
// only with both copies, and InvalidArgument if no message can hold them.
Task<absl::Status> StagePart(const NodeContext& context,
                             const ClusterDirectory& directory,
                             LogService& log_service,
                             const proto::Manifest& manifest,
                             const proto::StageImportPartRequest& request,
                             MonotonicTime deadline,
                             proto::ImportPartInfo& part);

// Keeps one proposal per import in flight. The parts that arrive meanwhile
// share the next log entry. Use it on the event loop.
class PartLogger {
 public:
  explicit PartLogger(EventLoop& loop) : loop_(loop) {}

  // Yields the result of the entry that has `addition`, whose rows were
  // encoded with the snapshot of `snapshot_index`.
  Task<absl::Status> LogPart(std::shared_ptr<Collection> collection,
                             proto::AddImportPart addition,
                             LogIndex snapshot_index, MonotonicTime deadline);

 private:
  struct Batch {
    proto::Command command;
    LogIndex snapshot_index = 0;                 // The lowest of its parts.
    std::vector<Promise<absl::Status>> results;  // One per further part.
  };

  struct Queue {
    Semaphore turn;
    Batch* waiting_batch = nullptr;
  };

  EventLoop& loop_;
  // By collection, job and `has_centroids`.
  std::map<std::tuple<CollectionId, LogIndex, bool>, Queue> queues_;
};

}  // namespace sivf
