#include "controller/steps/task_input.h"

#include "base/test_support.h"

namespace sivf {
namespace {

using ::testing::ElementsAre;

ImportParts MakeParts(const std::vector<uint64_t>& row_counts) {
  ImportParts parts;
  for (const uint64_t row_count : row_counts) {
    proto::ImportPartInfo& part = *parts.Add();
    part.set_part_index(parts.size() - 1);
    part.set_node_id(absl::StrFormat("n%d", part.part_index() % 2));
    part.set_row_count(row_count);
  }
  return parts;
}

std::vector<std::string> FormatRanges(const TaskInput& input) {
  std::vector<std::string> ranges;
  for (const proto::RowSource& source : input.sources) {
    const auto& range = source.part_range();
    ranges.push_back(absl::StrFormat("%d[%d,%d)", range.part().part_index(),
                                     range.row_begin(), range.row_end()));
  }
  return ranges;
}

TEST(SplitImportPartsTest, CutsAcrossAndWithinPartsInOrder) {
  const std::vector<TaskInput> inputs =
      SplitImportParts(MakeParts({4, 0, 3, 15}), 10);
  ASSERT_EQ(inputs.size(), 3);
  EXPECT_THAT(FormatRanges(inputs[0]),
              ElementsAre("0[0,4)", "2[0,3)", "3[0,3)"));
  EXPECT_THAT(FormatRanges(inputs[1]), ElementsAre("3[3,13)"));
  EXPECT_THAT(FormatRanges(inputs[2]), ElementsAre("3[13,15)"));
  EXPECT_THAT(inputs[0].local_node_ids, ElementsAre("n0", "n1"));
  EXPECT_EQ(inputs[2].row_count, 2);
}

TEST(SplitImportPartsTest, AddsNoEmptyInputAtAnExactMultiple) {
  const ImportParts parts = MakeParts(std::vector<uint64_t>(125, 80'000));
  EXPECT_EQ(SplitImportParts(parts, 500'000).size(), 20);
  EXPECT_TRUE(SplitImportParts(MakeParts({0}), 10).empty());
}

TEST(ListRangeInputTest, SharesItsSegmentsAndReadsThoseThatOverlap) {
  const auto segments = std::make_shared<Segments>(3);
  for (ListId index = 0; proto::SegmentInfo & segment : *segments) {
    segment.set_list_begin(10 * index);
    segment.set_segment_id(++index);
    segment.set_list_end(10 * index);
  }
  const TaskInput input = MakeListRangeInput(segments, 10, 21, /*row_count=*/5);
  EXPECT_TRUE(input.sources.empty());
  google::protobuf::RepeatedPtrField<proto::RowSource> sources;
  AppendSources(input, sources);
  std::vector<std::string> ranges;
  for (const proto::RowSource& source : sources) {
    ranges.push_back(absl::StrFormat("%d[%d,%d)", source.segment_id(),
                                     source.lists().begin(),
                                     source.lists().end()));
  }
  EXPECT_THAT(ranges, ElementsAre("2[10,21)", "3[10,21)"));
}

}  // namespace
}  // namespace sivf
