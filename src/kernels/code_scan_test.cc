#include "kernels/code_scan.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <random>
#include <vector>

#include "kernels/test_support.h"

namespace sivf {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();

struct Survivor {
  friend bool operator==(const Survivor&, const Survivor&) = default;

  float bound = 0;
  float estimate = 0;
  uint32_t index = 0;
};

// A scan of consecutive blocks.
struct TestScan {
  std::vector<Survivor> Run(std::vector<uint32_t> words) const {
    const size_t word_count = tables.size() + 1;
    const size_t row_count = words.size() / word_count;
    words.resize(words.size() + kCodeBlockRowCount);
    std::vector<CodeBlock> blocks;
    for (uint32_t row = 0; row < row_count; row += kCodeBlockRowCount) {
      const uint16_t count = std::min(kCodeBlockRowCount, row_count - row);
      blocks.push_back(
          {&words[row * word_count], &terms, /*constant=*/0, min_bound, row,
           count, static_cast<uint16_t>(GetFullRowMask(count) & row_mask)});
    }
    std::vector<float> bounds(blocks.size() * kCodeBlockRowCount);
    std::vector<float> estimates(bounds.size());
    std::vector<uint32_t> indexes(bounds.size());
    std::vector<Survivor> survivors(
        ScanCodes({tables, step}, blocks, threshold,
                  {bounds.data(), estimates.data(), indexes.data()}));
    for (size_t i = 0; i < survivors.size(); ++i) {
      survivors[i] = {bounds[i], estimates[i], indexes[i]};
    }
    return survivors;
  }

  void SetQuery(std::span<const float> query, size_t bit_word_count) {
    tables.resize(bit_word_count);
    step = BuildCodeTables(query, tables);
  }

  std::vector<CodeWordTable> tables;
  float step = 0;
  BoundTerms terms = {.offset_weight = 1, .gain = 1, .floor = -kInfinity};
  float min_bound = -kInfinity;
  uint16_t row_mask = UINT16_MAX;
  float threshold = kInfinity;
};

// Compares the estimate of a row of scale 1 with the product of its levels.
void ExpectProduct(std::span<const float> query, std::vector<uint32_t> words) {
  const size_t bit_count = words.size() * kBitsPerCodeWord;
  double expected = 0;
  for (size_t i = 0; i < bit_count; ++i) {
    const double term = std::ldexp(query[i % query.size()],
                                   -static_cast<int>(i / query.size()));
    expected += (words[i / 32] >> (i % 32) & 1) != 0 ? term : -term;
  }
  words.push_back(MakeFactorWord(0, 1));
  RunOnEachInstructionSet([&] {
    TestScan scan;
    scan.SetQuery(query, words.size() - 1);
    // Each nibble is off by at most half a step.
    EXPECT_NEAR(scan.Run(words).at(0).estimate, expected,
                scan.step * bit_count / 8);
  });
}

TEST(CodeScanTest, EstimatesTheProductWithTheLevelsOfAllPlanes) {
  std::mt19937 random(1);
  for (size_t trial = 0; trial < 100; ++trial) {
    std::vector<uint32_t> words(2 + trial % 5);
    std::ranges::generate(words, std::ref(random));
    ExpectProduct(GenerateTestRows(Distribution::kNormal, 1, 64, trial), words);
  }
}

TEST(CodeScanTest, DoesNotOverflowAtTheLargestProducts) {
  for (const uint32_t word : {0U, ~0U}) {
    ExpectProduct(std::vector<float>(4096, 1), std::vector(256, word));
  }
}

TEST(CodeScanTest, MatchesScalarAtBlockAndTileBoundaries) {
  std::mt19937 random(2);
  TestScan scan = {.terms = {0.7F, 1.1F, 0.01F, 0.2F, 0.3F, /*floor=*/-2,
                             /*far_gain=*/0.8F, /*far_offset=*/0.5F},
                   .row_mask = 0xefbd};
  for (const size_t word_count : {2, 3, 4, 5, 24, 128}) {
    const auto query = GenerateTestRows(Distribution::kNormal, 1,
                                        word_count * kBitsPerCodeWord, 1);
    for (const size_t row_count : {1, 7, 8, 9, 15, 16, 17, 33, 1024, 1100}) {
      // The masks limit both factors to magnitudes below 2.
      std::vector<uint32_t> words(row_count * (word_count + 1));
      for (uint32_t& word : words) word = (random() & 0xbfffbfff) | 0x3e003e00;
      for (const float threshold : {-kInfinity, 0.0F, kInfinity}) {
        scan.threshold = threshold;
        scan.min_bound = row_count % 2 == 0 ? -1 : -3;
        SetInstructionSet(InstructionSet::kScalar);
        scan.SetQuery(query, word_count);
        const std::vector<Survivor> expected = scan.Run(words);
        RunOnEachInstructionSet([&] {
          scan.SetQuery(query, word_count);
          EXPECT_EQ(scan.Run(words), expected)
              << "word_count=" << word_count << " row_count=" << row_count;
        });
      }
    }
  }
}

TEST(CodeScanTest, KeepsBoundsThatEqualTheThresholdOrAreNanOrBelowTheFloor) {
  std::vector<uint32_t> words(8);
  for (const float offset : {2.0F, 3.0F, std::nanf(""), 1.0F}) {
    words.push_back(MakeFactorWord(offset, 0));
  }
  TestScan scan = {
      .tables = std::vector<CodeWordTable>(2), .min_bound = -5, .threshold = 2};
  scan.terms.floor = 1;
  RunOnEachInstructionSet([&] {
    const std::vector<Survivor> survivors = scan.Run(words);
    ASSERT_EQ(survivors.size(), 3);
    EXPECT_EQ(survivors[0], (Survivor{2, 2, 0}));
    EXPECT_EQ(survivors[1].bound, -5);
    EXPECT_EQ(survivors[2], (Survivor{-5, 1, 3}));
  });
}

}  // namespace
}  // namespace sivf
