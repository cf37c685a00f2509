#pragma once

#include <optional>

#include "log/history.h"
#include "log/log_context.h"
#include "log/log_files.h"

namespace sivf::replication {

// Decides, with the store and the other replicas, whether a starting node loads
// its files or sets them aside. Until then, no state machine and no other
// replica learns anything from them.
class FileReview {
 public:
  explicit FileReview(LogContext& context) : context_(context) {}

  // Waits for a verdict on `stored`. Yields kUnknown only after the drop.
  Task<HistoryVerdict> ReviewHistory(const StoredLog& stored);

  // Yields whether this replica could recover now if its disk were empty.
  Task<bool> CanRecoverWithoutFiles();

  // Returns the status of the files under review, if `request` accepts that.
  std::optional<proto::LogReplicaStatus> HandleStatusRequest(
      const proto::LogStatusRequest& request);

  // Returns what ReviewHistory waits for, or OK.
  const absl::Status& GetWaitStatus() const { return wait_status_; }

 private:
  Task<HistoryVerdict> SurveyHistory(const proto::LogReplicaStatus& own);

  LogContext& context_;
  std::optional<proto::LogReplicaStatus> unconfirmed_status_;
  bool is_forced_ = false;
  absl::Status wait_status_;
};

}  // namespace sivf::replication
