#include "segment/format/segment_codes.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "codec/list_codes.h"

namespace sivf {

static_assert(kListCodesAlignment == kSectionAlignment);

SegmentCodes::SegmentCodes(const Codec& codec, size_t byte_count)
    : codec_(codec), buffer_(byte_count) {}

absl::StatusOr<std::unique_ptr<const SegmentCodes>> SegmentCodes::Load(
    const SectionTable& table, std::span<const ListEntry> lists,
    const Codec& codec) {
  SIVF_ASSIGN_OR_RETURN(
      const std::vector<uint64_t> codec_id,
      table.ReadArray<uint64_t>(SectionKind::kCodecId, /*element_count=*/1));
  if (codec_id.front() != codec.GetId()) return nullptr;
  SIVF_ASSIGN_OR_RETURN(
      const std::string_view section,
      table.GetUnverifiedSection(SectionKind::kListCodes, kSectionAlignment,
                                 lists.back().code_end));
  std::unique_ptr<SegmentCodes> codes(new SegmentCodes(codec, section.size()));
  SIVF_RETURN_IF_ERROR(table.CopySection(SectionKind::kListCodes,
                                         codes->buffer_.GetBytes().data()));
  SIVF_ASSIGN_OR_RETURN(std::vector<uint32_t> slots,
                        table.ReadArray<uint32_t>(SectionKind::kVectorIndex));
  SIVF_ASSIGN_OR_RETURN(codes->vector_index_,
                        VectorIndex::Parse(std::move(slots), lists.back().end));
  SIVF_ASSIGN_OR_RETURN(codes->duplicates_, table.ReadArray<DuplicateRun>(
                                                SectionKind::kDuplicates));
  SIVF_RETURN_IF_ERROR(codes->ValidateLists(lists));
  for (size_t begin = 0; const ListEntry& list : lists) {
    const size_t end = list.code_end * kSectionAlignment;
    ArrangeListCodes(codec,
                     codes->buffer_.GetBytes().subspan(begin, end - begin));
    begin = end;
  }
  return codes;
}

absl::Status SegmentCodes::ValidateLists(
    std::span<const ListEntry> lists) const {
  const std::string_view bytes = ViewAsBytes(buffer_.GetBytes());
  auto run = duplicates_.begin();
  for (ListEntry previous; const ListEntry& list : lists) {
    // The runs must cover the rest of the list.
    const uint64_t distinct_end =
        uint64_t{previous.end} + list.distinct_row_count;
    uint64_t covered_end = distinct_end;
    for (RowPosition min_original = previous.end;
         run != duplicates_.end() && run->original >= min_original &&
         run->original < distinct_end && run->begin == covered_end &&
         run->end > run->begin;
         ++run) {
      min_original = run->original + 1;
      covered_end = run->end;
    }
    if (covered_end != list.end || list.code_end <= previous.code_end ||
        list.code_end > lists.back().code_end) {
      return absl::DataLossError(absl::StrFormat(
          "segment list %d has %d rows, which contradict its %d distinct rows, "
          "its duplicates or its range of codes",
          list.list_id, list.end - previous.end, list.distinct_row_count));
    }
    const absl::Status status = ValidateListCodes(
        codec_,
        bytes.substr(previous.code_end * kSectionAlignment,
                     (list.code_end - previous.code_end) * kSectionAlignment),
        list.distinct_row_count);
    if (!status.ok()) {
      return absl::DataLossError(absl::StrFormat(
          "segment list %d: %s", list.list_id, GetMessage(status)));
    }
    previous = list;
  }
  if (run == duplicates_.end()) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrFormat("segment has duplicates of position %d outside its lists",
                      run->original));
}

std::span<const DuplicateRun> SegmentCodes::FindDuplicates(
    RowPosition begin, RowPosition end) const {
  const auto first =
      std::ranges::lower_bound(duplicates_, begin, {}, &DuplicateRun::original);
  return {first, std::find_if(first, duplicates_.end(),
                              [end](const DuplicateRun& run) {
                                return run.original >= end;
                              })};
}

size_t SegmentCodes::GetResidentByteCount() const {
  return buffer_.GetBytes().size() + vector_index_.GetSlots().size_bytes() +
         ViewAsBytes(duplicates_).size();
}

}  // namespace sivf
