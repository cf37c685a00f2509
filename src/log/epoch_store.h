// The log's record in the key-value store. The store may regress, so nothing
// here overrides what a replica has promised.

#pragma once

#include <cstdint>

#include "log/log_context.h"

namespace sivf::replication {

struct StoredEpoch {
  proto::LogEpochRecord record;
  int64_t revision = 0;  // 0 if the store has no record.
};

// Reads the record, and changes nothing.
Result<StoredEpoch> ReadEpochRecord(LogContext& context);

// Reads the record, and lets the replica learn its committed configuration.
Result<StoredEpoch> ReadStoredEpoch(LogContext& context);

// Records this node as the candidate of `epoch`, with the `committed`
// configuration. Yields Aborted unless the record still has `stored.revision`.
Task<absl::Status> WriteStoredEpoch(LogContext& context, StoredEpoch stored,
                                    Epoch epoch, Configuration committed);

}  // namespace sivf::replication
