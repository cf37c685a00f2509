// Lookups in a manifest. A returned pointer is null if nothing matches.

#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"
#include "base/types.h"
#include "kernels/distance.h"
#include "sivf/manifest.pb.h"

namespace sivf {

inline Metric GetMetric(const proto::CollectionSettings& settings) {
  return static_cast<Metric>(settings.metric());
}

inline constexpr double kDefaultTargetRecall = 0.95;
inline constexpr double kMinTargetRecall = 0.5;
// Probing more lists does not find the few rows that a quantized scan discards.
inline constexpr double kMaxTargetRecall = 0.99;

// Returns the mean recall that searches without a probe count must reach.
inline double GetTargetRecall(const proto::CollectionSettings& settings) {
  return settings.target_recall() == 0 ? kDefaultTargetRecall
                                       : settings.target_recall();
}

// Stores the default as 0, so that equal settings are equal messages.
inline void SetTargetRecall(double target_recall,
                            proto::CollectionSettings& settings) {
  settings.set_target_recall(
      target_recall == kDefaultTargetRecall ? 0 : target_recall);
}

// The message of an error continues a sentence whose subject is the setting.
inline absl::Status CheckTargetRecall(double target_recall) {
  if (target_recall >= kMinTargetRecall && target_recall <= kMaxTargetRecall) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("is %g, expected %g to %g", target_recall,
                      kMinTargetRecall, kMaxTargetRecall));
}

const proto::SegmentInfo* FindSegment(const proto::Manifest& manifest,
                                      SegmentId segment_id);

const proto::ModelInfo* FindModel(const proto::Manifest& manifest,
                                  const std::string& fingerprint);

const proto::Transaction* FindTransaction(const proto::Manifest& manifest,
                                          LogIndex transaction_id);

const proto::Job* FindJob(const proto::Manifest& manifest, LogIndex job_id);

// A node that serves a backup's parts updates its job this many times per idle
// timeout, which keeps it from expiring.
inline constexpr int kBackupRenewalsPerTimeout = 4;

// Returns whether the tail has rows from before a RequestFlush, or may have.
inline bool IsFlushRequested(const proto::Manifest& manifest) {
  return manifest.flush_request_index() > manifest.flushed_index();
}

bool IsFinished(const proto::Job& job);

// Returns whether the job may own files that a later commit reads or names.
bool HasUnpublishedFiles(const proto::Job& job);

// Returns the job whose ID or `attempt_index` is `owner_id`, or null.
const proto::Job* FindOwnerJob(const proto::Manifest& manifest,
                               LogIndex owner_id);

// Returns whether `owner_id` names an open transaction, an unfinished job or
// the latest attempt of one.
bool IsOwnerActive(const proto::Manifest& manifest, LogIndex owner_id);

// Returns whether an open transaction locks the segment.
bool IsSegmentLocked(const proto::Manifest& manifest, SegmentId segment_id);

bool IsHolder(const proto::SegmentInfo& segment, const NodeId& node_id);

// Returns the unfinished training that replaces a lost model, or null.
const proto::Job* FindModelReplacement(const proto::Manifest& manifest);

}  // namespace sivf
