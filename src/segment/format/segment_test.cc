#include "segment/format/segment.h"

#include <cstring>
#include <random>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "base/temporary_directory.h"
#include "base/test_support.h"
#include "segment/format/legacy_test_support.h"
#include "segment/test_support.h"

namespace sivf {
namespace {

constexpr absl::StatusCode kDataLoss = absl::StatusCode::kDataLoss;

// The parts of a file that its last checksum covers.
struct Envelope {
  explicit Envelope(std::string_view bytes)
      : header(CopyFromBytes<SegmentHeader>(bytes).front()) {
    bytes.remove_suffix(sizeof(uint32_t));
    const size_t table_offset =
        bytes.size() - header.section_count * sizeof(SectionEntry);
    entries = CopyFromBytes<SectionEntry>(bytes.substr(table_offset));
    body = bytes.substr(0, table_offset).substr(sizeof(SegmentHeader));
  }

  // Returns the file with a valid last checksum.
  std::string Serialize() const {
    const std::string prefix(ViewAsBytes(std::array{header}));
    const std::string table(ViewAsBytes(entries));
    return prefix + body + table +
           std::string(ViewAsBytes(std::array{ComputeCrc32c(prefix + table)}));
  }

  SegmentHeader header;
  std::string body;
  std::vector<SectionEntry> entries;
};

// Returns the first error from opening `bytes` and reading all rows both ways.
absl::Status ReadEverything(std::string_view bytes, const ModelPointer& model) {
  SIVF_ASSIGN_OR_RETURN(const SegmentPointer segment,
                        OpenSegment(bytes, model));
  for (RowPosition position = 0; position < segment->GetRowCount();
       ++position) {
    SIVF_RETURN_IF_ERROR(segment->GetVector(position).status());
    SIVF_ASSIGN_OR_RETURN(const RowId id, segment->GetRowId(position));
    SIVF_ASSIGN_OR_RETURN(const auto found, segment->FindRow(id));
    if (found != position) return absl::DataLossError("ID index is wrong");
  }
  return TestSearch()
      .Run({&segment, 1}, model->GetCentroids().GetRows(0, 1))
      .status();
}

TEST(SegmentTest, StoresEveryRowInItsList) {
  for (const Metric metric : kAllMetrics) {
    for (const size_t dimension : {1, 7, 128, 4096}) {
      RowBatch rows = GenerateBatch(Distribution::kNormal, 600, dimension, 1);
      for (RowId& id : rows.ids) id = UINT64_MAX - id * 0x9e3779b97f4a7c16;
      const ModelPointer model = MakeModel(metric, rows, 100);
      const SegmentPointer segment = BuildSegments(model, rows, 1).front();
      const std::vector<ListId> lists = model->AssignLists(rows.GetVectors());
      ASSERT_EQ(segment->GetRowCount(), 600);
      EXPECT_EQ(segment->GetListBegin(100), 600);
      EXPECT_FALSE(segment->FindRow(0).value().has_value());
      for (size_t i = 0; i < rows.ids.size(); ++i) {
        EXPECT_FALSE(segment->FindRow(rows.ids[i] - 1).value().has_value());
        const RowPosition position =
            segment->FindRow(rows.ids[i]).value().value();
        EXPECT_GE(position, segment->GetListBegin(lists[i]));
        EXPECT_LT(position, segment->GetListBegin(lists[i] + 1));
        ASSERT_EQ(ViewAsBytes(segment->GetVector(position).value()),
                  ViewAsBytes(rows.GetVectors().GetRow(i)));
      }
    }
  }
}

TEST(SegmentTest, FindsTheStoredRowsAmongManyIds) {
  for (const size_t row_count : {1, 2, 31, 100}) {
    RowBatch rows = GenerateBatch(Distribution::kNormal, row_count, 4, 1);
    for (RowId& id : rows.ids) id = (2 * id) + 1;
    const SegmentPointer segment =
        BuildSegments(MakeModel(Metric::kL2, rows, 1), rows, 1).front();
    std::vector<RowId> ids((2 * row_count) + 1);
    std::iota(ids.begin(), ids.end(), 0);
    ASSERT_OK_AND_ASSIGN(const auto found_rows, segment->FindRows(ids));
    std::vector<RowId> found_ids;
    for (const auto& [position, id] : found_rows) {
      EXPECT_EQ(segment->GetRowId(position).value(), id);
      found_ids.push_back(id);
    }
    EXPECT_EQ(found_ids, rows.ids);
  }
}

TEST(SegmentWriterTest, SummarizesTheFileAndKeepsTheLastRowOfAnId) {
  const ModelPointer model =
      MakeModel(Metric::kL2, {.values = {0, 10, 20, 30, 40}}, /*list_count=*/5);
  const SegmentFile file =
      WriteSegmentFile(*model, {1, {7, 3, 7, 9}, {1, 29, 11, 12}});
  EXPECT_EQ(file.bytes,
            WriteSegmentFile(*model, {1, {9, 7, 3}, {12, 11, 29}}).bytes);
  EXPECT_THAT(file.summary,
              testing::FieldsAre(file.bytes.size(), ComputeCrc32c(file.bytes),
                                 /*row_count=*/3,
                                 /*min_row_id=*/3,
                                 /*max_row_id=*/9, /*list_begin=*/1,
                                 /*list_end=*/4));
}

TEST(SegmentWriterTest, WritesEqualBytesOnAnyThreadCountAndInstructionSet) {
  for (const Metric metric : kAllMetrics) {
    // The records exceed one write.
    const RowBatch rows = GenerateBatch(Distribution::kNormal, 11000, 200, 2);
    const ModelPointer model = MakeModel(metric, rows, 5);
    const std::string expected = WriteSegmentFile(*model, rows).bytes;
    EXPECT_OK(ReadEverything(expected, model));
    const std::vector<ListId> list_ids = model->AssignLists(rows.GetVectors());
    RunOnEachInstructionSet([&] {
      EXPECT_TRUE(WriteSegmentFile(*model, rows, list_ids, 3).bytes ==
                  expected);
    });
  }
}

// Each node may derive the codec itself, so each set gets a new model.
TEST(SegmentWriterTest, WritesEqualCodesOfLowRankRowsOnEveryInstructionSet) {
  RowBatch rows = GenerateBatch(Distribution::kNormal, 5000, 100, 2);
  rows.values = GenerateLowRankRows(Distribution::kNormal, 5000, 100, 2);
  for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
    const std::string expected =
        WriteSegmentFile(*MakeModel(metric, rows, 64), rows).bytes;
    RunOnEachInstructionSet([&] {
      const ModelPointer model = MakeModel(metric, rows, 64);
      ASSERT_OK_AND_ASSIGN(const SegmentPointer segment,
                           OpenSegment(expected, model));
      EXPECT_NE(segment->GetCodes(), nullptr);
      EXPECT_TRUE(WriteSegmentFile(*model, rows).bytes == expected);
    });
  }
}

TEST(SegmentWriterTest, StoresFloat16OnlyIfEveryKeptRowIsExact) {
  for (const size_t dimension : {1, 7, 33}) {
    RowBatch rows = GenerateBatch(Distribution::kNormal, 300, dimension, 1);
    for (float& value : rows.values) value = std::round(value * 64) / 64;
    rows.values[0] = -0.0F;
    const ModelPointer model = MakeModel(Metric::kL2, rows, 3);
    for (const bool is_exact : {true, false}) {
      if (!is_exact) rows.values.back() = 1 + 0x1p-11F;
      const std::string bytes = WriteSegmentFile(*model, rows).bytes;
      EXPECT_EQ(Envelope(bytes).header.HasFeature(kFloat16Feature), is_exact);
      const SegmentPointer segment = OpenSegment(bytes, model).value();
      for (const RowId id : rows.ids) {
        ASSERT_EQ(
            ViewAsBytes(
                segment->GetVector(segment->FindRow(id)->value()).value()),
            ViewAsBytes(rows.GetVectors().GetRow(id)));
      }
      TestSearch search;
      search.k = rows.ids.size();
      search.precision = Precision::kExact;
      EXPECT_EQ(
          search.Run({&segment, 1}, rows.GetVectors().GetRows(5, 1))->at(0),
          SearchByBruteForce(Metric::kL2, rows.GetVectors().GetRow(5), rows,
                             search.k));
    }
  }
}

TEST(SegmentWriterTest, ReportsAFullDisk) {
  const RowBatch rows = GenerateBatch(Distribution::kNormal, 10, 4, 1);
  MemoryFileSystem file_system;
  ThreadPool pool("writer", 1);
  ASSERT_OK_AND_ASSIGN(
      const std::unique_ptr<File> file,
      file_system.OpenFile("segment", FileSystem::OpenMode::kCreate));
  file_system.SetDiskFull(true);
  EXPECT_THAT(
      WriteSegment(*MakeModel(Metric::kL2, rows, 2), rows, {}, pool, *file),
      IsError(absl::StatusCode::kResourceExhausted, ""));
}

class SegmentCorruptionTest : public testing::Test {
 protected:
  const RowBatch rows_ = GenerateBatch(Distribution::kNormal, 40, 19, 3);
  const ModelPointer model_ = MakeModel(Metric::kL2, rows_, 4);
  const std::string bytes_ = WriteSegmentFile(*model_, rows_).bytes;
};

TEST_F(SegmentCorruptionTest, DetectsEveryChangedByteExceptPadding) {
  ASSERT_OK(ReadEverything(bytes_, model_));
  std::vector<bool> is_padding(bytes_.size());
  size_t end = sizeof(SegmentHeader);
  for (const SectionEntry& entry : Envelope(bytes_).entries) {
    for (; end < entry.offset; ++end) is_padding[end] = true;
    end += entry.byte_count;
  }
  for (size_t offset = 0; offset < bytes_.size(); ++offset) {
    std::string changed = bytes_;
    changed[offset] ^= 1 << offset % 8;
    ASSERT_EQ(ReadEverything(changed, model_).code(),
              is_padding[offset] ? absl::StatusCode::kOk : kDataLoss)
        << "offset=" << offset;
  }
}

TEST_F(SegmentCorruptionTest, RejectsEveryTruncationAndAnExtension) {
  for (size_t size = 0; size < bytes_.size(); ++size) {
    ASSERT_THAT(OpenSegment(bytes_.substr(0, size), model_),
                IsError(kDataLoss, "segment"));
  }
  EXPECT_THAT(OpenSegment(bytes_ + '\0', model_), IsError(kDataLoss, "table"));
}

TEST_F(SegmentCorruptionTest, ScanNamesTheSegmentOfASwappedOrZeroedRecord) {
  const size_t offset = Envelope(bytes_).entries.front().offset;
  const size_t size = Envelope(bytes_).header.GetRecordByteCount();
  RowBatch other_rows = rows_;
  for (RowId& id : other_rows.ids) id += 100;
  for (const std::string& record :
       {bytes_.substr(offset + size, size), std::string(size, '\0')}) {
    std::vector<SegmentPointer> segments = BuildSegments(model_, other_rows, 1);
    ASSERT_OK_AND_ASSIGN(
        segments.emplace_back(),
        OpenSegment(std::string(bytes_).replace(offset, size, record), model_));
    for (const auto precision : {Precision::kQuantized, Precision::kExact}) {
      TestSearch search;
      search.k = 80;
      search.precision = precision;
      EXPECT_THAT(search.Run(segments, rows_.GetVectors()),
                  IsError(kDataLoss, "position 0"));
      EXPECT_EQ(search.corrupt_segment_index, 1);
    }
  }
}

TEST_F(SegmentCorruptionTest, RejectsMalformedFieldsWithValidChecksums) {
  const auto expect_error = [&](auto change, std::string_view message) {
    Envelope envelope(bytes_);
    change(envelope);
    EXPECT_THAT(OpenSegment(envelope.Serialize(), model_),
                IsError(kDataLoss, message));
  };
  expect_error([](Envelope& e) { e.header.version = 0; }, "version 0");
  expect_error([](Envelope& e) { e.header.version = 1; }, "version 1");
  expect_error([](Envelope& e) { e.header.version = 4; }, "version 4");
  expect_error([](Envelope& e) { e.header.features = 0; }, "version 3");
  expect_error([](Envelope& e) { e.header.features = 3; }, "version 3");
  expect_error([](Envelope& e) { e.header.features = 6; }, "expected");
  expect_error([](Envelope& e) { e.header.features = 31; },
               "unknown feature flags 0x18");
  expect_error([](Envelope& e) { e.header.axis_group_count = 4; },
               "128 principal axes");
  expect_error(
      [](Envelope& e) {
        e.header.version = 2;
        e.header.features = kWideProjectionFeature;
        e.header.axis_group_count = UINT16_MAX;
      },
      "no principal");
  expect_error([](Envelope& e) { e.header.dimension = 20; }, "dimension 20");
  expect_error([](Envelope& e) { e.header.version = 2; },
               "encoded with centroids");
  expect_error([](Envelope& e) { e.header.row_count = 0; }, "0 rows");
  expect_error([](Envelope& e) { e.header.row_count = 41; }, "41 rows");
  expect_error([](Envelope& e) { e.header.section_count = UINT16_MAX; },
               "at least");
  for (size_t i = 0; i < Envelope(bytes_).entries.size(); ++i) {
    expect_error([i](Envelope& e) { e.entries[i].kind = {}; }, "missing");
    expect_error([i](Envelope& e) { e.entries[i].offset += 4; }, "aligned");
    expect_error([i](Envelope& e) { e.entries[i].offset = -64; }, "within");
    expect_error([i](Envelope& e) { e.entries[i].byte_count = -8; }, "within");
    expect_error([i](Envelope& e) { ++e.entries[i].byte_count; }, "expected");
  }
}

TEST_F(SegmentCorruptionTest, RejectsChangedIndexesWithValidChecksums) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    Envelope envelope(bytes_);
    SectionEntry& entry = envelope.entries[1 + trial % 3];
    char* const section = &envelope.body[entry.offset - sizeof(SegmentHeader)];
    const size_t offset = random() % entry.byte_count;
    // Any radius is well-formed.
    if (entry.kind == SectionKind::kLists &&
        offset % sizeof(ListEntry) / sizeof(float) ==
            offsetof(ListEntry, radius) / sizeof(float)) {
      continue;
    }
    section[offset] ^= static_cast<char>(128);
    entry.checksum = ComputeCrc32c({section, entry.byte_count});
    EXPECT_THAT(ReadEverything(envelope.Serialize(), model_),
                IsError(kDataLoss, ""));
  }
}

