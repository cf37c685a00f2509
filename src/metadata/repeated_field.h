// Access to the arrays in messages.

#pragma once

#include <google/protobuf/repeated_field.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>

#include "base/status.h"

namespace sivf {

// Returns the whole elements of a `bytes` field without copying them.
template <typename T>
std::span<const T> ViewBytesAs(const std::string& bytes) {
  SIVF_CHECK(reinterpret_cast<uintptr_t>(bytes.data()) % alignof(T) == 0);
  return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
}

// Removes the elements that satisfy `predicate`; the others keep their order.
template <typename Element, typename Predicate>
void EraseIf(google::protobuf::RepeatedPtrField<Element>& elements,
             Predicate predicate) {
  elements.erase(std::remove_if(elements.begin(), elements.end(), predicate),
                 elements.end());
}

}  // namespace sivf
