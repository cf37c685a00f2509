#include "client/endpoint_order.h"

#include <numeric>

namespace sivf {

size_t ComputeStride(size_t endpoint_count) {
  for (size_t stride = endpoint_count / 2; stride > 1; --stride) {
    if (stride % 3 != 0 && (endpoint_count - stride) % 3 != 0) return stride;
  }
  return 1;
}

size_t ComputeEndpointOffset(size_t attempt_index, size_t stride,
                             size_t endpoint_count) {
  // Each cycle of strides starts one endpoint after the previous one.
  const size_t cycle_length = endpoint_count / std::gcd(stride, endpoint_count);
  const size_t step = attempt_index % endpoint_count;
  return ((step * stride) + (step / cycle_length)) % endpoint_count;
}

}  // namespace sivf
