#include "kernels/nibble_product.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "kernels/test_support.h"

namespace sivf {
namespace {

constexpr size_t kPaddingCount = 16;

void ExpectExactProducts(const std::vector<std::vector<uint8_t>>& rows,
                         const std::vector<int8_t>& levels) {
  std::vector<uint32_t> words(rows.size() * levels.size() / kNibblesPerWord +
                              kPaddingCount);
  std::vector<int32_t> expected(rows.size());
  for (size_t row = 0; row < rows.size(); ++row) {
    PackNibbleRow(rows[row], row, rows.size(), words.data());
    for (size_t i = 0; i < levels.size(); ++i) {
      expected[row] += rows[row][i] * levels[i];
    }
  }
  RunOnEachInstructionSet([&] {
    std::vector<int32_t> products(rows.size() + kPaddingCount);
    MultiplyNibbleRows(words.data(), rows.size(), levels, products.data());
    products.resize(rows.size());
    EXPECT_EQ(products, expected) << "dimension=" << levels.size();
  });
}

TEST(NibbleProductTest, IsExactAtBlockBoundaries) {
  std::mt19937 random(1);
  for (const size_t dimension : {32, 96, 128, 768}) {
    for (const size_t row_count : {1, 8, 15, 16, 17, 100}) {
      std::vector<int8_t> levels(dimension);
      for (int8_t& level : levels) level = static_cast<int8_t>(random());
      std::vector rows(row_count, std::vector<uint8_t>(dimension));
      for (std::vector<uint8_t>& row : rows) {
        for (uint8_t& nibble : row) nibble = random() % 16;
      }
      ExpectExactProducts(rows, levels);
    }
  }
}

TEST(NibbleProductTest, DoesNotOverflowAtTheLargestProducts) {
  for (const int8_t level : {INT8_MIN, INT8_MAX}) {
    ExpectExactProducts({std::vector<uint8_t>(4096, 15)},
                        std::vector<int8_t>(4096, level));
  }
}

}  // namespace
}  // namespace sivf
