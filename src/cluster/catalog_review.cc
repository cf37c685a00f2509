#include "cluster/catalog_review.h"

#include <algorithm>
#include <set>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/strings/str_join.h"
#include "cluster/catalog_copy.h"

namespace sivf {
namespace {

std::vector<NodeId> ListPeerIds(const NodeId& own_id,
                                const proto::CatalogFile& file,
                                const StoredCluster& stored) {
  std::set<NodeId> node_ids;
  for (const auto& member : file.members()) node_ids.insert(member.node_id());
  for (const auto& intent : file.intents()) {
    if (intent.state() == proto::NodeIntent::REMOVED) {
      node_ids.erase(intent.node_id());
    }
  }
  // The file's intents must not remove the members that could contradict it.
  for (const auto& [id, member] : stored.view.members) node_ids.insert(id);
  for (const auto& [id, intent] : stored.intents) {
    if (intent.state() == proto::NodeIntent::REMOVED) node_ids.erase(id);
  }
  node_ids.erase(own_id);
  return {node_ids.begin(), node_ids.end()};
}

bool HasRemovedNode(const StoredCluster& stored) {
  return std::ranges::any_of(stored.intents, [](const auto& entry) {
    return entry.second.state() == proto::NodeIntent::REMOVED;
  });
}

// Returns whether `stored` has a process of `node_id` that does not precede or
// equal the one in `file`.
bool HasMissedProcess(const NodeId& node_id, const proto::CatalogFile& file,
                      const StoredCluster& stored) {
  const auto known = std::ranges::find(file.members(), node_id,
                                       &proto::NodeRegistration::node_id);
  const auto member = stored.view.members.find(node_id);
  if (known == file.members().end() || member == stored.view.members.end()) {
    return false;
  }
  const proto::NodeRegistration& registration = member->second.registration;
  return registration.generation() >= known->generation() &&
         registration.incarnation_id() != known->incarnation_id();
}

absl::Status MakeRefutationError(CollectionId id) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "etcd lacks the drop of collection %d, which another node has served "
      "since etcd can last have lost data",
      id));
}

}  // namespace

size_t GetDurableCopyCount(size_t node_count) {
  return std::min(node_count, std::max<size_t>(2, (node_count + 1) / 2));
}

CatalogReview::CatalogReview(NodeId node_id, uint64_t accepted_incarnation_id,
                             bool is_trusted)
    : node_id_(std::move(node_id)),
      accepted_incarnation_id_(accepted_incarnation_id),
      is_trusted_(is_trusted) {}

void CatalogReview::AddPeerCopy(const NodeId& peer_id,
                                proto::CatalogFile copy) {
  peer_copies_[peer_id] = std::move(copy);
}

CatalogReview::Verdict CatalogReview::Evaluate(const proto::CatalogFile& file,
                                               const StoredCluster& stored) {
  CatalogCopy stored_copy;
  stored_copy.Merge(stored);
  const proto::CatalogFile current = stored_copy.ToProto();
  peer_ids_ = ListPeerIds(node_id_, file, stored);
  if (!has_diverged_.has_value()) {
    has_diverged_ = HasMissedProcess(node_id_, file, stored);
  }
  const auto awaits_this_node = [this](const proto::CatalogFile& copy) {
    return std::ranges::count(copy.members(), node_id_,
                              &proto::NodeRegistration::node_id) > 0;
  };
  // The last intact disk must be able to restore an empty store.
  is_loss_confirmed_ |=
      CountNodes(awaits_this_node) > 1 ||
      (current.collections().empty() && current.dropped_ids().ranges().empty());

  Verdict verdict;
  if (!is_trusted_ && file.cluster_id() != 0) {
    verdict.admission = CheckClusterId(file.cluster_id(), stored);
    if (!verdict.admission.ok()) return verdict;
  }
  // A node that has not responded may hold a collection that `file` drops.
  verdict.are_drops_confirmed =
      is_trusted_ || IsCopyAuthentic() ||
      HasDrops(current, file.dropped_ids()) ||
      2 * CountRespondingNodes() > peer_ids_.size() + 1 ||
      CountNodes([&](const auto& copy) {
        return HasDrops(copy, file.dropped_ids());
      }) > 1;
  const auto review_drops = [&](const proto::CatalogFile& other,
                                bool delays_admission) {
    for (const proto::CatalogEntry& entry : other.collections()) {
      const CollectionId id = entry.collection_id();
      if (!HasDrop(file, id) || HasDrop(current, id) ||
          absl::c_linear_search(verdict.void_drop_ids, id)) {
        continue;
      }
      const absl::StatusOr<DropOutcome> outcome =
          DecideDrop(file, entry, stored);
      if (!outcome.ok()) {
        verdict.are_drops_confirmed = false;
        if (delays_admission) verdict.admission.Update(outcome.status());
      } else if (*outcome == DropOutcome::kVoid) {
        verdict.void_drop_ids.push_back(id);
      } else if (*outcome == DropOutcome::kRefuted) {
        verdict.refuted_drop_ids.push_back(id);
        verdict.admission = MakeRefutationError(id);
      }
    }
  };
  review_drops(current, /*delays_admission=*/!is_admitted_);
  for (const auto& [peer_id, copy] : peer_copies_) {
    review_drops(copy, /*delays_admission=*/false);
  }
  if (is_trusted_) return verdict;
  for (const CollectionId id : file.refuted_drop_ids()) {
    if (!HasDrop(current, id)) verdict.admission = MakeRefutationError(id);
  }
  if (!is_admitted_ && !is_loss_confirmed_) {
    verdict.admission.Update(CheckAdditions(file, current));
  }
  is_admitted_ |= verdict.admission.ok();
  return verdict;
}

