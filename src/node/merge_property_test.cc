#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "node/maintained_collection.h"

namespace sivf {
namespace {

RC_GTEST_PROP(MergePropertyTest, AnyHistoryOfWritesAndMergesKeepsTheLiveRows,
              (uint32_t seed)) {
  constexpr int kWriteCount = 6;
  MaintainedCollection collection({.seed = seed, .segment_rows = 50});
  for (int i = 0; i < kWriteCount; ++i) {
    const auto first_id = *rc::gen::inRange<RowId>(0, 100);
    const auto row_count = *rc::gen::inRange<size_t>(1, 100);
    if (*rc::gen::arbitrary<bool>()) {
      collection.UpsertRows(first_id, row_count);
    } else if (*rc::gen::arbitrary<bool>()) {
      collection.DeleteRows(first_id, row_count);
    } else {
      EXPECT_OK(collection.WaitForJob(collection.StartImport(
          {collection.GenerateRows(first_id, row_count)})));
    }
    if (*rc::gen::arbitrary<bool>()) {
      EXPECT_OK(collection.Compact(/*is_full=*/*rc::gen::arbitrary<bool>()));
    }
    collection.VerifyRows();
    RC_ASSERT_FALSE(testing::Test::HasFailure());
  }
}

}  // namespace
}  // namespace sivf