TEST(SegmentTest, NeverMisreportsIdsThatChangeAfterOpening) {
  RowBatch rows = GenerateBatch(Distribution::kNormal, 320, 4, 1);
  for (RowId& id : rows.ids) id *= 2;
  const ModelPointer model = MakeModel(Metric::kL2, rows, 7);
  const std::string bytes = WriteSegmentFile(*model, rows).bytes;
  const SegmentPointer intact = OpenSegment(bytes, model).value();
  const std::vector<SectionEntry> entries = Envelope(bytes).entries;
  // Only a real file's mapping shows later writes.
  const TemporaryDirectory directory;
  const std::unique_ptr<File> file =
      GetPosixFileSystem()
          .OpenFile(directory.GetPath() / "segment",
                    FileSystem::OpenMode::kCreate)
          .value();
  // The row IDs and their index.
  for (size_t offset = entries[1].offset;
       offset < entries[2].offset + entries[2].byte_count; offset += 97) {
    ASSERT_OK(file->WriteAt(0, bytes));
    const SegmentPointer segment = Segment::Open(*file, model).value();
    ASSERT_OK(file->WriteAt(offset, std::string(1, ~bytes[offset])));
    size_t error_count = 0;
    for (RowId id = 0; id <= 2 * rows.ids.size(); ++id) {
      const auto position = segment->FindRow(id);
      error_count += absl::IsDataLoss(position.status()) ? 1 : 0;
      if (position.ok()) ASSERT_EQ(*position, intact->FindRow(id).value());
    }
    EXPECT_GT(error_count, 0) << "offset=" << offset;
    const absl::Status status =
        segment->VisitRowIds([&](RowPosition position, RowId id) {
          EXPECT_EQ(id, intact->GetRowId(position).value());
        });
    EXPECT_EQ(status.ok(), offset >= entries[2].offset) << "offset=" << offset;
  }
}

