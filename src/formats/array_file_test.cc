#include "formats/array_file.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/test_support.h"
#include "formats/test_files.h"

namespace sivf {
namespace {

using testing::ElementsAre;

constexpr auto kInvalid = absl::StatusCode::kInvalidArgument;

class ArrayFileTest : public testing::Test {
 protected:
  // Returns the rows from `begin` to the end.
  absl::StatusOr<std::vector<float>> ReadVectors(std::string_view name,
                                                 std::string_view contents,
                                                 uint64_t begin = 0) {
    SIVF_ASSIGN_OR_RETURN(const VectorFile file,
                          VectorFile::Open(files_.WriteFile(name, contents)));
    std::vector<float> values((file.GetRowCount() - begin) *
                              file.GetDimension());
    SIVF_RETURN_IF_ERROR(file.ReadVectors(begin, values));
    return values;
  }

  absl::StatusOr<std::vector<RowId>> ReadIds(std::string_view contents) {
    SIVF_ASSIGN_OR_RETURN(const IdFile file,
                          IdFile::Open(files_.WriteFile("ids.npy", contents)));
    std::vector<RowId> ids(file.GetRowCount());
    SIVF_RETURN_IF_ERROR(file.ReadIds(0, ids));
    return ids;
  }

  // Stores a 3 x 2 matrix of T in both byte orders and both memory orders.
  template <typename T>
  void ExpectAllOrdersEqual(const std::string& code, float last_value) {
    const std::vector<float> expected = {1, 0, 0, 0, 1, last_value};
    for (const bool is_fortran : {false, true}) {
      std::vector<T> stored(6);
      for (size_t i = 0; i < 6; ++i) {
        stored[is_fortran ? (i % 2 * 3) + (i / 2) : i] =
            static_cast<T>(expected[i]);
      }
      std::string bytes = MakeBytes(stored);
      for (const std::string& dtype : {"<" + code, ">" + code}) {
        SCOPED_TRACE(dtype + (is_fortran ? " Fortran" : " C"));
        const std::string file = MakeNpy(dtype, "(3, 2)", bytes, is_fortran);
        ASSERT_OK_AND_ASSIGN(const auto all_rows, ReadVectors("a.npy", file));
        EXPECT_EQ(all_rows, expected);
        ASSERT_OK_AND_ASSIGN(const auto last_row,
                             ReadVectors("a.npy", file, 2));
        EXPECT_THAT(last_row, ElementsAre(1, last_value));
        for (size_t i = 0; i < bytes.size(); i += sizeof(T)) {
          std::ranges::reverse(std::span(bytes).subspan(i, sizeof(T)));
        }
      }
    }
  }

