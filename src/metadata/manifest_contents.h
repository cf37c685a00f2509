// The representation in which a manifest is edited. Successive manifests share
// their unchanged segments, import parts and calibration, while readers see a
// plain proto::Manifest. See journal/incremental-manifest.md.

#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "metadata/shared_table.h"
#include "sivf/manifest.pb.h"

namespace sivf {

struct SegmentTotals {
  void Add(const proto::SegmentInfo& segment);
  void Add(const SegmentTotals& other);

  uint64_t row_count = 0;  // Including deleted rows.
  uint64_t deleted_row_count = 0;
  LogIndex min_base_index = UINT64_MAX;
  LogIndex min_edit_index = UINT64_MAX;
  // Distinct and unordered. They point into the segments.
  std::vector<std::string_view> fingerprints;
};

using SegmentTable =
    SharedTable<proto::SegmentInfo, &proto::SegmentInfo::segment_id,
                SegmentTotals>;
using ImportPartTable =
    SharedTable<proto::ImportPartInfo, &proto::ImportPartInfo::part_index>;

struct ImportPartTables {
  ImportPartTable parts;
  ImportPartTable centroid_parts;
};

// Cheap to copy.
struct ManifestContents {
  // Returns the exact serialized size of the assembled manifest.
  uint64_t GetByteCount() const;

  // Every field but the segments, the calibration and the jobs' parts. An edit
  // may set those too: AssembleManifest moves them to the members below.
  proto::Manifest header;
  SegmentTable segments;
  std::map<LogIndex, ImportPartTables> import_parts;  // By job ID.
  std::shared_ptr<const proto::Calibration> calibration;
};

// Returns the manifest with `contents`, less the parts of finished jobs. Copies
// the header, and one pointer per segment and part.
std::shared_ptr<const proto::Manifest> AssembleManifest(
    ManifestContents contents);

// Requires a result of AssembleManifest.
const ManifestContents& GetManifestContents(
    const std::shared_ptr<const proto::Manifest>& manifest);

// Reads no segment if `manifest` is a result of AssembleManifest.
SegmentTotals GetSegmentTotals(
    const std::shared_ptr<const proto::Manifest>& manifest);

}  // namespace sivf