TEST(SegmentTest, KeepsAtMost64BytesPerRowResidentAt128Dimensions) {
  for (const auto generate_rows : {GenerateTestRows, GenerateLowRankRows}) {
    RowBatch rows = GenerateBatch(Distribution::kNormal, 20000, 128, 1);
    rows.values = generate_rows(Distribution::kNormal, 20000, 128, 1);
    for (const size_t list_count : {4, 100, 2600}) {
      constexpr uint32_t kChecksumSeed = 1;
      const ModelPointer model = MakeModel(Metric::kL2, rows, list_count);
      MemoryFileSystem file_system;
      ThreadPool pool("writer", 1);
      const std::unique_ptr<File> file =
          file_system.OpenFile("segment", FileSystem::OpenMode::kCreate)
              .value();
      ASSERT_OK(WriteSegment(*model, rows, {}, pool, *file, kChecksumSeed));
      const SegmentPointer segment =
          Segment::Open(*file, model, kChecksumSeed).value();
      // A list has a header, and is padded to cache lines.
      constexpr size_t kMaxBytesPerList = 64;
      EXPECT_LE(segment->GetResidentByteCount(),
                64 * rows.ids.size() + kMaxBytesPerList * list_count);
    }
  }
}

TEST_F(SegmentCorruptionTest, IgnoresUnknownSections) {
  Envelope envelope(bytes_);
  envelope.entries.push_back({.kind = SectionKind{99}});
  ++envelope.header.section_count;
  EXPECT_OK(ReadEverything(envelope.Serialize(), model_));
}

