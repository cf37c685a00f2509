// Builds manifests for the tests of policies.

#pragma once

#include <cstdint>

#include "controller/policy/placement.h"
#include "sivf/manifest.pb.h"

namespace sivf {

// Returns an empty manifest with automatic compaction and the model "a".
inline proto::Manifest MakeTestManifest(uint32_t segment_rows = 500'000) {
  proto::Manifest manifest;
  proto::CollectionSettings& settings = *manifest.mutable_settings();
  settings.set_dimension(128);
  settings.set_replication_factor(2);
  settings.set_segment_rows(segment_rows);
  settings.set_auto_compaction(true);
  manifest.set_current_fingerprint("a");
  manifest.add_models()->set_fingerprint("a");
  return manifest;
}

inline proto::SegmentInfo& AddTestSegment(proto::Manifest& manifest,
                                          uint64_t row_count,
                                          const NodeIds& holders = {"n0",
                                                                    "n1"}) {
  manifest.set_last_segment_id(manifest.last_segment_id() + 1);
  proto::SegmentInfo& segment = *manifest.add_segments();
  segment.set_segment_id(manifest.last_segment_id());
  segment.set_fingerprint("a");
  segment.set_has_current_format(true);
  segment.set_row_count(row_count);
  segment.mutable_file()->set_byte_count(
      row_count * manifest.settings().dimension() * sizeof(float));
  segment.mutable_node_ids()->Assign(holders.begin(), holders.end());
  return segment;
}

}  // namespace sivf
