#include "service/metrics.h"

#include "service/service.h"

namespace sivf {

void RequestMetrics::Record(const absl::Status& status, size_t item_count,
                            Duration elapsed) {
  switch (status.code()) {
    case absl::StatusCode::kOk:
      succeeded_item_count += item_count;
      break;
    case absl::StatusCode::kInvalidArgument:
    case absl::StatusCode::kNotFound:
      ++error_counts.invalid;
      return;
    case absl::StatusCode::kResourceExhausted:
      ++error_counts.overloaded;
      return;
    case absl::StatusCode::kDeadlineExceeded:
      ++(GetMissingSegmentIds(status).empty() ? error_counts.timeout
                                              : error_counts.segment_timeout);
      break;
    case absl::StatusCode::kUnavailable:
      ++(GetMissingSegmentIds(status).empty()
             ? error_counts.unavailable
             : error_counts.segment_unavailable);
      break;
    default:
      ++error_counts.internal;
  }
  duration.Record(elapsed);
}

}  // namespace sivf
