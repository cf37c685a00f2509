#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "kernels/distance.h"
#include "kernels/matrix.h"

namespace sivf {

class CodeBasis;
struct Candidate;
class Codec;
class Executor;

// The SHA-256 of everything that determines routing, as 64 lowercase hex
// digits: format version, routing rule, metric, dimension, list count, scalar
// type and the centroid bits in order.
using Fingerprint = std::string;

// Returns the metric by which rows are assigned to lists. Under kDot the
// longest centroids would attract all rows, so it is kL2.
constexpr Metric GetAssignmentMetric(Metric metric) {
  return metric == Metric::kDot ? Metric::kL2 : metric;
}

// Returns InvalidArgument, calling a row `row_name`, unless `vectors` are one
// or more valid vectors of a supported dimension.
absl::Status ValidateRoutingVectors(Metric metric, MatrixView vectors,
                                    std::string_view row_name);

// How a query ranks the lists. The values appear in files. A rule includes the
// summation order of ComputeDistance, and any change needs a new value.
enum class RoutingRule : uint8_t {
  kExact = 1,  // By (canonical distance, list ID).
  // Nearly so; see quantized_index.h.
  kShortlist = 2,
  kQuantized = 3,
};

// Returns the fastest rule that is accurate for these trained, valid centroids.
RoutingRule ChooseRoutingRule(Metric metric, MatrixView centroids);

// Immutable centroid set shared by segments. Thread-safe.
class RoutingModel {
 public:
  // Copies `centroids`; row i defines list i. Returns InvalidArgument if there
  // is no centroid, one fails ValidateVector, or they do not support `rule`.
  static absl::StatusOr<std::shared_ptr<const RoutingModel>> Create(
      Metric metric, MatrixView centroids,
      RoutingRule rule = RoutingRule::kExact);

  // The inverse of Serialize. Recomputes the fingerprint from the centroids.
  // Returns DataLoss if `bytes` are malformed, fail their checksum or have
  // another fingerprint than `expected_fingerprint`.
  static absl::StatusOr<std::shared_ptr<const RoutingModel>> Parse(
      std::string_view bytes, const Fingerprint& expected_fingerprint);

  ~RoutingModel();

  // Returns the contents of a model file.
  std::string Serialize() const;

  // Returns a model file with the same fingerprint, whose codec is trained on
  // one or more valid `sample` rows.
  std::string SerializeWithTrainedCodec(MatrixView sample,
                                        Executor& executor) const;

  // Returns `probe_count` list IDs per query, query after query: the first
  // lists by the routing rule. The set is exact, but its order is
  // only approximately that, so a prefix is not the result for a lower count.
  // Scratch memory does not depend on the list count times the query count.
  // Requires valid queries of this dimension and `probe_count` in
  // [1, GetListCount()].
  std::vector<ListId> SelectLists(MatrixView queries, size_t probe_count) const;

  // The same in exact order, which takes longer.
  std::vector<ListId> RankLists(MatrixView queries, size_t probe_count) const;

  // Returns a result of SelectLists for `query` in that order. The keys ascend:
  // they are the distances under kExact, and otherwise estimates of them.
  std::vector<Candidate> MeasureLists(std::span<const float> query,
                                      std::span<const ListId> list_ids) const;

  // Returns the list that stores each row. Under kL2 and kCosine it equals
  // SelectLists(rows, 1); under kDot it is the first by (L2 distance, list ID).
  std::vector<ListId> AssignLists(MatrixView rows) const;

  const Fingerprint& GetFingerprint() const;
  RoutingRule GetRule() const;
  Metric GetMetric() const;
  size_t GetDimension() const;
  size_t GetListCount() const;
  MatrixView GetCentroids() const;
  const CodeBasis& GetCodeBasis() const;

  // Returns the codec of the model's file. Without one, as for supplied
  // centroids, the first call derives it from the centroids. It is outside the
  // fingerprint.
  const Codec& GetCodec() const;

 private:
  struct Contents;

  explicit RoutingModel(std::unique_ptr<const Contents> contents);

  std::unique_ptr<const Contents> contents_;
};

}  // namespace sivf
