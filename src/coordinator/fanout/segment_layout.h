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

// Segments with the same holders. A read sends them to one holder together, so
// that the recent segments of a list range add no worker to a query.
struct SegmentGroup {
  std::vector<NodeId> node_ids;  // In the order of the oldest segment.
  std::vector<const proto::SegmentInfo*> segments;  // By ascending ID.
  uint64_t row_count = 0;
  std::vector<uint32_t> interval_indexes;  // Where it may have rows.
  // One group per segment, for a read that a holder can answer only in part.
  // Empty if this group has one segment.
  std::span<const SegmentGroup> parts;
};

// An index from lists to the groups of one commit. The list ranges of all
// segments divide the list IDs into intervals, whose lists have equal groups.
// Immutable and thread-safe.
class SegmentLayout {
 public:
  // A group's part of each list of an interval.
  struct Share {
    uint32_t group_index = 0;
    double row_count = 0;  // An estimate.
  };

  explicit SegmentLayout(std::shared_ptr<const proto::Manifest> manifest);

  // The groups refer to `group_parts_`.
  SegmentLayout(const SegmentLayout&) = delete;
  SegmentLayout& operator=(const SegmentLayout&) = delete;
  SegmentLayout(SegmentLayout&&) = default;

  bool RetainsManifest(const proto::Manifest* manifest) const {
    return manifest_.get() == manifest;
  }
  const std::vector<SegmentGroup>& GetGroups() const { return groups_; }
  bool HasOneFingerprint() const { return model_row_counts_.size() <= 1; }
  uint32_t GetMaxListCount() const { return max_list_count_; }
  uint64_t GetRowCount() const { return row_count_; }
  // Returns the stored rows of each fingerprint that the segments have.
  const std::map<std::string, uint64_t>& GetModelRowCounts() const {
    return model_row_counts_;
  }
  // Returns null if no segment with `fingerprint` has long rows.
  const LongRowSummary* FindLongRows(const std::string& fingerprint) const;
  size_t GetWorkerCount() const { return worker_count_; }

  // The following are meaningful only if HasOneFingerprint.

  size_t GetIntervalCount() const { return shares_.size(); }
  uint32_t FindInterval(ListId list_id) const {
    return list_intervals_[list_id];
  }
  std::span<const Share> GetShares(uint32_t interval_index) const {
    return shares_[interval_index];
  }

  // Returns the group that holds most rows of the interval, if one does.
  std::optional<uint32_t> GetMajorityGroup(uint32_t interval_index) const {
    return majority_groups_[interval_index];
  }

 private:
  void GroupSegments();
  void IndexIntervals();
  void CreateGroupParts();
  void SummarizeLongRows();

  const std::shared_ptr<const proto::Manifest> manifest_;
  std::vector<SegmentGroup> groups_;
  std::vector<SegmentGroup> group_parts_;
  uint32_t max_list_count_ = 0;
  uint64_t row_count_ = 0;
  std::map<std::string, uint64_t> model_row_counts_;
  std::map<std::string, LongRowSummary> long_rows_;  // By fingerprint.
  size_t worker_count_ = 0;
  // By list ID, up to and including the list count.
  std::vector<uint32_t> list_intervals_;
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
