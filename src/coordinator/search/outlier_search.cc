#include "coordinator/search/outlier_search.h"

#include <algorithm>

#include "routing/outliers.h"

namespace sivf {
namespace {

// journal/outliers.md has the measurements behind this constant.
constexpr uint32_t kOutlierProbeFactor = 4;

// More outlier rows are not scanned, since they have enough weight in the
// calibration. Retraining, where it is allowed, starts at half this share.
constexpr double kMaxScannedOutlierShare = 0.1;

bool ExceedsThreshold(const OutlierSearch& search,
                      std::span<const float> vector,
                      std::span<const ListId> list_ids) {
  return std::ranges::all_of(list_ids, [&](ListId list_id) {
    return ComputeOutlierScore(*search.model, vector, list_id) >
           search.threshold;
  });
}

}  // namespace

bool OutlierSearch::MayBeOutlier(const QueryInput& query) const {
  return query.model != model ||
         (model->GetMetric() == Metric::kDot &&
          query.range.end > default_probe_count) ||
         ExceedsThreshold(*this, query.vector, query.list_ids);
}

bool OutlierSearch::IsOutlier(std::span<const float> vector) const {
  const MatrixView query{vector, vector.size()};
  if (!ExceedsThreshold(*this, vector, model->AssignLists(query))) return false;
  // Only under kDot can a probed list have a lower score than the assigned one.
  const size_t probe_count =
      std::min<size_t>(default_probe_count, model->GetListCount());
  return model->GetMetric() != Metric::kDot ||
         ExceedsThreshold(*this, vector,
                          model->SelectLists(query, probe_count));
}

uint32_t OutlierSearch::GetWidenedProbeCount() const {
  return kOutlierProbeFactor * default_probe_count;
}

bool OutlierSearch::ScansOutlierRows() const {
  return outlier_share > 0 && outlier_share <= kMaxScannedOutlierShare;
}

}  // namespace sivf
