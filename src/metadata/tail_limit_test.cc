#include <malloc.h>

#include "base/bytes.h"
#include "base/test_support.h"
#include "metadata/collection_state.h"

// Sanitizers replace the allocator, and multiply the memory of this test.
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)

namespace sivf {
namespace {

TEST(TailLimitTest, HoldsTwoMillionRowsAndRefusesUpsertsBeforeThreeGibibytes) {
  constexpr size_t kDimension = 128;
  constexpr RowId kBatchRowCount = 10'000;
  proto::CollectionSettings settings;
  settings.set_dimension(kDimension);
  CollectionState state(settings);
  LogIndex index = 0;
  proto::Command command;
  proto::WriteRows& write = *command.mutable_write_rows();
  *write.mutable_upsert_vectors() =
      ViewAsBytes(std::vector<float>(kBatchRowCount * kDimension, 1));
  const auto upsert_rows = [&](RowId begin, RowId end) {
    for (RowId id = begin; id < end; ++id) {
      write.add_upsert_ids(id);
      if ((id + 1) % kBatchRowCount != 0) continue;
      SIVF_RETURN_IF_ERROR(state.ApplyCommand(++index, command));
      write.clear_upsert_ids();
      EXPECT_LT(mallinfo2().uordblks + mallinfo2().hblkhd, size_t{3} << 30);
    }
    return absl::OkStatus();
  };

  // Replaced rows occupy memory until the tail is compacted.
  for (const RowId row_count : {2'000'000, 2'000'000, 1'000'000}) {
    ASSERT_OK(upsert_rows(0, row_count));
  }
  EXPECT_TRUE(absl::IsResourceExhausted(upsert_rows(2'000'000, 3'000'000)));
  EXPECT_EQ(state.GetSnapshot().tail.GetRowCount(), 2'790'000);
  write.Clear();
  write.add_delete_ids(0);
  EXPECT_OK(state.ApplyCommand(++index, command));
}

}  // namespace
}  // namespace sivf

#endif
