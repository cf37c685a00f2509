#include "codec/list_encoder.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>
#include <optional>

#include "codec/bound_widths.h"
#include "codec/code_factors.h"
#include "codec/list_clustering.h"
#include "codec/list_codes.h"
#include "codec/parallel.h"
#include "kernels/instruction_set.h"

namespace sivf {
namespace {

// A shorter list would not repay its own center, in bytes or in time.
constexpr size_t kMinDividedRowCount = 128;
constexpr size_t kTaskRowCount = 256;
// A row this many times as far from the shared centroid as the median row, in
// squared distance, does not move a local list's center.
constexpr float kOutlierEnergyRatio = 100;
// Limits the gain of a code that explains little of its residual.
constexpr float kMinExplainedShare = 0.05F;
// Coordinates are rounded relative to the distance from the shared centroid. A
// row is projected again if that is this many times its squared distance from
// the local center.
constexpr float kReprojectionRatio = 256;
// Covers the float32 rounding of squared lengths, which may cancel in a term.
constexpr float kEnergyRoundoff = 0x1p-18F;

// A row's nearest neighbor is sought among so many preceding and following
// ones.
constexpr size_t kNeighborWindow = 32;

// The rows of a list, relative to the center of the shared list.
struct ListPoints {
  const Codec& codec;
  MatrixView rows;
  std::vector<float> shared_center;
  std::vector<float> coordinates;
  std::vector<float> squared_offsets;
  std::vector<float> bonuses;
  std::vector<float> zero_coordinates;  // Of the zero vector, under kDot.

  MatrixView GetCoordinates() const {
    return {coordinates, codec.GetParts().basis.GetAxisCount()};
  }
};

std::vector<float> DecodeCenter(const int8_t* values, size_t count,
                                const CenterScale& scale) {
  std::vector<float> center(count);
  for (size_t i = 0; i < count; ++i) center[i] = values[i] * scale.step;
  return center;
}

ListPoints ProjectRows(const Codec& codec, ListId list_id, MatrixView rows,
                       Executor* executor) {
  const Codec::Parts& parts = codec.GetParts();
  const size_t size = codec.GetPaddedDimension();
  const size_t axis_count = parts.basis.GetAxisCount();
  const size_t row_count = rows.GetRowCount();
  ListPoints points = {codec,
                       rows,
                       DecodeCenter(codec.GetCenterValues(list_id), size,
                                    codec.GetCenterScale(list_id)),
                       std::vector<float>(row_count * axis_count),
                       std::vector<float>(row_count),
                       std::vector<float>(row_count)};
  VisitRanges(
      executor, row_count, kTaskRowCount, [&](size_t begin, size_t end) {
        std::vector<float> offsets((end - begin) * size);
        RunVectorized([&] {
          for (size_t row = begin; row < end; ++row) {
            float* const offset = &offsets[(row - begin) * size];
            points.bonuses[row] = parts.space.MapRow(rows.GetRow(row), offset);
            AddScaled(-1, points.shared_center.data(), size, offset);
            points.squared_offsets[row] = ComputeDot(offset, offset, size);
          }
        });
        parts.basis.ProjectPoints(offsets.data(), end - begin,
                                  &points.coordinates[begin * axis_count]);
      });
  if (parts.space.GetMetric() == Metric::kDot) {
    std::vector<float> offset(size);
    parts.space.MapRow(std::vector<float>(rows.dimension), offset.data());
    AddScaled(-1, points.shared_center.data(), size, offset.data());
    points.zero_coordinates.resize(axis_count);
    parts.basis.ProjectPoints(offset.data(), 1, points.zero_coordinates.data());
  }
  return points;
}

// Where the codes of one local list go.
struct LocalOutput {
  int8_t* center;
  uint32_t* fine_codes;
  uint32_t* row_codes;
  uint32_t* refinements;
};

// One entry of a sequence of blocks. Its word w is words[w * stride].
struct BlockEntry {
  BlockEntry(uint32_t* blocks, size_t word_count, size_t entry_count,
             size_t index) {
    const size_t first = index - index % kBlockCodeCount;
    words = blocks + first * word_count + index % kBlockCodeCount;
    stride = std::min(kBlockCodeCount, entry_count - first);
  }

