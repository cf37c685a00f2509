#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "metadata/manifest_delta.h"
#include "worker/collection_context.h"

namespace sivf {

// Loads the files that a collection's latest manifest assigns to this node, and
// retries until they are loaded. Restores those that vanish or change. Use it
// on the event loop, through a shared_ptr.
class Reconciler : public std::enable_shared_from_this<Reconciler> {
 public:
  explicit Reconciler(std::shared_ptr<CollectionContext> context);

  // Follows the manifest until the collection is closed.
  void Start();

  // These have the contracts of Worker's methods.
  absl::Status CheckReadiness() const;
  Task<absl::StatusOr<std::shared_ptr<const RoutingModel>>> GetModel(
      Fingerprint fingerprint, MonotonicTime deadline);

 private:
  Task<> FollowManifest();

  // Compares the files on disk with the versions that this process has used.
  Task<> WatchFiles();

  // Makes the open transactions and jobs confirm their files again after each
  // loss, since the manifest does not yet name all that this node has
  // confirmed.
  Task<> FenceLostFiles();

  // Names the segments whose last load has failed to the controller, which then
  // moves them to another worker. Ends once there is none.
  Task<> ReportFailedCopies();

  // Returns whether `file` is loaded, and durable on disk as far as is known.
  bool IsStored(const proto::FileReference& file) const;

  void StartModelLoad(const proto::ModelInfo& info);
  void StartSegmentLoad(const proto::SegmentInfo& info);
  Task<absl::Status> LoadModel(const proto::ModelInfo& info,
                               Throttle& throttle);
  Task<absl::Status> LoadSegment(SegmentId segment_id, Throttle& throttle);

  // Reads all of a segment that an earlier process wrote. Loading skips its
  // rows, and a node is ready only if it can replace the other copy.
  Task<absl::Status> VerifySegment(const proto::FileReference& file,
                                   Throttle& throttle);

  // Awaits `load` and records its result. Requires `key` in `pending_files_`.
  Task<> RunLoad(FileKey key,
                 std::function<Task<absl::Status>(Throttle&)> load);

  // Returns whether the latest manifest assigns this node the model or segment.
  bool RequiresFile(const FileKey& key) const;

  // Returns Unavailable, with the last error of loading `file` if there is one.
  absl::Status MakeNotLoadedError(const proto::FileReference& file) const;

  const std::shared_ptr<CollectionContext> context_;
  mutable HeldSegments held_segments_;  // A cache.
  Semaphore segment_load_slots_;
  size_t active_load_count_ = 0;  // Of segments.
  Semaphore verification_slots_;
  // The models and segments that are loading or waiting for a retry.
  std::set<FileKey> pending_files_;
  std::map<FileKey, absl::Status> load_errors_;
  Notifier load_finished_;
  // The value of FileCache::GetLossCount that the latest fence covers.
  uint64_t fenced_loss_count_ = 0;
  bool is_fencing_ = false;
  bool is_reporting_ = false;
};

}  // namespace sivf
