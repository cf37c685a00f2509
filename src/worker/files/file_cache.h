#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "metadata/snapshot.h"
#include "routing/routing_model.h"
#include "worker/files/file_store.h"
#include "worker/files/file_transfer.h"
#include "worker/live_segment.h"

namespace sivf {

// The verified in-memory form of one collection's models, segments and bitmaps.
// Use it on the event loop.
//
// Loading opens the local copy. If that is missing or corrupt, it writes the
// file again from memory, or else fetches it. It does not sync the directory.
// Concurrent loads of one file do the work once.
class FileCache {
 public:
  FileCache(FileStore& store, FileTransfer& transfer)
      : store_(store), transfer_(transfer) {}

  // Returns nullptr unless a loaded model has `fingerprint`.
  std::shared_ptr<const RoutingModel> FindLoadedModel(
      const Fingerprint& fingerprint) const;

  // Returns Unavailable unless both files are loaded. Retains `info`.
  absl::StatusOr<LiveSegment> GetLoadedSegment(
      const proto::SegmentInfo& info) const;

  // The same for a segment of `snapshot`, whose manifest must outlive the
  // result. Returns InvalidArgument if there is no such segment. Takes constant
  // time for a segment that it has returned since the manifest last changed.
  absl::StatusOr<LiveSegment> GetSnapshotSegment(const Snapshot& snapshot,
                                                 SegmentId segment_id);

  // Returns whether the file is in memory, from which it can be restored.
  bool IsLoaded(const proto::FileReference& file) const;

  // Returns whether the file is a model that this process could never store.
  bool IsOnlyInMemory(const proto::FileReference& file) const;

  // Returns whether the file is loaded and not reported as corrupt.
  bool IsIntact(const proto::FileReference& file) const;

  std::set<FileKey> GetKeys() const;

  // Asks `source_id` first, unless it is empty, and then all members.
  Task<absl::StatusOr<std::shared_ptr<const RoutingModel>>> LoadModel(
      const proto::ModelInfo& info, Throttle& throttle, NodeId source_id = "");

  // For a disk that refuses writes: fetches the model into memory alone. It is
  // not intact until LoadModel has stored it.
  Task<absl::Status> LoadModelWithoutStoring(const proto::ModelInfo& info,
                                             Throttle& throttle);

  // Also loads the bitmap, and the model from `manifest` unless one with the
  // segment's fingerprint is loaded. Retains `info`.
  Task<absl::StatusOr<LiveSegment>> LoadSegment(const proto::SegmentInfo& info,
                                                const proto::Manifest& manifest,
                                                Throttle& throttle);

  // Loads the rows and the bitmap for a training that replaces a lost model.
  // The segment does not count as loaded. Retains `info`.
  Task<absl::StatusOr<LiveSegment>> LoadSegmentWithoutModel(
      const proto::SegmentInfo& info, size_t dimension, Throttle& throttle);

  // Makes the next load verify the whole file. Until then a segment is not
  // served, unless `error` is NotFound: its mapping is then intact, and may be
  // the last copy. A model or bitmap is served from its verified copy in
  // memory. Ignores an `error` for which IsProcessLimitError holds.
  void ReportCorruption(const proto::FileReference& file,
                        const absl::Status& error);

  // Treats the files among `keys` that another process has removed, replaced or
  // modified as corrupt.
  Task<> CheckFiles(std::vector<FileKey> keys);

  // Returns how often a file was found to be lost or corrupt.
  uint64_t GetLossCount() const { return loss_count_; }

  // Returns why the file's copy on disk is not intact, if that is known.
  absl::Status GetFileError(FileKey key) const;

  // Unloads the file and removes it from the store. Requires its lock.
  Task<absl::Status> RemoveFile(FileKey key);

 private:
  template <typename T>
  using LoadedFiles = std::map<FileKey, std::shared_ptr<const T>>;
  template <typename T>
  using LoadResult = absl::StatusOr<std::shared_ptr<const T>>;

  void MarkCorrupt(FileKey key, const absl::Status& error);

  // Yields null if `info` names no bitmap.
  Task<LoadResult<DeleteBitmap>> LoadBitmap(const proto::SegmentInfo& info,
                                            Throttle& throttle);

  // Replaces the copy on disk. Requires the file's lock.
  template <typename T>
  Task<absl::Status> RestoreFile(LoadedFiles<T>& loaded_files,
                                 const proto::FileReference& file,
                                 std::vector<NodeId> holder_ids,
                                 Throttle& throttle);

  // `parse` runs on the disk executor.
  template <typename T>
  Task<LoadResult<T>> LoadFile(LoadedFiles<T>& loaded_files,
                               const proto::FileReference& file,
                               std::vector<NodeId> holder_ids,
                               Throttle& throttle,
                               std::function<LoadResult<T>(const File&)> parse);

  FileStore& store_;
  FileTransfer& transfer_;
  LoadedFiles<RoutingModel> models_;
  LoadedFiles<Segment> segments_;
  LoadedFiles<Segment> segments_without_model_;
  LoadedFiles<DeleteBitmap> bitmaps_;
  // The results of GetSnapshotSegment for `resolved_manifest_`. Clear it before
  // an element of `segments_` or `bitmaps_` is removed or replaced.
  absl::flat_hash_map<SegmentId, LiveSegment> resolved_segments_;
  std::weak_ptr<const proto::Manifest> resolved_manifest_;
  // Files whose copy on disk is corrupt or missing.
  std::map<FileKey, absl::Status> corrupt_files_;
  uint64_t loss_count_ = 0;
};

}  // namespace sivf
