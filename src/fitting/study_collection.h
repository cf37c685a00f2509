// A collection in memory, on which searches are studied by brute force.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/executor.h"
#include "fitting/sampler.h"
#include "kernels/distance.h"
#include "probing/list_statistics.h"
#include "routing/routing_model.h"

namespace sivf {

enum class QueryKind : uint8_t {
  kUnseen,
  kHeldOut,  // A stored row. The rows of its item count as absent.
  kCopy,     // A near duplicate of a stored row.
  kMean,     // The mean of several rows.
  kNoisy,
  // Like a small category that was added after the training.
  kNewSubspace,
  kNewOffset,
  kNewAmongOld,
};

inline constexpr std::array<std::string_view, 8> kQueryKindNames = {
    "unseen", "held-out",     "copy",       "mean",
    "noisy",  "new-subspace", "new-offset", "new-among-old"};

struct StudyQuery {
  static constexpr uint32_t kNoItem = -1;

  QueryKind kind = QueryKind::kUnseen;
  std::vector<float> vector;
  uint32_t held_out_item = kNoItem;
};

struct CollectionShape {
  Metric metric = Metric::kL2;
  size_t dimension = 1;
  size_t row_count = 0;
  size_t list_count = 0;
  bool has_unit_norms = false;
  // Of the logarithm of a further factor of each row. Only for kDot.
  float norm_deviation = 0;
  // The mean number of near duplicates per item; 1 for none.
  size_t copy_count = 1;
  bool has_new_categories = false;
  size_t queries_per_kind = 0;
  size_t averaged_row_count = 20;  // Per query of QueryKind::kMean.
};

struct StudyRow {
  uint32_t item = 0;
  uint32_t category = 0;  // A region of the space.
  float lottery = 0;      // Uniform in [0, 1), for independent filters.
};

struct StudyCollection {
  ListStatistics GetStatistics() const {
    return {model->GetMetric(), model->GetListCount(), rows.size(),
            encoded_summaries};
  }

  std::shared_ptr<const RoutingModel> model;
  std::shared_ptr<const RoutingModel> category_model;
  std::string encoded_summaries;
  // The rows, by list. List i has [list_begins[i], list_begins[i + 1]).
  std::vector<size_t> list_begins;
  std::vector<StudyRow> rows;
  std::vector<float> values;
  std::vector<StudyQuery> queries;
};

// `draw_item` returns another vector on each call.
StudyCollection CreateStudyCollection(
    const CollectionShape& shape,
    const std::function<std::vector<float>()>& draw_item, Sampler& sampler,
    Executor& executor);

// Returns a collection of a random shape and ItemDistribution.
StudyCollection CreateRandomCollection(Sampler& sampler, Executor& executor);

}  // namespace sivf
