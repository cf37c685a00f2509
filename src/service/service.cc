#include "service/service.h"

#include "absl/strings/cord.h"
#include "absl/strings/str_format.h"
#include "base/bytes.h"

namespace sivf {
namespace {

constexpr absl::string_view kMissingSegmentsUrl = "sivf/missing_segment_ids";

}  // namespace

std::string FormatCollectionId(CollectionId collection_id) {
  return absl::StrFormat("%016x", collection_id);
}

std::vector<SegmentId> GetMissingSegmentIds(const absl::Status& status) {
  return CopyFromBytes<SegmentId>(std::string(
      status.GetPayload(kMissingSegmentsUrl).value_or(absl::Cord())));
}

absl::Status AttachMissingSegmentIds(
    absl::Status status, const std::vector<SegmentId>& segment_ids) {
  const std::string_view bytes = ViewAsBytes(segment_ids);
  status.SetPayload(kMissingSegmentsUrl,
                    absl::Cord(absl::string_view(bytes.data(), bytes.size())));
  return status;
}

}  // namespace sivf
