#pragma once

#include <algorithm>
#include <cstddef>

#include "base/executor.h"

namespace sivf {

// ForEachRange, on the calling thread alone if `executor` is null.
inline void VisitRanges(Executor* executor, size_t count, size_t range_size,
                        absl::FunctionRef<void(size_t, size_t)> body) {
  if (executor != nullptr && count > range_size) {
    ForEachRange(*executor, count, range_size, body);
    return;
  }
  for (size_t begin = 0; begin < count; begin += range_size) {
    body(begin, std::min(count, begin + range_size));
  }
}

}  // namespace sivf