  TestFiles files_;
};

TEST_F(ArrayFileTest, ReadsEveryNumericDtypeInEveryOrder) {
  ExpectAllOrdersEqual<uint8_t>("b1", 1);
  ExpectAllOrdersEqual<int8_t>("i1", -128);
  ExpectAllOrdersEqual<int16_t>("i2", -300);
  ExpectAllOrdersEqual<int32_t>("i4", -70000);
  ExpectAllOrdersEqual<int64_t>("i8", -0x1p40F);
  ExpectAllOrdersEqual<uint8_t>("u1", 255);
  ExpectAllOrdersEqual<uint16_t>("u2", 65535);
  ExpectAllOrdersEqual<uint32_t>("u4", 0x1p31F);
  ExpectAllOrdersEqual<uint64_t>("u8", 0x1p63F);
  ExpectAllOrdersEqual<_Float16>("f2", -0x1p-24F);
  ExpectAllOrdersEqual<float>("f4", -0.1F);
  ExpectAllOrdersEqual<double>("f8", 3e38F);
  ExpectAllOrdersEqual<long double>("f16", -0.1F);
}

TEST_F(ArrayFileTest, ConvertsOutOfRangeFloat64ToInfinity) {
  ASSERT_OK_AND_ASSIGN(
      const auto values,
      ReadVectors("a.npy", MakeNpy("<f8", "(1,)", MakeBytes<double>({1e39}))));
  EXPECT_THAT(values, ElementsAre(std::numeric_limits<float>::infinity()));
}

TEST_F(ArrayFileTest, AcceptsEveryHeaderVersionAndKeyOrder) {
  for (const char version : {1, 2, 3}) {
    const std::string file = MakeNpyWithHeader(
        R"({"shape":(2L,1L),"fortran_order":False,"descr":"|u1"})", "\1\2",
        version);
    ASSERT_OK_AND_ASSIGN(const auto values, ReadVectors("a.NPY", file, 1));
    EXPECT_THAT(values, ElementsAre(2));
  }
}

TEST_F(ArrayFileTest, ReadsOneDimensionalArrayAsOneVector) {
  ASSERT_OK_AND_ASSIGN(const VectorFile file,
                       VectorFile::Open(files_.WriteFile(
                           "a.npy", MakeNpy("|u1", "(3,)", "\1\2\3"))));
  EXPECT_EQ(file.GetRowCount(), 1);
  EXPECT_EQ(file.GetDimension(), 3);
}

TEST_F(ArrayFileTest, ReadsRawFormats) {
  const std::string header = MakeBytes<uint32_t>({2, 1});
  const std::string prefix = MakeBytes<uint32_t>({1});
  const std::string half = MakeBytes<float>({0.5});
  const std::vector<std::tuple<std::string, std::string, float>> cases = {
      {"a.fbin", header + half + half, 0.5},
      {"a.f16bin", header + MakeBytes<uint16_t>({0x3C00, 0xB800}), -0.5},
      {"a.U8BIN", header + "\1\xFF", 255},
      {"a.i8bin", header + "\1\xFF", -1},
      {"a.Fvecs", prefix + half + prefix + half, 0.5},
      {"a.bvecs", prefix + "\1" + prefix + "\xFF", 255}};
  for (const auto& [name, contents, expected] : cases) {
    ASSERT_OK_AND_ASSIGN(const auto values, ReadVectors(name, contents, 1));
    EXPECT_THAT(values, ElementsAre(expected)) << name;
  }
}

TEST_F(ArrayFileTest, NamesTheCauseOfAnInvalidFile) {
  const std::string prefix = MakeBytes<uint32_t>({1});
  const std::vector<std::tuple<std::string, std::string, std::string>> cases = {
      {"a.npy", MakeNpy("<c8", "(1, 1)", "12345678"),
       "a.npy: the dtype is '<c8' (complex)"},
      {"a.npy", MakeNpy("|O", "(1,)", ""), "(object)"},
      {"a.npy", MakeNpy("<U3", "(1,)", ""), "(string)"},
      {"a.npy", MakeNpyWithHeader("{'descr': [('x', '<f4')]}", ""),
       "structured"},
      {"a.npy", MakeNpyWithHeader("{'descr': '<f4'}", ""), "lacks"},
      {"a.npy", MakeNpyWithHeader("{}", "12", 4), "version 4"},
      {"a.npy", MakeNpy("|u1", "(1, 1, 1)", "1"), "shape (1, 1, 1)"},
      {"a.npy", MakeNpy("|u1", "()", "1"), "shape ()"},
      {"a.npy", MakeNpy("|u1", "(-1, 1)", "1"), "axis length"},
      {"a.npy", MakeNpy("|u1", "(5, 0)", ""), "dimension 0"},
      {"a.npy", MakeNpy("<f4", "(2, 2)", "12345"), "truncated"},
      {"a.npy", MakeNpy("|u1", "(1, 1)", "12"), "longer than"},
      {"a.npy",
       MakeNpy("<f4", "(9223372036854775808, 9223372036854775808)", ""),
       "truncated"},
      {"a.npy", "PK\3\4", ".npz"},
      {"a.npy", "1,2,3\n", "NumPy signature"},
      {"a.fbin", MakeBytes<uint32_t>({2, 1, 0}), "truncated"},
      {"a.fbin", "123", "truncated"},
      {"a.fvecs", prefix + "123", "truncated"},
      {"a.bvecs", prefix + "1" + MakeBytes<uint32_t>({2}) + "1",
       "a.bvecs: row 1 has dimension 2, expected 1"},
      {"a.parquet", "PAR1", "sivf-import"},
      {"a.csv", "1,2", "the extension is '.csv'"}};
  for (const auto& [name, contents, message] : cases) {
    EXPECT_THAT(ReadVectors(name, contents), IsError(kInvalid, message))
        << message;
  }
}

TEST_F(ArrayFileTest, RefusesEveryProperPrefixOfAFile) {
  const std::string file = MakeNpy("<i2", "(2, 1)", "1234");
  for (size_t size = 0; size < file.size(); ++size) {
    EXPECT_THAT(ReadVectors("a.npy", file.substr(0, size)),
                IsError(kInvalid, "a.npy"))
        << "size=" << size;
  }
}

TEST_F(ArrayFileTest, ReadsIdsWithoutLosingPrecision) {
  const std::vector<RowId> expected = {std::numeric_limits<RowId>::max(),
                                       (RowId{1} << 53) + 1};
  for (const std::string_view shape : {"(2,)", "(2, 1)"}) {
    ASSERT_OK_AND_ASSIGN(const auto ids,
                         ReadIds(MakeNpy("<u8", shape, MakeBytes(expected))));
    EXPECT_EQ(ids, expected);
  }
  ASSERT_OK_AND_ASSIGN(const auto ids, ReadIds(MakeNpy(">i2", "(1,)", "\1\2")));
  EXPECT_THAT(ids, ElementsAre(0x102));
}

TEST_F(ArrayFileTest, RefusesInvalidIds) {
  EXPECT_THAT(ReadIds(MakeNpy("<i4", "(2,)", MakeBytes<int32_t>({1, -7}))),
              IsError(kInvalid, "ids.npy: row 1 has the negative ID -7"));
  EXPECT_THAT(ReadIds(MakeNpy("<f4", "(1,)", "1234")),
              IsError(kInvalid, "expected integer IDs"));
  EXPECT_THAT(ReadIds(MakeNpy("|u1", "(1, 2)", "12")),
              IsError(kInvalid, "shape (1, 2)"));
}

}  // namespace
}  // namespace sivf
