#include "fitting/study_collection.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>
#include <utility>

#include "fitting/item_distribution.h"
#include "kernels/code_basis.h"
#include "routing/kmeans.h"

namespace sivf {
namespace {

using Vector = std::vector<float>;

void AddVector(double factor, std::span<const float> addend, Vector& sum) {
  for (size_t i = 0; i < sum.size(); ++i) sum[i] += factor * addend[i];
}

// Draws the rows and queries of one collection, then indexes the rows.
class CollectionBuilder {
 public:
  CollectionBuilder(const CollectionShape& shape,
                    const std::function<Vector()>& draw_item, Sampler& sampler)
      : shape_(shape),
        draw_item_(draw_item),
        sampler_(sampler),
        mean_(shape.dimension) {
    constexpr size_t kSampleCount = 64;
    for (size_t i = 0; i < kSampleCount; ++i) {
      AddVector(1.0 / kSampleCount, DrawItem(), mean_);
    }
    double variance = 0;
    for (size_t i = 0; i < kSampleCount; ++i) {
      variance += ComputeDistance(Metric::kL2, DrawItem(), mean_);
    }
    deviation_ = std::sqrt(variance / (kSampleCount * shape.dimension));
    copy_deviation_ = sampler.DrawLogUniform(0.01, 0.4);
  }

  StudyCollection Build(Executor& executor) {
    AddItems();
    const size_t trained_row_count = items_.size();
    AddQueries();
    // The summaries are usually older than the new categories.
    const bool has_current_summaries = sampler_.DrawBool(0.3);
    if (shape_.has_new_categories) AddNewCategories();
    collection_.model =
        Train(shape_.metric, trained_row_count, shape_.list_count, executor);
    collection_.category_model =
        Train(GetAssignmentMetric(shape_.metric), trained_row_count,
              sampler_.DrawCount(4, 50), executor);
    IndexRows(has_current_summaries ? items_.size() : trained_row_count);
    return std::move(collection_);
  }

 private:
  MatrixView GetRows() const { return {values_, shape_.dimension}; }

  Vector Normalize(Vector vector) const {
    if (shape_.has_unit_norms || shape_.metric == Metric::kCosine) {
      const double norm = ComputeNorm(vector);
      for (float& value : vector) value /= norm;
    }
    return vector;
  }

  Vector DrawItem() { return Normalize(draw_item_()); }

  // `deviation` is relative to that of the items.
  Vector AddNoise(std::span<const float> vector, double deviation) {
    Vector result(vector.begin(), vector.end());
    sampler_.AddNoise(deviation * deviation_, result);
    return result;
  }

  // Near duplicates differ partly along the items' own directions.
  Vector DrawCopy(std::span<const float> item) {
    Vector copy = AddNoise(item, copy_deviation_ / 2);
    if (!items_.empty()) {
      AddVector(copy_deviation_ * 0.6, DrawStoredRow(), copy);
      AddVector(-copy_deviation_ * 0.6, DrawStoredRow(), copy);
    }
    return copy;
  }

  std::span<const float> DrawStoredRow() {
    return GetRows().GetRow(sampler_.DrawIndex(items_.size()));
  }

  Vector DrawMean(size_t count) {
    Vector mean(shape_.dimension);
    for (size_t i = 0; i < count; ++i) {
      AddVector(1.0 / count, DrawStoredRow(), mean);
    }
    return mean;
  }

  void AddRow(Vector vector) {
    vector = Normalize(std::move(vector));
    const float norm_factor =
        std::exp(shape_.norm_deviation * sampler_.DrawNormal());
    for (float& value : vector) value *= norm_factor;
    values_.insert(values_.end(), vector.begin(), vector.end());
    items_.push_back(item_count_);
  }

  void AddQuery(QueryKind kind, Vector vector,
                uint32_t held_out_item = StudyQuery::kNoItem) {
    collection_.queries.push_back(
        {kind, Normalize(std::move(vector)), held_out_item});
  }

