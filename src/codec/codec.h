#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/executor.h"
#include "base/status.h"
#include "base/types.h"
#include "codec/aligned_vector.h"
#include "codec/basis.h"
#include "codec/codebook.h"
#include "codec/point_space.h"
#include "kernels/distance.h"
#include "kernels/matrix.h"

namespace sivf {

// The sizes of the three kinds of entry, in words. Each begins with its
// factors.
struct CodeSizes {
  static constexpr size_t kFineFactorCount = 3;
  static constexpr size_t kRowFactorCount = 1;
  static constexpr size_t kRefinementFactorCount = 2;

  static CodeSizes ForDimension(size_t dimension);

  size_t fine_word_count;
  size_t row_word_count;
  size_t refinement_word_count;  // A multiple of 4.
};

// The point around which a local list is encoded is int8 values times `step`.
struct CenterScale {
  float step = 0;
  uint32_t squared_norm = 0;  // Of the values.
};

// Writes the int8 values of a padded point.
CenterScale RoundCenter(std::span<const float> point, int8_t* values);

// The basis and the codebooks in which all segments of one routing model are
// encoded; see journal/list-codec.md. Everything that is computed with it has
// equal bits on every instruction set. Immutable and thread-safe.
class Codec {
 public:
  // Larger samples do not improve a codec.
  static constexpr size_t kMaxSampleRowCount = 8192;

  struct Parts {
    PointSpace space;
    Basis basis;
    Codebook fine_codebook;
    Codebook row_codebook;
    Codebook refinement_codebook;
  };

  // Trains on the residuals of one or more valid `sample` rows from the
  // `centroids` that `list_ids` name. Fewer than a few thousand rows only set
  // the origin and the unit, in about a millisecond. The result does not depend
  // on `executor`, which may be null.
  static std::shared_ptr<const Codec> Train(Metric metric, MatrixView centroids,
                                            MatrixView sample,
                                            std::span<const ListId> list_ids,
                                            Executor* executor);

  // Returns an untrained codec, for a model without a sample: a function of
  // `centroids`.
  static std::shared_ptr<const Codec> Derive(Metric metric,
                                             MatrixView centroids);

  // The inverse of Serialize. Returns DataLoss if `bytes` are malformed or of
  // another dimension. The enclosing file provides the checksum.
  static absl::StatusOr<std::shared_ptr<const Codec>> Parse(
      std::string_view bytes, Metric metric, MatrixView centroids);

  // Does not retain `centroids`.
  Codec(Parts parts, MatrixView centroids);

  std::string Serialize() const;

  // Returns a hash of Serialize(). Codes are valid only with a codec that has
  // the same ID, metric and centroids.
  uint64_t GetId() const { return id_; }

  size_t GetDimension() const { return parts_.space.GetDimension(); }
  size_t GetPaddedDimension() const {
    return parts_.space.GetPaddedDimension();
  }
  const CodeSizes& GetSizes() const { return sizes_; }
  const Parts& GetParts() const { return parts_; }

  // These describe the rounded point of a shared list's centroid.
  const int8_t* GetCenterValues(ListId list_id) const {
    return &center_values_[list_id * GetPaddedDimension()];
  }
  const CenterScale& GetCenterScale(ListId list_id) const {
    return center_scales_[list_id];
  }

 private:
  Parts parts_;
  CodeSizes sizes_;
  uint64_t id_ = 0;
  AlignedVector<int8_t> center_values_;
  std::vector<CenterScale> center_scales_;
};

}  // namespace sivf
