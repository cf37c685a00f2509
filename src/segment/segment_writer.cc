#include "segment/segment_writer.h"

#include <algorithm>
#include <array>
#include <string>
#include <utility>
#include <vector>

#include "attributes/columns.h"
#include "base/bytes.h"
#include "base/crc32c.h"
#include "kernels/prefetch.h"
#include "segment/quantizer.h"
#include "segment/resident_buffer.h"
#include "segment/segment_format.h"

namespace sivf {
namespace {

constexpr size_t kRowsPerAssignmentTask = 2048;
constexpr size_t kRowsPerEncodingTask = 256;
// Bounds the buffer of records.
constexpr size_t kWriteByteCount = size_t{8} << 20;
// Rows are read in list order, which is random in the input.
constexpr size_t kPrefetchRowCount = 8;
constexpr uint32_t kRequiredSectionCount = 6;

// The order of the kept rows in the file: by (list ID, row ID).
struct RowLayout {
  std::vector<uint32_t> input_indexes;  // By position.
  std::vector<RowId> row_ids;           // By position.
  std::vector<RowPosition> id_index;
  std::vector<ListEntry> lists;
};

// Appends to a file and maintains its checksum and section table.
class SectionWriter {
 public:
  explicit SectionWriter(File& file) : file_(file) {}

  absl::Status AppendBytes(std::string_view bytes) {
    SIVF_RETURN_IF_ERROR(file_.WriteAt(byte_count_, bytes));
    byte_count_ += bytes.size();
    checksum_ = ComputeCrc32c(bytes, checksum_);
    return absl::OkStatus();
  }

  // The caller appends the section's `byte_count` bytes next.
  absl::Status BeginSection(SectionKind kind, uint32_t checksum,
                            uint64_t byte_count) {
    SIVF_RETURN_IF_ERROR(
        AppendBytes(std::string(-byte_count_ % kSectionAlignment, '\0')));
    entries_.push_back({kind, checksum, byte_count_, byte_count});
    return absl::OkStatus();
  }

  absl::Status AppendSection(SectionKind kind, std::string_view bytes) {
    SIVF_RETURN_IF_ERROR(
        BeginSection(kind, ComputeCrc32c(bytes), bytes.size()));
    return AppendBytes(bytes);
  }

  absl::Status AppendTable(const SegmentHeader& header) {
    SIVF_CHECK(entries_.size() == header.section_count);
    const std::string_view header_bytes = ViewAsBytes(std::span(&header, 1));
    std::string bytes(ViewAsBytes(entries_));
    bytes += ViewAsBytes(
        std::array{ComputeCrc32c(bytes, ComputeCrc32c(header_bytes))});
    return AppendBytes(bytes);
  }

  uint64_t GetByteCount() const { return byte_count_; }
  uint32_t GetChecksum() const { return checksum_; }

