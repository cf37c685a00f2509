#include "cluster/catalog_copy.h"

#include <algorithm>
#include <string>

#include "base/logging.h"
#include "cluster/voter_set.h"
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

// Returns whether `intent` equals or follows `other`. Release 0.1.0 writes no
// version, so the store's revision orders its intents.
bool IsAtLeastAsRecent(const proto::NodeIntent& intent,
                       const proto::NodeIntent& other) {
  if (intent.version() == 0 && other.version() == 0) {
    return intent.store_revision() >= other.store_revision();
  }
  return intent.version() >= other.version() ||
         (intent.version() == 0 &&
          intent.store_revision() > other.store_revision());
}

}  // namespace

bool HasEntry(const proto::CatalogFile& file,
              const proto::CatalogEntry& entry) {
  const auto known =
      std::ranges::find(file.collections(), entry.collection_id(),
                        &proto::CatalogEntry::collection_id);
  if (known == file.collections().end()) {
    return HasDrop(file, entry.collection_id());
  }
  return (entry.former_name().empty() || !known->former_name().empty()) &&
         known->recovery_count() >= entry.recovery_count();
}

bool HasIntent(const proto::CatalogFile& file,
               const proto::NodeIntent& intent) {
  return std::ranges::any_of(file.intents(), [&](const auto& known) {
    return known.node_id() == intent.node_id() &&
           (IsAtLeastAsRecent(known, intent) ||
            (intent.version() == 0 && known.state() == intent.state()));
  });
}

bool HasDrop(const proto::CatalogFile& file, CollectionId id) {
  return std::ranges::any_of(
      file.dropped_ids().ranges(), [id](const auto& range) {
        return range.first_id() <= id && id <= range.last_id();
      });
}

bool HasDrops(const proto::CatalogFile& file,
              const proto::DroppedIdRanges& drops) {
  const DroppedIds known(file.dropped_ids());
  // The union omits the generations that `known` has forgotten.
  DroppedIds merged(drops);
  merged.Merge(known);
  return known.ContainsAll(merged);
}

bool HasChange(const proto::CatalogFile& file,
               const proto::CatalogFile& change) {
  return HasDrops(file, change.dropped_ids()) &&
         (file.voters().version() > change.voters().version() ||
          AreVoterSetsEqual(file.voters(), change.voters())) &&
         std::ranges::all_of(
             change.collections(),
             [&](const auto& entry) { return HasEntry(file, entry); }) &&
         std::ranges::all_of(change.intents(), [&](const auto& intent) {
           return HasIntent(file, intent);
         });
}

CatalogCopy::CatalogCopy(const proto::CatalogFile& file)
    : dropped_ids_(file.dropped_ids()),
      started_log_ids_(file.started_log_ids().begin(),
                       file.started_log_ids().end()),
      refuted_drop_ids_(file.refuted_drop_ids().begin(),
                        file.refuted_drop_ids().end()),
      voters_(file.voters()),
      cluster_id_(file.cluster_id()) {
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
  file.mutable_refuted_drop_ids()->Add(refuted_drop_ids_.begin(),
                                       refuted_drop_ids_.end());
  *file.mutable_voters() = voters_;
  file.set_cluster_id(GetClusterId());
  return file;
}

