#include "worker/read/request_margins.h"

#include <cmath>
#include <utility>

namespace sivf {

absl::StatusOr<std::vector<ScanMargins>> DecodeScanMargins(
    const proto::ScanQueries& request, size_t query_count) {
  const int count = request.list_margins_size();
  if ((count != 0 && std::cmp_not_equal(count, query_count)) ||
      request.row_margins_size() != count ||
      request.refinement_margins_size() != count ||
      request.cutoffs_size() != count) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "list_margins has %d elements, row_margins %d, refinement_margins %d "
        "and cutoffs %d, for %d queries",
        count, request.row_margins_size(), request.refinement_margins_size(),
        request.cutoffs_size(), query_count));
  }
  std::vector<ScanMargins> margins(query_count);
  for (int query = 0; query < count; ++query) {
    margins[query] = {request.list_margins(query), request.row_margins(query),
                      request.refinement_margins(query),
                      request.cutoffs(query)};
    const auto [list, row, refinement, cutoff] = margins[query];
    if (!(cutoff >= 0)) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "query %d has the cutoff %g, expected at least 0", query, cutoff));
    }
    for (const float margin : {list, row, refinement}) {
      if (std::isfinite(margin) && margin >= 0) continue;
      return absl::InvalidArgumentError(absl::StrFormat(
          "query %d has the margin %g, expected a finite value of at least 0",
          query, margin));
    }
  }
  return margins;
}

}  // namespace sivf
