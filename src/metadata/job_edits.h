// The effects of the job commands, at log index `index`, on a manifest. After
// an error the manifest is unspecified, so callers edit a copy.

#pragma once

#include <cstddef>

#include "base/status.h"
#include "base/types.h"
#include "metadata/manifest_contents.h"
#include "sivf/command.pb.h"

namespace sivf {

inline constexpr size_t kMaxUnfinishedJobCount = 64;
// Beyond that limit, each kind but imports may have this many unfinished jobs,
// because imports stay open for as long as their clients choose.
inline constexpr size_t kReservedJobCount = 8;
inline constexpr size_t kReservingKindCount = 3;
// Each pins a tail in memory, and replaced segments on disk.
inline constexpr size_t kMaxUnfinishedBackupCount = 8;
inline constexpr size_t kMaxFinishedJobCount = 128;
inline constexpr size_t kMaxImportPartCount = 1'000'000;

absl::Status SubmitJob(const proto::SubmitJob& command, LogIndex index,
                       proto::Manifest& manifest);

absl::Status AddImportPart(const proto::AddImportPart& command, LogIndex index,
                           ManifestContents& contents);

absl::Status CommitImport(const proto::CommitImport& command, LogIndex index,
                          ManifestContents& contents);

absl::Status ReportJobProgress(const proto::ReportJobProgress& command,
                               LogIndex index, proto::Manifest& manifest);

// Returns Aborted unless the job of `commit` is running and unpublished, and
// the commit belongs to its latest attempt.
absl::Status PublishJob(const proto::CommitTransactions& commit, LogIndex index,
                        proto::Manifest& manifest);

absl::Status FinishJob(const proto::FinishJob& command, LogIndex index,
                       proto::Manifest& manifest);

// Finishes a job with `error`. Requires that it exists.
void FailJob(LogIndex job_id, const absl::Status& error, LogIndex index,
             proto::Manifest& manifest);

}  // namespace sivf
