// Lookups in the parts of an import.

#pragma once

#include <cstdint>
#include <vector>

#include "base/types.h"
#include "metadata/id_ranges.h"
#include "sivf/manifest.pb.h"

namespace sivf {

using ImportParts = google::protobuf::RepeatedPtrField<proto::ImportPartInfo>;

std::vector<NodeId> GetPartHolders(const proto::ImportPartInfo& part);

// Returns the parts and centroid parts of all unpublished imports.
std::vector<const proto::ImportPartInfo*> ListRequiredParts(
    const proto::Manifest& manifest);

// Sets the fields of `part` that describe `ids`.
void DescribePartIds(std::vector<RowId> ids, proto::ImportPartInfo& part);

struct PartSummary {
  uint64_t row_count = 0;
  // False only if the parts' descriptions prove that no ID repeats.
  bool may_repeat_ids = false;
  // Contains every ID of the parts, in at most kMaxSummaryRangeCount ranges.
  IdRanges ids;
};

inline constexpr size_t kMaxSummaryRangeCount = 1024;

PartSummary SummarizeParts(const ImportParts& parts);

}  // namespace sivf
