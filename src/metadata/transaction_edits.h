// The effects of the transaction commands on a manifest. After an error the
// manifest is unspecified, so callers edit a copy.

#pragma once

#include "base/status.h"
#include "base/types.h"
#include "metadata/manifest_contents.h"
#include "sivf/command.pb.h"

namespace sivf {

// No segment is published with fewer copies.
inline constexpr uint32_t kMinReplicationFactor = 2;

absl::Status BeginTransaction(const proto::BeginTransaction& command,
                              LogIndex index, ManifestContents& contents);

void EndTransaction(LogIndex transaction_id, proto::Manifest& manifest);

// Returns the ID of the committed transaction that locked the tail, or 0.
absl::StatusOr<LogIndex> CommitTransactions(
    const proto::CommitTransactions& command, ManifestContents& contents);

absl::Status DiscardSegments(const proto::DiscardSegments& command,
                             LogIndex index, ManifestContents& contents);

}  // namespace sivf