std::deque<CatalogCopy::Repair> CatalogCopy::Merge(const StoredCluster& stored,
                                                   bool restores_drops) {
  std::deque<Repair> repairs;
  MergeClusterId(stored, repairs);
  if (dropped_ids_.HasMissedDrops(stored.dropped_ids)) {
    // This copy is too old to tell a lost collection from a dropped one.
    collections_.clear();
  }
  DroppedIds stored_drops = stored.dropped_ids;
  for (const auto& [entry, key] : stored.id_keys) {
    if (!entry.is_dropped()) continue;
    for (const CollectionId id : ListDropIds(entry)) stored_drops.Add(id);
  }
  std::erase_if(refuted_drop_ids_,
                [&](CollectionId id) { return stored_drops.Contains(id); });
  dropped_ids_.Merge(stored_drops);
  DropReusedCreationIds(stored);
  if (restores_drops && !stored_drops.ContainsAll(dropped_ids_)) {
    // This copy advances too. Otherwise the generations that its own repair
    // forgets would make it too old to restore its collections.
    dropped_ids_.AdvanceGeneration();
    repairs.push_back({{MakeClusterKey(KeyKind::kDroppedIds, ""),
                        dropped_ids_.EncodeValue()}});
  }
  MergeVoters(stored);
  for (const auto& [node_id, member] : stored.view.members) {
    proto::NodeRegistration& known = members_[node_id];
    if (known.incarnation_id() != member.registration.incarnation_id() &&
        known.generation() >= member.registration.generation()) {
      lost_generations_[node_id] =
          std::max(GetLostGeneration(node_id), known.generation());
    }
    known = member.registration;
  }
  MergeIntents(stored, repairs);
  MergeCollections(stored);
  if (restores_drops) DeleteLateEntries(stored, repairs);
  AssignNames(stored, repairs);
  // These come last, since they imply the changes that preceded them.
  if (voters_.version() > stored.voters.version()) {
    repairs.push_back({{MakeClusterKey(KeyKind::kVoters, ""),
                        SerializeMessage(voters_).value()}});
  }
  ReplaceCorruptKeys(stored, repairs);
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

uint64_t CatalogCopy::GetLostGeneration(const NodeId& node_id) const {
  const auto found = lost_generations_.find(node_id);
  return found == lost_generations_.end() ? 0 : found->second;
}

bool CatalogCopy::MarkLogStarted(CollectionId collection_id) {
  return collections_.contains(collection_id) &&
         started_log_ids_.insert(collection_id).second;
}

// The ID is the first repair, so that it names the cluster of the later ones.
void CatalogCopy::MergeClusterId(const StoredCluster& stored,
                                 std::deque<Repair>& repairs) {
  if (GetClusterId() == 0 ||
      (stored.cluster_id != 0 && stored.HasCollectionsOrDrops())) {
    cluster_id_ = stored.cluster_id;
  } else if (cluster_id_ != stored.cluster_id) {
    repairs.push_back({{MakeClusterKey(KeyKind::kClusterId, ""),
                        std::to_string(cluster_id_)}});
  }
}

bool CatalogCopy::IsKnown(const proto::CatalogEntry& entry) const {
  return collections_.contains(entry.collection_id()) ||
         dropped_ids_.Contains(entry.collection_id());
}

bool CatalogCopy::HasDroppedCreationId(const proto::CatalogEntry& entry) const {
  return entry.creation_id() != 0 && dropped_ids_.Contains(entry.creation_id());
}

void CatalogCopy::DropReusedCreationIds(const StoredCluster& stored) {
  for (const auto& [entry, key] : stored.name_keys) {
    if (entry.creation_id() == 0 || IsKnown(entry)) continue;
    for (const auto& [id, known] : collections_) {
      if (known.creation_id() == entry.creation_id()) {
        dropped_ids_.Add(entry.creation_id());
      }
    }
  }
}

// A node that has such an entry writes it back without its creation ID.
void CatalogCopy::DeleteLateEntries(const StoredCluster& stored,
                                    std::deque<Repair>& repairs) const {
  for (const auto& [entry, key] : stored.name_keys) {
    if (!IsKnown(entry)) {
      repairs.push_back({{.key = key.key, .is_deletion = true}});
    }
  }
}

void CatalogCopy::MergeCollections(const StoredCluster& stored) {
  for (const auto* keys : {&stored.name_keys, &stored.id_keys}) {
    for (const auto& [entry, key] : *keys) {
      if (dropped_ids_.Contains(entry.collection_id())) continue;
      // Its write may have been in transit during a rollback of the store.
      if (HasDroppedCreationId(entry) && !IsKnown(entry)) continue;
      auto& known =
          collections_.try_emplace(entry.collection_id(), entry).first->second;
      const uint64_t recovery_count =
          std::max(known.recovery_count(), entry.recovery_count());
      if (!entry.former_name().empty()) known = entry;
      known.set_recovery_count(recovery_count);
    }
  }
  std::erase_if(collections_, [this](const auto& entry) {
    return dropped_ids_.Contains(entry.first);
  });
  for (auto& [id, entry] : collections_) {
    if (HasDroppedCreationId(entry)) entry.clear_creation_id();
  }
  std::erase_if(started_log_ids_,
                [this](CollectionId id) { return !collections_.contains(id); });
}

void CatalogCopy::MergeIntents(const StoredCluster& stored,
                               std::deque<Repair>& repairs) {
  std::set<NodeId> current_node_ids;
  for (const auto& [node_id, intent] : stored.intents) {
    if (IsAtLeastAsRecent(intent, intents_[node_id])) {
      intents_[node_id] = intent;
      current_node_ids.insert(node_id);
    }
  }
  for (auto [node_id, intent] : intents_) {
    if (current_node_ids.contains(node_id)) continue;
    // Without a version, an earlier state with a higher revision than the
    // store's would replace this one.
    if (intent.version() == 0) {
      intent.set_version(static_cast<uint64_t>(intent.store_revision()));
    }
    // The store's revision has fallen, and later writes must still exceed this.
    intent.set_store_revision(stored.revision);
    repairs.push_back({{MakeClusterKey(KeyKind::kIntent, node_id),
                        SerializeMessage(intent).value()}});
  }
}

// Requires that the stored members are not merged yet.
void CatalogCopy::MergeVoters(const StoredCluster& stored) {
  // The versions of unrelated clusters have no order, so a copy must not
  // replace a live majority of which it knows no node.
  const auto is_unrelated = [&] {
    const auto& ids = stored.voters.node_ids();
    return 2 * std::ranges::count_if(ids,
                                     [&](const NodeId& id) {
                                       return stored.view.IsLive(id) &&
                                              !HasMember(id);
                                     }) >
           ids.size();
  };
  if (stored.voters.version() >= voters_.version() || is_unrelated()) {
    voters_ = stored.voters;
  }
}

// Another node may have a key that this copy lacks, but read it from an intact
// member of etcd. The deletion makes it restore the key.
void CatalogCopy::ReplaceCorruptKeys(const StoredCluster& stored,
                                     std::deque<Repair>& repairs) const {
  for (const std::string& key : stored.corrupt_keys) {
    if (std::ranges::any_of(repairs, [&](const Repair& repair) {
          return repair.write.key == key;
        })) {
      continue;
    }
    StoreMirror::Write write{.key = key, .is_deletion = true};
    for (const auto& [node_id, registration] : members_) {
      if (key == MakeClusterKey(KeyKind::kMember, node_id)) {
        write = {key, SerializeMessage(registration).value()};
      }
    }
    repairs.push_back({std::move(write)});
  }
}

// The collection under a name's key keeps the name, since clients have reached
// it under that name.
void CatalogCopy::AssignNames(const StoredCluster& stored,
                              std::deque<Repair>& repairs) {
  // Of two attempts to replace one placeholder, the later one keeps the name.
  // The earlier one may have been in transit during a rollback of the store.
  for (const auto& [id, entry] : collections_) {
    for (const CollectionId claimed_id : entry.claimed_ids()) {
      const auto other = collections_.find(claimed_id);
      if (other != collections_.end() && other->second.name() == entry.name() &&
          other->second.claimed_ids_size() < entry.claimed_ids_size()) {
        RenameCollection(other->second);
      }
    }
  }
  std::map<std::string, const proto::CatalogEntry*> owners;
  for (const auto& [entry, key] : stored.name_keys) {
    const auto known = collections_.find(entry.collection_id());
    if (known != collections_.end() && known->second.name() == entry.name()) {
      owners[entry.name()] = &entry;
    }
  }
  for (auto& [id, entry] : collections_) {
    const auto owner = owners.find(entry.name());
    if (owner != owners.end() && owner->second->collection_id() == id) {
      if (owner->second->recovery_count() == entry.recovery_count() &&
          !HasDroppedCreationId(*owner->second)) {
        continue;
      }
    } else if (owner != owners.end()) {
      if (entry.former_name().empty()) RenameCollection(entry);
      if (owners.contains(entry.name())) continue;
    }
    repairs.push_back({{MakeClusterKey(KeyKind::kName, entry.name()),
                        SerializeMessage(entry).value()},
                       started_log_ids_.contains(id) ? id : 0});
  }
}

}  // namespace sivf
