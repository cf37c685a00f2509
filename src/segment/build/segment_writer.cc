#include "segment/build/segment_writer.h"

#include <algorithm>
#include <array>
#include <string>
#include <utility>
#include <vector>

#include "attributes/columns.h"
#include "base/bytes.h"
#include "base/crc32c.h"
#include "base/thread_pool.h"
#include "codec/codec.h"
#include "kernels/float16.h"
#include "kernels/resident_buffer.h"
#include "routing/list_assignment.h"
#include "segment/build/list_builder.h"
#include "segment/format/segment_format.h"
#include "segment/format/vector_index.h"

namespace sivf {
namespace {

constexpr size_t kRowsPerEncodingTask = 2048;
constexpr size_t kRowsPerCopyingTask = 256;
// Bounds the buffer of records.
constexpr size_t kWriteByteCount = size_t{8} << 20;
// Rows are read in list order, which is random in the input.
constexpr size_t kPrefetchRowCount = 8;
constexpr uint32_t kRowSectionCount = 3;  // Records, row IDs and ID index.

// The order of the kept rows in the file: by list ID, then as ListEntry says.
struct RowLayout {
  std::vector<uint32_t> input_indexes;  // By position.
  std::vector<ListEntry> lists;
};

struct EncodedLists {
  std::string codes;
  VectorIndex vector_index;
  std::vector<DuplicateRun> duplicates;
};

// Appends to a file and maintains its checksum and section table.
class SectionWriter {
 public:
  SectionWriter(File& file, uint32_t checksum_seed)
      : file_(file), checksum_seed_(checksum_seed) {}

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
    std::string bytes(ViewAsBytes(entries_));
    bytes += ViewAsBytes(
        std::array{ComputeTrailerChecksum(checksum_seed_, header, entries_)});
    return AppendBytes(bytes);
  }

  uint64_t GetByteCount() const { return byte_count_; }
  uint32_t GetChecksum() const { return checksum_; }
  uint32_t GetChecksumSeed() const { return checksum_seed_; }

