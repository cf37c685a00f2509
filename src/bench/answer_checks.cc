#include "bench/answer_checks.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <tuple>

#include "kernels/distance.h"

namespace sivf {
namespace {

// Boost.JSON 1.81 parses a float64 with an error of a few units in the last
// place. A float32 computation would be off by about 1e-7.
constexpr double kRelativeTolerance = 1e-12;

template <typename... Args>
absl::Status ReportWrongAnswer(const absl::FormatSpec<Args...>& format,
                               const Args&... args) {
  return absl::DataLossError(absl::StrFormat(format, args...));
}

bool IsOrderedBefore(const AnswerHit& left, const AnswerHit& right) {
  return std::tie(left.distance, left.id) < std::tie(right.distance, right.id);
}

absl::Status CheckCountAndOrder(const std::vector<AnswerHit>& hits) {
  if (hits.size() != kHitCount) {
    return ReportWrongAnswer("the answer has %d hits, expected %d", hits.size(),
                             kHitCount);
  }
  std::array<RowId, kHitCount> ids;
  std::ranges::transform(hits, ids.begin(), &AnswerHit::id);
  std::ranges::sort(ids);
  if (const auto* id = std::ranges::adjacent_find(ids); id != ids.end()) {
    return ReportWrongAnswer("row %d appears twice", *id);
  }
  const auto hit = std::ranges::is_sorted_until(hits, IsOrderedBefore);
  if (hit == hits.end()) return absl::OkStatus();
  return ReportWrongAnswer(
      "row %d at distance %.17g is out of order after row %d at %.17g", hit->id,
      hit->distance, hit[-1].id, hit[-1].distance);
}

absl::Status VerifyHit(const SyntheticDataset& dataset,
                       const WriteHistory& history,
                       std::span<const float> query, const AnswerHit& hit,
                       RequestInterval interval) {
  std::optional<double> expected;
  for (const bool is_written : {false, true}) {
    const RowVersion version = {.id = hit.id, .is_written = is_written};
    if (history.GetVisibility(version, interval) == Visibility::kNever) {
      continue;
    }
    expected = ComputeDistance(Metric::kL2, query,
                               dataset.GenerateRow(version.GetDatasetId()));
    if (std::abs(hit.distance - *expected) <= kRelativeTolerance * *expected) {
      return absl::OkStatus();
    }
  }
  if (expected.has_value()) {
    return ReportWrongAnswer("row %d has distance %.17g, expected %.17g",
                             hit.id, hit.distance, *expected);
  }
  return ReportWrongAnswer("row %d was returned, but was %s", hit.id,
                           hit.id < history.GetPlan().GetLoadedRowCount()
                               ? "deleted before the search"
                               : "not inserted before the answer");
}

}  // namespace

absl::Status CheckAnswer(const SyntheticDataset& dataset,
                         const WriteHistory& history, const Query& query,
                         const Answer& answer, RequestInterval interval) {
  SIVF_RETURN_IF_ERROR(CheckCountAndOrder(answer.hits));
  if (answer.snapshot_version < query.min_snapshot_version) {
    return ReportWrongAnswer(
        "snapshot_version is %d, but an earlier write returned %d",
        answer.snapshot_version, query.min_snapshot_version);
  }
  if (query.verifies_hits) {
    for (const AnswerHit& hit : answer.hits) {
      SIVF_RETURN_IF_ERROR(
          VerifyHit(dataset, history, query.vector, hit, interval));
    }
  }
  const std::optional<RowVersion>& row = query.probed_row;
  if (row.has_value() && !HasHit(answer, row->id) &&
      history.GetVisibility(*row, interval) == Visibility::kAlways) {
    return ReportWrongAnswer("a search for the %s vector of row %d misses it",
                             row->is_written ? "written" : "loaded", row->id);
  }
  return absl::OkStatus();
}

absl::Status CheckExactAnswer(const Answer& exact, const Answer& approximate) {
  if (exact.snapshot_version != approximate.snapshot_version ||
      exact.hits.empty()) {
    return absl::OkStatus();
  }
  for (const AnswerHit& hit : approximate.hits) {
    if (IsOrderedBefore(hit, exact.hits.back()) && !HasHit(exact, hit.id)) {
      return ReportWrongAnswer("an exact search misses row %d at distance %g",
                               hit.id, hit.distance);
    }
  }
  return absl::OkStatus();
}

bool HasHit(const Answer& answer, RowId id) {
  return std::ranges::find(answer.hits, id, &AnswerHit::id) !=
         answer.hits.end();
}

}  // namespace sivf
