#include "cluster/catalog_copy.h"

#include <string>

#include "base/logging.h"
#include "rpc/serialization.h"

namespace sivf {
namespace {

// Gives `entry` a name of at most 64 characters that is equal on all nodes.
void RenameCollection(proto::CatalogEntry& entry) {
  entry.set_former_name(entry.name());
  entry.set_name(absl::StrFormat("%.38s-restored-%016x", entry.former_name(),
                                 entry.collection_id()));
  LogError(
      "collection '%s' was created again while etcd had lost it; the lost one "
      "is now called '%s'",
      entry.former_name(), entry.name());
}

}  // namespace

CatalogCopy::CatalogCopy(const proto::CatalogFile& file)
    : dropped_ids_(file.dropped_ids()),
      started_log_ids_(file.started_log_ids().begin(),
                       file.started_log_ids().end()) {
  for (const auto& entry : file.collections()) {
    collections_[entry.collection_id()] = entry;
  }
  for (const auto& member : file.members()) members_[member.node_id()] = member;
  for (const auto& intent : file.intents()) intents_[intent.node_id()] = intent;
}

proto::CatalogFile CatalogCopy::ToProto() const {
  proto::CatalogFile file;
  for (const auto& [id, entry] : collections_) *file.add_collections() = entry;
  *file.mutable_dropped_ids() = dropped_ids_.ToProto();
  for (const auto& [id, member] : members_) *file.add_members() = member;
  for (const auto& [id, intent] : intents_) *file.add_intents() = intent;
  file.mutable_started_log_ids()->Add(started_log_ids_.begin(),
                                      started_log_ids_.end());
  return file;
}

std::deque<CatalogCopy::Repair> CatalogCopy::Merge(
    const StoredCluster& stored) {
  if (dropped_ids_.HasMissedDrops(stored.dropped_ids)) {
    // This copy is too old to tell a lost collection from a dropped one.
    collections_.clear();
  }
  DroppedIds stored_drops = stored.dropped_ids;
  for (const auto& [entry, key] : stored.id_keys) {
    if (entry.is_dropped()) stored_drops.Add(entry.collection_id());
  }
  dropped_ids_.Merge(stored_drops);
  std::deque<Repair> repairs;
  if (!stored_drops.ContainsAll(dropped_ids_)) {
    // This copy advances too. Otherwise the generations that its own repair
    // forgets would make it too old to restore its collections.
    dropped_ids_.AdvanceGeneration();
    repairs.push_back({{MakeClusterKey(KeyKind::kDroppedIds, ""),
                        dropped_ids_.EncodeValue()}});
  }
  for (const auto& [node_id, member] : stored.view.members) {
    members_[node_id] = member.registration;
  }
  MergeIntents(stored, repairs);
  MergeCollections(stored);
  AssignNames(stored, repairs);
  return repairs;
}

void CatalogCopy::CompleteView(ClusterView& view) const {
  view.collections = collections_;
  view.dropped_ids = dropped_ids_;
  for (const auto& [node_id, registration] : members_) {
    Member& member = view.members[node_id];
    member.registration = registration;
    member.state = GetIntent(node_id).state();
  }
}

proto::NodeIntent CatalogCopy::GetIntent(const NodeId& node_id) const {
  const auto intent = intents_.find(node_id);
  return intent == intents_.end() ? proto::NodeIntent() : intent->second;
}

bool CatalogCopy::MarkLogStarted(CollectionId collection_id) {
  return collections_.contains(collection_id) &&
         started_log_ids_.insert(collection_id).second;
}

void CatalogCopy::MergeCollections(const StoredCluster& stored) {
  for (const auto* keys : {&stored.name_keys, &stored.id_keys}) {
    for (const auto& [entry, key] : *keys) {
      if (dropped_ids_.Contains(entry.collection_id())) continue;
      auto& known =
          collections_.try_emplace(entry.collection_id(), entry).first->second;
      if (!entry.former_name().empty()) known = entry;
    }
  }
  std::erase_if(collections_, [this](const auto& entry) {
    return dropped_ids_.Contains(entry.first);
  });
  std::erase_if(started_log_ids_,
                [this](CollectionId id) { return !collections_.contains(id); });
}

void CatalogCopy::MergeIntents(const StoredCluster& stored,
                               std::deque<Repair>& repairs) {
  std::set<NodeId> current_node_ids;
  for (const auto& [node_id, intent] : stored.intents) {
    // An intent without a version cannot be ordered, so the store's applies.
    if (intent.version() == 0 ||
        intent.version() >= intents_[node_id].version()) {
      intents_[node_id] = intent;
      current_node_ids.insert(node_id);
    }
  }
  for (const auto& [node_id, intent] : intents_) {
    if (current_node_ids.contains(node_id)) continue;
    repairs.push_back({{MakeClusterKey(KeyKind::kIntent, node_id),
                        SerializeMessage(intent).value()}});
  }
}

// The collection under a name's key keeps the name, since clients have reached
// it under that name.
void CatalogCopy::AssignNames(const StoredCluster& stored,
                              std::deque<Repair>& repairs) {
  std::map<std::string, CollectionId> owner_ids;
  for (const auto& [entry, key] : stored.name_keys) {
    const auto known = collections_.find(entry.collection_id());
    if (known != collections_.end() && known->second.name() == entry.name()) {
      owner_ids[entry.name()] = entry.collection_id();
    }
  }
  for (auto& [id, entry] : collections_) {
    const auto owner = owner_ids.find(entry.name());
    if (owner != owner_ids.end() && owner->second != id &&
        entry.former_name().empty()) {
      RenameCollection(entry);
    }
    if (owner_ids.contains(entry.name())) continue;
    repairs.push_back({{MakeClusterKey(KeyKind::kName, entry.name()),
                        SerializeMessage(entry).value()},
                       started_log_ids_.contains(id) ? id : 0});
  }
}

}  // namespace sivf
