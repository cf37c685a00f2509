#pragma once

#include <optional>

#include "log/applier.h"
#include "log/log_context.h"
#include "log/log_files.h"

namespace sivf::replication {

// Serves stable entries and checkpoints to any node.
class FeedServer {
 public:
  FeedServer(LogContext& context, Applier& applier);

  // Waits up to kPollDuration for an entry after `request.after_index`.
  Result<proto::LogFetchResponse> HandleFetch(proto::LogFetchRequest request);

  // Returns a chunk of a recent checkpoint. All concurrent transfers share one;
  // the caller detects from the header that it was replaced.
  Result<proto::LogCheckpointResponse> HandleReadCheckpoint(
      proto::LogCheckpointRequest request);

 private:
  bool HasCheckpointAfter(LogIndex index) const;
  Task<> CaptureCheckpoint();
  Task<> ExpireCheckpoint();

  LogContext& context_;
  Applier& applier_;
  std::optional<Checkpoint> checkpoint_;
  MonotonicTime checkpoint_expiry_time_;
  size_t unfinished_transfer_count_ = 0;
  bool is_capturing_ = false;
};

}  // namespace sivf::replication
