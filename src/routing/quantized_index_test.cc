#include "routing/quantized_index.h"

#include <algorithm>
#include <array>
#include <bit>
#include <random>
#include <set>

#include "base/bytes.h"
#include "base/sha256.h"
#include "base/test_support.h"
#include "kernels/exact_search.h"
#include "kernels/test_support.h"
#include "routing/clustering.h"

namespace sivf {
namespace {

// Neither is a multiple of a block.
constexpr size_t kListCount = 4101;
constexpr size_t kDimension = 259;
constexpr size_t kQueryCount = 6;

// Component i has a deviation of about 1 / (i + 8). Equal with every library.
std::vector<float> GenerateRows(size_t row_count, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<float> values(row_count * kDimension);
  for (size_t i = 0; i < values.size(); ++i) {
    values[i] = static_cast<float>(static_cast<int>(random() % 2001) - 1000) /
                static_cast<float>((i % kDimension) + 8);
  }
  return values;
}

constexpr std::array kRules = {RoutingRule::kQuantized,
                               RoutingRule::kShortlist};

// Follows the definition of the index's rule, from all scores.
std::vector<ListId> RankByDefinition(const QuantizedIndex& index,
                                     const SignSketch& sketch,
                                     MatrixView query) {
  std::vector<float> sketch_scores(sketch.GetScoreCount());
  sketch.ScoreRows(query, sketch_scores.data());
  std::vector<ListId> by_sketch = ListAllRows(kListCount);
  const std::vector<float> scores = index.ScoreLists(query.values, by_sketch);
  std::ranges::sort(by_sketch, {}, [&](ListId list_id) {
    return std::pair(sketch_scores[list_id], list_id);
  });
  std::set<std::pair<float, ListId>> shortlist;
  std::vector<ListId> ranking;
  for (size_t added_count = 0; ranking.size() < kListCount;) {
    const size_t tier_end =
        std::max<size_t>(256, std::bit_ceil(ranking.size() + 1));
    size_t size = ranking.empty() ? 128 : (2 * tier_end) + 128;
    if (index.GetRule() == RoutingRule::kQuantized) size = kListCount;
    for (; added_count < std::min(size, kListCount); ++added_count) {
      shortlist.emplace(scores[by_sketch[added_count]], by_sketch[added_count]);
    }
    ranking.push_back(shortlist.begin()->second);
    shortlist.erase(shortlist.begin());
  }
  return ranking;
}

void VerifyRankings(const QuantizedIndex& index, const SignSketch& sketch,
                    MatrixView queries) {
  std::vector<std::vector<ListId>> rankings(queries.GetRowCount());
  for (size_t i = 0; i < rankings.size(); ++i) {
    rankings[i] = RankByDefinition(index, sketch, queries.GetRows(i, 1));
  }
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    SetInstructionSet(instruction_set);
    for (const size_t count : {1, 2, 256, 257, 600, int{kListCount}}) {
      std::vector<ListId> expected;
      for (const std::vector<ListId>& ranking : rankings) {
        expected.insert(expected.end(), ranking.begin(),
                        ranking.begin() + count);
      }
      EXPECT_TRUE(index.FindLists(queries, count) == expected)
          << "rule " << static_cast<int>(index.GetRule()) << ", "
          << GetInstructionSetName(instruction_set) << ", count " << count;
    }
  }
}

void VerifyRankings(Metric metric, MatrixView centroids, MatrixView queries) {
  const SignSketch sketch(metric, centroids);
  for (const RoutingRule rule : kRules) {
    VerifyRankings(QuantizedIndex(metric, centroids, rule), sketch, queries);
  }
}

TEST(QuantizedIndexTest, FollowsTheRuleOnEveryInstructionSet) {
  const std::vector<float> centroids = GenerateRows(kListCount, 1);
  std::vector<float> queries = GenerateRows(kQueryCount, 2);
  // Extreme queries, and one that equals a list of the incomplete block.
  std::fill_n(queries.begin(), kDimension, 3e38F);
  std::fill_n(&queries[kDimension], kDimension, 1e-44F);
  queries.insert(queries.end(), centroids.end() - kDimension, centroids.end());
  for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
    VerifyRankings(metric, {centroids, kDimension}, {queries, kDimension});
  }
}

TEST(QuantizedIndexTest, FollowsTheRuleForEqualAndHugeCentroids) {
  const std::vector<float> queries = GenerateRows(2, 2);
  std::vector<float> centroids(kListCount * kDimension, 3e38F);
  std::fill_n(centroids.begin(), 100 * kDimension, -3e38F);
  std::ranges::copy(queries, &centroids[200 * kDimension]);
  VerifyRankings(Metric::kL2, {centroids, kDimension}, {queries, kDimension});
}

