#pragma once

#include <cstddef>

namespace sivf {

// The order in which a call tries the endpoints. It leaves a lost one of three
// zones by its third attempt, whether the list has them in blocks or
// interleaved. The Python client has the same order.

// Returns the step between the endpoints of consecutive attempts. Near half of
// `endpoint_count`, it leaves a block. Unless it or its complement is a
// multiple of 3, it also changes an interleaved zone, with or without a wrap.
size_t ComputeStride(size_t endpoint_count);

// Returns the distance from the first attempt's endpoint to that of the attempt
// with `attempt_index`, modulo `endpoint_count`. Any `endpoint_count`
// consecutive attempts from a multiple of it reach every endpoint.
size_t ComputeEndpointOffset(size_t attempt_index, size_t stride,
                             size_t endpoint_count);

}  // namespace sivf
