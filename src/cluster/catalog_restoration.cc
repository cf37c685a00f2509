// The Catalog's methods that merge this node's copy with the store, and write
// back what the store has lost.

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "cluster/catalog.h"

namespace sivf {
namespace {

// The second applies once each peer was polled twice.
constexpr Duration kInitialPollInterval = 20ms;
constexpr Duration kPollInterval = 200ms;
// After a loss in the store, all running nodes may briefly wait together, which
// must not make them all unready.
constexpr Duration kAdmissionGracePeriod = 5s;

}  // namespace

absl::Status Catalog::CheckAdmission() const {
  if (admission_.ok() ||
      loop_.GetTime() < refusal_time_ + kAdmissionGracePeriod) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(admission_.message());
}

void Catalog::StartReview(bool is_trusted) {
  review_.emplace(context_.node_id, accepted_incarnation_id_, is_trusted);
  const proto::CatalogFile file = copy_.ToProto();
  earlier_incarnation_ids_.clear();
  for (const auto& member : file.members()) {
    if (member.incarnation_id() != 0) {
      earlier_incarnation_ids_.push_back(member.incarnation_id());
    }
  }
}

bool Catalog::ReviewCopy(CatalogReview& review, const StoredCluster& stored) {
  CatalogReview::Verdict verdict = review.Evaluate(copy_.ToProto(), stored);
  for (const CollectionId id : verdict.refuted_drop_ids) {
    if (!copy_.MarkDropRefuted(id)) continue;
    ++change_count_;
    changed_.NotifyAll();
  }
  for (const CollectionId id : verdict.void_drop_ids) {
    if (revocable_drop_ids_.Contains(id)) continue;
    verdict.admission.Update(absl::FailedPreconditionError(absl::StrFormat(
        "etcd lacks the drop of collection %d, which this process cannot open "
        "again without a restart",
        id)));
  }
  const absl::Status previous_admission =
      std::exchange(admission_, verdict.admission);
  if (admission_.ok()) {
    for (const CollectionId id : verdict.void_drop_ids) {
      LogWarning(
          "discarding the drop of collection %d, which the cluster keeps", id);
      copy_.RevokeDrop(id);
      for (const auto& [entry, key] : stored.name_keys) {
        if (entry.collection_id() == id) copy_.RevokeDrop(entry.creation_id());
      }
      revocable_drop_ids_.Remove(id);
    }
    if (verdict.are_drops_confirmed) {
      review_.reset();
      return true;
    }
  } else if (previous_admission != admission_) {
    if (previous_admission.ok()) refusal_time_ = loop_.GetTime();
    LogWarning(
        "this node waits because %s. If %s comes from another cluster or from "
        "a clone, use an empty directory. If etcd has lost data, start the "
        "other nodes, or restart this one with an empty file %s in it",
        admission_.message(), context_.data_directory.string(), kTrustFileName);
  }
  for (const auto& [node_id, member] : stored.view.members) {
    context_.transport.SetAddress(node_id, member.registration.rpc_address());
  }
  if (!std::exchange(is_polling_, true)) Spawn(loop_, PollPeers());
  return admission_.ok();
}

Task<> Catalog::PollPeers() {
  const size_t first_index = loop_.GenerateRandomBits() >> 1;
  Duration interval = kInitialPollInterval;
  for (size_t poll_count = 0;; ++poll_count) {
    co_await SleepFor(loop_, interval);
    if (!review_.has_value()) break;
    const std::vector<NodeId> peer_ids = review_->GetPeerIds();
    if (poll_count >= 2 * peer_ids.size()) interval = kPollInterval;
    if (peer_ids.empty()) continue;
    const NodeId& peer_id =
        peer_ids[(first_index + poll_count) % peer_ids.size()];
    Spawn(loop_,
          context_.GetRpc().Call(peer_id, kGetCopy, {},
                                 loop_.GetTime() + kSynchronizationTimeout),
          [this, peer_id](const auto& copy) {
            if (!copy.ok() || !review_.has_value()) return;
            review_->AddPeerCopy(peer_id, *copy);
            UpdateView();
          });
  }
  is_polling_ = false;
}

Task<absl::StatusOr<proto::CatalogFile>> Catalog::GetCopy() {
  if (directory_id_ == 0) {
    co_return absl::UnavailableError("the catalog file is not loaded yet");
  }
  proto::CatalogFile copy = copy_.ToProto();
  copy.clear_members();
  for (const NodeId& node_id : awaited_node_ids_) {
    copy.add_members()->set_node_id(node_id);
  }
  copy.mutable_earlier_incarnation_ids()->Add(earlier_incarnation_ids_.begin(),
                                              earlier_incarnation_ids_.end());
  ExpireCompletenessAfterRenewalGap();
  for (const auto& [id, entry] : view_.collections) {
    if (has_view_ && was_live_at_ &&
        was_live_at_(id, observation_start_time_)) {
      copy.add_live_collection_ids(id);
    }
  }
  co_return copy;
}

void Catalog::UpdateView() {
  StoredCluster stored = ParseStoredCluster(mirror_.GetEntries());
  const NodeId& node_id = context_.node_id;
  if (!std::exchange(has_read_store_, true) &&
      !stored.view.members.contains(node_id)) {
    awaits_initial_completeness_ = true;
    Spawn(loop_, ConfirmCompleteness(MonotonicTime::max()),
          [this](const absl::Status& /*status*/) {
            awaits_initial_completeness_ = false;
          });
  }
  const ClaimState claim = claim_node_id_(stored.view);
  if (claim == ClaimState::kRefused) return;
  const auto await_all_members = [this] {
    const proto::CatalogFile file = copy_.ToProto();
    for (const auto& member : file.members()) {
      awaited_node_ids_.insert(member.node_id());
    }
  };
  if (!review_.has_value() && is_store_current_ &&
      !CatalogCopy(copy_).Merge(stored).empty()) {
    // A store in which this process has registered is that of its cluster.
    StartReview(/*is_trusted=*/claim == ClaimState::kStored);
    // This process has observed the loss, even if it must await its admission.
    await_all_members();
  }
  if (review_.has_value() && !ReviewCopy(*review_, stored)) {
    RecordLoss();
    has_view_ = false;
    return;
  }
  if (!review_.has_value() && claim == ClaimState::kStored) {
    accepted_incarnation_id_ =
        stored.view.members.at(node_id).registration.incarnation_id();
  }
  repairs_ = copy_.Merge(stored, /*restores_drops=*/!review_.has_value());
  if (!repairs_.empty() && (is_store_current_ || merged_revision_ == 0)) {
    LogError(
        "etcd has lost part of the catalog; restoring %d keys from this node's "
        "copy",
        repairs_.size());
  }
  is_store_current_ = repairs_.empty();
  if (!is_store_current_ || review_.has_value() ||
      mirror_.GetRevision() < merged_revision_ ||
      (copy_.HasMember(node_id) && !stored.view.members.contains(node_id))) {
    RecordLoss();
    await_all_members();
  }
  std::erase_if(awaited_node_ids_,
                [&](const NodeId& id) { return stored.view.IsLive(id); });
  merged_revision_ = mirror_.GetRevision();
  view_ = std::move(stored.view);
  copy_.CompleteView(view_);
  ++change_count_;
  has_view_ |= is_store_current_;
  DetectEmptiedStore();
  changed_.NotifyAll();
  if (has_view_) publish_view_(view_);
}

Task<> Catalog::RepairStore() {
  CollectionId recorded_log_id = 0;
  while (true) {
    if (is_store_current_ || merged_revision_ == 0 || !admission_.ok()) {
      recorded_log_id = 0;
      co_await changed_.WaitUntil(MonotonicTime::max());
    } else if (repairs_.empty()) {
      (co_await mirror_.Refresh(MonotonicTime::max())).IgnoreError();
      UpdateView();
    } else if (const CollectionId log_id = repairs_.front().started_log_id;
               log_id != 0 && log_id != recorded_log_id) {
      // An empty record claims no epoch. The next leader fills it in.
      const absl::StatusOr<int64_t> revision =
          co_await context_.store.CompareAndSwap(
              MakeLogRecordKey(log_id), /*expected_revision=*/0, "",
              /*lease_id=*/0, loop_.GetTime() + kStoreTimeout);
      if (revision.ok() || absl::IsAborted(revision.status())) {
        recorded_log_id = log_id;
      } else {
        co_await SleepFor(loop_, kStoreRetryDelay);
      }
    } else {
      StoreMirror::Write write = std::move(repairs_.front().write);
      repairs_.pop_front();
      co_await mirror_.AttemptWrite(std::move(write), MonotonicTime::max());
    }
  }
}

}  // namespace sivf
