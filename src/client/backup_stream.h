// A backup as one sequence of checksummed records, which a pipe can carry.
// docs/backup.md specifies the format.

#pragma once

#include <cstdio>
#include <memory>

#include "base/status.h"
#include "client/backup_sink.h"
#include "client/backup_source.h"

namespace sivf {

// Returns a sink that writes to `output`, which must outlive it.
std::unique_ptr<BackupSink> CreateBackupStreamSink(std::FILE* output);

// Reads the manifest from `input`, which must outlive the result. The reader of
// the rows is sequential and verifies each record before it returns a row of
// it. It returns the last row only if the stream ends where it should.
absl::StatusOr<std::unique_ptr<BackupSource>> OpenBackupStream(
    std::FILE* input);

}  // namespace sivf