 private:
  File& file_;
  const uint32_t checksum_seed_;
  uint64_t byte_count_ = 0;
  uint32_t checksum_ = 0;
  std::vector<SectionEntry> entries_;
};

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

// Returns the order by (list ID, row ID).
RowLayout ComputeLayout(std::span<const uint32_t> kept_indexes,
                        std::span<const ListId> list_ids, size_t list_count) {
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
  for (const uint32_t index : kept_indexes) {
    layout.input_indexes[cursors[list_ids[index]]++] = index;
  }
  return layout;
}

// Also orders the rows of each list, and completes the lists' entries.
EncodedLists EncodeLists(const RoutingModel& model, MatrixView rows,
                         Executor& executor, RowLayout& layout) {
  const size_t row_count = layout.input_indexes.size();
  const std::span<ListEntry> lists = layout.lists;
  const auto get_begin = [&](size_t i) {
    return i == 0 ? 0 : lists[i - 1].end;
  };
  std::vector<BuiltList> built_lists(lists.size());
  // A task takes the lists whose last row is in its range.
  ForEachRange(executor, row_count, kRowsPerEncodingTask,
               [&](size_t first, size_t last) {
                 for (size_t i = std::ranges::upper_bound(lists, first, {},
                                                          &ListEntry::end) -
                                 lists.begin();
                      i < lists.size() && lists[i].end <= last; ++i) {
                   built_lists[i] = BuildList(model, lists[i].list_id, rows,
                                              std::span(layout.input_indexes)
                                                  .first(lists[i].end)
                                                  .subspan(get_begin(i)),
                                              executor);
                   ThreadPool::YieldCore();
                 }
               });
  size_t distinct_row_count = 0;
  size_t code_byte_count = 0;
  for (const BuiltList& list : built_lists) {
    distinct_row_count += list.hashes.size();
    code_byte_count += list.codes.size();
  }
  EncodedLists encoded = {.vector_index = {distinct_row_count, row_count}};
  encoded.codes.reserve(code_byte_count);
  for (size_t i = 0; i < lists.size(); ++i) {
    const BuiltList list = std::move(built_lists[i]);
    const RowPosition begin = get_begin(i);
    encoded.codes += list.codes;
    for (RowPosition position = begin; const uint64_t hash : list.hashes) {
      encoded.vector_index.InsertRow(hash, position++);
    }
    for (const DuplicateRun& run : list.duplicates) {
      encoded.duplicates.push_back(
          {begin + run.original, begin + run.begin, begin + run.end});
    }
    lists[i].radius = list.radius;
    lists[i].distinct_row_count = list.hashes.size();
    lists[i].code_end = encoded.codes.size() / kSectionAlignment;
  }
  return encoded;
}

void CopyRecords(const RowBatch& rows, const RowLayout& layout,
                 const SegmentHeader& header, uint32_t checksum_seed,
                 RowPosition begin, RowPosition end, char* output) {
  const auto append = [&output](const auto& values) {
    output = std::ranges::copy(ViewAsBytes(values), output).out;
  };
  const MatrixView vectors = rows.GetVectors();
  for (RowPosition position = begin; position < end; ++position) {
    if (position + kPrefetchRowCount < end) {
      const uint32_t upcoming =
          layout.input_indexes[position + kPrefetchRowCount];
      PrefetchVector(vectors.GetRow(upcoming));
      __builtin_prefetch(&rows.ids[upcoming]);
    }
    const uint32_t index = layout.input_indexes[position];
    const std::span<const float> vector = vectors.GetRow(index);
    const char* const record = output;
    append(std::array{rows.ids[index]});
    if (header.HasFeature(kFloat16Feature)) {
      NarrowToFloat16(vector, output);
      output += vector.size() * kFloat16ByteCount;
    } else {
      append(vector);
    }
    append(std::array{
        ComputeRecordChecksum(checksum_seed, position, {record, output})});
  }
}

// Writes end at multiples of the huge page size, so the page cache can use huge
// pages.
absl::Status WriteRecords(const RowBatch& rows, const RowLayout& layout,
                          const SegmentHeader& header, Executor& executor,
                          SectionWriter& writer) {
  const size_t row_count = layout.input_indexes.size();
  const size_t record_byte_count = header.GetRecordByteCount();
  SIVF_RETURN_IF_ERROR(writer.BeginSection(SectionKind::kRecords, 0,
                                           row_count * record_byte_count));
  const size_t rows_per_write = kWriteByteCount / record_byte_count;
  std::string records;
  for (size_t first = 0; first < row_count; first += rows_per_write) {
    const size_t count = std::min(rows_per_write, row_count - first);
    const size_t offset = records.size();
    records.resize(offset + count * record_byte_count);
    ForEachRange(executor, count, kRowsPerCopyingTask,
                 [&](size_t begin, size_t end) {
                   CopyRecords(rows, layout, header, writer.GetChecksumSeed(),
                               first + begin, first + end,
                               &records[offset + begin * record_byte_count]);
                 });
    const size_t excess =
        std::min(records.size(),
                 (writer.GetByteCount() + records.size()) % kHugePageByteCount);
    const size_t byte_count = records.size() - excess;
    SIVF_RETURN_IF_ERROR(writer.AppendBytes({records.data(), byte_count}));
    records.erase(0, byte_count);
  }
  return writer.AppendBytes(records);
}

// `kept_indexes` are the elements of `layout.input_indexes`, by ascending ID.
absl::Status WriteRowIds(std::span<const RowId> ids,
                         std::span<const uint32_t> kept_indexes,
                         const RowLayout& layout, SectionWriter& writer) {
  std::vector<RowId> row_ids(kept_indexes.size());
  std::vector<RowPosition> positions(ids.size());  // By input index.
  for (RowPosition position = 0; position < row_ids.size(); ++position) {
    row_ids[position] = ids[layout.input_indexes[position]];
    positions[layout.input_indexes[position]] = position;
  }
  std::vector<RowPosition> id_index;
  id_index.reserve(kept_indexes.size());
  for (const uint32_t index : kept_indexes)
    id_index.push_back(positions[index]);
  SIVF_RETURN_IF_ERROR(
      writer.AppendSection(SectionKind::kRowIds, ViewAsBytes(row_ids)));
  return writer.AppendSection(SectionKind::kIdIndex, ViewAsBytes(id_index));
}

std::string SerializeAttributes(const RowBatch& rows, const RowLayout& layout) {
  if (rows.attribute_records.empty()) return {};
  std::vector<std::string_view> records;
  records.reserve(layout.input_indexes.size());
  for (const uint32_t index : layout.input_indexes) {
    records.push_back(GetAttributeRecord(rows.attribute_records, index));
  }
  return AttributeColumns::Serialize(records);
}

SegmentHeader MakeHeader(const RoutingModel& model, MatrixView rows,
                         const RowLayout& layout, uint16_t section_count) {
  SegmentHeader header = {
      .version = kSegmentVersion,
      .section_count = section_count,
      .features = kSeededChecksumFeature,
      .row_count = layout.input_indexes.size(),
      .dimension = static_cast<uint16_t>(model.GetDimension()),
      .centroid_checksum = ComputeCentroidChecksum(model, layout.lists),
  };
  if (std::ranges::all_of(layout.input_indexes, [&](uint32_t index) {
        return AreExactInFloat16(rows.GetRow(index));
      })) {
    header.features |= kFloat16Feature;
  }
  model.GetFingerprint().copy(header.fingerprint.data(),
                              header.fingerprint.size());
  return header;
}

}  // namespace

