#include "segment/segment.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "segment/quantizer.h"
#include "segment/section_table.h"

namespace sivf {
namespace {

// Reassigning a row compares it with every centroid, so the sample of a small
// segment is small too.
constexpr size_t kRowsPerSampledRow = 256;
constexpr size_t kMaxSampleRowCount = 32;

template <typename T>
absl::StatusOr<std::span<const T>> GetArray(
    const SectionTable& table, SectionKind kind,
    std::optional<uint64_t> element_count) {
  SIVF_ASSIGN_OR_RETURN(const std::string_view bytes,
                        table.GetSection(kind, sizeof(T), element_count));
  return std::span(reinterpret_cast<const T*>(bytes.data()),
                   bytes.size() / sizeof(T));
}

absl::Status VerifyModel(const SegmentHeader& header,
                         const RoutingModel& model) {
  const std::string_view fingerprint = ViewAsBytes(header.fingerprint);
  if (fingerprint != model.GetFingerprint()) {
    return absl::DataLossError(
        absl::StrFormat("segment has fingerprint %s, expected %s", fingerprint,
                        model.GetFingerprint()));
  }
  if (header.dimension != model.GetDimension()) {
    return absl::DataLossError(
        absl::StrFormat("segment has dimension %d, expected %d",
                        header.dimension, model.GetDimension()));
  }
  return absl::OkStatus();
}

// Returns whether `lists` are ascending, non-empty and cover all rows.
bool AreListsValid(std::span<const ListEntry> lists, size_t list_count,
                   size_t row_count) {
  const auto is_misordered = [](const ListEntry& left, const ListEntry& right) {
    return left.list_id >= right.list_id || left.end >= right.end;
  };
  return !lists.empty() && lists.front().end > 0 &&
         lists.back().end == row_count && lists.back().list_id < list_count &&
         std::ranges::adjacent_find(lists, is_misordered) == lists.end();
}

}  // namespace

Segment::Segment(std::shared_ptr<const RoutingModel> model,
                 std::unique_ptr<MappedFile> mapping)
    : dimension_(model->GetDimension()),
      code_word_count_(GetCodeWordCount(dimension_)),
      refinement_word_count_(GetRefinementWordCount(dimension_)),
      model_(std::move(model)),
      mapping_(std::move(mapping)) {}

absl::StatusOr<std::shared_ptr<const Segment>> Segment::Open(
    const File& file, std::shared_ptr<const RoutingModel> model) {
  SIVF_ASSIGN_OR_RETURN(std::unique_ptr<MappedFile> mapping, file.Map());
  SIVF_ASSIGN_OR_RETURN(const SectionTable table,
                        SectionTable::Parse(file, mapping->GetBytes()));
  SIVF_RETURN_IF_ERROR(VerifyModel(table.GetHeader(), *model));
  std::shared_ptr<Segment> segment(
      new Segment(std::move(model), std::move(mapping)));
  SIVF_RETURN_IF_ERROR(segment->LoadLists(table));
  SIVF_RETURN_IF_ERROR(segment->LoadRows(table));
  SIVF_RETURN_IF_ERROR(segment->LoadCodes(table));
  SIVF_RETURN_IF_ERROR(segment->LoadAttributes(table));
  SIVF_RETURN_IF_ERROR(segment->VerifyAssignments());
  return segment;
}

absl::Status Segment::LoadLists(const SectionTable& table) {
  const SegmentHeader& header = table.GetHeader();
  SIVF_ASSIGN_OR_RETURN(
      const std::span<const ListEntry> lists,
      GetArray<ListEntry>(table, SectionKind::kLists, std::nullopt));
  if (!AreListsValid(lists, model_->GetListCount(), header.row_count)) {
    return absl::DataLossError(absl::StrFormat(
        "segment list directory does not divide %d rows among %d lists",
        header.row_count, model_->GetListCount()));
  }
  const uint32_t checksum = ComputeCentroidChecksum(*model_, lists);
  if (checksum != header.centroid_checksum) {
    return absl::DataLossError(absl::StrFormat(
        "segment was encoded with centroids of checksum %08x, but those of "
        "fingerprint %s have checksum %08x",
        header.centroid_checksum, model_->GetFingerprint(), checksum));
  }
  directory_ = ListDirectory(lists);
  return absl::OkStatus();
}

absl::Status Segment::LoadRows(const SectionTable& table) {
  const uint64_t row_count = table.GetHeader().row_count;
  SIVF_ASSIGN_OR_RETURN(
      const std::string_view records,
      table.GetSection(SectionKind::kRecords, GetRecordByteCount(dimension_),
                       row_count));
  records_ = records.data();
  SIVF_ASSIGN_OR_RETURN(
      const auto row_ids,
      GetArray<RowId>(table, SectionKind::kRowIds, row_count));
  SIVF_ASSIGN_OR_RETURN(
      const auto id_index,
      GetArray<RowPosition>(table, SectionKind::kIdIndex, row_count));
  row_ids_.assign(row_ids.begin(), row_ids.end());
  id_index_.assign(id_index.begin(), id_index.end());
  return absl::OkStatus();
}

absl::Status Segment::LoadCodes(const SectionTable& table) {
  SIVF_ASSIGN_OR_RETURN(
      const std::string_view codes,
      table.GetSection(SectionKind::kCodes, code_word_count_ * sizeof(uint32_t),
                       GetRowCount()));
  SIVF_ASSIGN_OR_RETURN(
      const std::string_view refinements,
      table.GetSection(SectionKind::kRefinements,
                       refinement_word_count_ * sizeof(uint64_t),
                       GetRowCount()));
  // The gap aligns the refinements, and covers reads past the last block.
  const size_t offset =
      (codes.size() / kSectionAlignment + 2) * kSectionAlignment;
  char* const bytes =
      resident_.emplace(offset + refinements.size()).GetBytes().data();
  std::ranges::copy(codes, bytes);
  std::ranges::copy(refinements, bytes + offset);
  codes_ = reinterpret_cast<const uint32_t*>(bytes);
  refinements_ = reinterpret_cast<const uint64_t*>(bytes + offset);
  return absl::OkStatus();
}

absl::Status Segment::LoadAttributes(const SectionTable& table) {
  if (!table.HasSection(SectionKind::kAttributes)) return absl::OkStatus();
  SIVF_ASSIGN_OR_RETURN(
      const std::string_view bytes,
      table.GetSection(SectionKind::kAttributes, 1, std::nullopt));
  SIVF_ASSIGN_OR_RETURN(attributes_,
                        AttributeColumns::Parse(bytes, GetRowCount()));
  return absl::OkStatus();
}

absl::Status Segment::VerifyAssignments() const {
  const size_t sample_row_count =
      std::min(kMaxSampleRowCount, GetRowCount() / kRowsPerSampledRow + 1);
  std::vector<RowPosition> positions;
  RowBatch sample = {.dimension = dimension_};
  for (size_t i = 0; i < sample_row_count; ++i) {
    positions.push_back((2 * i + 1) * GetRowCount() / (2 * sample_row_count));
    SIVF_ASSIGN_OR_RETURN(const std::span<const float> vector,
                          GetVector(positions.back()));
    if (!ValidateVector(model_->GetMetric(), vector).ok()) {
      return MakeCorruptRowError(positions.back());
    }
    sample.AppendRow(GetRowId(positions.back()), vector);
  }
  const std::vector<ListId> list_ids = model_->AssignLists(sample.GetVectors());
  for (size_t i = 0; i < sample_row_count; ++i) {
    if (positions[i] < GetListBegin(list_ids[i]) ||
        positions[i] >= GetListBegin(list_ids[i] + 1)) {
      return absl::DataLossError(absl::StrFormat(
          "segment does not store row %d in list %d, to which the centroids "
          "of fingerprint %s assign it",
          sample.ids[i], list_ids[i], model_->GetFingerprint()));
    }
  }
  return absl::OkStatus();
}

std::optional<RowPosition> Segment::FindRow(RowId id) const {
  // A checksum does not establish that the positions are in range.
  const auto get_id = [this](RowPosition position) {
    return row_ids_[std::min<size_t>(position, GetRowCount() - 1)];
  };
  if (id < get_id(id_index_.front()) || id > get_id(id_index_.back())) {
    return std::nullopt;
  }
  const auto entry = std::ranges::lower_bound(id_index_, id, {}, get_id);
  if (entry == id_index_.end() || *entry >= GetRowCount() ||
      row_ids_[*entry] != id) {
    return std::nullopt;
  }
  return *entry;
}

absl::StatusOr<std::span<const float>> Segment::GetVector(
    RowPosition position) const {
  const std::optional<Row> row = ReadRow(position);
  if (!row.has_value() || row->id != GetRowId(position)) {
    return MakeCorruptRowError(position);
  }
  return row->vector;
}

absl::Status Segment::MakeCorruptRowError(RowPosition position) {
  return absl::DataLossError(absl::StrFormat(
      "segment row at position %d fails its checksum", position));
}

}  // namespace sivf