TEST_F(SegmentCorruptionTest, ScansLegacyFilesAndForeignCodesExactly) {
  Envelope envelope(bytes_);
  SectionEntry& entry = *std::ranges::find(
      envelope.entries, SectionKind::kCodecId, &SectionEntry::kind);
  char* const codec_id = &envelope.body[entry.offset - sizeof(SegmentHeader)];
  ++codec_id[0];
  entry.checksum = ComputeCrc32c({codec_id, entry.byte_count});
  const std::span<const float> query = rows_.GetVectors().GetRow(9);
  for (const auto& [bytes, seed] :
       {std::pair(envelope.Serialize(), 0),
        std::pair(SerializeLegacySegment(*model_, rows_, 0), 0),
        std::pair(SerializeLegacySegment(*model_, rows_, 7), 7)}) {
    ASSERT_OK_AND_ASSIGN(const auto segment, OpenSegment(bytes, model_, seed));
    EXPECT_EQ(segment->GetCodes(), nullptr);
    TestSearch search;
    search.k = 5;
    EXPECT_EQ(search.Run({&segment, 1}, {query, query.size()})->at(0),
              SearchByBruteForce(Metric::kL2, query, rows_, search.k));
  }
}

TEST_F(SegmentCorruptionTest, DetectsAFingerprintCopiedOntoOtherCentroids) {
  RowBatch swapped = rows_;
  std::swap_ranges(&swapped.values[0], &swapped.values[19],
                   &swapped.values[19]);
  RowBatch one_bit_changed = rows_;
  one_bit_changed.values[0] = std::nextafter(rows_.values[0], 100.0F);
  for (const RowBatch& centroids : {swapped, one_bit_changed}) {
    const ModelPointer model = MakeModel(Metric::kL2, centroids, 4);
    for (const std::string& bytes :
         {bytes_, SerializeLegacySegment(*model_, rows_, /*seed=*/0)}) {
      EXPECT_THAT(OpenSegment(bytes, model),
                  IsError(kDataLoss, "has fingerprint"));
      Envelope envelope(bytes);
      model->GetFingerprint().copy(envelope.header.fingerprint.data(), 64);
      EXPECT_THAT(OpenSegment(envelope.Serialize(), model),
                  IsError(kDataLoss, "encoded with centroids"));
    }
  }
}

TEST_F(SegmentCorruptionTest, DetectsRowsAssignedByOtherCentroids) {
  std::vector<ListId> list_ids = model_->AssignLists(rows_.GetVectors());
  for (ListId& list_id : list_ids) list_id ^= 1;
  EXPECT_THAT(
      OpenSegment(WriteSegmentFile(*model_, rows_, list_ids).bytes, model_),
      IsError(kDataLoss, "does not store row"));
}

}  // namespace
}  // namespace sivf
