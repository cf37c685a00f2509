#pragma once

#include <array>
#include <cstddef>
#include <vector>

#include "fitting/sampler.h"
#include "fitting/study_collection.h"
#include "probing/hit_network.h"

namespace sivf {

// One decision of one search, reduced to a sample of its entries.
struct TrainingExample {
  static constexpr size_t kBlockCount = 3;
  static constexpr size_t kEntryCount = kBlockCount * kFloatLaneCount;

  std::array<ListFeatureBlock, kBlockCount> blocks{};
  QueryFeatures query{};
  bool is_ordinary = false;
  // Each is multiplied by the number of entries that the sampled one stands
  // for.
  std::array<float, kEntryCount> row_counts{};
  std::array<float, kEntryCount> hit_shares{};
};

// Searches `collection` with each of its queries, for random k and filters.
std::vector<TrainingExample> CreateExamples(const StudyCollection& collection,
                                            Sampler& sampler);

}  // namespace sivf