size_t CatalogReview::CountNodes(CopyPredicate predicate) const {
  return 1 + std::ranges::count_if(peer_ids_, [&](const NodeId& id) {
           return peer_copies_.contains(id) && predicate(peer_copies_.at(id));
         });
}

size_t CatalogReview::CountRespondingNodes() const {
  return CountNodes([](const auto& /*copy*/) { return true; });
}

bool CatalogReview::IsCopyAuthentic() const {
  return is_loss_confirmed_ &&
         CountNodes([this](const auto& copy) {
           return absl::c_linear_search(copy.earlier_incarnation_ids(),
                                        accepted_incarnation_id_);
         }) > 1;
}

absl::Status CatalogReview::CheckClusterId(uint64_t cluster_id,
                                           const StoredCluster& stored) const {
  if (stored.cluster_id == cluster_id) return absl::OkStatus();
  size_t own_count = 1;
  size_t foreign_count = 0;
  size_t empty_count = 0;
  for (const auto& [id, member] : stored.view.members) {
    if (id == node_id_) continue;
    const uint64_t other_id = member.registration.cluster_id();
    own_count += other_id == cluster_id ? 1 : 0;
    empty_count += other_id == 0 ? 1 : 0;
    foreign_count += other_id != 0 && other_id != cluster_id ? 1 : 0;
  }
  if (stored.cluster_id == 0) {
    // The last intact disk must be able to restore its cluster on empty ones.
    if (own_count > foreign_count && own_count + empty_count > 1) {
      return absl::OkStatus();
    }
    return absl::FailedPreconditionError(absl::StrFormat(
        "etcd has no cluster ID, and %d nodes have registered with this "
        "directory's, %016x, and %d with another; expected more of %.200s",
        own_count, cluster_id, foreign_count, absl::StrJoin(peer_ids_, ", ")));
  }
  // Empty nodes that start first on an emptied store form a new cluster.
  if (!stored.HasCollectionsOrDrops() &&
      own_count > std::max<size_t>(foreign_count, 1)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(absl::StrFormat(
      "etcd belongs to cluster %016x, but this directory to cluster %016x",
      stored.cluster_id, cluster_id));
}

absl::Status CatalogReview::CheckChange(const std::string& change,
                                        size_t min_count,
                                        CopyPredicate has_change) const {
  const size_t count = CountNodes(has_change);
  const size_t node_count = peer_ids_.size() + 1;
  if (count >= std::min(min_count, node_count)) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "etcd lacks %s, which %d of %d nodes confirm, expected %d", change, count,
      node_count, min_count));
}

absl::Status CatalogReview::CheckAdditions(
    const proto::CatalogFile& file, const proto::CatalogFile& current) const {
  // CatalogCopy discards the collections of a file that has missed drops.
  if (!DroppedIds(file.dropped_ids())
           .HasMissedDrops(DroppedIds(current.dropped_ids()))) {
    for (const proto::CatalogEntry& entry : file.collections()) {
      if (HasEntry(current, entry)) continue;
      SIVF_RETURN_IF_ERROR(
          CheckChange(absl::StrFormat("collection '%s'", entry.name()), 2,
                      [&](const auto& copy) { return HasEntry(copy, entry); }));
    }
  }
  for (const proto::NodeIntent& intent : file.intents()) {
    if (HasIntent(current, intent)) continue;
    SIVF_RETURN_IF_ERROR(CheckChange(
        absl::StrFormat("the state of node %s", intent.node_id()), 2,
        [&](const auto& copy) { return HasIntent(copy, intent); }));
  }
  return absl::OkStatus();
}

absl::StatusOr<CatalogReview::DropOutcome> CatalogReview::DecideDrop(
    const proto::CatalogFile& file, const proto::CatalogEntry& entry,
    const StoredCluster& stored) const {
  const ClusterView& view = stored.view;
  // A forced recovery has followed the drop.
  if (!HasDrop(file, ComputeDropId(entry))) return DropOutcome::kVoid;
  if (is_trusted_) return DropOutcome::kConfirmed;
  const CollectionId id = entry.collection_id();
  if (CountNodes([id](const proto::CatalogFile& copy) {
        return absl::c_linear_search(copy.live_collection_ids(), id);
      }) > 1) {
    return is_loss_confirmed_ ? DropOutcome::kVoid : DropOutcome::kRefuted;
  }
  const size_t node_count = peer_ids_.size() + 1;
  const std::string change =
      absl::StrFormat("the drop of collection '%s'", entry.name());
  const size_t voter_count =
      stored.voters.version() == 0
          ? node_count
          : std::min<size_t>(node_count, stored.voters.node_ids().size());
  absl::Status status = CheckChange(
      change, is_loss_confirmed_ ? 2 : GetDurableCopyCount(voter_count),
      [id](const auto& copy) { return HasDrop(copy, id); });
  if (!status.ok() && !IsCopyAuthentic()) {
    // A removed node may have the second copy. Then only the log can tell.
    if (is_loss_confirmed_ && CountRespondingNodes() == node_count &&
        !HasRemovedNode(stored)) {
      return DropOutcome::kVoid;
    }
    return status;
  }
  // Another node that has the drop and has not diverged counts this one.
  if (has_diverged_.value_or(false) && !is_loss_confirmed_) {
    return absl::FailedPreconditionError(
        absl::StrFormat("etcd lacks %s, and lists a process of node %s that "
                        "this directory has not recorded",
                        change, node_id_));
  }
  // Any live node may be the one that can refute the drop.
  for (const NodeId& peer_id : peer_ids_) {
    if (view.IsLive(peer_id) && !peer_copies_.contains(peer_id)) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "etcd lacks %s, and the live node %s has not responded", change,
          peer_id));
    }
  }
  return DropOutcome::kConfirmed;
}

}  // namespace sivf
