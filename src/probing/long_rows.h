// Under kDot, even a few long rows are the first hits of many queries, so new
// ones invalidate a calibration. These summaries of the norms detect them.

#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "base/types.h"

namespace sivf {

// Returns slightly more than the greatest of `norms`, and the more, the more of
// them are near it. Results for disjoint sets combine like single norms.
double ComputeSoftMaxNorm(std::span<const double> norms);

// Compares results of ComputeSoftMaxNorm.
bool HasGainedLongRows(double calibrated_norm, double current_norm);

// Row counts by a bin index that grows with the logarithm of the norm.
using NormHistogram = std::map<int32_t, uint64_t>;

// Returns a bounded number of bins, of which the lowest also counts all shorter
// rows. Omits norms that are 0 or not finite.
NormHistogram ComputeNormHistogram(std::span<const double> norms);

// Returns whether the count above any norm has grown notably, or far more than
// the growth of the total explains. It is coarser than the soft maximum, but
// longer rows cannot mask the growth.
bool HasGainedLongRows(const NormHistogram& calibrated,
                       const NormHistogram& current);

// The greatest norm among the rows of each list.
using ListNorms = std::map<ListId, double>;

// Returns a bounded number of entries of `list_norms`, by descending norm.
// Similar long rows share a list, so these count their directions.
std::vector<std::pair<ListId, double>> SelectLongestLists(
    const ListNorms& list_norms);

}  // namespace sivf
