// Converts between the manifest and the inputs of the probe rule.

#pragma once

#include "probing/effort.h"
#include "probing/long_rows.h"
#include "sivf/manifest.pb.h"

namespace sivf {

// The result refers to `manifest`.
EffortLevels GetEffortLevels(const proto::Manifest& manifest);

void EncodeLongRows(const LongRowSummary& summary, proto::SegmentInfo& segment);

LongRowSummary DecodeLongRows(const proto::SegmentInfo& segment);

}  // namespace sivf
