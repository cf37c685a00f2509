#include "cluster/catalog_review.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>

#include "cluster/catalog_copy.h"

namespace sivf {
namespace {

bool HasDrop(const proto::CatalogFile& file, CollectionId id) {
  return std::ranges::any_of(
      file.dropped_ids().ranges(), [id](const auto& range) {
        return range.first_id() <= id && id <= range.last_id();
      });
}

// Returns whether `file` has `entry` or a later state of its collection.
bool HasEntry(const proto::CatalogFile& file,
              const proto::CatalogEntry& entry) {
  const auto known =
      std::ranges::find(file.collections(), entry.collection_id(),
                        &proto::CatalogEntry::collection_id);
  if (known == file.collections().end()) {
    return HasDrop(file, entry.collection_id());
  }
  return entry.former_name().empty() || !known->former_name().empty();
}

// Returns whether `file` has `intent` or a later one of its node.
bool HasIntent(const proto::CatalogFile& file,
               const proto::NodeIntent& intent) {
  return std::ranges::any_of(file.intents(), [&](const auto& known) {
    return known.node_id() == intent.node_id() &&
           known.version() >= intent.version();
  });
}

void RemoveDrop(proto::CatalogFile& file, CollectionId id) {
  proto::DroppedIdRanges& drops = *file.mutable_dropped_ids();
  const auto ranges = std::exchange(*drops.mutable_ranges(), {});
  for (const auto& range : ranges) {
    if (range.first_id() < id) {
      (*drops.add_ranges() = range)
          .set_last_id(std::min(range.last_id(), id - 1));
    }
    if (range.last_id() > id) {
      (*drops.add_ranges() = range)
          .set_first_id(std::max(range.first_id(), id + 1));
    }
  }
}

}  // namespace

CatalogReview::CatalogReview(NodeId node_id, proto::CatalogFile file)
    : node_id_(std::move(node_id)), file_(std::move(file)) {}

void CatalogReview::AddPeerCopy(const NodeId& peer_id,
                                proto::CatalogFile copy) {
  peer_copies_[peer_id] = std::move(copy);
}

std::vector<NodeId> CatalogReview::ListPeerIds(
    const StoredCluster& stored) const {
  std::set<NodeId> node_ids;
  for (const auto& member : file_.members()) node_ids.insert(member.node_id());
  for (const auto& intent : file_.intents()) {
    if (intent.state() == proto::NodeIntent::REMOVED) {
      node_ids.erase(intent.node_id());
    }
  }
  // The file's intents must not remove the members that could contradict it.
  for (const auto& [id, member] : stored.view.members) node_ids.insert(id);
  for (const auto& [id, intent] : stored.intents) {
    if (intent.state() == proto::NodeIntent::REMOVED) node_ids.erase(id);
  }
  node_ids.erase(node_id_);
  return {node_ids.begin(), node_ids.end()};
}

absl::StatusOr<proto::CatalogFile> CatalogReview::Evaluate(
    const StoredCluster& stored) const {
  CatalogCopy stored_copy;
  stored_copy.Merge(stored);
  const proto::CatalogFile current = stored_copy.ToProto();
  // The last intact disk must be able to restore an empty store.
  if (current.collections().empty() && current.dropped_ids().ranges().empty()) {
    return file_;
  }
  const std::vector<NodeId> peer_ids = ListPeerIds(stored);
  // Counts this node and the peers whose copies satisfy `predicate`.
  const auto count_nodes = [&](const auto& predicate) -> size_t {
    return 1 + std::ranges::count_if(peer_ids, [&](const NodeId& id) {
             return peer_copies_.contains(id) && predicate(peer_copies_.at(id));
           });
  };
  const auto awaits_this_node = [this](const proto::CatalogFile& copy) {
    return std::ranges::count(copy.members(), node_id_,
                              &proto::NodeRegistration::node_id) > 0;
  };
  const bool is_loss_confirmed = count_nodes(awaits_this_node) > 1;
  const size_t node_count = peer_ids.size() + 1;
  const auto check_change = [&](const std::string& change, size_t min_count,
                                const auto& has_change) {
    const size_t count = count_nodes(has_change);
    if (count >= std::min(min_count, node_count)) return absl::OkStatus();
    return absl::FailedPreconditionError(absl::StrFormat(
        "etcd lacks %s, which %d of %d nodes confirm, expected %d", change,
        count, node_count, min_count));
  };

  proto::CatalogFile accepted = file_;
  for (const proto::CatalogEntry& entry : current.collections()) {
    const CollectionId id = entry.collection_id();
    if (!HasDrop(file_, id)) continue;
    absl::Status status = check_change(
        absl::StrFormat("the drop of collection '%s'", entry.name()),
        is_loss_confirmed ? 2 : (node_count / 2) + 1,
        [id](const auto& copy) { return HasDrop(copy, id); });
    if (status.ok()) continue;
    if (!is_loss_confirmed ||
        count_nodes([](const auto&) { return true; }) < node_count) {
      return status;
    }
    RemoveDrop(accepted, id);
  }
  if (is_loss_confirmed) return accepted;
  // CatalogCopy discards the collections of a file that has missed drops.
  if (!DroppedIds(file_.dropped_ids()).HasMissedDrops(stored.dropped_ids)) {
    for (const proto::CatalogEntry& entry : file_.collections()) {
      if (HasEntry(current, entry)) continue;
      SIVF_RETURN_IF_ERROR(check_change(
          absl::StrFormat("collection '%s'", entry.name()), 2,
          [&](const auto& copy) { return HasEntry(copy, entry); }));
    }
  }
  for (const proto::NodeIntent& intent : file_.intents()) {
    if (HasIntent(current, intent)) continue;
    SIVF_RETURN_IF_ERROR(check_change(
        absl::StrFormat("the state of node %s", intent.node_id()), 2,
        [&](const auto& copy) { return HasIntent(copy, intent); }));
  }
  return accepted;
}

}  // namespace sivf
