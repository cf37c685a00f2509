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

// The bits of the bound and the slot of each passing row.
using Survivors = std::vector<std::pair<uint32_t, uint32_t>>;

Survivors ScanAllRows(const std::vector<uint32_t>& words, uint32_t row_count,
                      const CodeQuery& query, float threshold,
                      const RunTerms& terms = {}) {
  std::vector<CodeBlock> blocks(GetCodeBlockCount(row_count) +
                                kSplitBlockCount);
  const std::span<const CodeBlock> run(
      blocks.data(),
      SplitIntoBlocks({words.data(), row_count, 0, nullptr, terms},
                      query.tables.size() + 1, 0, blocks.data()));
  std::vector<float> bounds(run.size() * kCodeBlockRowCount);
  std::vector<uint32_t> slots(bounds.size());
  Survivors survivors(ScanCodes(
      run, run,
      {&query, threshold, /*first_slot=*/1000, bounds.data(), slots.data()}));
  for (size_t i = 0; i < survivors.size(); ++i) {
    survivors[i] = {std::bit_cast<uint32_t>(bounds[i]), slots[i]};
  }
  return survivors;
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
    std::vector<int8_t> levels(word_count * kBitsPerSignWord);
    for (int8_t& level : levels) level = static_cast<int>(random() % 31) - 15;
    const std::vector<SignWordTable> tables = BuildTables(levels);
    const CodeQuery query = {tables, 0.7F, -0.01F, -0.11F};
    const RunTerms terms = {.constant = 0.3F, .scale_weight = 1.3F};
    for (const uint32_t row_count :
         {1, 7, 8, 9, 15, 16, 17, 32, 33, 600, 1024}) {
      // The mask limits both factors to magnitudes below 2.
      std::vector<uint32_t> words(row_count * (word_count + 1) +
                                  kCodeBlockRowCount);
      for (uint32_t& word : words) word = (random() & 0xbfffbfff) | 0x3e003e00;
      for (const float threshold : {-kInfinity, 0.0F, kInfinity}) {
        SetInstructionSet(InstructionSet::kScalar);
        const auto expected =
            ScanAllRows(words, row_count, query, threshold, terms);
        RunOnEachInstructionSet([&] {
          EXPECT_EQ(ScanAllRows(words, row_count, query, threshold, terms),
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