 private:
  File& file_;
  uint64_t byte_count_ = 0;
  uint32_t checksum_ = 0;
  std::vector<SectionEntry> entries_;
};

// Calls `body(begin, end)` for consecutive ranges that cover [0, `count`).
void ForEachRange(Executor& executor, size_t count, size_t range_size,
                  absl::FunctionRef<void(size_t, size_t)> body) {
  ParallelFor(executor, (count + range_size - 1) / range_size, [&](size_t i) {
    body(i * range_size, std::min(count, (i + 1) * range_size));
  });
}

std::vector<ListId> AssignListsInParallel(const RoutingModel& model,
                                          MatrixView rows, Executor& executor) {
  std::vector<ListId> list_ids(rows.GetRowCount());
  ForEachRange(executor, list_ids.size(), kRowsPerAssignmentTask,
               [&](size_t begin, size_t end) {
                 std::ranges::copy(
                     model.AssignLists(rows.GetRows(begin, end - begin)),
                     &list_ids[begin]);
               });
  return list_ids;
}

// Returns the index of the last occurrence of each ID, by ascending ID.
std::vector<uint32_t> SelectKeptRows(std::span<const RowId> ids) {
  std::vector<std::pair<RowId, uint32_t>> rows(ids.size());
  for (uint32_t i = 0; i < ids.size(); ++i) rows[i] = {ids[i], i};
  if (!std::ranges::is_sorted(ids)) std::ranges::sort(rows);
  std::vector<uint32_t> indexes;
  indexes.reserve(rows.size());
  for (size_t i = 0; i < rows.size(); ++i) {
    if (i + 1 == rows.size() || rows[i].first != rows[i + 1].first) {
      indexes.push_back(rows[i].second);
    }
  }
  return indexes;
}

RowLayout ComputeLayout(std::span<const RowId> ids,
                        std::span<const ListId> list_ids, size_t list_count) {
  const std::vector<uint32_t> kept_indexes = SelectKeptRows(ids);
  // First the size of each list, then its next free position.
  std::vector<RowPosition> cursors(list_count);
  for (const uint32_t index : kept_indexes) {
    SIVF_CHECK(list_ids[index] < list_count);
    ++cursors[list_ids[index]];
  }
  RowLayout layout;
  RowPosition end = 0;
  for (ListId list_id = 0; list_id < list_count; ++list_id) {
    if (cursors[list_id] == 0) continue;
    end += std::exchange(cursors[list_id], end);
    layout.lists.push_back({list_id, end});
  }
  layout.input_indexes.resize(end);
  layout.row_ids.resize(end);
  layout.id_index.reserve(end);
  for (const uint32_t index : kept_indexes) {
    const RowPosition position = cursors[list_ids[index]]++;
    layout.input_indexes[position] = index;
    layout.row_ids[position] = ids[index];
    layout.id_index.push_back(position);
  }
  return layout;
}

// Produces the records and codes of the rows in `layout`.
class RowEncoder {
 public:
  RowEncoder(const RoutingModel& model, MatrixView rows,
             const RowLayout& layout)
      : model_(model),
        rows_(rows),
        layout_(layout),
        codes_(layout.row_ids.size() * GetCodeWordCount(rows.dimension)),
        refinements_(layout.row_ids.size() *
                     GetRefinementWordCount(rows.dimension)) {}

  // Appends the section of records, and computes the codes meanwhile. Writes
  // end at multiples of the huge page size, so the page cache can use huge
  // pages.
  absl::Status WriteRecords(Executor& executor, SectionWriter& writer) {
    const size_t row_count = layout_.row_ids.size();
    const size_t record_byte_count = GetRecordByteCount(rows_.dimension);
    SIVF_RETURN_IF_ERROR(writer.BeginSection(SectionKind::kRecords, 0,
                                             row_count * record_byte_count));
    const size_t rows_per_write = kWriteByteCount / record_byte_count;
    std::string records;
    for (size_t first = 0; first < row_count; first += rows_per_write) {
      const size_t count = std::min(rows_per_write, row_count - first);
      const size_t offset = records.size();
      records.resize(offset + count * record_byte_count);
      ForEachRange(executor, count, kRowsPerEncodingTask,
                   [&](size_t begin, size_t end) {
                     CopyRecords(first + begin, first + end,
                                 &records[offset + begin * record_byte_count]);
                     EncodeRows(first + begin, first + end);
                   });
      const size_t excess =
          std::min(records.size(), (writer.GetByteCount() + records.size()) %
                                       kHugePageByteCount);
      const size_t byte_count = records.size() - excess;
      SIVF_RETURN_IF_ERROR(writer.AppendBytes({records.data(), byte_count}));
      records.erase(0, byte_count);
    }
    return writer.AppendBytes(records);
  }

  std::string_view GetRefinements() const { return ViewAsBytes(refinements_); }
  std::string_view GetCodes() const { return ViewAsBytes(codes_); }

 private:
  std::span<const float> GetVector(RowPosition position) const {
    return rows_.GetRow(layout_.input_indexes[position]);
  }

  void CopyRecords(RowPosition begin, RowPosition end, char* output) const {
    const auto append = [&output](const auto& values) {
      output = std::ranges::copy(ViewAsBytes(values), output).out;
    };
    for (RowPosition position = begin; position < end; ++position) {
      if (position + kPrefetchRowCount < end) {
        const std::span<const float> upcoming =
            GetVector(position + kPrefetchRowCount);
        PrefetchBytes(upcoming.data(), upcoming.size_bytes());
      }
      const RowId id = layout_.row_ids[position];
      const std::span<const float> vector = GetVector(position);
      append(std::array{id});
      append(vector);
      append(std::array{ComputeRecordChecksum(position, id, vector)});
    }
  }

