// Checks the structure of requests and file records before they change a
// replica. Each function returns InvalidArgument for a message that no correct
// node produces.

#pragma once

#include "base/status.h"
#include "log/configuration.h"

namespace sivf::replication {

absl::Status ValidateMessage(const Configuration& configuration);
absl::Status ValidateMessage(const proto::LogAppendRequest& request);
absl::Status ValidateMessage(const proto::LogProposeRequest& request);
absl::Status ValidateMessage(const proto::LogVoteRequest& request);
absl::Status ValidateMessage(const proto::LogForceRequest& request);
absl::Status ValidateMessage(const proto::LogBatch& batch);
absl::Status ValidateMessage(const proto::LogCheckpointHeader& header);

}  // namespace sivf::replication
