#include "coordinator/service.h"

#include "absl/strings/cord.h"
#include "base/bytes.h"

namespace sivf {
namespace {

constexpr absl::string_view kMissingSegmentsUrl = "sivf/missing_segment_ids";

}  // namespace

std::vector<SegmentId> GetMissingSegmentIds(const absl::Status& status) {
  return CopyFromBytes<SegmentId>(std::string(
      status.GetPayload(kMissingSegmentsUrl).value_or(absl::Cord())));
}

absl::Status AttachMissingSegmentIds(
    absl::Status status, const std::vector<SegmentId>& segment_ids) {
  status.SetPayload(kMissingSegmentsUrl,
                    absl::Cord(std::string(ViewAsBytes(segment_ids))));
  return status;
}

}  // namespace sivf
