#include "codec/codec.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "codec/vector_math.h"
#include "kernels/instruction_set.h"

namespace sivf {
namespace {

// Also covers the meaning of the codes, since it is part of the ID.
constexpr uint32_t kFormatVersion = 1;
// Every length of a float32 vector lies between these.
constexpr double kMinLength = 1e-50;
constexpr double kMaxLength = 1e50;

// A serialized codec is this header, the origin, the weights of the basis, and
// the widths and codewords of the fine, row and refinement codebooks.
struct CodecHeader {
  uint32_t format_version = kFormatVersion;
  uint32_t dimension = 0;
  uint64_t axis_count = 0;  // 0 for the identity.
  double unit = 0;
  double query_norm = 0;
};
static_assert(sizeof(CodecHeader) == 32);

template <typename T>
absl::StatusOr<std::vector<T>> ConsumeArray(std::string_view name, size_t count,
                                            std::string_view& bytes) {
  if (bytes.size() < count * sizeof(T)) {
    return absl::DataLossError(
        absl::StrFormat("codec has %d bytes left for its %s, expected %d",
                        bytes.size(), name, count * sizeof(T)));
  }
  const std::string_view array = bytes.substr(0, count * sizeof(T));
  bytes.remove_prefix(array.size());
  return CopyFromBytes<T>(array);
}

absl::StatusOr<Codebook> ConsumeCodebook(size_t word_count, size_t axis_count,
                                         std::string_view& bytes) {
  Codebook::Parameters parameters;
  SIVF_ASSIGN_OR_RETURN(
      parameters.widths,
      ConsumeArray<uint8_t>("widths", word_count * kWordNibbleCount, bytes));
  const size_t max_width = std::ranges::max(parameters.widths);
  const size_t covered_count = std::accumulate(
      parameters.widths.begin(), parameters.widths.end(), size_t{0});
  if (max_width > Codebook::kMaxNibbleWidth || covered_count > axis_count) {
    return absl::DataLossError(absl::StrFormat(
        "codec has a codebook of %d axes with a nibble of %d, expected at most "
        "%d and %d",
        covered_count, max_width, axis_count, Codebook::kMaxNibbleWidth));
  }
  SIVF_ASSIGN_OR_RETURN(
      parameters.codewords,
      ConsumeArray<int16_t>("codewords", covered_count * kCodewordCount,
                            bytes));
  // A longer codeword could overflow its product with a query.
  constexpr int64_t kMaxSquaredNorm = int64_t{1} << 31;
  size_t begin = 0;
  for (const size_t width : parameters.widths) {
    std::array<int64_t, kCodewordCount> squared_norms = {};
    for (size_t i = 0; i < width * kCodewordCount; ++i) {
      const int64_t value = parameters.codewords[begin++];
      squared_norms[i % kCodewordCount] += value * value;
    }
    if (std::ranges::max(squared_norms) > kMaxSquaredNorm) {
      return absl::DataLossError(absl::StrFormat(
          "codec has a codeword of squared norm %d, expected at most %d",
          std::ranges::max(squared_norms), kMaxSquaredNorm));
    }
  }
  return Codebook(std::move(parameters));
}

absl::Status ValidateHeader(const CodecHeader& header, size_t dimension) {
  const size_t max_axis_count = RoundUpToMultiple(dimension, kPointPadding);
  if (header.format_version != kFormatVersion ||
      header.dimension != dimension || header.axis_count > max_axis_count ||
      header.axis_count % kPointPadding != 0) {
    return absl::DataLossError(absl::StrFormat(
        "codec has format version %d, dimension %d and %d axes, expected %d, "
        "%d and a multiple of %d up to %d",
        header.format_version, header.dimension, header.axis_count,
        kFormatVersion, dimension, kPointPadding, max_axis_count));
  }
  for (const double length : {header.unit, header.query_norm}) {
    if (!(length >= kMinLength && length <= kMaxLength)) {
      return absl::DataLossError(
          absl::StrFormat("codec has the length %g, expected %g to %g", length,
                          kMinLength, kMaxLength));
    }
  }
  return absl::OkStatus();
}

// FNV-1a.
uint64_t HashBytes(std::string_view bytes) {
  uint64_t hash = 0xCBF29CE484222325;
  for (const char byte : bytes) {
    hash = (hash ^ static_cast<uint8_t>(byte)) * 0x100000001B3;
  }
  return hash;
}

}  // namespace

CodeSizes CodeSizes::ForDimension(size_t dimension) {
  if (dimension <= 8) return {4, 2, 4};
  if (dimension <= 16) return {5, 3, 4};
  if (dimension <= 64) return {9, 4, 8};
  if (dimension <= 160) return {11, 6, 8};
  if (dimension <= 320) return {15, 8, 16};
  if (dimension <= 1280) return {18, 8, 32};
  return {27, 12, 48};
}

CenterScale RoundCenter(std::span<const float> point, int8_t* values) {
  return RunVectorized([=] {
    CenterScale scale = {RoundToInt8(point.data(), point.size(), values)};
    for (size_t i = 0; i < point.size(); ++i) {
      scale.squared_norm += values[i] * values[i];
    }
    return scale;
  });
}

absl::StatusOr<std::shared_ptr<const Codec>> Codec::Parse(
    std::string_view bytes, Metric metric, MatrixView centroids) {
  const size_t dimension = centroids.dimension;
  SIVF_ASSIGN_OR_RETURN(const auto headers,
                        ConsumeArray<CodecHeader>("header", 1, bytes));
  const CodecHeader& header = headers.front();
  SIVF_RETURN_IF_ERROR(ValidateHeader(header, dimension));
  SIVF_ASSIGN_OR_RETURN(auto origin,
                        ConsumeArray<float>("origin", dimension, bytes));
  if (const absl::Status status = ValidateVector(Metric::kL2, origin);
      !status.ok()) {
    return absl::DataLossError(
        absl::StrFormat("codec's origin %s", GetMessage(status)));
  }
  PointSpace space(metric, {std::move(origin), header.unit, header.query_norm});
  const size_t padded_dimension = space.GetPaddedDimension();
  SIVF_ASSIGN_OR_RETURN(
      const auto weights,
      ConsumeArray<int8_t>("basis", header.axis_count * padded_dimension,
                           bytes));
  Basis basis(padded_dimension, weights);
  const CodeSizes sizes = CodeSizes::ForDimension(dimension);
  const auto consume_codebook = [&](size_t word_count) {
    return ConsumeCodebook(word_count, basis.GetAxisCount(), bytes);
  };
  SIVF_ASSIGN_OR_RETURN(
      Codebook fine,
      consume_codebook(sizes.fine_word_count - CodeSizes::kFineFactorCount));
  SIVF_ASSIGN_OR_RETURN(
      Codebook row,
      consume_codebook(sizes.row_word_count - CodeSizes::kRowFactorCount));
  SIVF_ASSIGN_OR_RETURN(Codebook refinement,
                        consume_codebook(sizes.refinement_word_count -
                                         CodeSizes::kRefinementFactorCount));
  if (!bytes.empty()) {
    return absl::DataLossError(absl::StrFormat(
        "codec has %d bytes after its codebooks, expected none", bytes.size()));
  }
  return std::make_shared<const Codec>(
      Parts{std::move(space), std::move(basis), std::move(fine), std::move(row),
            std::move(refinement)},
      centroids);
}

Codec::Codec(Parts parts, MatrixView centroids)
    : parts_(std::move(parts)),
      sizes_(CodeSizes::ForDimension(centroids.dimension)),
      id_(HashBytes(Serialize())),
      center_values_(centroids.GetRowCount() * GetPaddedDimension()) {
  std::vector<float> point(GetPaddedDimension());
  for (size_t i = 0; i < centroids.GetRowCount(); ++i) {
    parts_.space.MapRow(centroids.GetRow(i), point.data());
    center_scales_.push_back(
        RoundCenter(point, &center_values_[i * point.size()]));
  }
}

std::string Codec::Serialize() const {
  const PointSpace::Parameters& space = parts_.space.GetParameters();
  const CodecHeader header = {
      .dimension = static_cast<uint32_t>(GetDimension()),
      .axis_count = parts_.basis.IsIdentity() ? 0 : parts_.basis.GetAxisCount(),
      .unit = space.unit,
      .query_norm = space.query_norm};
  std::string bytes(ViewAsBytes(std::span(&header, 1)));
  bytes.append(ViewAsBytes(space.origin));
  bytes.append(ViewAsBytes(parts_.basis.GetWeights()));
  for (const Codebook* codebook : {&parts_.fine_codebook, &parts_.row_codebook,
                                   &parts_.refinement_codebook}) {
    bytes.append(ViewAsBytes(codebook->GetParameters().widths));
    bytes.append(ViewAsBytes(codebook->GetParameters().codewords));
  }
  return bytes;
}

}  // namespace sivf
