#include "fitting/examples.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <span>

#include "fitting/study_search.h"
#include "probing/hit_features.h"

namespace sivf {
namespace {

constexpr size_t kSearchesPerQuery = 8;
constexpr double kMissingSummaryShare = 0.1;

// Returns whether the neighbors surround the query as they surround the rows
// with which calibration searches.
bool IsOrdinary(QueryKind query_kind, FilterKind filter_kind) {
  return query_kind <= QueryKind::kCopy &&
         filter_kind != FilterKind::kOtherCategories &&
         filter_kind != FilterKind::kDeletedCategory;
}

StudyFilter DrawFilter(Sampler& sampler) {
  if (sampler.DrawBool(0.55)) return {};
  if (sampler.DrawBool(0.35)) {
    return {FilterKind::kIndependent, sampler.DrawLogUniform(0.0005, 1)};
  }
  if (sampler.DrawBool(0.5)) {
    return {FilterKind::kCategories, sampler.DrawLogUniform(0.05, 0.9)};
  }
  constexpr std::array kKinds = {FilterKind::kOwnCategory,
                                 FilterKind::kOtherCategories,
                                 FilterKind::kDeletedCategory};
  return {kKinds[sampler.DrawIndex(kKinds.size())]};
}

uint32_t DrawK(Sampler& sampler) {
  return sampler.DrawBool(0.5) ? sampler.DrawCount(5, 100)
                               : sampler.DrawCount(1, 10'000);
}

// Keeps the first entries and the remainder, and one entry of each of the
// growing ranges between them.
TrainingExample SampleEntries(const HitFeatures& features,
                              std::span<const double> hit_shares,
                              bool is_ordinary, Sampler& sampler) {
  const size_t depth = features.row_counts.size() - 1;
  TrainingExample example{.query = features.query, .is_ordinary = is_ordinary};
  size_t slot = 0;
  const auto add_entry = [&](size_t entry, double weight, double label) {
    for (size_t feature = 0; feature < kListFeatureCount; ++feature) {
      example.blocks[slot / kFloatLaneCount]
          .features[feature][slot % kFloatLaneCount] =
          features.blocks[entry / kFloatLaneCount]
              .features[feature][entry % kFloatLaneCount];
    }
    example.row_counts[slot] = weight * features.row_counts[entry];
    example.hit_shares[slot++] = weight * label;
  };
  add_entry(depth, 1,
            std::reduce(hit_shares.begin() + depth, hit_shares.end()));
  for (size_t begin = 0; begin < depth;) {
    const double growth = std::pow(static_cast<double>(depth) / (begin + 1),
                                   1.0 / (TrainingExample::kEntryCount - slot));
    const size_t end =
        std::clamp<size_t>(std::lround((begin + 1) * growth), begin + 1, depth);
    const size_t rank = begin + sampler.DrawIndex(end - begin);
    add_entry(rank, static_cast<double>(end - begin), hit_shares[rank]);
    begin = end;
  }
  return example;
}

// Returns the number of lists that hold nine tenths of the hits.
size_t CountNeededLists(std::span<const double> hit_shares) {
  size_t count = 0;
  for (double sum = 0; sum < 0.9; ++count) sum += hit_shares[count];
  return count;
}

}  // namespace

std::vector<TrainingExample> CreateExamples(const StudyCollection& collection,
                                            Sampler& sampler) {
  const size_t list_count = collection.model->GetListCount();
  std::vector<TrainingExample> examples;
  // That of the previous search. A search's own count would reveal its label.
  size_t needed_count = std::min<size_t>(16, list_count);
  for (const StudyQuery& query : collection.queries) {
    const MeasuredQuery measured(collection, query);
    for (size_t i = 0; i < kSearchesPerQuery; ++i) {
      const StudyFilter filter = DrawFilter(sampler);
      const uint32_t k = DrawK(sampler);
      const StudySearch search(measured, filter, k);
      if (!search.HasEnoughRows()) continue;
      ListStatistics statistics = collection.GetStatistics();
      if (sampler.DrawBool(kMissingSummaryShare)) {
        statistics.encoded_summaries = {};
      }
      const auto add_example =
          [&](size_t depth, const std::optional<ScanEvidence>& evidence) {
            const ListRanking ranking = measured.GetRanking(
                std::min(list_count, std::max(depth, kMinRankingDepth)));
            examples.push_back(SampleEntries(
                ComputeHitFeatures(ranking, statistics, k, evidence),
                search.GetHitShares(), IsOrdinary(query.kind, filter.kind),
                sampler));
          };
      // Without evidence, a search cannot know that rows are absent.
      if (filter.kind == FilterKind::kNone &&
          query.kind != QueryKind::kHeldOut) {
        add_example(needed_count * sampler.DrawLogUniform(1, 16), std::nullopt);
      }
      size_t probe_count = needed_count * sampler.DrawLogUniform(0.7, 3);
      std::optional<ScanEvidence> evidence;
      for (; !evidence.has_value();
           probe_count *= evidence ? 1 : kWideningFactor) {
        probe_count = std::clamp<size_t>(probe_count, 1, list_count);
        const ProbeProgress progress =
            search.ScanLists(std::vector(probe_count, true));
        evidence = progress.evidence;
        if (evidence.has_value() && filter.IsVisible()) {
          const ListRanking ranking = measured.GetRanking(probe_count);
          evidence->selectivity =
              EstimateSelectivity({&ranking, 1}, {&statistics, 1}, progress);
        }
      }
      add_example(probe_count * sampler.DrawLogUniform(1, 10), evidence);
      needed_count = std::max<size_t>(
          1, std::lround(std::sqrt(needed_count *
                                   CountNeededLists(search.GetHitShares()))));
    }
  }
  return examples;
}

}  // namespace sivf
