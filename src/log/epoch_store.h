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

// Reads the record, and changes nothing. ReadMode::kReadIndex suits only a
// hint, or a read that WriteStoredEpoch confirms.
Result<StoredEpoch> ReadEpochRecord(LogContext& context,
                                    ReadMode mode = ReadMode::kTransaction);

// Reads the record, and lets the replica learn its committed configuration. The
// result has no witness if the record is of a diverged history.
Result<StoredEpoch> ReadStoredEpoch(LogContext& context,
                                    ReadMode mode = ReadMode::kTransaction);

// Records this node as the candidate of `epoch`, with the `committed`
// configuration, and yields the new record. Yields Aborted unless the record
// still has `stored.revision`.
Result<StoredEpoch> WriteStoredEpoch(LogContext& context, StoredEpoch stored,
                                     Epoch epoch, Configuration committed);

}  // namespace sivf::replication