  uint32_t* words;
  size_t stride;
};

// Encodes the rows of one local list, or of an undivided shared list.
class LocalEncoder {
 public:
  // `rows` are in the order of their positions.
  LocalEncoder(const ListPoints& points, std::span<const uint32_t> rows,
               const LocalOutput& output)
      : points_(points),
        parts_(points.codec.GetParts()),
        sizes_(points.codec.GetSizes()),
        axis_count_(parts_.basis.GetAxisCount()),
        rows_(rows),
        output_(output),
        residuals_(rows.size() * axis_count_),
        shapes_(rows.size()),
        error_norms_(rows.size()),
        center_(axis_count_),
        parent_(axis_count_),
        decoded_(axis_count_),
        refined_(axis_count_),
        error_(axis_count_) {}

  void EncodeUndividedList() {
    SubtractCenter(points_.shared_center);
    parent_ = center_;
    EncodeRows(0, rows_.size());
    StoreErrorNorms();
  }

  // Sets the center and the bound of `local`.
  void EncodeLocalList(std::span<const RowIndexes> fine_lists,
                       LocalList& local) {
    const size_t size = points_.codec.GetPaddedDimension();
    const std::vector<float> mean = ComputeCenter();
    local.center = RoundCenter(mean, output_.center);
    if (parts_.space.GetMetric() == Metric::kCosine) {
      local.center_length = parts_.space.ComputeVectorLength(mean.data());
    }
    SubtractCenter(DecodeCenter(output_.center, size, local.center));
    const ListBound bound = ComputeLocalBound(shapes_, MeasureSpread());
    local.bias = RoundTermDown(bound.bias);
    local.radius = bound.radius;
    local.reach = bound.reach;

    std::vector<FineListRows> ranges;
    for (size_t begin = 0; const RowIndexes& rows : fine_lists) {
      ranges.push_back(
          {static_cast<uint32_t>(begin), static_cast<uint32_t>(rows.size())});
      begin += rows.size();
    }
    const auto get_entry = [&](size_t index) {
      return BlockEntry(output_.fine_codes, sizes_.fine_word_count,
                        ranges.size(), index);
    };
    for (size_t i = 0; i < ranges.size(); ++i) {
      const size_t begin = ranges[i].first_row;
      const size_t end = begin + ranges[i].row_count;
      EncodeFineCenter(begin, end, get_entry(i));

      MeasureRows(begin, end);
      EncodeRows(begin, end);
    }
    StoreErrorNorms();
    const float spread = MeasureSpread();
    for (size_t i = 0; i < ranges.size(); ++i) {
      const auto [bias, radius, reach] = ComputeFineBound(
          std::span(shapes_).subspan(ranges[i].first_row, ranges[i].row_count),
          spread);
      const BlockEntry entry = get_entry(i);
      entry.words[entry.stride] = PackTerm(bias) | PackLength(radius);
      entry.words[kFineRowsWordIndex * entry.stride] =
          ranges[i].Pack() | PackLength(reach);
    }
  }

  float GetRowWidth() const { return row_spread_.GetRowWidth(points_.codec); }

 private:
  float* GetResidual(size_t index) { return &residuals_[index * axis_count_]; }

  // Returns a pseudorandom row from the opposite half of the cyclic order.
  size_t GetDistantRow(size_t index) const {
    constexpr size_t kStride = 7919;
    const size_t count = rows_.size();
    return (index + (count + 3) / 4 + index * kStride % ((count + 1) / 2)) %
           count;
  }

  [[gnu::always_inline]] float Multiply(const float* left,
                                        const float* right) const {
    return ComputeDot(left, right, axis_count_);
  }

  std::vector<float> ComputeCenter() const {
    std::vector<float> energies;
    for (const uint32_t row : rows_) {
      energies.push_back(points_.squared_offsets[row]);
    }
    const auto median = energies.begin() + energies.size() / 2;
    std::ranges::nth_element(energies, median);
    const size_t size = points_.codec.GetPaddedDimension();
    std::vector<float> center(size);
    std::vector<float> point(size);
    RunVectorized([&] {
      size_t count = 0;
      for (const uint32_t row : rows_) {
        if (points_.squared_offsets[row] > kOutlierEnergyRatio * *median) {
          continue;
        }
        parts_.space.MapRow(points_.rows.GetRow(row), point.data());
        AddScaled(1, point.data(), size, center.data());
        ++count;
      }
      ScaleValues(1.0F / count, size, center.data());
    });
    return center;
  }

