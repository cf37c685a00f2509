// A lossy encoding of the centroids that the workers of a training exchange, in
// about a quarter of their bytes. See
// journal/bug-large-training-uses-few-workers.md.

#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "kernels/matrix.h"

namespace sivf {

// Returns the mean of the finite `vectors` as float32, and then for each vector
// a float32 scale and its difference from that mean as int8.
std::string EncodeCompactly(MatrixView vectors);

// Returns finite components, or none unless `bytes` has whole vectors.
std::vector<float> DecodeCompactVectors(std::string_view bytes,
                                        size_t dimension);

}  // namespace sivf
