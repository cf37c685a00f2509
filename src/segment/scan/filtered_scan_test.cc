#include "segment/scan/filtered_scan.h"

#include "attributes/test_support.h"
#include "base/test_support.h"
#include "segment/test_support.h"

namespace sivf {
namespace {

constexpr size_t kRowCount = 24'000;
constexpr size_t kListCount = 12;
constexpr size_t kResultCount = 20;

// Three segments whose rows have their ID as the attribute "rank".
class FilteredScanTest : public testing::TestWithParam<int64_t>, RowFilter {
 protected:
  FilteredScanTest() {
    for (size_t first = 0; first < 3; ++first) {
      RowBatch part = {.dimension = rows_.dimension};
      for (RowId id = first; id < kRowCount; id += 3) {
        part.AppendRow(id, rows_.GetVectors().GetRow(id),
                       MakeRecord({{"rank", static_cast<int64_t>(id)}}));
      }
      files_.push_back(WriteSegmentFile(*model_, part).bytes);
      segments_.push_back(OpenSegment(files_.back(), model_).value());
    }
  }

  bool IsLive(size_t segment_index, RowPosition /*position*/,
              RowId id) const override {
    SIVF_CHECK(id % 3 == first_segment_index_ + segment_index);
    return id % 5 != 0;
  }

  // Searches for the rows whose rank is below the parameter.
  std::vector<std::vector<Candidate>> SearchBatch(MatrixView vectors,
                                                  size_t probe_count,
                                                  Precision precision,
                                                  size_t segments_per_call) {
    const proto::Filter filter =
        *CompileFilter(MakeSchema({{"rank", "integer"}}),
                       MakeComparison("rank", FilterOperator::kLt, GetParam()));
    std::vector<RowMatcher> matchers;
    matchers.reserve(segments_.size());
    std::vector<const RowMatcher*> matcher_pointers;
    std::vector<const Segment*> segments;
    for (const SegmentPointer& segment : segments_) {
      segments.push_back(segment.get());
      matcher_pointers.push_back(&matchers.emplace_back(
          filter, segment->GetAttributes(), segment->GetRowCount()));
    }
    const auto list_ids = model_->SelectLists(vectors, probe_count);
    std::vector<TopK> results(vectors.GetRowCount(), TopK(kResultCount));
    std::vector<ScanQuery> queries(results.size());
    for (size_t i = 0; i < queries.size(); ++i) {
      queries[i] = {vectors.GetRow(i),
                    std::span(list_ids).subspan(i * probe_count, probe_count),
                    &results[i]};
    }
    for (size_t i = 0, corrupt_index = 0; i < 3; i += segments_per_call) {
      first_segment_index_ = i;
      EXPECT_OK(ScanMatchingRows(
          std::span(segments).subspan(i, segments_per_call),
          std::span(matcher_pointers).subspan(i, segments_per_call), *this,
          {precision}, queries, corrupt_index));
    }
    std::vector<std::vector<Candidate>> candidates;
    for (const ScanQuery& query : queries) {
      if (probe_count == kListCount) {
        EXPECT_EQ(query.scanned_row_count, GetParam());
      }
      candidates.push_back(std::move(*query.result).TakeSorted());
      for (Candidate& candidate : candidates.back()) {
        EXPECT_TRUE(IsInList(segments_, candidate));
        candidate.list_index = Candidate::kUnknownList;
      }
    }
    return candidates;
  }

  // The same for one query and all lists.
  std::vector<Candidate> Search(std::span<const float> vector,
                                Precision precision, size_t segments_per_call) {
    return SearchBatch({vector, vector.size()}, kListCount, precision,
                       segments_per_call)[0];
  }

