#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/executor.h"
#include "codec/aligned_vector.h"
#include "codec/code_table.h"
#include "kernels/matrix.h"

namespace sivf {

// 4-bit product quantization of directions. Each nibble covers consecutive
// axes; those after the last nibble's are not encoded. Results have equal bits
// on every instruction set. Thread-safe.
class Codebook {
 public:
  static constexpr size_t kMaxNibbleWidth = 32;

  struct Parameters {
    // The number of axes of each nibble, up to kMaxNibbleWidth.
    std::vector<uint8_t> widths;
    // Per covered axis, that component of its nibble's 16 codewords, times
    // 2^14.
    std::vector<int16_t> codewords;
  };

  // Returns a codebook for isotropic directions in `dimension` axes.
  static Codebook CreateIsotropic(size_t dimension, size_t word_count);

  // Trains on at least 16 `directions` of length 1 or 0. Nibbles widen as the
  // variance of the axes falls. `executor` may be null.
  static Codebook Train(MatrixView directions, size_t word_count,
                        Executor* executor);

  // Requires 1 to kMaxCodeWordCount whole words, and matching codewords.
  explicit Codebook(Parameters parameters);

  const Parameters& GetParameters() const { return parameters_; }
  size_t GetWordCount() const {
    return parameters_.widths.size() / kWordNibbleCount;
  }

  // Writes word w of the code of the direction of `residual` to words[w *
  // stride], and its codewords to `decoded`, which has the size of `residual`.
  void EncodeResidual(std::span<const float> residual, uint32_t* words,
                      size_t stride, float* decoded) const;

  // `query` is the result of RoundToInt16, which returned `step`. It is
  // followed by kMaxNibbleWidth readable elements.
  void ComputeTable(const int16_t* query, float step, CodeTable& table) const;

 private:
  Parameters parameters_;
  std::vector<uint32_t> begins_;  // The first axis of each nibble, and the end.
  AlignedVector<float> codewords_;
  // What ComputeTable reads. Per group of 4 nibbles, the number of pairs of
  // axes of the widest; then by group, pair, nibble, codeword and axis.
  std::vector<uint8_t> pair_counts_;
  AlignedVector<int16_t> pairs_;
};

}  // namespace sivf
