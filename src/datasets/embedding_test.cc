#include "datasets/embedding.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <string_view>

#include "base/bytes.h"
#include "base/sha256.h"
#include "kernels/distance.h"
#include "kernels/test_support.h"

namespace sivf {
namespace {

struct ReferenceRows {
  size_t dimension;
  uint64_t seed;
  RowId first_id;
  std::string_view sha256_prefix;  // Of the float32 bytes of 1,000 rows.
};

// Computed by an independent NumPy implementation of the dataset.
constexpr std::array<ReferenceRows, 4> kReferenceRows = {{
    {768, 1, 0, "7df2ac1a4e958724"},
    {768, 1, EmbeddingDataset::kFirstQueryId, "c0206a136cc57e4e"},
    {64, 7, 2'999'999'000, "f7e54d00d67b5f00"},
    {4096, 2, 12'345, "1af70f958dec98a5"},
}};

TEST(EmbeddingTest, MatchesReferenceBitsOnEveryInstructionSet) {
  RunOnEachInstructionSet([] {
    for (const ReferenceRows& expected : kReferenceRows) {
      const RowBatch rows = EmbeddingDataset(expected.dimension, expected.seed)
                                .GenerateRows(expected.first_id, 1000);
      EXPECT_THAT(ComputeSha256(ViewAsBytes(rows.values)),
                  testing::StartsWith(expected.sha256_prefix))
          << GetInstructionSetName(GetInstructionSet());
    }
  });
}

TEST(EmbeddingTest, NoiseHasNormOneTenthAndDependsOnKey) {
  const EmbeddingDataset embedding(/*dimension=*/768, /*seed=*/1);
  const std::vector<float> row = embedding.GenerateRow(0);
  std::vector<float> first = row;
  std::vector<float> second = row;
  embedding.AddNoise(/*key=*/1, first);
  embedding.AddNoise(/*key=*/2, second);
  EXPECT_NEAR(ComputeDistance(Metric::kL2, row, first), 0.01, 1e-6);
  EXPECT_NEAR(ComputeDistance(Metric::kL2, first, second), 0.02, 0.003);
}

TEST(EmbeddingTest, CreateDatasetRejectsDimensionThatIsNoMultipleOf64) {
  EXPECT_EQ(CreateDataset({.name = "embedding", .dimension = 100}).status(),
            absl::InvalidArgumentError(
                "the dimension of the dataset embedding is 100, expected a "
                "multiple of 64 up to 4096"));
}

}  // namespace
}  // namespace sivf
