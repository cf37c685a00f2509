#include "cluster/catalog_copy.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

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

}  // namespace
}  // namespace sivf
