// The step that syncs files on the workers that a commit will name.

#pragma once

#include <cstdint>
#include <vector>

#include "controller/policy/compaction_policy.h"
#include "controller/term.h"

namespace sivf {

struct SegmentCopy {
  proto::SegmentInfo segment;  // Its `node_ids` have the files.
  // The future holders. If empty, the segment stays as it is.
  NodeIds destination_node_ids;
};

struct RecordFileCopy {
  proto::ImportRecordFile file;  // Its `node_ids` have the file.
  NodeIds destination_node_ids;
};

struct InstallOptions {
  // The model of the segments, if the manifest may lack it.
  const proto::ModelInfo* model = nullptr;
  uint64_t max_bytes_per_second = 0;  // Per destination; 0 for no limit.
};

// Makes one attempt to sync and load each segment on all its destinations.
// Yields the segments in order, with their destinations as `node_ids`.
Task<absl::StatusOr<Segments>> InstallSegments(const Scope& scope,
                                               std::vector<SegmentCopy> copies,
                                               InstallOptions options);

// Makes one attempt to sync and load `model` on all live nodes. Succeeds if at
// least `replication_factor` do that are not draining.
Task<absl::Status> InstallModel(const Scope& scope,
                                const proto::ModelInfo& model);

// Makes one attempt to verify and sync each file on all its destinations.
Task<absl::Status> InstallRecordFiles(const Scope& scope,
                                      std::vector<RecordFileCopy> copies);

}  // namespace sivf
