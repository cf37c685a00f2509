// Lookups in a manifest. A returned pointer is null if nothing matches.

#pragma once

#include <cstdint>
#include <string>

#include "base/types.h"
#include "kernels/distance.h"
#include "sivf/manifest.pb.h"

namespace sivf {

inline Metric GetMetric(const proto::CollectionSettings& settings) {
  return static_cast<Metric>(settings.metric());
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

bool IsFinished(const proto::Job& job);

// Returns whether `owner_id` names an open transaction or an unfinished job.
bool IsOwnerActive(const proto::Manifest& manifest, LogIndex owner_id);

// Returns whether an open transaction locks the segment.
bool IsSegmentLocked(const proto::Manifest& manifest, SegmentId segment_id);

bool IsHolder(const proto::SegmentInfo& segment, const NodeId& node_id);

// Returns the share of the stored segment rows that are outliers, or 0 if there
// is no segment.
double ComputeOutlierShare(const proto::Manifest& manifest);

}  // namespace sivf