  void AddItems() {
    const bool has_equal_counts = sampler_.DrawBool(0.5);
    const double noise_row_share =
        shape_.has_new_categories && sampler_.DrawBool(0.5) ? 0.01 : 0;
    const double noise_deviation = sampler_.DrawLogUniform(0.7, 3);
    for (; items_.size() < shape_.row_count; ++item_count_) {
      if (sampler_.DrawBool(noise_row_share)) {
        AddRow(AddNoise(mean_, noise_deviation));
      } else if (shape_.copy_count == 1) {
        AddRow(DrawItem());
      } else {
        const Vector item = DrawItem();
        const size_t count = has_equal_counts
                                 ? shape_.copy_count
                                 : sampler_.DrawCount(1, 6 * shape_.copy_count);
        for (size_t i = 0; i < count; ++i) AddRow(DrawCopy(item));
      }
    }
  }

  void AddQueries() {
    const double noise_deviation = sampler_.DrawLogUniform(0.5, 3);
    for (size_t i = 0; i < shape_.queries_per_kind; ++i) {
      for (int repetition = 0; repetition < 3; ++repetition) {
        AddQuery(QueryKind::kUnseen, DrawItem());
      }
      const size_t row = sampler_.DrawIndex(items_.size());
      AddQuery(QueryKind::kHeldOut, AddNoise(GetRows().GetRow(row), 0),
               items_[row]);
      AddQuery(QueryKind::kCopy, DrawCopy(DrawStoredRow()));
      AddQuery(QueryKind::kMean, DrawMean(shape_.averaged_row_count));
      AddQuery(QueryKind::kMean, DrawMean(shape_.averaged_row_count));
      AddQuery(QueryKind::kNoisy, AddNoise(DrawItem(), noise_deviation));
    }
  }

  void AddNewCategories() {
    constexpr size_t kCategoriesPerKind = 4;
    for (size_t i = 0; i < kCategoriesPerKind; ++i) {
      for (const QueryKind kind :
           {QueryKind::kNewSubspace, QueryKind::kNewOffset,
            QueryKind::kNewAmongOld}) {
        AddNewCategory(kind, shape_.queries_per_kind / kCategoriesPerKind);
      }
    }
  }

  void AddNewCategory(QueryKind kind, size_t query_count) {
    const Vector center =
        kind == QueryKind::kNewAmongOld
            ? DrawMean(sampler_.DrawCount(2, 8))
            : AddNoise(sampler_.DrawBool(0.7) ? mean_ : Vector(mean_.size()),
                       sampler_.DrawLogUniform(0.3, 3));
    const double spread = sampler_.DrawLogUniform(0.1, 1);
    std::vector<Vector> axes(sampler_.DrawCount(4, 64));
    for (Vector& axis : axes) {
      axis = sampler_.DrawVector(shape_.dimension,
                                 deviation_ / std::sqrt(axes.size()));
    }
    const bool has_own_axes =
        kind == QueryKind::kNewSubspace || sampler_.DrawBool(0.3);
    const auto draw_member = [&] {
      Vector member = center;
      if (has_own_axes) {
        for (const Vector& axis : axes) {
          AddVector(spread * sampler_.DrawNormal(), axis, member);
        }
      } else {
        AddVector(spread, DrawItem(), member);
        AddVector(-spread, mean_, member);
      }
      return member;
    };
    for (size_t count = sampler_.DrawCount(50, 300); count > 0; --count) {
      AddRow(draw_member());
      ++item_count_;
    }
    for (size_t i = 0; i < query_count; ++i) AddQuery(kind, draw_member());
  }

  std::shared_ptr<const RoutingModel> Train(Metric metric, size_t row_count,
                                            size_t list_count,
                                            Executor& executor) {
    constexpr size_t kSampleRowsPerList = 64;
    const size_t stride =
        std::max<size_t>(1, row_count / (list_count * kSampleRowsPerList));
    Vector sample;
    for (size_t row = 0; row < row_count; row += stride) {
      std::ranges::copy(GetRows().GetRow(row), std::back_inserter(sample));
    }
    const auto centroids =
        TrainCentroids(metric, {sample, shape_.dimension}, list_count,
                       sampler_.DrawBits(), executor);
    return RoutingModel::Create(metric, centroids.value().GetVectors()).value();
  }

