#include "worker/read/probe_ranges.h"

#include <utility>

namespace sivf {

absl::StatusOr<std::vector<ProbeRange>> DecodeProbeRanges(
    const proto::ScanQueries& request, size_t query_count) {
  if (request.probe_count() > 0) {
    return std::vector<ProbeRange>(query_count, {0, request.probe_count()});
  }
  if (std::cmp_not_equal(request.probe_begins_size(), query_count) ||
      std::cmp_not_equal(request.probe_ends_size(), query_count) ||
      std::cmp_not_equal(request.probe_skipped_bits_size(), query_count)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "probe_count is 0, but probe_begins has %d elements, probe_ends %d "
        "and probe_skipped_bits %d, for %d queries",
        request.probe_begins_size(), request.probe_ends_size(),
        request.probe_skipped_bits_size(), query_count));
  }
  std::vector<ProbeRange> ranges;
  for (int query = 0; query < request.probe_ends_size(); ++query) {
    const ProbeRange range{request.probe_begins(query),
                           request.probe_ends(query),
                           request.probe_skipped_bits(query)};
    // An excess of skipped ranks makes the size wrap around.
    if (range.begin >= range.end ||
        range.GetSize() - 1 >= range.end - range.begin) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "query %d has the probe range [%d, %d), expected a non-empty one",
          query, range.begin, range.end));
    }
    ranges.push_back(range);
  }
  return ranges;
}

uint64_t GetMeanProbeCount(const std::vector<ProbeRange>& ranges) {
  uint64_t list_count = 0;
  for (const ProbeRange& range : ranges) list_count += range.GetSize();
  return (list_count + ranges.size() - 1) / ranges.size();
}

}  // namespace sivf
