#include "segment/scan/scanned_segments.h"

#include "kernels/prefetch.h"

namespace sivf {

void ScannedSegments::Reset(std::span<const Segment* const> segments) {
  segments_ = segments;
  list_spans_.clear();
  for (const Segment* segment : segments) {
    const ListDirectory& directory = segment->GetDirectory();
    list_spans_.push_back(
        {directory.GetFirstListId(),
         directory.GetLastListId() - directory.GetFirstListId() + 1});
  }
}

void ScannedSegments::FindRuns(ListId list_id,
                               std::vector<ListRun>& runs) const {
  for (uint32_t i = 0; i < list_spans_.size(); ++i) {
    if (list_id - list_spans_[i].begin >= list_spans_[i].count) continue;
    const auto* const entry = segments_[i]->GetDirectory().FindEntry(list_id);
    if (entry == nullptr) continue;
    PrefetchBytes(entry, 2 * sizeof(*entry));
    runs.push_back({entry, i, list_id});
  }
}

}  // namespace sivf
