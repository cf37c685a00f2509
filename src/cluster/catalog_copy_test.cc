#include "cluster/catalog_copy.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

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
  const std::vector<KeyValue> keys = {
      MakeCollectionKey(kLiveId, "items", /*is_dropped=*/false),
      MakeCollectionKey(0x1000, "old", /*is_dropped=*/true),
      {MakeClusterKey(KeyKind::kDroppedIds, ""), dropped_ids.EncodeValue()}};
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

KeyValue MakeMemberKey(const NodeId& node_id, uint32_t state_version) {
  proto::NodeRegistration registration;
  registration.set_node_id(node_id);
  registration.set_state_version(state_version);
  return {MakeClusterKey(KeyKind::kMember, node_id),
          SerializeMessage(registration).value()};
}

ClusterView MergeKeys(CatalogCopy& copy, const std::vector<KeyValue>& keys) {
  StoredCluster stored = ParseStoredCluster(keys);
  copy.Merge(stored);
  copy.RaiseMinStateVersions(stored.view);
  copy.CompleteView(stored.view);
  return stored.view;
}

TEST(CatalogCopyTest, KeepsTheEndOfAnUpgradeAcrossARestartAndARollback) {
  const std::vector<KeyValue> mixed_keys = {
      MakeCollectionKey(1, "items", /*is_dropped=*/false),
      MakeMemberKey("n0", 2), MakeMemberKey("n1", 1)};
  CatalogCopy copy;
  EXPECT_EQ(MergeKeys(copy, mixed_keys).min_state_version, 0);
  std::vector<KeyValue> upgraded_keys = mixed_keys;
  upgraded_keys.back() = MakeMemberKey("n1", 2);
  EXPECT_EQ(MergeKeys(copy, upgraded_keys).min_state_version, 2);

  CatalogCopy restarted(copy.ToProto());
  const ClusterView view = MergeKeys(restarted, mixed_keys);
  EXPECT_EQ(view.min_state_version, 2);
  EXPECT_TRUE(view.members.at("n1").IsActive());
  EXPECT_TRUE(restarted.FindUnstoredStateVersion(ParseStoredCluster(mixed_keys))
                  .has_value());
}

TEST(CatalogCopyTest, EndsNoUpgradeBeforeTheLogHostsHaveRegistered) {
  proto::CatalogEntry entry;
  entry.set_collection_id(1);
  entry.set_name("items");
  entry.add_initial_log_node_ids("n1");
  std::vector<KeyValue> keys = {{MakeClusterKey(KeyKind::kName, "items"),
                                 SerializeMessage(entry).value()},
                                MakeMemberKey("n0", 2)};
  CatalogCopy copy;
  EXPECT_EQ(MergeKeys(copy, keys).min_state_version, 0);
  keys.push_back(MakeMemberKey("n1", 2));
  EXPECT_EQ(MergeKeys(copy, keys).min_state_version, 2);
}

}  // namespace
}  // namespace sivf
