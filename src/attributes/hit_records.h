// The attribute records that a search returns with its hits. They are whole,
// or have only the scalar attribute by which the hits are grouped.

#pragma once

#include <algorithm>
#include <cstddef>

#include "attributes/record.h"
#include "attributes/schema.h"

namespace sivf {

// Returns a bound on the bytes of one hit's record.
inline size_t GetMaxHitRecordBytes(const AttributeSchema& schema,
                                   bool includes_attributes,
                                   bool has_only_one_scalar) {
  constexpr size_t kMaxScalarBytes =
      kAttributeHeaderBytes + kMaxAttributeNameBytes + kMaxKeywordBytes;
  if (!includes_attributes) return 0;
  const size_t byte_count = GetMaxAttributeRecordBytes(schema);
  return has_only_one_scalar ? std::min(byte_count, kMaxScalarBytes)
                             : byte_count;
}

}  // namespace sivf