absl::StatusOr<SegmentSummary> WriteSegment(const RoutingModel& model,
                                            const RowBatch& rows,
                                            std::span<const ListId> list_ids,
                                            Executor& executor, File& file,
                                            uint32_t checksum_seed) {
  SIVF_CHECK(!rows.ids.empty() && rows.ids.size() <= kMaxSegmentRowCount);
  SIVF_CHECK(rows.dimension == model.GetDimension());
  std::vector<ListId> assigned_list_ids;
  if (list_ids.empty()) {
    assigned_list_ids =
        AssignListsInParallel(model, rows.GetVectors(), executor);
    list_ids = assigned_list_ids;
  }
  SIVF_CHECK(list_ids.size() == rows.ids.size());
  const std::vector<uint32_t> kept_indexes = SelectKeptRows(rows.ids);
  RowLayout layout =
      ComputeLayout(kept_indexes, list_ids, model.GetListCount());
  const EncodedLists encoded =
      EncodeLists(model, rows.GetVectors(), executor, layout);

  const std::array codec_id = {model.GetCodec().GetId()};
  std::vector<std::pair<SectionKind, std::string_view>> sections = {
      {SectionKind::kLists, ViewAsBytes(layout.lists)},
      {SectionKind::kCodecId, ViewAsBytes(codec_id)},
      {SectionKind::kListCodes, encoded.codes},
      {SectionKind::kVectorIndex, ViewAsBytes(encoded.vector_index.GetSlots())},
      {SectionKind::kDuplicates, ViewAsBytes(encoded.duplicates)}};
  const std::string attributes = SerializeAttributes(rows, layout);
  if (!attributes.empty()) {
    sections.emplace_back(SectionKind::kAttributes, attributes);
  }
  const std::array header = {MakeHeader(model, rows.GetVectors(), layout,
                                        kRowSectionCount + sections.size())};
  SectionWriter writer(file, checksum_seed);
  SIVF_RETURN_IF_ERROR(writer.AppendBytes(ViewAsBytes(header)));
  SIVF_RETURN_IF_ERROR(
      WriteRecords(rows, layout, header.front(), executor, writer));
  SIVF_RETURN_IF_ERROR(WriteRowIds(rows.ids, kept_indexes, layout, writer));
  for (const auto& [kind, bytes] : sections) {
    SIVF_RETURN_IF_ERROR(writer.AppendSection(kind, bytes));
  }
  SIVF_RETURN_IF_ERROR(writer.AppendTable(header.front()));
  return SegmentSummary{
      .byte_count = writer.GetByteCount(),
      .checksum = writer.GetChecksum(),
      .row_count = kept_indexes.size(),
      .min_row_id = rows.ids[kept_indexes.front()],
      .max_row_id = rows.ids[kept_indexes.back()],
      .list_begin = layout.lists.front().list_id,
      .list_end = layout.lists.back().list_id + 1,
  };
}

}  // namespace sivf
