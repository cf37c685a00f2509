#include "segment/format/segment.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "kernels/float16.h"
#include "segment/format/legacy_format.h"
#include "segment/format/section_table.h"

namespace sivf {
namespace {

// Reassigning a row compares it with every centroid, so the sample of a small
// segment is small too.
constexpr size_t kRowsPerSampledRow = 256;
constexpr size_t kMaxSampleRowCount = 32;

constexpr size_t kReadByteCount = size_t{1} << 19;

// Maps a section that has one element per row.
template <typename T>
absl::StatusOr<VerifiedArray<T>> MapArray(const SectionTable& table,
                                          SectionKind kind) {
  SIVF_ASSIGN_OR_RETURN(
      const std::string_view bytes,
      table.GetUnverifiedSection(kind, sizeof(T), table.GetHeader().row_count));
  SIVF_ASSIGN_OR_RETURN(
      std::vector<uint32_t> checksums,
      table.ComputeBlockChecksums(kind, kVerifiedBlockByteCount));
  return VerifiedArray<T>(bytes, std::move(checksums));
}

absl::Status MakeCorruptIndexError() {
  return absl::DataLossError("segment ID index fails its checksum");
}

absl::Status VerifyDimension(const SegmentHeader& header, size_t dimension) {
  if (header.dimension == dimension) return absl::OkStatus();
  return absl::DataLossError(absl::StrFormat(
      "segment has dimension %d, expected %d", header.dimension, dimension));
}

absl::Status VerifyModel(const SegmentHeader& header,
                         const RoutingModel& model) {
  const std::string_view fingerprint = ViewAsBytes(header.fingerprint);
  if (fingerprint != model.GetFingerprint()) {
    return absl::DataLossError(
        absl::StrFormat("segment has fingerprint %s, expected %s", fingerprint,
                        model.GetFingerprint()));
  }
  return VerifyDimension(header, model.GetDimension());
}

absl::Status VerifyCentroids(const SegmentHeader& header,
                             const RoutingModel& model,
                             std::span<const ListEntry> lists) {
  uint32_t checksum = 0;
  if (header.version < kSegmentVersion) {
    SIVF_ASSIGN_OR_RETURN(checksum, ComputeLegacyBasisChecksum(header, model));
  }
  checksum = ComputeCentroidChecksum(model, lists, checksum);
  if (checksum == header.centroid_checksum) return absl::OkStatus();
  return absl::DataLossError(absl::StrFormat(
      "segment was encoded with centroids of checksum %08x, but those of "
      "fingerprint %s have checksum %08x",
      header.centroid_checksum, model.GetFingerprint(), checksum));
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

Segment::Segment(const SegmentHeader& header,
                 std::shared_ptr<const RoutingModel> model,
                 std::unique_ptr<MappedFile> mapping)
    : header_(header),
      record_byte_count_(header.GetRecordByteCount()),
      model_(std::move(model)),
      mapping_(std::move(mapping)) {}

absl::StatusOr<std::shared_ptr<const Segment>> Segment::Open(
    const File& file, std::shared_ptr<const RoutingModel> model,
    uint32_t checksum_seed) {
  SIVF_ASSIGN_OR_RETURN(std::unique_ptr<MappedFile> mapping, file.Map());
  SIVF_ASSIGN_OR_RETURN(
      const SectionTable table,
      SectionTable::Parse(file, mapping->GetBytes(), checksum_seed));
  SIVF_RETURN_IF_ERROR(VerifyModel(table.GetHeader(), *model));
  std::shared_ptr<Segment> segment(
      new Segment(table.GetHeader(), std::move(model), std::move(mapping)));
  SIVF_RETURN_IF_ERROR(segment->LoadLists(table));
  SIVF_RETURN_IF_ERROR(segment->LoadRows(file, table));
  SIVF_RETURN_IF_ERROR(segment->LoadAttributes(table));
  SIVF_RETURN_IF_ERROR(segment->VerifyAssignments());
  return segment;
}

absl::StatusOr<std::shared_ptr<const Segment>> Segment::OpenWithoutModel(
    const File& file, size_t dimension, uint32_t checksum_seed) {
  SIVF_ASSIGN_OR_RETURN(std::unique_ptr<MappedFile> mapping, file.Map());
  SIVF_ASSIGN_OR_RETURN(
      const SectionTable table,
      SectionTable::Parse(file, mapping->GetBytes(), checksum_seed));
  SIVF_RETURN_IF_ERROR(VerifyDimension(table.GetHeader(), dimension));
  std::shared_ptr<Segment> segment(
      new Segment(table.GetHeader(), /*model=*/nullptr, std::move(mapping)));
  SIVF_RETURN_IF_ERROR(segment->LoadRows(file, table));
  SIVF_RETURN_IF_ERROR(segment->LoadAttributes(table));
  return segment;
}

absl::Status Segment::LoadLists(const SectionTable& table) {
  SIVF_ASSIGN_OR_RETURN(const std::vector<ListEntry> lists,
                        table.ReadArray<ListEntry>(SectionKind::kLists));
  if (!AreListsValid(lists, model_->GetListCount(), GetRowCount())) {
    return absl::DataLossError(absl::StrFormat(
        "segment list directory does not divide %d rows among %d lists",
        GetRowCount(), model_->GetListCount()));
  }
  SIVF_RETURN_IF_ERROR(VerifyCentroids(header_, *model_, lists));
  directory_ = ListDirectory(lists);
  if (header_.version == kSegmentVersion) {
    SIVF_ASSIGN_OR_RETURN(codes_,
                          SegmentCodes::Load(table, lists, model_->GetCodec()));
  }
  return absl::OkStatus();
}

absl::Status Segment::LoadRows(const File& file, const SectionTable& table) {
  checksum_seed_ = table.GetChecksumSeed();
  SIVF_ASSIGN_OR_RETURN(
      const std::string_view records,
      table.GetUnverifiedSection(SectionKind::kRecords, record_byte_count_,
                                 GetRowCount()));
  records_ = records.data();
  SIVF_ASSIGN_OR_RETURN(row_ids_, MapArray<RowId>(table, SectionKind::kRowIds));
  SIVF_ASSIGN_OR_RETURN(id_index_,
                        MapArray<RowPosition>(table, SectionKind::kIdIndex));
  if (header_.HasFeature(kSeededChecksumFeature)) return absl::OkStatus();
  return ComputeRowChecksums(file, records_ - GetFileBytes().data());
}

absl::Status Segment::ComputeRowChecksums(const File& file,
                                          uint64_t records_offset) {
  const size_t chunk_row_count = (kReadByteCount / record_byte_count_) + 1;
  row_checksums_.resize(GetRowCount());
  std::string chunk;
  for (size_t begin = 0; begin < GetRowCount(); begin += chunk_row_count) {
    const size_t count = std::min(chunk_row_count, GetRowCount() - begin);
    chunk.resize(count * record_byte_count_);
    SIVF_RETURN_IF_ERROR(
        file.ReadAt(records_offset + (begin * record_byte_count_), chunk));
    for (size_t i = 0; i < count; ++i) {
      row_checksums_[begin + i] =
          ComputeRecordChecksum(checksum_seed_, begin + i,
                                {&chunk[i * record_byte_count_],
                                 record_byte_count_ - sizeof(uint32_t)});
    }
  }
  return absl::OkStatus();
}

absl::Status Segment::LoadAttributes(const SectionTable& table) {
  if (!table.HasSection(SectionKind::kAttributes)) return absl::OkStatus();
  SIVF_ASSIGN_OR_RETURN(const std::vector<char> bytes,
                        table.ReadArray<char>(SectionKind::kAttributes));
  SIVF_ASSIGN_OR_RETURN(
      attributes_, AttributeColumns::Parse(ViewAsBytes(bytes), GetRowCount()));
  return absl::OkStatus();
}

absl::Status Segment::VerifyAssignments() const {
  const size_t sample_row_count =
      std::min(kMaxSampleRowCount, GetRowCount() / kRowsPerSampledRow + 1);
  std::vector<RowPosition> positions;
  RowBatch sample = {.dimension = GetDimension()};
  for (size_t i = 0; i < sample_row_count; ++i) {
    positions.push_back((2 * i + 1) * GetRowCount() / (2 * sample_row_count));
    SIVF_ASSIGN_OR_RETURN(const std::vector<float> vector,
                          GetVector(positions.back()));
    if (!ValidateVector(model_->GetMetric(), vector).ok()) {
      return MakeCorruptRowError(positions.back());
    }
    SIVF_ASSIGN_OR_RETURN(const RowId id, GetRowId(positions.back()));
    sample.AppendRow(id, vector);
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

size_t Segment::GetResidentByteCount() const {
  return (codes_ ? codes_->GetResidentByteCount() : 0) +
         directory_.GetResidentByteCount() + row_ids_.GetResidentByteCount() +
         id_index_.GetResidentByteCount() + ViewAsBytes(row_checksums_).size();
}

absl::StatusOr<RowId> Segment::GetRowId(RowPosition position) const {
  const std::optional<RowId> id = row_ids_.ReadValue(position);
  if (!id.has_value()) return MakeCorruptRowError(position);
  return *id;
}

absl::Status Segment::VisitRowIds(
    absl::FunctionRef<void(RowPosition, RowId)> visit) const {
  VerifiedArray<RowId>::Block buffer;
  for (RowPosition position = 0; position < GetRowCount();) {
    const std::span<const RowId> ids = row_ids_.ReadBlock(position, buffer);
    if (ids.empty()) return MakeCorruptRowError(position);
    for (const RowId id : ids) visit(position++, id);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::pair<RowPosition, RowId>> Segment::GetSortedRow(
    size_t index) const {
  const std::optional<RowPosition> position = id_index_.ReadValue(index);
  if (!position.has_value()) return MakeCorruptIndexError();
  SIVF_ASSIGN_OR_RETURN(const RowId id, GetRowId(*position));
  return std::pair(*position, id);
}

absl::Status Segment::VisitRowsById(
    RowId min_id, absl::FunctionRef<bool(RowPosition, RowId)> visit) const {
  size_t index = 0;
  SearchIdIndex({&min_id, 1}, &index);
  SIVF_RETURN_IF_ERROR(VerifySearch(min_id, index).status());
  for (; index < GetRowCount(); ++index) {
    SIVF_ASSIGN_OR_RETURN(const auto row, GetSortedRow(index));
    if (!visit(row.first, row.second)) break;
  }
  return absl::OkStatus();
}

absl::StatusOr<std::optional<RowPosition>> Segment::FindRow(RowId id) const {
  size_t index = 0;
  SearchIdIndex({&id, 1}, &index);
  return VerifySearch(id, index);
}

absl::StatusOr<std::vector<std::pair<RowPosition, RowId>>> Segment::FindRows(
    std::span<const RowId> ids) const {
  constexpr size_t kGroupIdCount = 32;
  std::vector<std::pair<RowPosition, RowId>> rows;
  std::array<size_t, kGroupIdCount> indexes{};
  for (size_t first = 0; first < ids.size(); first += kGroupIdCount) {
    const auto group =
        ids.subspan(first, std::min(kGroupIdCount, ids.size() - first));
    SearchIdIndex(group, indexes.data());
    for (size_t i = 0; i < group.size(); ++i) {
      SIVF_ASSIGN_OR_RETURN(const auto position,
                            VerifySearch(group[i], indexes[i]));
      if (position.has_value()) rows.emplace_back(*position, group[i]);
    }
  }
  return rows;
}

// All binary searches advance together, without a branch on a loaded value.
void Segment::SearchIdIndex(std::span<const RowId> ids, size_t* indexes) const {
  const auto get_id = [positions = id_index_.GetUnverifiedValues(),
                       row_ids = row_ids_.GetUnverifiedValues()](size_t index) {
    return row_ids[std::min<size_t>(positions[index], row_ids.size() - 1)];
  };
  std::fill_n(indexes, ids.size(), 0);
  for (size_t candidate_count = GetRowCount() + 1; candidate_count > 1;) {
    const size_t step = candidate_count / 2;
    for (size_t i = 0; i < ids.size(); ++i) {
      indexes[i] +=
          __builtin_unpredictable(get_id(indexes[i] + step - 1) < ids[i]) ? step
                                                                          : 0;
    }
    candidate_count -= step;
  }
}

// The two entries between which a search ends prove its result, whatever it
// read before.
absl::StatusOr<std::optional<RowPosition>> Segment::VerifySearch(
    RowId id, size_t index) const {
  if (index < GetRowCount()) {
    SIVF_ASSIGN_OR_RETURN(const auto next_row, GetSortedRow(index));
    if (next_row.second == id) return next_row.first;
    if (next_row.second < id) return MakeCorruptIndexError();
  }
  if (index > 0) {
    SIVF_ASSIGN_OR_RETURN(const auto previous_row, GetSortedRow(index - 1));
    if (previous_row.second >= id) return MakeCorruptIndexError();
  }
  return std::nullopt;
}

absl::StatusOr<std::vector<float>> Segment::GetVector(
    RowPosition position) const {
  std::vector<float> buffer;
  const std::optional<Row> row = ReadRow(position, buffer);
  if (!row.has_value() || row->id != row_ids_.GetUnverifiedValues()[position]) {
    return MakeCorruptRowError(position);
  }
  return std::vector(row->vector.begin(), row->vector.end());
}

std::optional<Segment::Row> Segment::ReadRow(RowPosition position,
                                             std::vector<float>& buffer) const {
  // A copy of the record is followed by its widened components.
  const size_t record_size = (record_byte_count_ / sizeof(float)) + 1;
  buffer.resize(record_size + GetDimension());
  char* const record = reinterpret_cast<char*>(buffer.data());
  GetRecords(position, position + 1).copy(record, record_byte_count_);
  const std::string_view row_bytes(record,
                                   record_byte_count_ - sizeof(uint32_t));
  Row row;
  std::memcpy(&row.id, record, sizeof(RowId));
  uint32_t expected = 0;
  std::memcpy(&expected, record + row_bytes.size(), sizeof(expected));
  const uint32_t checksum =
      ComputeRecordChecksum(checksum_seed_, position, row_bytes);
  if (header_.HasFeature(kFloat16Feature)) {
    const std::span<float> vector = std::span(buffer).last(GetDimension());
    WidenFloat16(record + sizeof(RowId), vector);
    row.vector = vector;
  } else {
    row.vector = {&buffer[sizeof(RowId) / sizeof(float)], GetDimension()};
  }
  const bool is_intact =
      header_.HasFeature(kSeededChecksumFeature)
          ? checksum == expected
          : checksum == row_checksums_[position] &&
                ComputeUnseededRecordChecksum(position, row.id, row.vector) ==
                    expected;
  return is_intact ? std::optional(row) : std::nullopt;
}

absl::Status Segment::MakeCorruptRowError(RowPosition position) {
  return absl::DataLossError(absl::StrFormat(
      "segment row at position %d fails its checksum", position));
}

}  // namespace sivf