  // Sets `center_`, the residuals from it and their shapes.
  void SubtractCenter(const std::vector<float>& center) {
    const size_t size = center.size();
    std::vector<float> point = center;
    std::vector<float> shift(axis_count_);
    AddScaled(-1, points_.shared_center.data(), size, point.data());

    parts_.basis.ProjectPoints(point.data(), 1, shift.data());
    parts_.basis.ProjectPoints(center.data(), 1, center_.data());
    RunVectorized([&] {
      for (size_t i = 0; i < rows_.size(); ++i) {
        const uint32_t row = rows_[i];
        float* const residual = GetResidual(i);
        std::ranges::copy(points_.GetCoordinates().GetRow(row), residual);
        AddScaled(-1, shift.data(), axis_count_, residual);
        float energy = 0;
        if (!parts_.basis.IsIdentity()) {
          parts_.space.MapRow(points_.rows.GetRow(row), point.data());
          AddScaled(-1, center.data(), size, point.data());
          energy = ComputeDot(point.data(), point.data(), size);
          if (points_.squared_offsets[row] > kReprojectionRatio * energy) {
            parts_.basis.ProjectPoints(point.data(), 1, residual);
          }
        }
        RowShape& shape = shapes_[i];
        shape.energy = Multiply(residual, residual);
        if (!parts_.basis.IsIdentity()) {
          shape.outside_energy = std::abs(energy - shape.energy);
        }
        // The query may share the part of the residual that the axes miss.
        shape.credit =
            points_.bonuses[row] + shape.outside_energy +
            kEnergyRoundoff * (shape.energy + std::abs(points_.bonuses[row]));
      }
    });
  }

  // Returns the root mean square cosine between distant rows' residuals.
  float MeasureSpread() {
    return RunVectorized([&] {
      const size_t count = rows_.size();
      float sum = 0;
      float weight = 0;
      for (size_t i = 0; i < count; ++i) {
        const size_t j = GetDistantRow(i);
        const float norms =
            std::sqrt(shapes_[i].energy) * std::sqrt(shapes_[j].energy);
        if (norms < kMinSquaredLength) continue;
        const float cosine = Multiply(GetResidual(i), GetResidual(j)) / norms;
        sum += cosine * cosine;
        ++weight;
      }
      // The prior of 1 widens the bounds of a list with few distinct rows.
      // Random pairs reach at least the spread of isotropic rows.
      return std::sqrt(std::max((sum + 1) / (weight + 1),
                                1.0F / points_.codec.GetDimension()));
    });
  }

  // Sets `parent_` to the decoded center, and subtracts it from the residuals.
  void EncodeFineCenter(size_t begin, size_t end, const BlockEntry& entry) {
    RowIndexes indexes(end - begin);
    std::iota(indexes.begin(), indexes.end(), begin);
    ComputeMean({residuals_, axis_count_}, indexes, error_.data());
    float* const decoded = decoded_.data();
    parts_.fine_codebook.EncodeResidual(
        error_, entry.words + CodeSizes::kFineFactorCount * entry.stride,
        entry.stride, decoded);
    RunVectorized([&] {
      const float scale =
          RoundLength(FitScale(error_.data(), decoded, axis_count_));
      const float term = scale * (scale * Multiply(decoded, decoded) +
                                  2 * Multiply(center_.data(), decoded));
      entry.words[0] = PackTerm(term) | PackLength(scale);
      parent_ = center_;
      AddScaled(scale, decoded, axis_count_, parent_.data());
      for (size_t i = begin; i < end; ++i) {
        AddScaled(-scale, decoded, axis_count_, GetResidual(i));
      }
    });
  }

  // Sets the energies and the neighbor distances of rows with one parent.
  void MeasureRows(size_t begin, size_t end) {
    RunVectorized([&] {
      for (size_t i = begin; i < end; ++i) {
        RowShape& shape = shapes_[i];
        shape.energy = Multiply(GetResidual(i), GetResidual(i));
        for (size_t j = i - std::min(i - begin, kNeighborWindow); j < i; ++j) {
          const float distance =
              std::max(0.0F, shape.energy + shapes_[j].energy -
                                 2 * Multiply(GetResidual(i), GetResidual(j)));
          for (RowShape* row : {&shape, &shapes_[j]}) {
            row->neighbor_distance = std::min(row->neighbor_distance, distance);
          }
        }
      }
    });
  }

