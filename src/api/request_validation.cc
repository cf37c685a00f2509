#include "api/request_validation.h"

#include <cmath>

#include "base/quoted_text.h"

namespace sivf {

absl::Status CheckSearchRequest(const SearchRequest& request) {
  const HitOptions& hit_options = request.hit_options;
  if (hit_options.row_id.has_value() && !request.queries.sizes.empty()) {
    return absl::InvalidArgumentError(
        "the request has 'vector' and 'id', expected exactly one");
  }
  if (std::isnan(hit_options.max_distance.value_or(0)) ||
      std::isnan(hit_options.search_after.value_or(Hit()).distance)) {
    return absl::InvalidArgumentError(
        "max_distance or search_after.distance is NaN, expected a number");
  }
  const size_t hit_count = request.queries.sizes.size() * request.options.k;
  if ((hit_options.group_by.has_value() ||
       hit_options.search_after.has_value()) &&
      hit_count > kMaxSelectedHitCount) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "group_by or search_after is given for %d hits (vectors times k), "
        "expected at most %d",
        hit_count, kMaxSelectedHitCount));
  }
  if (!request.options.includes_attributes ||
      hit_count <= kMaxHitsWithAttributes) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("include_attributes is true for %d hits (vectors times "
                      "k), expected at most %d",
                      hit_count, kMaxHitsWithAttributes));
}

absl::Status CheckSessionId(std::string_view session_id) {
  constexpr size_t kMaxSessionIdBytes = 128;
  if (!session_id.empty() && session_id.size() <= kMaxSessionIdBytes) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "is %s, expected a result of POST /sessions", QuoteText(session_id)));
}

absl::Status CheckKeyword(std::string_view keyword) {
  if (keyword.size() <= kMaxKeywordBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "has %d bytes, expected at most %d", keyword.size(), kMaxKeywordBytes));
}

absl::Status CheckFilterOperators(const FilterExpression& clause) {
  const bool is_comparison = clause.kind == proto::Filter::COMPARISON;
  if (is_comparison != clause.comparisons.empty()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      is_comparison
          ? absl::StrFormat("has no operator for %s, expected at least one "
                            "of: eq, in, gt, gte, lt, lte, prefix",
                            QuoteText(clause.field))
          : "has a comparison operator without 'field'");
}

absl::Status FilterSizeCounter::AddClause(size_t depth) {
  if (depth >= kMaxFilterDepth) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "exceeds the limit of %d on a filter's depth", kMaxFilterDepth));
  }
  if (++clause_count_ <= kMaxFilterClauseCount) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "exceeds the limit of %d clauses per filter", kMaxFilterClauseCount));
}

absl::Status FilterSizeCounter::AddValue() {
  if (++value_count_ <= kMaxFilterValueCount) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "exceeds the limit of %d values per filter", kMaxFilterValueCount));
}

}  // namespace sivf
