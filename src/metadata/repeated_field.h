#pragma once

#include <google/protobuf/repeated_field.h>

#include <algorithm>

namespace sivf {

// Removes the elements that satisfy `predicate`; the others keep their order.
template <typename Element, typename Predicate>
void EraseIf(google::protobuf::RepeatedPtrField<Element>& elements,
             Predicate predicate) {
  elements.erase(std::remove_if(elements.begin(), elements.end(), predicate),
                 elements.end());
}

}  // namespace sivf
