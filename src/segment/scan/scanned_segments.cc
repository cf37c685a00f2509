#include "segment/scan/scanned_segments.h"

#include "attributes/row_mask.h"
#include "kernels/prefetch.h"

namespace sivf {

void ScannedSegments::Reset(std::span<const Segment* const> segments,
                            const RowFilter& filter) {
  segments_ = segments;
  filter_ = &filter;
  selection_.clear();
}

void ScannedSegments::SelectSegment(uint32_t index) {
  segments_[index]->KeepRowsCached();
  const ListDirectory& directory = segments_[index]->GetDirectory();
  selection_.push_back(
      {.list_begin = directory.GetFirstListId(),
       .list_count = directory.GetLastListId() - directory.GetFirstListId() + 1,
       .index = index,
       .directory = &directory,
       .row_mask = filter_->GetRowMask(index)});
}

void ScannedSegments::FindRuns(ListId list_id,
                               std::vector<ListRun>& runs) const {
  for (const SelectedSegment& segment : selection_) {
    if (list_id - segment.list_begin >= segment.list_count) continue;
    const auto* const entry = segment.directory->FindEntry(list_id);
    if (entry == nullptr) continue;
    PrefetchBytes(entry, 2 * sizeof(*entry));
    runs.push_back({entry, segment.row_mask, segment.index});
  }
}

size_t CountRunRows(const ListRun& run) {
  return run.row_mask == nullptr
             ? run.GetEnd() - run.GetBegin()
             : CountMarkedRows(run.row_mask, run.GetBegin(), run.GetEnd());
}

}  // namespace sivf
