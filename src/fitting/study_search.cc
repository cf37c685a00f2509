#include "fitting/study_search.h"

#include <utility>

namespace sivf {

MeasuredQuery::MeasuredQuery(const StudyCollection& collection,
                             const StudyQuery& query)
    : collection_(collection),
      query_(query),
      category_(collection.category_model->AssignLists(
          {query.vector, query.vector.size()})[0]),
      distances_(collection.rows.size()) {
  const RoutingModel& model = *collection.model;
  const std::vector<ListId> list_ids = model.SelectLists(
      {query.vector, model.GetDimension()}, model.GetListCount());
  ranking_ = CreateListRanking(model, query.vector, list_ids);
  const MatrixView rows{collection.values, model.GetDimension()};
  for (size_t row = 0; row < distances_.size(); ++row) {
    distances_[row] =
        ComputeDistance(model.GetMetric(), query.vector, rows.GetRow(row));
  }
}

ListRanking MeasuredQuery::GetRanking(size_t depth) const {
  return CreateListRanking(*collection_.model, query_.vector,
                           std::span(ranking_.list_ids).first(depth));
}

StudySearch::StudySearch(const MeasuredQuery& query, const StudyFilter& filter,
                         uint32_t k)
    : query_(query), filter_(filter), k_(k) {
  const size_t list_count = query.ranking_.list_ids.size();
  TopK result(k);
  for (size_t rank = 0; rank < list_count; ++rank) ScanList(rank, result);
  const std::vector<Candidate> hits = std::move(result).TakeSorted();
  if (hits.size() < k) return;
  hit_shares_.resize(list_count);
  for (const Candidate& hit : hits) hit_shares_[hit.id >> 32] += 1.0 / k;
}

size_t StudySearch::GetRowCount(size_t rank) const {
  const ListId list_id = query_.ranking_.list_ids[rank];
  const std::vector<size_t>& begins = query_.collection_.list_begins;
  return begins[list_id + 1] - begins[list_id];
}

ProbeProgress StudySearch::ScanLists(std::vector<bool> is_scanned) const {
  ProbeProgress progress{.is_scanned = std::move(is_scanned)};
  TopK result(GetSampleSize(k_));
  for (size_t rank = 0; rank < progress.is_scanned.size(); ++rank) {
    if (progress.is_scanned[rank])
      progress.match_count += ScanList(rank, result);
  }
  progress.RecordCandidates(std::move(result).TakeSorted(), k_);
  return progress;
}

size_t StudySearch::ScanList(size_t rank, TopK& result) const {
  const ListId list_id = query_.ranking_.list_ids[rank];
  const size_t begin = query_.collection_.list_begins[list_id];
  const size_t end = begin + GetRowCount(rank);
  size_t match_count = 0;
  for (size_t row = begin; row < end; ++row) {
    if (!IsMatch(query_.collection_.rows[row])) continue;
    ++match_count;
    const double distance = query_.distances_[row];
    result.Offer({distance, distance, rank << 32 | row, list_id});
  }
  return match_count;
}

bool StudySearch::IsMatch(const StudyRow& row) const {
  if (row.item == query_.query_.held_out_item) return false;
  switch (filter_.kind) {
    case FilterKind::kNone:
      return true;
    case FilterKind::kIndependent:
      return row.lottery < filter_.share;
    case FilterKind::kCategories: {
      constexpr uint32_t kGoldenRatioBits = 0x9e3779b9;
      return (row.category * kGoldenRatioBits) * 0x1p-32 < filter_.share;
    }
    case FilterKind::kOwnCategory:
      return row.category == query_.category_;
    case FilterKind::kOtherCategories:
    case FilterKind::kDeletedCategory:
      return row.category != query_.category_;
  }
  return false;
}

}  // namespace sivf
