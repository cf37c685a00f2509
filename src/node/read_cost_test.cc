// The work of scans and counts on many workers, in a simulation.

#include <algorithm>
#include <vector>

#include "metadata/worker_methods.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

// More rows would need a calibration.
constexpr size_t kRowCount = 2000;
constexpr uint32_t kPageRowCount = 240;

size_t GetMaxReadBytes(MaintainedCollection& collection) {
  return collection.GetNodes().GetNetwork().GetMaxMessageByteCounts().at(
      kReadSegments.id);
}

void ClearMessageSizes(MaintainedCollection& collection) {
  collection.GetNodes().GetNetwork().ClearMaxMessageByteCounts();
}

// Scans all pages, and compares them with the expected rows.
void VerifyScan(MaintainedCollection& collection, bool includes_vectors) {
  ScanRequest request{.limit = kPageRowCount,
                      .includes_vectors = includes_vectors};
  auto expected = collection.GetExpectedRows().begin();
  do {
    ASSERT_OK_AND_ASSIGN(const ScanPage page,
                         collection.Call(&Service::ScanRows,
                                         MaintainedCollection::kName, request));
    for (size_t i = 0; i < page.rows.ids.size(); ++i, ++expected) {
      ASSERT_TRUE(expected != collection.GetExpectedRows().end());
      ASSERT_EQ(page.rows.ids[i], expected->first);
      ASSERT_TRUE(!includes_vectors ||
                  std::ranges::equal(page.rows.GetVectors().GetRow(i),
                                     expected->second));
    }
    request.after_id = page.next_after_id;
    ASSERT_TRUE(!request.after_id || page.rows.ids.size() == kPageRowCount);
  } while (request.after_id.has_value());
  EXPECT_TRUE(expected == collection.GetExpectedRows().end());
}

TEST(ReadCostTest, NoWorkerSendsOrReceivesAllIdsOfAPage) {
  MaintainedCollection collection(
      {.node_count = 16, .segment_rows = 50, .auto_compaction = true});
  ASSERT_OK(collection.WaitForJob(
      collection.StartImport({collection.GenerateRows(0, kRowCount)})));
  ClearMessageSizes(collection);

  VerifyScan(collection, /*includes_vectors=*/false);

  EXPECT_LT(GetMaxReadBytes(collection), kPageRowCount * sizeof(RowId));
}

TEST(ReadCostTest, ScanIsCompleteIfConsecutiveIdsShareAWorker) {
  MaintainedCollection collection({.node_count = 12, .segment_rows = 250});
  // Each segment has a range of IDs, so a worker has far more than its share.
  ASSERT_OK(collection.WaitForJob(
      collection.StartImport({collection.GenerateRows(0, kRowCount)})));
  collection.DeleteRows(300, 200);
  collection.UpsertRows(1990, 20);

  VerifyScan(collection, /*includes_vectors=*/true);
}

TEST(ReadCostTest, CountSendsNoListAndDescriptionOnlyThoseWithRows) {
  constexpr size_t kListCount = 4096;
  constexpr size_t kFewRowCount = 100;
  MaintainedCollection collection({});
  const RowBatch centroids = collection.GenerateRows(0, kListCount);
  RowBatch rows{.dimension = centroids.dimension};
  for (RowId id = 0; id < kFewRowCount; ++id) {
    rows.AppendRow(id, centroids.GetVectors().GetRow(id / 2));
  }
  ASSERT_OK(collection.WaitForJob(collection.StartImport({rows}, centroids)));
  ClearMessageSizes(collection);

  ASSERT_OK_AND_ASSIGN(
      const RowCount count,
      collection.Call(&Service::CountRows, MaintainedCollection::kName,
                      std::nullopt));
  EXPECT_EQ(count.row_count, kFewRowCount);
  EXPECT_LT(GetMaxReadBytes(collection), kFewRowCount / 2);

  ASSERT_OK_AND_ASSIGN(const CollectionDescription description,
                       collection.Call(&Service::DescribeCollection,
                                       MaintainedCollection::kName));
  EXPECT_EQ(description.model_list_count, kListCount);
  EXPECT_EQ(description.max_list_row_count, 2);
  EXPECT_LT(GetMaxReadBytes(collection), kListCount / 10);
}

}  // namespace
}  // namespace sivf
