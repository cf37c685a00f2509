#include "coordinator/search/filtered_probing.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "metadata/manifest.h"

namespace sivf {
namespace {

// With these factors, one round serves a filter that half of the rows match,
// and recall has a margin for filters that exclude the query's neighborhood.
constexpr uint64_t kInitialProbeFactor = 2;
constexpr double kRequiredMatchFactor = 1.5;

// Few matches near a query say little about the lists beyond, so one round
// widens by at most this factor.
constexpr double kMaxWideningFactor = 16;

// A full MatchCountCache is emptied. Each entry is restored by one search.
constexpr size_t kMaxCacheByteCount = size_t{1} << 20;

}  // namespace

FilteredProbing::FilteredProbing(const proto::Manifest& manifest,
                                 uint32_t list_count)
    : list_count_(list_count),
      calibrated_probe_count_(manifest.calibration().probe_count()) {
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    const double segment_list_count =
        FindModel(manifest, segment.fingerprint())->list_count();
    unfiltered_row_count_ +=
        static_cast<double>(segment.row_count()) *
        std::min(1.0, calibrated_probe_count_ / segment_list_count);
  }
}

uint32_t FilteredProbing::GetInitialProbeCount(
    std::optional<uint64_t> total_match_count) const {
  if (calibrated_probe_count_ == 0 || list_count_ == 1) return list_count_;
  // Fewer lists hold at most these matches, and require more.
  if (total_match_count.has_value() &&
      GetNextProbeCount(list_count_ - 1, *total_match_count) == list_count_) {
    return list_count_;
  }
  return ClampProbeCount(calibrated_probe_count_ * kInitialProbeFactor);
}

uint32_t FilteredProbing::GetNextProbeCount(uint32_t probe_count,
                                            uint64_t match_count) const {
  if (probe_count == list_count_) return probe_count;
  const double required_match_count = kRequiredMatchFactor *
                                      unfiltered_row_count_ *
                                      calibrated_probe_count_ / probe_count;
  // More lists both add matches and lower the requirement, hence the root.
  const double factor =
      match_count == 0
          ? kMaxWideningFactor
          : std::sqrt(required_match_count / static_cast<double>(match_count));
  if (factor <= 1) return probe_count;
  // A power of two lets the queries of a batch share their next round.
  return ClampProbeCount(probe_count *
                         std::bit_ceil(static_cast<uint64_t>(
                             std::ceil(std::min(factor, kMaxWideningFactor)))));
}

uint32_t FilteredProbing::ClampProbeCount(uint64_t probe_count) const {
  return 2 * probe_count > list_count_ ? list_count_ : probe_count;
}

std::optional<uint64_t> MatchCountCache::FindMatchCount(
    const Snapshot& snapshot, const std::string& filter) const {
  const auto entry = match_counts_.find(MakeKey(snapshot, filter));
  if (entry == match_counts_.end()) return std::nullopt;
  return entry->second;
}

void MatchCountCache::RecordMatchCount(const Snapshot& snapshot,
                                       const std::string& filter,
                                       uint64_t match_count) {
  if (byte_count_ >= kMaxCacheByteCount) {
    match_counts_.clear();
    byte_count_ = 0;
  }
  if (match_counts_.emplace(MakeKey(snapshot, filter), match_count).second) {
    byte_count_ += sizeof(Key) + sizeof(match_count) + filter.size();
  }
}

MatchCountCache::Key MatchCountCache::MakeKey(const Snapshot& snapshot,
                                              const std::string& filter) {
  return {snapshot.collection_id, snapshot.manifest->commit_index(), filter};
}

}  // namespace sivf