  void EncodeRows(RowPosition begin, RowPosition end) {
    const size_t word_count = GetCodeWordCount(rows_.dimension);
    const size_t refinement_word_count =
        GetRefinementWordCount(rows_.dimension);
    Quantizer quantizer;
    auto list =
        std::ranges::upper_bound(layout_.lists, begin, {}, &ListEntry::end);
    for (RowPosition position = begin; position < end; ++list) {
      const RowPosition list_begin =
          list == layout_.lists.begin() ? 0 : std::prev(list)->end;
      quantizer.SetCentroid(model_.GetMetric(),
                            model_.GetCentroids().GetRow(list->list_id));
      for (; position < std::min(end, list->end); ++position) {
        const size_t lane = (position - list_begin) % kCodeBlockRowCount;
        const size_t block_begin = position - lane;
        quantizer.EncodeRow(
            GetVector(position), &codes_[block_begin * word_count + lane],
            std::min(kCodeBlockRowCount, list->end - block_begin),
            std::span(refinements_)
                .subspan(position * refinement_word_count,
                         refinement_word_count));
      }
    }
  }

  const RoutingModel& model_;
  const MatrixView rows_;
  const RowLayout& layout_;
  std::vector<uint32_t> codes_;
  std::vector<uint64_t> refinements_;
};

std::string SerializeAttributes(const RowBatch& rows, const RowLayout& layout) {
  if (rows.attribute_records.empty()) return {};
  std::vector<std::string_view> records;
  records.reserve(layout.input_indexes.size());
  for (const uint32_t index : layout.input_indexes) {
    records.push_back(GetAttributeRecord(rows.attribute_records, index));
  }
  return AttributeColumns::Serialize(records);
}

SegmentHeader MakeHeader(const RoutingModel& model, const RowLayout& layout,
                         bool has_attributes) {
  SegmentHeader header = {
      .section_count = kRequiredSectionCount + (has_attributes ? 1 : 0),
      .row_count = layout.row_ids.size(),
      .dimension = static_cast<uint32_t>(model.GetDimension()),
      .centroid_checksum = ComputeCentroidChecksum(model, layout.lists),
  };
  model.GetFingerprint().copy(header.fingerprint.data(),
                              header.fingerprint.size());
  return header;
}

}  // namespace

absl::StatusOr<SegmentSummary> WriteSegment(const RoutingModel& model,
                                            const RowBatch& rows,
                                            std::span<const ListId> list_ids,
                                            Executor& executor, File& file) {
  SIVF_CHECK(!rows.ids.empty() && rows.ids.size() <= kMaxSegmentRowCount);
  SIVF_CHECK(rows.dimension == model.GetDimension());
  SIVF_CHECK(rows.dimension <= kMaxRotatedDimension);
  std::vector<ListId> assigned_list_ids;
  if (list_ids.empty()) {
    assigned_list_ids =
        AssignListsInParallel(model, rows.GetVectors(), executor);
    list_ids = assigned_list_ids;
  }
  SIVF_CHECK(list_ids.size() == rows.ids.size());
  const RowLayout layout =
      ComputeLayout(rows.ids, list_ids, model.GetListCount());

  const std::string attributes = SerializeAttributes(rows, layout);
  const std::array header = {MakeHeader(model, layout, !attributes.empty())};
  SectionWriter writer(file);
  SIVF_RETURN_IF_ERROR(writer.AppendBytes(ViewAsBytes(header)));
  RowEncoder encoder(model, rows.GetVectors(), layout);
  SIVF_RETURN_IF_ERROR(encoder.WriteRecords(executor, writer));
  for (const auto& [kind, bytes] :
       {std::pair(SectionKind::kCodes, encoder.GetCodes()),
        std::pair(SectionKind::kLists, ViewAsBytes(layout.lists)),
        std::pair(SectionKind::kRowIds, ViewAsBytes(layout.row_ids)),
        std::pair(SectionKind::kIdIndex, ViewAsBytes(layout.id_index)),
        std::pair(SectionKind::kRefinements, encoder.GetRefinements())}) {
    SIVF_RETURN_IF_ERROR(writer.AppendSection(kind, bytes));
  }
  if (!attributes.empty()) {
    SIVF_RETURN_IF_ERROR(
        writer.AppendSection(SectionKind::kAttributes, attributes));
  }
  SIVF_RETURN_IF_ERROR(writer.AppendTable(header.front()));
  return SegmentSummary{
      .byte_count = writer.GetByteCount(),
      .checksum = writer.GetChecksum(),
      .row_count = layout.row_ids.size(),
      .min_row_id = layout.row_ids[layout.id_index.front()],
      .max_row_id = layout.row_ids[layout.id_index.back()],
      .list_begin = layout.lists.front().list_id,
      .list_end = layout.lists.back().list_id + 1,
  };
}

}  // namespace sivf
