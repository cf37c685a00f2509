#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "kernels/code_basis.h"
#include "kernels/code_scan.h"
#include "routing/routing_model.h"
#include "segment/format/code_layout.h"
#include "segment/format/segment_format.h"

namespace sivf {

// With the offset and the scale of its refinement code, a row has the
//   estimate = that of its row code + constant + offset * offset_weight
//              + the product term of the refinement code
// and the
//   bound = estimate - |offset| * offset_margin
//           - sqrt(scale^2 * (estimate * estimate_variance + scale_margin^2)
//                  + rounding_margin^2),
// which applies only above `floor`.
struct RefinementTerms {
  float constant = 0;
  float offset_weight = 0;
  float offset_margin = 0;
  float estimate_variance = 0;
  float scale_margin = 0;
  float rounding_margin = 0;
  float floor = 0;
  float padding = 0;
};

// The terms of a query's bounds for the rows of one list in one segment.
struct RunTerms {
  float constant = 0;  // Of the first codes of the list.
  BoundTerms centroids;
  BoundTerms rows;
  RefinementTerms refinements;
};

// A query, prepared for all codes with one layout and one origin. Results have
// equal bits on every instruction set. Memory is reused. Not thread-safe.
class PreparedQuery {
 public:
  // `origin_list_id` is the list whose centroid is the origin, if that is not
  // the shared one. The arguments must outlive the following calls.
  void Reset(const RoutingModel& model, const CodeLayout& layout,
             std::span<const float> query, size_t k,
             std::optional<ListId> origin_list_id);

  // Starts loading what MeasureList reads.
  void PrefetchList(ListId list_id) const;

  // Requires Reset, and precedes the following calls.
  void BuildTables();

  CodeQuery GetCentroidQuery() const { return GetQuery(centroid_tables_); }
  CodeQuery GetRowQuery() const { return GetQuery(row_tables_); }
  CodeQuery GetRefinementQuery() const { return GetQuery(refinement_tables_); }

  // Selects the list for ComputeRunTerms, and starts loading an upcoming one.
  void MeasureList(ListId list_id, ListId upcoming_list_id);

  void ComputeRunTerms(const ListEncoding& encoding, RunTerms& terms) const;

 private:
  struct Tables {
    void Build(std::span<const float> query, size_t code_word_count) {
      words.resize(code_word_count - 1);
      step = BuildCodeTables(query, words);
    }

    std::vector<CodeWordTable> words;
    float step = 0;
  };

  CodeQuery GetQuery(const Tables& tables) const {
    return {tables.words, (metric_ == Metric::kDot ? -1 : -2) * tables.step};
  }

  RunTerms ComputeDotTerms(ListId list_id, double distance) const;

  const CodeBasis* basis_ = nullptr;
  const PrincipalAxes* axes_ = nullptr;  // Null unless projected.
  const CodeLayout* layout_ = nullptr;
  Metric metric_ = Metric::kL2;
  MatrixView centroids_;
  std::span<const float> query_;
  std::optional<ListId> origin_list_id_;
  float gain_factor_ = 1;
  float max_block_gain_ = 0;
  float refinement_deviation_count_ = 0;
  float slope_ = 0;  // For a near list; see ComputeRunTerms.

  // The residual from the origin.
  std::vector<float> residual_;  // Scratch.
  std::vector<float> components_;
  double norm_ = 0;

  Tables centroid_tables_;
  Tables row_tables_;
  Tables refinement_tables_;

  // Set by MeasureList.
  RunTerms list_terms_;          // Complete under kDot.
  float centroid_distance_ = 0;  // Euclidean.
};

}  // namespace sivf