  void IndexRows(size_t summarized_row_count) {
    const RoutingModel& model = *collection_.model;
    const std::vector<ListId> list_ids = model.AssignLists(GetRows());
    const std::vector<ListId> categories =
        collection_.category_model->AssignLists(GetRows());
    Vector residual(shape_.dimension);
    std::vector<ListSummary> summaries(model.GetListCount());
    for (size_t row = 0; row < summarized_row_count; ++row) {
      ListSummary& summary = summaries[list_ids[row]];
      SubtractCenter(shape_.metric, GetRows().GetRow(row),
                     model.GetCodeBasis().GetListCenter(list_ids[row]),
                     residual);
      const double norm = ComputeNorm(residual);
      summary.radius += (norm - summary.radius) / ++summary.row_count;
    }
    collection_.encoded_summaries = EncodeListSummaries(summaries);

    std::vector<size_t> order(list_ids.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {},
                      [&](size_t i) { return std::pair(list_ids[i], i); });
    for (const size_t row : order) {
      collection_.list_begins.resize(list_ids[row] + 1,
                                     collection_.rows.size());
      collection_.rows.push_back(
          {items_[row], categories[row],
           static_cast<float>(sampler_.DrawUniform(0, 1))});
      std::ranges::copy(GetRows().GetRow(row),
                        std::back_inserter(collection_.values));
    }
    collection_.list_begins.resize(model.GetListCount() + 1, order.size());
  }

  const CollectionShape& shape_;
  const std::function<Vector()>& draw_item_;
  Sampler& sampler_;
  Vector mean_;
  double deviation_ = 0;  // Per component.
  double copy_deviation_ = 0;
  Vector values_;
  std::vector<uint32_t> items_;  // Per row.
  uint32_t item_count_ = 0;
  StudyCollection collection_;
};

}  // namespace

StudyCollection CreateStudyCollection(
    const CollectionShape& shape,
    const std::function<std::vector<float>()>& draw_item, Sampler& sampler,
    Executor& executor) {
  return CollectionBuilder(shape, draw_item, sampler).Build(executor);
}

StudyCollection CreateRandomCollection(Sampler& sampler, Executor& executor) {
  constexpr size_t kMinRowsPerList = 30;
  const ItemDistribution distribution(sampler);
  CollectionShape shape{
      .metric = sampler.DrawBool(0.4)   ? Metric::kDot
                : sampler.DrawBool(0.5) ? Metric::kL2
                                        : Metric::kCosine,
      .dimension = distribution.GetDimension(),
      .row_count = sampler.DrawBool(0.9) ? sampler.DrawCount(4'000, 120'000)
                                         : sampler.DrawCount(120'000, 700'000),
      .has_unit_norms = sampler.DrawBool(0.3),
      .copy_count = sampler.DrawBool(0.25) ? sampler.DrawCount(3, 100) : 1,
      .has_new_categories = sampler.DrawBool(0.5),
      .queries_per_kind = 12,
      .averaged_row_count = sampler.DrawCount(3, 100)};
  if (shape.metric == Metric::kDot && sampler.DrawBool(0.5)) {
    shape.norm_deviation = sampler.DrawLogUniform(0.08, 0.5);
  }
  // Many lists stand in for large collections, in which a query probes a small
  // share of them.
  const double list_factor =
      sampler.DrawBool(0.5) ? 1 : sampler.DrawLogUniform(0.4, 16);
  shape.list_count = std::min<size_t>(list_factor * std::sqrt(shape.row_count),
                                      shape.row_count / kMinRowsPerList);
  return CreateStudyCollection(
      shape, [&] { return distribution.DrawItem(sampler); }, sampler, executor);
}

}  // namespace sivf
