#include "cluster/catalog_copy.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "base/crc32c.h"
#include "base/logging.h"
#include "rpc/serialization.h"

namespace sivf {
namespace {

KeyValue MakeCollectionKey(CollectionId id, const std::string& name,
                           bool is_dropped) {
  proto::CatalogEntry entry;
  entry.set_collection_id(id);
  entry.set_name(name);
  entry.set_is_dropped(is_dropped);
  return {is_dropped ? MakeClusterKey(KeyKind::kCollection, std::to_string(id))
                     : MakeClusterKey(KeyKind::kName, name),
          SerializeMessage(entry).value()};
}

TEST(CatalogCopyTest, RestoresCollectionsBesideMoreTombstonesThanRanges) {
  std::vector<KeyValue> keys = {
      MakeCollectionKey(1, "items", /*is_dropped=*/false)};
  for (CollectionId i = 1; i <= DroppedIds::kMaxRangeCount + 1; ++i) {
    keys.push_back(MakeCollectionKey(10 * i, "old", /*is_dropped=*/true));
  }
  CatalogCopy copy;
  ASSERT_TRUE(copy.Merge(ParseStoredCluster(keys)).empty());

  // Each write to the empty store is followed by a merge, as in Catalog.
  keys.clear();
  for (auto repairs = copy.Merge({}); !repairs.empty();
       repairs = copy.Merge(ParseStoredCluster(keys))) {
    ASSERT_LT(keys.size(), 2);
    keys.push_back({repairs.front().write.key, repairs.front().write.value});
  }

  const StoredCluster stored = ParseStoredCluster(keys);
  ASSERT_EQ(stored.name_keys.size(), 1);
  EXPECT_EQ(stored.name_keys.front().entry.name(), "items");
}

TEST(CatalogCopyTest, NoFlippedBitInTheStoreDropsALiveCollection) {
  constexpr CollectionId kLiveId = 0x1001;
  DroppedIds dropped_ids;
  for (const CollectionId id : {0x0FFF, 0x1003, 0x5000}) dropped_ids.Add(id);
  dropped_ids.AdvanceGeneration();
  // The values of release 0.3.0, which only this one protects by a checksum.
  proto::DroppedIdRanges ranges = dropped_ids.ToProto();
  ranges.set_checksum(ComputeCrc32c(dropped_ids.EncodeValue()));
  const std::vector<KeyValue> keys = {
      MakeCollectionKey(kLiveId, "items", /*is_dropped=*/false),
      MakeCollectionKey(0x1000, "old", /*is_dropped=*/true),
      {MakeClusterKey(KeyKind::kDroppedIds, ""),
       SerializeMessage(ranges).value()}};
  SetMinimumSeverity(Severity::kError);
  for (size_t index = 1; index < keys.size(); ++index) {
    for (size_t bit = 0; bit < 8 * keys[index].value.size(); ++bit) {
      CatalogCopy copy;
      copy.Merge(ParseStoredCluster(keys));
      std::vector<KeyValue> corrupt_keys = keys;
      char& byte = corrupt_keys[index].value[bit / 8];
      byte = static_cast<char>(byte ^ (1 << (bit % 8)));
      copy.Merge(ParseStoredCluster(corrupt_keys));

      ClusterView view;
      copy.CompleteView(view);
      EXPECT_TRUE(view.collections.contains(kLiveId))
          << keys[index].key << ", bit " << bit;
    }
  }
}

}  // namespace
}  // namespace sivf