  void EncodeRows(size_t begin, size_t end) {
    RunVectorized([&] {
      for (size_t i = begin; i < end; ++i) {
        EncodeRow(i,
                  BlockEntry(output_.row_codes + begin * sizes_.row_word_count,
                             sizes_.row_word_count, end - begin, i - begin));
      }
    });
  }

  [[gnu::always_inline]] void EncodeRow(size_t index, const BlockEntry& entry) {
    const RowShape& shape = shapes_[index];
    const float* const residual = GetResidual(index);
    const float energy = shape.energy;
    const float term = energy - shape.credit;
    const auto compute_gain = [&](float explained) {
      return energy / (std::max(explained, kMinExplainedShare * energy) +
                       kMinSquaredLength);
    };

    float* const first = decoded_.data();
    parts_.row_codebook.EncodeResidual({residual, axis_count_},
                                       entry.words + entry.stride, entry.stride,
                                       first);
    const float first_fit = FitScale(residual, first, axis_count_);
    const float first_product = Multiply(residual, first);
    const float first_cross_term = 2 * Multiply(parent_.data(), first);
    // The gains make both estimates exact for a query that equals the row.
    const float scale =
        RoundLength(first_fit * compute_gain(first_fit * first_product));
    float* const error = error_.data();
    // Returns what the rounding and the limit of a gain leave of that
    // exactness.
    const auto compute_self_error = [&] {
      return std::max(0.0F, 2 * Multiply(residual, error));
    };
    std::copy_n(residual, axis_count_, error);
    AddScaled(-scale, first, axis_count_, error);
    entry.words[0] =
        PackTerm(term - compute_self_error() + scale * first_cross_term) |
        PackLength(scale);
    ChooseDirections(index);
    SampleError(scale, row_spread_);

    float* const second = refined_.data();
    uint32_t* const record =
        output_.refinements + index * sizes_.refinement_word_count;
    std::copy_n(residual, axis_count_, error);
    AddScaled(-first_fit, first, axis_count_, error);
    parts_.refinement_codebook.EncodeResidual(
        error_, record + CodeSizes::kRefinementFactorCount, 1, second);
    const float second_fit = FitScale(error, second, axis_count_);
    const float second_product = Multiply(residual, second);
    const float gain =
        compute_gain(first_fit * first_product + second_fit * second_product);
    const float first_scale = RoundScale(first_fit * gain);
    const float second_scale = RoundScale(second_fit * gain);
    std::copy_n(residual, axis_count_, error);
    AddScaled(-first_scale, first, axis_count_, error);
    AddScaled(-second_scale, second, axis_count_, error);
    const float error_energy = Multiply(error, error);
    SampleError(std::sqrt(error_energy), refinement_spread_);
    error_norms_[index] = std::sqrt(error_energy + shape.outside_energy);
    record[0] =
        PackTerm(term - compute_self_error() + first_scale * first_cross_term +
                 second_scale * 2 * Multiply(parent_.data(), second));
    record[1] = PackScales(first_scale, second_scale);
  }

  // Sets `directions_` to those from a row to the stand-ins for queries that
  // differ from it, and leaves the others empty.
  [[gnu::always_inline]] void ChooseDirections(size_t index) {
    const MatrixView coordinates = points_.GetCoordinates();
    const auto other = coordinates.GetRow(rows_[GetDistantRow(index)]);
    directions_[0].assign(other.begin(), other.end());
    directions_[1] = points_.zero_coordinates;
    for (std::vector<float>& direction : directions_) {
      AddScaled(-1, coordinates.GetRow(rows_[index]).data(), direction.size(),
                direction.data());
      const float squared_length =
          ComputeDot(direction.data(), direction.data(), direction.size());
      if (squared_length < kMinSquaredLength) {
        direction.clear();
      } else {
        ScaleValues(1 / std::sqrt(squared_length), axis_count_,
                    direction.data());
      }
    }
  }

  [[gnu::always_inline]] void SampleError(float factor, ErrorSpread& spread) {
    if (factor * factor < kMinSquaredLength) return;
    for (size_t i = 0; i < directions_.size(); ++i) {
      if (directions_[i].empty()) continue;
      spread.AddSample(
          i, 2 * Multiply(error_.data(), directions_[i].data()) / factor);
    }
  }

