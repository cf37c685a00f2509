// The checks that requests of every protocol pass before they reach Service.
// Errors are InvalidArgument.

#pragma once

#include <cstddef>
#include <string_view>

#include "service/service.h"

namespace sivf {

// Requires a vector or an ID, and limits the number of hits with attributes.
absl::Status CheckSearchRequest(const SearchRequest& request);

// The messages of the functions below continue a sentence whose subject is the
// path of the checked value.

absl::Status CheckSessionId(std::string_view session_id);
absl::Status CheckKeyword(std::string_view keyword);

// Requires comparison operators in a COMPARISON clause, and none in another.
absl::Status CheckFilterOperators(const FilterExpression& clause);

// Enforces the limits of one filter while it is decoded.
class FilterSizeCounter {
 public:
  // The root clause has a `depth` of 0.
  absl::Status AddClause(size_t depth);
  absl::Status AddValue();

 private:
  size_t clause_count_ = 0;
  size_t value_count_ = 0;
};

}  // namespace sivf
