#include "kernels/code_scan.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <limits>
#include <random>
#include <utility>
#include <vector>

#include "kernels/test_support.h"

namespace sivf {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();

// The bits of the bound and the index of each passing row.
using Survivors = std::vector<std::pair<uint32_t, uint32_t>>;

std::vector<Survivors> ScanForQueries(const std::vector<uint32_t>& words,
                                      uint32_t row_count,
                                      std::span<const CodeQuery> queries,
                                      float threshold) {
  std::vector<CodeBlock> blocks(GetCodeBlockCount(row_count));
  SplitIntoBlocks(words.data(), queries.front().tables.size() + 1, row_count,
                  /*first_row_index=*/1000, blocks.data());
  const size_t capacity = blocks.size() * kCodeBlockRowCount;
  std::vector<float> bounds(queries.size() * capacity);
  std::vector<uint32_t> indexes(bounds.size());
  std::vector<CodeScan> scans;
  for (size_t i = 0; i < queries.size(); ++i) {
    scans.push_back({&queries[i], threshold + i, &bounds[i * capacity],
                     &indexes[i * capacity]});
  }
  ScanCodes(blocks, blocks, scans);
  std::vector<Survivors> results;
  for (const CodeScan& scan : scans) {
    Survivors& survivors = results.emplace_back();
    for (size_t i = 0; i < scan.row_count; ++i) {
      survivors.emplace_back(std::bit_cast<uint32_t>(scan.lower_bounds[i]),
                             scan.row_indexes[i]);
    }
  }
  return results;
}

Survivors ScanAllRows(const std::vector<uint32_t>& words, uint32_t row_count,
                      const CodeQuery& query, float threshold) {
  return ScanForQueries(words, row_count, {&query, 1}, threshold).front();
}

std::vector<SignWordTable> BuildTables(const std::vector<int8_t>& levels) {
  std::vector<SignWordTable> tables(levels.size() / kBitsPerSignWord);
  BuildSignWordTables(levels, tables);
  return tables;
}

// Returns the bound of a single row with scale 1, which is its sum of levels.
float SumLevels(const std::vector<int8_t>& levels,
                std::vector<uint32_t> words) {
  const std::vector<SignWordTable> tables = BuildTables(levels);
  words.push_back(std::bit_cast<uint32_t>(1.0F) >> 16);
  words.resize(words.size() + kCodeBlockRowCount);
  const Survivors survivors =
      ScanAllRows(words, 1, {.tables = tables, .sum_weight = 1}, kInfinity);
  return std::bit_cast<float>(survivors.at(0).first);
}

TEST(CodeScanTest, SumsTheLevelsAtSetBits) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 100; ++trial) {
    std::vector<uint32_t> words(2 + trial % 5);
    std::ranges::generate(words, std::ref(random));
    std::vector<int8_t> levels(words.size() * kBitsPerSignWord);
    float expected = 0;
    for (size_t i = 0; i < levels.size(); ++i) {
      levels[i] = static_cast<int>(random() % 31) - kMaxQueryLevel;
      if ((words[i / 32] >> (i % 32) & 1) != 0) expected += levels[i];
    }
    RunOnEachInstructionSet(
        [&] { EXPECT_EQ(SumLevels(levels, words), expected); });
  }
}

TEST(CodeScanTest, DoesNotOverflowAtTheLargestSums) {
  for (const int level : {kMaxQueryLevel, -kMaxQueryLevel}) {
    RunOnEachInstructionSet([&] {
      EXPECT_EQ(SumLevels(std::vector<int8_t>(4096, level),
                          std::vector<uint32_t>(128, ~0U)),
                4096 * level);
    });
  }
}

TEST(CodeScanTest, MatchesScalarAtBlockBoundaries) {
  std::mt19937 random(2);
  for (const size_t word_count : {2, 3, 4, 5, 24, 128}) {
    std::vector<std::vector<SignWordTable>> tables;
    std::vector<CodeQuery> all_queries;
    for (int i = 0; i < 7; ++i) {
      std::vector<int8_t> levels(word_count * kBitsPerSignWord);
      for (int8_t& level : levels) level = static_cast<int>(random() % 31) - 15;
      all_queries.push_back({tables.emplace_back(BuildTables(levels)), 0.3F * i,
                             0.7F, -0.01F, 1.3F + i, -0.11F});
    }
    for (const uint32_t row_count :
         {1, 7, 8, 9, 15, 16, 17, 32, 33, 600, 1024}) {
      // The mask limits both factors to magnitudes below 2.
      std::vector<uint32_t> words(row_count * (word_count + 1) +
                                  kCodeBlockRowCount);
      for (uint32_t& word : words) word = (random() & 0xbfffbfff) | 0x3e003e00;
      for (const float threshold : {-kInfinity, 0.0F, kInfinity}) {
        const auto queries = std::span(all_queries).first(1 + random() % 7);
        SetInstructionSet(InstructionSet::kScalar);
        const auto expected =
            ScanForQueries(words, row_count, queries, threshold);
        RunOnEachInstructionSet([&] {
          EXPECT_EQ(ScanForQueries(words, row_count, queries, threshold),
                    expected)
              << "word_count=" << word_count << " row_count=" << row_count;
        });
      }
    }
  }
}

TEST(CodeScanTest, KeepsEqualAndNanBounds) {
  const std::vector<SignWordTable> tables(2);
  std::vector<uint32_t> words(3 * 3 + kCodeBlockRowCount);
  words[6] = std::bit_cast<uint32_t>(2.0F);
  words[7] = std::bit_cast<uint32_t>(3.0F);
  words[8] = std::bit_cast<uint32_t>(std::numeric_limits<float>::quiet_NaN());
  RunOnEachInstructionSet([&] {
    const Survivors survivors =
        ScanAllRows(words, 3, {.tables = tables, .offset_weight = 1}, 2);
    ASSERT_EQ(survivors.size(), 2);
    EXPECT_EQ(survivors[0].second, 1000);
    EXPECT_EQ(survivors[1].second, 1002);
  });
}

}  // namespace
}  // namespace sivf