  const RowBatch rows_ = GenerateBatch(Distribution::kNormal, kRowCount, 32, 1);
  const RowBatch queries_ = GenerateBatch(Distribution::kNormal, 20, 32, 2);
  const ModelPointer model_ = MakeModel(Metric::kL2, rows_, kListCount);
  std::vector<std::string> files_;
  std::vector<SegmentPointer> segments_;
  size_t first_segment_index_ = 0;
};

TEST_P(FilteredScanTest, FindsNearestLiveMatchesHoweverSegmentsAreDivided) {
  RowBatch matches = {.dimension = rows_.dimension};
  for (RowId id = 0; std::cmp_less(id, GetParam()); ++id) {
    if (id % 5 != 0) matches.AppendRow(id, rows_.GetVectors().GetRow(id));
  }
  size_t missed_count = 0;
  for (const RowId index : queries_.ids) {
    const std::span<const float> query = queries_.GetVectors().GetRow(index);
    const std::vector<Candidate> expected =
        SearchByBruteForce(Metric::kL2, query, matches, kResultCount);
    EXPECT_EQ(Search(query, Precision::kExact, 3), expected);
    const std::vector<Candidate> actual =
        Search(query, Precision::kQuantized, 3);
    EXPECT_EQ(Search(query, Precision::kQuantized, 1), actual);
    EXPECT_EQ(std::ranges::adjacent_find(actual), actual.end());
    ASSERT_EQ(actual.size(), expected.size());
    for (const Candidate& candidate : actual) {
      EXPECT_TRUE(std::ranges::binary_search(matches.ids, candidate.id));
      missed_count += candidate.distance > expected.back().distance ? 1 : 0;
    }
  }
  EXPECT_LE(missed_count, queries_.ids.size() * kResultCount / 25);
}

TEST_P(FilteredScanTest, BatchYieldsTheCandidatesOfSingleQueries) {
  const MatrixView vectors = queries_.GetVectors();
  for (const auto precision : {Precision::kQuantized, Precision::kExact}) {
    for (const size_t probe_count : {size_t{5}, kListCount}) {
      const auto actual = SearchBatch(vectors, probe_count, precision, 3);
      for (size_t i = 0; i < actual.size(); ++i) {
        EXPECT_EQ(actual[i], SearchBatch(vectors.GetRows(i, 1), probe_count,
                                         precision, 3)[0]);
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(MatchCounts, FilteredScanTest,
                         testing::Values(0, 7, 46, 375, 12'000, kRowCount));

TEST(FilteredDuplicatesTest, FindsMatchingDuplicatesOfAnUnmatchedOriginal) {
  const RowBatch distinct = GenerateBatch(Distribution::kNormal, 100, 8, 1);
  RowBatch rows = {.dimension = distinct.dimension};
  for (int64_t id = 0; id < 500; ++id) {
    rows.AppendRow(id, distinct.GetVectors().GetRow(id % 100),
                   MakeRecord({{"rank", id}}));
  }
  const SegmentPointer segment =
      OpenSegment(
          WriteSegmentFile(*MakeModel(Metric::kL2, rows, 3), rows).bytes,
          MakeModel(Metric::kL2, rows, 3))
          .value();
  const proto::Filter filter = *CompileFilter(
      MakeSchema({{"rank", "integer"}}),
      MakeComparison("rank", FilterOperator::kGte, int64_t{300}));
  const RowMatcher matcher(filter, segment->GetAttributes(), rows.ids.size());
  TestSearch all_rows;
  all_rows.call_segments = {segment.get()};
  const std::vector<ListId> list_ids = {0, 1, 2};
  for (const auto precision : {Precision::kQuantized, Precision::kExact}) {
    TopK result(rows.ids.size());
    ScanQuery query = {distinct.GetVectors().GetRow(7), list_ids, &result};
    size_t corrupt_index = 0;
    ASSERT_OK(ScanMatchingRows(all_rows.call_segments, std::array{&matcher},
                               all_rows, {precision}, {&query, 1},
                               corrupt_index));
    std::vector<RowId> ids;
    for (const Candidate& candidate : std::move(result).TakeSorted()) {
      ids.push_back(candidate.id);
    }
    EXPECT_THAT(ids, testing::UnorderedElementsAreArray(
                         std::span(rows.ids).subspan(300).data(), 200));
    EXPECT_EQ(query.scanned_row_count, 200);
  }
}

TEST(SegmentAttributesTest, RefusesCorruptAttributeSection) {
  RowBatch rows = GenerateBatch(Distribution::kNormal, 10, 4, 1);
  rows.attribute_records = {MakeRecord({{"brand", "acme"}})};
  const ModelPointer model = MakeModel(Metric::kL2, rows, 2);
  std::string bytes = WriteSegmentFile(*model, rows).bytes;
  ASSERT_OK(OpenSegment(bytes, model));
  bytes[bytes.find("acme")] = 'A';
  EXPECT_THAT(OpenSegment(bytes, model),
              IsError(absl::StatusCode::kDataLoss, "checksum"));
}

}  // namespace
}  // namespace sivf
