#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/types.h"
#include "probing/long_rows.h"
#include "sivf/manifest.pb.h"

namespace sivf {

// Segments with the same holders and fingerprint. A read sends them to one
// holder together, so that the recent segments of a list range add no worker to
// a query.
struct SegmentGroup {
  // Returns one group per segment, for a read that a holder can answer only in
  // part. The first call creates them, so call it only on the event loop.
  // Requires more than one segment.
  std::span<const SegmentGroup> GetParts() const;

  std::vector<NodeId> node_ids;  // In the order of the oldest segment.
  std::vector<const proto::SegmentInfo*> segments;  // By ascending ID.
  uint32_t model_index = 0;  // In SegmentLayout::GetModelRowCounts.
  uint64_t row_count = 0;
  std::vector<uint32_t> interval_indexes;  // Where it may have rows.
  // Per segment, its first interval and the one after its last.
  std::vector<std::pair<uint32_t, uint32_t>> segment_intervals;
  mutable std::vector<SegmentGroup> created_parts;
};

// An index from lists to the groups of one commit. The list ranges of each
// model's segments divide its list IDs into intervals, whose lists have equal
// groups. The intervals of all models are numbered consecutively. Immutable and
// thread-safe.
class SegmentLayout {
 public:
  // A group's part of each list of an interval.
  struct Share {
    uint32_t group_index = 0;
    double row_count = 0;  // An estimate.
  };

  // Reads only the segments that `previous`, the layout of any other commit of
  // the collection, lacks. Does not retain it.
  explicit SegmentLayout(std::shared_ptr<const proto::Manifest> manifest,
                         const SegmentLayout* previous = nullptr);

  bool RetainsManifest(const proto::Manifest* manifest) const {
    return manifest_.get() == manifest;
  }
  const std::vector<SegmentGroup>& GetGroups() const { return groups_; }
  bool HasOneFingerprint() const { return model_row_counts_.size() <= 1; }
  uint32_t GetMaxListCount() const { return max_list_count_; }
  uint64_t GetRowCount() const { return row_count_; }
  // Returns the stored rows of each fingerprint that the segments have. A model
  // index is a position in this map.
  const std::map<std::string, uint64_t>& GetModelRowCounts() const {
    return model_row_counts_;
  }
  // Returns the index of a segment's `fingerprint` in GetModelRowCounts.
  uint32_t FindModelIndex(const std::string& fingerprint) const;
  // Returns null if no segment with `fingerprint` has long rows.
  const LongRowSummary* FindLongRows(const std::string& fingerprint) const;
  size_t GetWorkerCount() const { return worker_count_; }

  size_t GetIntervalCount() const { return shares_.size(); }
  uint32_t FindInterval(size_t model_index, ListId list_id) const {
    return list_intervals_[model_index][list_id];
  }
  std::span<const Share> GetShares(uint32_t interval_index) const {
    return shares_[interval_index];
  }

  // Returns the first interval of `segment` and the one after its last.
  std::pair<uint32_t, uint32_t> FindIntervals(
      const proto::SegmentInfo& segment) const;

  // Returns the group that holds most rows of the interval, if one does.
  std::optional<uint32_t> GetMajorityGroup(uint32_t interval_index) const {
    return majority_groups_[interval_index];
  }

 private:
  // The fields of a segment that a layout needs, in contiguous memory.
  struct SegmentRecord {
    const proto::SegmentInfo* segment = nullptr;
    uint64_t row_count = 0;
    ListId list_begin = 0;
    ListId list_end = 0;
    uint32_t group_index = 0;
    bool has_long_rows = false;
  };

  void RecordSegments(const SegmentLayout* previous);
  void SummarizeGroups();
  void NumberIntervals();
  void ComputeShares();
  void SummarizeLongRows();

  const std::shared_ptr<const proto::Manifest> manifest_;
  std::vector<SegmentRecord> records_;  // In the manifest's order.
  std::vector<SegmentGroup> groups_;
  uint32_t max_list_count_ = 0;
  uint64_t row_count_ = 0;
  std::map<std::string, uint64_t> model_row_counts_;
  std::map<std::string, LongRowSummary> long_rows_;  // By fingerprint.
  size_t worker_count_ = 0;
  // By model index and list ID, up to and including the list count.
  std::vector<std::vector<uint32_t>> list_intervals_;
  std::vector<std::vector<Share>> shares_;
  std::vector<std::optional<uint32_t>> majority_groups_;
};

// Keeps the layout of each commit that is still in use. The other edits of a
// manifest, such as the parts of an import, do not change its layout. Not
// thread-safe.
class SegmentLayoutCache {
 public:
  std::shared_ptr<const SegmentLayout> GetLayout(
      CollectionId collection_id,
      const std::shared_ptr<const proto::Manifest>& manifest);

 private:
  struct Entry {
    std::shared_ptr<const SegmentLayout> layout;
    std::weak_ptr<const proto::Manifest> last_manifest;  // That requested it.
  };

  // By collection and Manifest.commit_index.
  std::map<std::pair<CollectionId, LogIndex>, Entry> entries_;
};

}  // namespace sivf
