#include "coordinator/filtered_probing.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "metadata/manifest.h"

namespace sivf {
namespace {

// With this factor and fraction, one round serves a filter that about 40% of
// the rows match.
constexpr uint32_t kInitialProbeFactor = 2;
constexpr double kSufficientTargetFraction = 0.75;

// Few matches near a query say little about the lists beyond, so one round
// widens by at most this factor.
constexpr double kMaxWideningFactor = 16;

}  // namespace

FilteredProbing::FilteredProbing(const proto::Manifest& manifest,
                                 uint32_t list_count)
    : list_count_(list_count),
      calibrated_probe_count_(manifest.calibration().probe_count()) {
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    const double segment_list_count =
        FindModel(manifest, segment.fingerprint())->list_count();
    target_match_count_ +=
        static_cast<double>(segment.row_count()) *
        std::min(1.0, calibrated_probe_count_ / segment_list_count);
  }
}

uint32_t FilteredProbing::GetInitialProbeCount() const {
  if (calibrated_probe_count_ == 0) return list_count_;
  return ClampProbeCount(uint64_t{calibrated_probe_count_} *
                         kInitialProbeFactor);
}

uint32_t FilteredProbing::GetNextProbeCount(uint32_t probe_count,
                                            uint64_t match_count) const {
  const auto matches = static_cast<double>(match_count);
  if (matches >= kSufficientTargetFraction * target_match_count_) {
    return probe_count;
  }
  const double factor =
      match_count == 0 ? kMaxWideningFactor : target_match_count_ / matches;
  // A power of two lets the queries of a batch share their next round.
  return ClampProbeCount(uint64_t{probe_count} *
                         std::bit_ceil(static_cast<uint64_t>(
                             std::ceil(std::min(factor, kMaxWideningFactor)))));
}

uint32_t FilteredProbing::ClampProbeCount(uint64_t probe_count) const {
  return 2 * probe_count > list_count_ ? list_count_ : probe_count;
}

}  // namespace sivf
