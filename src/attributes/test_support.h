// Builds schemas, records and filters, for tests.

#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "attributes/filter.h"

namespace sivf {

using AttributeMap = std::map<std::string, AttributeValue>;

// Takes pairs of a name and a type name.
inline AttributeSchema MakeSchema(
    const std::map<std::string, std::string>& declarations) {
  AttributeSchema schema;
  for (const auto& [name, type_name] : declarations) {
    SIVF_CHECK(DeclareAttribute(name, type_name, schema).ok());
  }
  return schema;
}

inline std::string MakeRecord(const AttributeMap& attributes) {
  std::string record;
  for (const auto& [name, value] : attributes) {
    SIVF_CHECK(AppendAttributeValue(name, value, record).ok());
  }
  return record;
}

inline FilterExpression MakeComparison(std::string field,
                                       FilterOperator filter_operator,
                                       AttributeValue value) {
  return {.field = std::move(field),
          .comparisons = {{filter_operator, {std::move(value)}}}};
}

}  // namespace sivf