  void StoreErrorNorms() {
    const float width = refinement_spread_.GetRefinementWidth(points_.codec);
    for (size_t i = 0; i < rows_.size(); ++i) {
      output_.refinements[i * sizes_.refinement_word_count] |=
          PackLength(width * error_norms_[i]);
    }
  }

  const ListPoints& points_;
  const Codec::Parts& parts_;
  const CodeSizes sizes_;
  const size_t axis_count_;
  const std::span<const uint32_t> rows_;
  const LocalOutput output_;
  std::vector<float> residuals_;
  std::vector<RowShape> shapes_;
  std::vector<float> error_norms_;
  ErrorSpread row_spread_;
  ErrorSpread refinement_spread_;
  // Coordinates of the local list's center and of the current rows' parent.
  std::vector<float> center_;
  std::vector<float> parent_;
  // Scratch.
  std::vector<float> decoded_;
  std::vector<float> refined_;
  std::vector<float> error_;
  std::array<std::vector<float>, ErrorSpread::kDirectionCount> directions_;
};

}  // namespace

EncodedList EncodeList(const Codec& codec, ListId list_id, MatrixView rows,
                       Executor* executor) {
  const ListPoints points = ProjectRows(codec, list_id, rows, executor);
  ListHeader header = {.row_count = static_cast<uint32_t>(rows.GetRowCount())};
  EncodedList list;
  std::vector<LocalList> locals;
  std::vector<std::vector<RowIndexes>> fine_lists;
  if (header.row_count < kMinDividedRowCount) {
    list.row_order.resize(header.row_count);
    std::iota(list.row_order.begin(), list.row_order.end(), 0);
  } else {
    const ClusteredPoints clustered = {
        points.GetCoordinates(), CountClusteredAxes(codec.GetParts().basis)};
    const std::vector<RowIndexes> local_rows = DivideIntoLocalLists(clustered);
    fine_lists.resize(local_rows.size());
    VisitRanges(executor, local_rows.size(), 1, [&](size_t index, size_t) {
      fine_lists[index] = DivideIntoFineLists(clustered, local_rows[index]);
    });
  }
  for (const std::vector<RowIndexes>& lists : fine_lists) {
    locals.push_back({.first_row = static_cast<uint32_t>(list.row_order.size()),
                      .first_fine_list = header.fine_count,
                      .fine_count = static_cast<uint32_t>(lists.size())});
    ++header.local_count;
    header.fine_count += lists.size();
    for (const RowIndexes& indexes : lists) {
      list.row_order.insert(list.row_order.end(), indexes.begin(),
                            indexes.end());
    }
  }

  const ListLayout layout(codec, header);
  const CodeSizes& sizes = codec.GetSizes();
  list.bytes.resize(layout.end);
  char* const bytes = list.bytes.data();
  const auto create_encoder = [&](size_t index, const LocalList& local) {
    const auto get_words = [&](size_t offset, size_t word_index) {
      return reinterpret_cast<uint32_t*>(bytes + offset) + word_index;
    };
    const size_t end = index + 1 < locals.size() ? locals[index + 1].first_row
                                                 : header.row_count;
    return LocalEncoder(
        points,
        std::span(list.row_order)
            .subspan(local.first_row, end - local.first_row),
        {reinterpret_cast<int8_t*>(bytes + layout.centers) +
             index * codec.GetPaddedDimension(),
         get_words(layout.fine_codes,
                   local.first_fine_list * sizes.fine_word_count),
         get_words(layout.row_codes, local.first_row * sizes.row_word_count),
         get_words(layout.refinements,
                   local.first_row * sizes.refinement_word_count)});
  };
  if (locals.empty()) {
    LocalEncoder encoder = create_encoder(0, {});
    encoder.EncodeUndividedList();
    header.row_width = encoder.GetRowWidth();
  }
  VisitRanges(executor, locals.size(), 1, [&](size_t index, size_t) {
    LocalList local = locals[index];
    LocalEncoder encoder = create_encoder(index, local);
    encoder.EncodeLocalList(fine_lists[index], local);
    local.row_width = encoder.GetRowWidth();
    std::memcpy(bytes + sizeof(header) + index * sizeof(local), &local,
                sizeof(local));
  });
  std::memcpy(bytes, &header, sizeof(header));
  return list;
}

}  // namespace sivf
