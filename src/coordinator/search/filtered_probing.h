// The default probe count of a filtered search. A search that probes r times
// the calibrated count stops once its lists hold 1.5/r as many matching rows as
// an unfiltered search scans. For a filter that is independent of the vectors,
// r is proportional to 1/sqrt(selectivity). See journal/filters.md.

#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>

#include "absl/container/flat_hash_map.h"
#include "metadata/snapshot.h"
#include "sivf/manifest.pb.h"

namespace sivf {

// A pure function of the manifest and the matching rows of the probed lists.
class FilteredProbing {
 public:
  // `list_count` is the greatest among the models of the manifest's segments.
  FilteredProbing(const proto::Manifest& manifest, uint32_t list_count);

  // Returns the list count if `total_match_count`, the matching rows of all
  // lists, proves that GetNextProbeCount would accept no smaller count.
  uint32_t GetInitialProbeCount(
      std::optional<uint64_t> total_match_count) const;

  // Returns `probe_count` if that many lists, which hold `match_count` matching
  // rows, suffice. Otherwise returns a greater count, up to the list count.
  uint32_t GetNextProbeCount(uint32_t probe_count, uint64_t match_count) const;

 private:
  // Rounds counts above half of the lists up to all, which need no ranking.
  uint32_t ClampProbeCount(uint64_t probe_count) const;

  uint32_t list_count_;
  uint32_t calibrated_probe_count_;
  // The expected rows of an unfiltered search with the calibrated count.
  double unfiltered_row_count_ = 0;
};

// The matching stored rows of recent filters that probed all lists. An entry
// spares a search its first rounds, and never changes its hits. Not
// thread-safe.
class MatchCountCache {
 public:
  std::optional<uint64_t> FindMatchCount(const Snapshot& snapshot,
                                         const std::string& filter) const;
  void RecordMatchCount(const Snapshot& snapshot, const std::string& filter,
                        uint64_t match_count);

 private:
  // The log index is that of the last change of the segments.
  using Key = std::tuple<CollectionId, LogIndex, std::string>;

  static Key MakeKey(const Snapshot& snapshot, const std::string& filter);

  absl::flat_hash_map<Key, uint64_t> match_counts_;
  size_t byte_count_ = 0;
};

}  // namespace sivf
