#include "routing/shortlist_index.h"

#include <algorithm>
#include <random>
#include <set>

#include "base/bytes.h"
#include "base/sha256.h"
#include "base/test_support.h"
#include "kernels/exact_search.h"
#include "kernels/test_support.h"
#include "routing/routing_model.h"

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

// Follows the definition of the rule, from all scores and distances.
std::vector<uint32_t> RankByDefinition(Metric metric, const SignSketch& sketch,
                                       MatrixView centroids, MatrixView query) {
  std::vector<float> scores(sketch.GetScoreCount());
  sketch.ScoreRows(query, scores.data());
  std::vector<std::pair<float, uint32_t>> by_score;
  for (uint32_t i = 0; i < kListCount; ++i) by_score.emplace_back(scores[i], i);
  std::ranges::sort(by_score);
  std::set<std::pair<double, uint32_t>> shortlist;
  std::vector<uint32_t> ranking;
  for (size_t added_count = 0; ranking.size() < kListCount;) {
    const size_t size =
        ranking.empty()
            ? 128
            : (2 * ShortlistIndex::GetTierEnd(ranking.size())) + 128;
    for (; added_count < std::min(size, kListCount); ++added_count) {
      const uint32_t list_id = by_score[added_count].second;
      shortlist.emplace(
          ComputeDistance(metric, query.values, centroids.GetRow(list_id)),
          list_id);
    }
    ranking.push_back(shortlist.extract(shortlist.begin()).value().second);
  }
  return ranking;
}

void VerifyRankings(Metric metric, MatrixView centroids, MatrixView queries) {
  const ShortlistIndex index(metric, centroids);
  const SignSketch sketch(metric, centroids);
  std::vector<std::vector<uint32_t>> rankings;
  for (size_t i = 0; i < queries.GetRowCount(); ++i) {
    rankings.push_back(
        RankByDefinition(metric, sketch, centroids, queries.GetRows(i, 1)));
  }
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    SetInstructionSet(instruction_set);
    for (const size_t count : {1, 2, 256, 257, 600, int{kListCount}}) {
      std::vector<uint32_t> expected;
      for (const std::vector<uint32_t>& ranking : rankings) {
        expected.insert(expected.end(), ranking.begin(),
                        ranking.begin() + count);
      }
      EXPECT_TRUE(index.FindLists(queries, count) == expected)
          << GetInstructionSetName(instruction_set) << ", count " << count;
    }
  }
}

TEST(ShortlistIndexTest, FollowsTheRuleOnEveryInstructionSet) {
  const std::vector<float> centroids = GenerateRows(kListCount, 1);
  std::vector<float> queries = GenerateRows(kQueryCount, 2);
  // Extreme queries, and one that equals a list without screen codes.
  std::fill_n(queries.begin(), kDimension, 3e38F);
  std::fill_n(&queries[kDimension], kDimension, 1e-44F);
  queries.insert(queries.end(), centroids.end() - kDimension, centroids.end());
  for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
    VerifyRankings(metric, {centroids, kDimension}, {queries, kDimension});
  }
}

TEST(ShortlistIndexTest, FollowsTheRuleForEqualAndHugeCentroids) {
  const std::vector<float> queries = GenerateRows(2, 2);
  std::vector<float> centroids(kListCount * kDimension, 3e38F);
  std::fill_n(centroids.begin(), 100 * kDimension, -3e38F);
  std::ranges::copy(queries, &centroids[200 * kDimension]);
  VerifyRankings(Metric::kL2, {centroids, kDimension}, {queries, kDimension});
}

TEST(ShortlistIndexTest, IsNotChosenForClustersThatAreFarApart) {
  std::vector<float> values = GenerateRows(kListCount, 1);
  for (size_t i = 0; i < values.size() / 4; ++i) values[i] += 1e5F;
  EXPECT_EQ(ChooseRoutingRule(Metric::kL2, {values, kDimension}),
            RoutingRule::kExact);
}

TEST(ShortlistIndexTest, ModelKeepsItsRuleAndFindsTheNearestLists) {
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
    std::vector<Candidate> lists;
    for (const ListId list_id : model->SelectLists(query, kProbeCount)) {
      lists.push_back({.key = ComputeDistance(Metric::kL2, query.values,
                                              centroids.GetRow(list_id)),
                       .id = list_id});
    }
    model->SortLists(lists);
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
TEST(ShortlistIndexTest, SketchScoresHaveTheBitsOfRule2) {
  const std::vector<float> centroids = GenerateRows(kListCount, 1);
  const std::vector<float> query = GenerateRows(1, 2);
  std::string bytes;
  for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
    const SignSketch sketch(metric, {centroids, kDimension});
    std::vector<float> scores(sketch.GetScoreCount());
    sketch.ScoreRows({query, kDimension}, scores.data());
    bytes.append(ViewAsBytes(scores));
  }
  EXPECT_EQ(ComputeSha256(bytes),
            "8cebb216eb382ff9d6c2959da419b9e31a7cdd960bececdc9712f5c2998461d5");
}

TEST(ShortlistIndexTest, ModelRefusesTheRuleForFewLists) {
  const std::vector<float> values = GenerateRows(300, 1);
  EXPECT_TRUE(absl::IsInvalidArgument(
      RoutingModel::Create(Metric::kL2, {values, kDimension},
                           RoutingRule::kShortlist)
          .status()));
}

}  // namespace
}  // namespace sivf
