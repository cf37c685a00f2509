#include "codec/codebook.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <random>
#include <utility>

#include "codec/code_kernels.h"
#include "codec/parallel.h"

namespace sivf {
namespace {

constexpr float kCodewordScale = 0x1p14F;
constexpr size_t kGroupNibbleCount = 4;
constexpr size_t kIterationCount = 12;
constexpr size_t kIsotropicSampleCount = 256;
// The error of a table is this many standard deviations of its rounding.
constexpr float kErrorDeviationCount = 2;
// With so few axes, rounding errors need not cancel, so their sum is assumed.
constexpr size_t kMaxWorstCaseAxisCount = 32;

// Returns the index of the codeword nearest to `part`. `codewords` has 16
// components per axis.
SIVF_INLINE uint32_t FindCodeword(const float* codewords, const float* part,
                                  size_t width) {
  Float32x16 distances = {};
#pragma nounroll
  for (size_t a = 0; a < width; ++a) {
    const Float32x16 differences =
        GetLanes(codewords + a * kCodewordCount) - part[a];
    distances += differences * differences;
  }
  constexpr int32_t kIndexMask = kCodewordCount - 1;
  return __builtin_reduce_min((ReinterpretAsIntegers(distances) & ~kIndexMask) |
                              kLaneIndexes) &
         kIndexMask;
}

// Runs k-means on the rows of `parts`, and writes 16 components per axis.
void TrainNibble(MatrixView parts, int16_t* rounded) {
  const size_t width = parts.dimension;
  const size_t row_count = parts.GetRowCount();
  std::vector<float> codewords(width * kCodewordCount);
  std::vector<float> sums(codewords.size());
  RunVectorized([&] {
    for (size_t iteration = 0; iteration <= kIterationCount; ++iteration) {
      std::array<uint32_t, kCodewordCount> counts = {};
      std::ranges::fill(sums, 0);
      for (size_t i = 0; iteration > 0 && i < row_count; ++i) {
        const float* const part = &parts.values[i * width];
        const uint32_t index = FindCodeword(codewords.data(), part, width);
        ++counts[index];
        float* const sum = &sums[index * width];
#pragma clang loop vectorize(disable) unroll(disable)
        for (size_t a = 0; a < width; ++a) sum[a] += part[a];
      }
      for (size_t index = 0; index < kCodewordCount; ++index) {
        // An unused codeword restarts at a row.
        const auto row = parts.GetRow(
            (index * row_count / kCodewordCount + iteration) % row_count);
        for (size_t a = 0; a < width; ++a) {
          codewords[a * kCodewordCount + index] =
              counts[index] > 0 ? sums[index * width + a] / counts[index]
                                : row[a];
        }
      }
    }
  });
  RoundValues(codewords.data(), codewords.size(), kCodewordScale, rounded);
}

// Chooses each nibble's width by dynamic programming, for the greatest
// explained importance.
std::vector<uint8_t> AllocateAxes(const std::vector<double>& importances,
                                  size_t nibble_count) {
  // The share of the variance of `width` Gaussian axes that 16 codewords
  // explain.
  constexpr std::array kShares = {0.,   .990, .892, .770, .664, .580,
                                  .510, .455, .410, .373, .342, .315,
                                  .292, .272, .255, .240, .226};
  const size_t axis_count = importances.size();
  std::vector<double> later_gains(axis_count + 1);
  std::vector<uint8_t> best_widths(nibble_count * (axis_count + 1));
  for (size_t nibble = nibble_count; nibble-- > 0;) {
    std::vector<double> gains(axis_count + 1);
    for (size_t begin = 0; begin < axis_count; ++begin) {
      double importance = 0;
      for (size_t width = 1;
           width < kShares.size() && begin + width <= axis_count; ++width) {
        importance += importances[begin + width - 1];
        const double gain =
            importance * kShares[width] + later_gains[begin + width];
        if (gain <= gains[begin]) continue;
        gains[begin] = gain;
        best_widths[nibble * (axis_count + 1) + begin] = width;
      }
    }
    later_gains = std::move(gains);
  }
  std::vector<uint8_t> widths;
  for (size_t begin = 0; widths.size() < nibble_count; begin += widths.back()) {
    widths.push_back(best_widths[widths.size() * (axis_count + 1) + begin]);
  }
  return widths;
}

// Returns the codewords for `width` of the axes of isotropic directions.
std::vector<int16_t> TrainIsotropicNibble(size_t width, size_t dimension) {
  // Three uniform terms give variance 1. std::normal_distribution is not
  // specified bit for bit.
  std::minstd_rand random;
  std::vector<float> parts(kIsotropicSampleCount * width);
  for (float& value : parts) {
    for (int term = 0; term < 3; ++term) value += random() * 0x1p-30F - 1;
    value = std::clamp(value / std::sqrt(static_cast<float>(dimension)), -1.0F,
                       1.0F);
  }
  std::vector<int16_t> codewords(width * kCodewordCount);
  TrainNibble({parts, width}, codewords.data());
  return codewords;
}

}  // namespace

Codebook Codebook::CreateIsotropic(size_t dimension, size_t word_count) {
  const size_t nibble_count = word_count * kWordNibbleCount;
  const size_t covered_count =
      std::min(dimension, nibble_count * kMaxNibbleWidth);
  Parameters parameters;
  std::map<size_t, std::vector<int16_t>> codewords_by_width;
  for (size_t nibble = 0; nibble < nibble_count; ++nibble) {
    const size_t width = covered_count / nibble_count +
                         (nibble < covered_count % nibble_count ? 1 : 0);
    parameters.widths.push_back(width);
    if (width == 0) continue;
    std::vector<int16_t>& codewords = codewords_by_width[width];
    if (codewords.empty()) codewords = TrainIsotropicNibble(width, dimension);
    parameters.codewords.insert(parameters.codewords.end(), codewords.begin(),
                                codewords.end());
  }
  return Codebook(std::move(parameters));
}

Codebook Codebook::Train(MatrixView directions, size_t word_count,
                         Executor* executor) {
  const size_t row_count = directions.GetRowCount();
  std::vector<double> importances(directions.dimension);
  for (size_t i = 0; i < row_count; ++i) {
    const float* const row = directions.GetRow(i).data();
    for (size_t a = 0; a < directions.dimension; ++a) {
      importances[a] += row[a] * row[a];
    }
  }
  // The exponent 1 would minimize the reconstruction error, and 2 the error of
  // products with random residuals.
  for (double& importance : importances) {
    importance *= std::sqrt(std::sqrt(importance));
  }
  Parameters parameters = {
      .widths = AllocateAxes(importances, word_count * kWordNibbleCount)};
  std::vector<size_t> begins = {0};
  for (const size_t width : parameters.widths) {
    begins.push_back(begins.back() + width);
  }
  parameters.codewords.resize(begins.back() * kCodewordCount);
  VisitRanges(
      executor, parameters.widths.size(), 1, [&](size_t nibble, size_t) {
        const size_t width = parameters.widths[nibble];
        if (width == 0) return;
        std::vector<float> parts(row_count * width);
        for (size_t i = 0; i < row_count; ++i) {
          std::copy_n(&directions.GetRow(i)[begins[nibble]], width,
                      &parts[i * width]);
        }
        TrainNibble({parts, width},
                    &parameters.codewords[begins[nibble] * kCodewordCount]);
      });
  return Codebook(std::move(parameters));
}

Codebook::Codebook(Parameters parameters)
    : parameters_(std::move(parameters)), begins_({0}) {
  const std::span<const uint8_t> widths = parameters_.widths;
  for (const uint32_t width : widths) begins_.push_back(begins_.back() + width);
  for (const int16_t value : parameters_.codewords) {
    codewords_.push_back(value / kCodewordScale);
  }
  for (size_t first = 0; first < widths.size(); first += kGroupNibbleCount) {
    pair_counts_.push_back(
        (std::ranges::max(widths.subspan(first, kGroupNibbleCount)) + 1) / 2);
    for (size_t pair = 0; pair < pair_counts_.back(); ++pair) {
      for (size_t nibble = first; nibble < first + kGroupNibbleCount;
           ++nibble) {
        for (size_t i = 0; i < 2 * kCodewordCount; ++i) {
          const size_t axis = begins_[nibble] + 2 * pair + i % 2;
          pairs_.push_back(
              axis < begins_[nibble + 1]
                  ? parameters_.codewords[axis * kCodewordCount + i / 2]
                  : 0);
        }
      }
    }
  }
}

void Codebook::EncodeResidual(std::span<const float> residual, uint32_t* words,
                              size_t stride, float* decoded) const {
  std::ranges::copy(residual, decoded);
  RunVectorized([&] {
    NormalizeValues(residual.size(), decoded);
    const float* const codewords = codewords_.data();
    for (size_t w = 0; w < GetWordCount(); ++w) {
      const uint32_t* const begins = &begins_[w * kWordNibbleCount];
      uint32_t word = 0;
      for (size_t i = 0; i < kWordNibbleCount; ++i) {
        word |= FindCodeword(codewords + begins[i] * kCodewordCount,
                             decoded + begins[i], begins[i + 1] - begins[i])
                << (4 * i);
      }
      words[w * stride] = word;
      for (size_t i = 0; i < kWordNibbleCount; ++i, word >>= 4) {
#pragma clang loop vectorize(disable) unroll(disable)
        for (size_t a = begins[i]; a < begins[i + 1]; ++a) {
          decoded[a] = codewords[a * kCodewordCount + word % kCodewordCount];
        }
      }
    }
  });
  std::fill(decoded + begins_.back(), decoded + residual.size(), 0);
}

void Codebook::ComputeTable(const int16_t* query, float step,
                            CodeTable& table) const {
  const size_t word_count = GetWordCount();
  RunKernel([&]<typename Kernels>(Kernels) SIVF_INLINE_LAMBDA {
    Float32x16 products[kMaxCodeWordCount * kWordNibbleCount];
    std::array<float, kMaxCodeWordCount> ranges;
    float range_sum = 0;
    const int16_t* pairs = pairs_.data();
    for (size_t w = 0; w < word_count; ++w) {
      Int32x16 magnitudes = ReinterpretAsIntegers(BroadcastFloat(1));
      for (size_t first = w * kWordNibbleCount;
           first < (w + 1) * kWordNibbleCount; first += kGroupNibbleCount) {
        Int32x16 sums[kGroupNibbleCount] = {};
        const uint32_t* const begins = &begins_[first];
        const size_t pair_count = pair_counts_[first / kGroupNibbleCount];
#pragma nounroll
        for (size_t pair = 0; pair < pair_count; ++pair) {
#pragma unroll
          for (size_t i = 0; i < kGroupNibbleCount; ++i) {
            Kernels::MultiplyAddPairs(LoadLanes<Lanes<int16_t, 32>>(pairs),
                                      query + begins[i] + 2 * pair, sums[i]);
            pairs += 2 * kCodewordCount;
          }
        }
#pragma unroll
        for (size_t i = 0; i < kGroupNibbleCount; ++i) {
          products[first + i] = ConvertToFloats(sums[i]);
          magnitudes = __builtin_elementwise_max(
              magnitudes, ReinterpretAsIntegers(
                              __builtin_elementwise_abs(products[first + i])));
        }
      }
      ranges[w] = std::bit_cast<float>(__builtin_reduce_max(magnitudes));
      range_sum += ranges[w];
    }

    // Rounding the weights up adds less than 1 to each.
    constexpr float kMaxEntry = 127;
    const float unit =
        range_sum / (kMaxEntry * (CodeTable::kMaxWeightSum - word_count));
    float variance = 0;
    for (size_t w = 0; w < word_count; ++w) {
      const auto weight =
          static_cast<uint32_t>(std::ceil(ranges[w] / (kMaxEntry * unit)));
      table.weights[w] = weight * 0x01010101;
      variance += weight * weight * (kWordNibbleCount / 12.0F);
      const float scale = 1 / (weight * unit);
#pragma unroll
      for (size_t i = 0; i < kWordNibbleCount; ++i) {
        StoreLanes(
            &table.entries[w * CodeTable::kWordEntryCount +
                           CodeTable::GetEntryOffset(i)],
            __builtin_convertvector(
                RoundToIntegers(products[w * kWordNibbleCount + i] * scale),
                Lanes<int8_t>));
      }
    }
    table.step = unit * step / kCodewordScale;
    table.error = table.step *
                  (begins_.back() <= kMaxWorstCaseAxisCount
                       ? CodeTable::kMaxWeightSum * 0.5F *
                             std::min<size_t>(begins_.back(), kWordNibbleCount)
                       : kErrorDeviationCount * std::sqrt(variance));
  });
}

}  // namespace sivf