TEST(QuantizedIndexTest, IsNotChosenForClustersThatAreFarApart) {
  std::vector<float> values = GenerateRows(kListCount, 1);
  for (size_t i = 0; i < values.size() / 4; ++i) values[i] += 1e5F;
  EXPECT_EQ(ChooseRoutingRule(Metric::kL2, {values, kDimension}),
            RoutingRule::kExact);
}

TEST(QuantizedIndexTest, IsNotChosenBesideAHugeCentroid) {
  std::vector<float> values = GenerateRows(1100, 1);
  EXPECT_EQ(ChooseRoutingRule(Metric::kL2, {values, kDimension}),
            RoutingRule::kQuantized);
  values.back() = 1e30F;
  EXPECT_EQ(ChooseRoutingRule(Metric::kL2, {values, kDimension}),
            RoutingRule::kExact);
}

TEST(QuantizedIndexTest, ModelKeepsItsRuleAndFindsTheNearestLists) {
  constexpr size_t kProbeCount = 300;
  const std::vector<float> values = GenerateRows(kListCount, 1);
  const MatrixView centroids = {values, kDimension};
  ASSERT_EQ(ChooseRoutingRule(Metric::kL2, centroids), RoutingRule::kShortlist);
  ASSERT_OK_AND_ASSIGN(const auto exact,
                       RoutingModel::Create(Metric::kL2, centroids));
  ASSERT_OK_AND_ASSIGN(
      const auto created,
      RoutingModel::Create(Metric::kL2, centroids, RoutingRule::kShortlist));
  EXPECT_NE(created->GetFingerprint(), exact->GetFingerprint());
  ASSERT_OK_AND_ASSIGN(
      const auto model,
      RoutingModel::Parse(created->Serialize(), created->GetFingerprint()));

  const std::vector<float> query_values = GenerateRows(50, 2);
  const MatrixView queries = {query_values, kDimension};
  size_t found_count = 0;
  for (size_t i = 0; i < queries.GetRowCount(); ++i) {
    const MatrixView query = queries.GetRows(i, 1);
    const std::vector<Candidate> lists = model->MeasureLists(
        query.values, model->SelectLists(query, kProbeCount));
    const double distance = ComputeDistance(Metric::kL2, query.values,
                                            centroids.GetRow(lists[9].id));
    EXPECT_NEAR(lists[9].key, distance, 0.05 * distance);
    const std::vector<ListId> ranking = model->RankLists(query, kProbeCount);
    EXPECT_TRUE(std::ranges::equal(lists, ranking, {}, &Candidate::id));
    EXPECT_TRUE(std::ranges::is_sorted(lists, {}, &Candidate::key));
    EXPECT_EQ(model->AssignLists(query).front(), ranking.front());
    for (const ListId list_id : exact->SelectLists(query, kProbeCount)) {
      found_count += std::ranges::count(ranking, list_id);
    }
  }
  EXPECT_GT(found_count, 0.98 * kProbeCount * queries.GetRowCount());
}

// Stored rows were assigned by these scores, so no release may change them.
TEST(QuantizedIndexTest, ScoresHaveTheBitsOfTheRules) {
  const std::vector<float> centroids = GenerateRows(kListCount, 1);
  const std::vector<float> query = GenerateRows(1, 2);
  std::string bytes;
  for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
    const SignSketch sketch(metric, {centroids, kDimension});
    std::vector<float> scores(sketch.GetScoreCount());
    sketch.ScoreRows({query, kDimension}, scores.data());
    bytes.append(ViewAsBytes(scores));
    const QuantizedIndex index(metric, {centroids, kDimension},
                               RoutingRule::kQuantized);
    bytes.append(ViewAsBytes(index.ScoreLists(query, ListAllRows(kListCount))));
  }
  EXPECT_EQ(ComputeSha256(bytes),
            "0267f21b3015fe6db6fe661b79cbc0ea83be2669e3e9e485c95bda1a00b74ff0");
}

TEST(QuantizedIndexTest, ModelRefusesTheRuleForFewLists) {
  const std::vector<float> values = GenerateRows(300, 1);
  EXPECT_TRUE(absl::IsInvalidArgument(
      RoutingModel::Create(Metric::kL2, {values, kDimension},
                           RoutingRule::kShortlist)
          .status()));
}

}  // namespace
}  // namespace sivf
