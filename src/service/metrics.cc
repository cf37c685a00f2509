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

void CollectionLatencies::Record(const std::string& name,
                                 std::string_view operation,
                                 const absl::Status& status, Duration elapsed) {
  if (absl::IsInvalidArgument(status) || absl::IsNotFound(status) ||
      absl::IsResourceExhausted(status)) {
    return;
  }
  auto entry = histograms_.find(name);
  if (entry == histograms_.end()) {
    const bool has_capacity =
        histograms_.size() <
        kMaxCollectionCount + histograms_.count(kOverflowName);
    entry = histograms_
                .try_emplace(status.ok() && has_capacity ? name : kOverflowName)
                .first;
  }
  entry->second[operation].Record(elapsed);
}

void CollectionLatencies::RemoveDropped(
    const std::function<bool(const std::string&)>& exists) {
  std::erase_if(histograms_, [&](const auto& entry) {
    return entry.first != kOverflowName && !exists(entry.first);
  });
}

}  // namespace sivf
