// The input is a segment file, whose section checksums are recomputed.

#include <cstring>
#include "base/fuzz_support.h"
#include "segment/test_support.h"

namespace sivf {

namespace {

const RowBatch& GetRows() {
  static const RowBatch rows = GenerateBatch(
      Distribution::kNormal, /*row_count=*/20, /*dimension=*/3, 1);
  return rows;
}

const ModelPointer& GetModel() {
  static const ModelPointer model = MakeModel(Metric::kL2, GetRows(), 3);
  return model;
}

std::string RecomputeChecksums(std::string_view input) {
  if (input.size() < sizeof(SegmentHeader)) return std::string(input);
  const std::string_view header = input.substr(0, sizeof(SegmentHeader));
  const size_t table_bytes =
      CopyFromBytes<SegmentHeader>(header)[0].section_count *
      sizeof(SectionEntry);
  if (table_bytes > input.size()) return std::string(input);
  const std::string_view body = input.substr(0, input.size() - table_bytes);
  auto entries = CopyFromBytes<SectionEntry>(input.substr(body.size()));
  for (SectionEntry& entry : entries) {
    entry.checksum = ComputeCrc32c(
        body.substr(std::min(entry.offset, body.size()), entry.byte_count));
  }
  const std::string_view table = ViewAsBytes(entries);
  return std::string(body) +
         AppendChecksum(table, ComputeCrc32c(table, ComputeCrc32c(header)));
}

}  // namespace

std::vector<std::string> GenerateFuzzSeeds() {
  const std::string seed =
      RemoveChecksum(WriteSegmentFile(*GetModel(), GetRows()).bytes);
  SIVF_CHECK(OpenSegment(RecomputeChecksums(seed), GetModel()).ok());
  return {seed};
}

void RunFuzzInput(std::string_view input) {
  const auto segment = OpenSegment(RecomputeChecksums(input), GetModel());
  if (!segment.ok()) return;
  for (const RowId id : GetRows().ids) {
    if (const auto position = (*segment)->FindRow(id).value_or(std::nullopt)) {
      (*segment)->GetVector(*position).IgnoreError();
    }
  }
  struct AllRows : RowFilter {
    bool IsLive(size_t /*segment_index*/, RowPosition /*position*/,
                RowId /*id*/) const override {
      return true;
    }
  };
  const std::vector<const Segment*> segments = {segment->get()};
  const std::vector<ListId> list_ids = {0, 1, 2};
  for (const Precision precision : {Precision::kQuantized, Precision::kExact}) {
    TopK result(2);
    std::vector<ScanQuery> queries = {
        {GetRows().GetVectors().GetRow(0), list_ids, &result}};
    size_t corrupt_index = 0;
    ScanSegments(segments, AllRows(), {precision}, queries, corrupt_index)
        .IgnoreError();
  }
}

}  // namespace sivf
