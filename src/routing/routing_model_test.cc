#include "routing/routing_model.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <cstring>
#include <set>

#include "base/crc32c.h"
#include "base/test_support.h"
#include "kernels/search_problem.h"

namespace sivf {
namespace {

using Vector = std::vector<float>;
constexpr auto kDataLoss = absl::StatusCode::kDataLoss;
constexpr auto kInvalidArgument = absl::StatusCode::kInvalidArgument;

std::shared_ptr<const RoutingModel> CreateModel(const Vector& values,
                                                Metric metric = Metric::kL2,
                                                size_t dimension = 2) {
  return RoutingModel::Create(metric, {values, dimension}).value();
}

std::vector<ListId> RankByBruteForce(const SearchProblem& problem,
                                     Metric metric, size_t k) {
  std::vector<ListId> list_ids;
  for (size_t i = 0; i < problem.GetQueries().GetRowCount(); ++i) {
    for (const Candidate& hit : SearchByBruteForce(
             metric, problem.GetQueries().GetRow(i), problem.rows, k)) {
      list_ids.push_back(hit.id);
    }
  }
  return list_ids;
}

// Overwrites four bytes and makes the checksum valid again.
std::string PatchFile(std::string bytes, size_t offset, uint32_t value) {
  std::memcpy(&bytes[offset], &value, sizeof(value));
  const size_t body_size = bytes.size() - sizeof(uint32_t);
  const uint32_t checksum = ComputeTrailerChecksum({bytes.data(), body_size});
  std::memcpy(&bytes[body_size], &checksum, sizeof(checksum));
  return bytes;
}

RC_GTEST_PROP(RoutingModelTest, RoutesAndAssignsLikeBruteForce, ()) {
  const SearchProblem problem = GenerateSearchProblem(/*max_row_count=*/600);
  const auto model =
      CreateModel(problem.rows.values, problem.metric, problem.rows.dimension);
  const size_t probe_count = std::min(problem.k, model->GetListCount());
  const Metric assignment_metric =
      problem.metric == Metric::kDot ? Metric::kL2 : problem.metric;
  RunOnEachInstructionSet([&] {
    RC_ASSERT(
        SortEachResult(model->SelectLists(problem.GetQueries(), probe_count),
                       probe_count) ==
        SortEachResult(RankByBruteForce(problem, problem.metric, probe_count),
                       probe_count));
    RC_ASSERT(model->AssignLists(problem.GetQueries()) ==
              RankByBruteForce(problem, assignment_metric, 1));
  });
}

TEST(RoutingModelTest, FingerprintIsSha256OfHeaderAndCentroids) {
  // Computed with Python's hashlib from the layout in docs/routing.md.
  EXPECT_EQ(CreateModel({1, 2, 3, 4}, Metric::kCosine)->GetFingerprint(),
            "492da03886dd3e9f5b7cc54beb32d12355285c9c27ee70626a549093a1b3a936");
}

TEST(RoutingModelTest, FingerprintDependsOnBitsOrderMetricAndDimension) {
  const std::set<Fingerprint> fingerprints = {
      CreateModel({0, 2, 3, 4})->GetFingerprint(),
      CreateModel({0, 2, 3, std::nextafter(4.0F, 5.0F)})->GetFingerprint(),
      CreateModel({-0.0F, 2, 3, 4})->GetFingerprint(),
      CreateModel({3, 4, 0, 2})->GetFingerprint(),
      CreateModel({0, 2, 3, 4}, Metric::kDot)->GetFingerprint(),
      CreateModel({0, 2, 3, 4}, Metric::kL2, 4)->GetFingerprint()};
  EXPECT_EQ(fingerprints.size(), 6);
}

TEST(RoutingModelTest, ParseRestoresSerializedModel) {
  const auto model = CreateModel({1, 2, 3, 4, 5, 6}, Metric::kDot);
  ASSERT_OK_AND_ASSIGN(
      const auto parsed,
      RoutingModel::Parse(model->Serialize(), model->GetFingerprint()));
  EXPECT_EQ(parsed->GetMetric(), Metric::kDot);
  EXPECT_EQ(parsed->GetListCount(), 3);
  EXPECT_EQ(parsed->Serialize(), model->Serialize());
}

TEST(RoutingModelTest, ParseRejectsFingerprintCopiedFromAnotherModel) {
  EXPECT_THAT(RoutingModel::Parse(CreateModel({3, 4, 1, 2})->Serialize(),
                                  CreateModel({1, 2, 3, 4})->GetFingerprint()),
              IsError(kDataLoss, "has fingerprint"));
}

TEST(RoutingModelTest, ParseRejectsEveryTruncationAndFlippedByte) {
  const auto model = CreateModel({1, 2, 3, 4});
  const std::string bytes = model->Serialize();
  for (size_t i = 0; i < bytes.size(); ++i) {
    std::string flipped = bytes;
    flipped[i] ^= 1;
    for (const std::string& corrupt : {flipped, bytes.substr(0, i)}) {
      EXPECT_THAT(RoutingModel::Parse(corrupt, model->GetFingerprint()),
                  IsError(kDataLoss, "routing model"));
    }
  }
}

TEST(RoutingModelTest, ParseRejectsInvalidFieldsWithValidChecksum) {
  const auto model = CreateModel({1, 2, 3, 4});
  const auto parse_patched = [&](size_t offset, uint32_t value) {
    return RoutingModel::Parse(PatchFile(model->Serialize(), offset, value),
                               model->GetFingerprint());
  };
  EXPECT_THAT(parse_patched(8, 2), IsError(kDataLoss, "format version 2"));
  EXPECT_THAT(parse_patched(16, 256), IsError(kDataLoss, "metric 256"));
  EXPECT_THAT(parse_patched(20, 0), IsError(kDataLoss, "dimension 0"));
  EXPECT_THAT(parse_patched(24, 3), IsError(kDataLoss, "3 lists"));
  EXPECT_THAT(parse_patched(32, 0x7FC00000), IsError(kDataLoss, "nan"));
}

TEST(RoutingModelTest, CreateRejectsInvalidCentroids) {
  EXPECT_THAT(RoutingModel::Create(Metric::kL2, {{}, 2}),
              IsError(kInvalidArgument, "at least one centroid"));
  EXPECT_THAT(RoutingModel::Create(Metric::kL2, {Vector{1, 2, 3}, 2}),
              IsError(kInvalidArgument, "got 3 components"));
  EXPECT_THAT(RoutingModel::Create(Metric::kCosine, {Vector{1, 2, 0, 0}, 2}),
              IsError(kInvalidArgument, "centroid 1 is the zero vector"));
}

}  // namespace
}  // namespace sivf
