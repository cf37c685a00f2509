#include "worker/read/list_recorder.h"

namespace sivf {
namespace {

ListId FindList(const ListDirectory& directory, RowPosition position) {
  ListId first = directory.GetFirstListId();
  for (ListId last = directory.GetLastListId(); first < last;) {
    const ListId middle = last - ((last - first) / 2);
    if (directory.GetListBegin(middle) <= position) {
      first = middle;
    } else {
      last = middle - 1;
    }
  }
  return first;
}

}  // namespace

bool ListRecorder::IsLive(size_t segment_index, RowPosition position,
                          RowId id) const {
  if (!segments_[segment_index].IsLive(changes_, position, id)) return false;
  rows_.try_emplace(id, segment_index, position);
  return true;
}

void ListRecorder::PrefetchRow(size_t segment_index, RowPosition position,
                               RowId id) const {
  if (const auto& bitmap = segments_[segment_index].bitmap) {
    bitmap->PrefetchPosition(position);
  }
  changes_.PrefetchId(id);
}

void ListRecorder::SetListIndexes(uint32_t first_list_index,
                                  TopK& result) const {
  if (rows_.empty()) return;
  for (Candidate& candidate : result.GetCandidates()) {
    if (candidate.list_index != Candidate::kUnknownList) continue;
    const auto [segment_index, position] = rows_.at(candidate.id);
    candidate.list_index =
        first_list_index +
        FindList(segments_[segment_index].segment->GetDirectory(), position);
  }
}

}  // namespace sivf
