// The Catalog's methods that wait for other nodes. The nodes that have saved an
// acknowledged change intersect every majority that confirms the completeness.

#include <algorithm>
#include <utility>

#include "absl/strings/str_join.h"
#include "cluster/catalog.h"

namespace sivf {
namespace {

// Three intervals between lease renewals.
constexpr Duration kMaxRenewalGap = 1500ms;
constexpr size_t kMinCopyCount = 2;

}  // namespace

absl::Status Catalog::MakeUnconfirmedError(const std::string& node_ids) {
  return absl::UnavailableError(absl::StrFormat(
      "etcd's catalog may lack collections that %s would restore; start those "
      "nodes, or run `sivf node remove` for those that are gone",
      node_ids.empty() ? "other nodes" : node_ids));
}

std::vector<NodeId> Catalog::ListCountedNodeIds() const {
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, member] : view_.members) {
    if (member.is_live || member.state != proto::NodeIntent::REMOVED) {
      node_ids.push_back(node_id);
    }
  }
  return node_ids;
}

size_t Catalog::CountLiveNodes() const {
  return std::ranges::count_if(
      view_.members, [](const auto& entry) { return entry.second.is_live; });
}

absl::Status Catalog::CheckLiveNodeCount() const {
  std::vector<NodeId> node_ids = ListCountedNodeIds();
  const size_t required_count = GetDurableCopyCount(node_ids.size());
  const size_t live_count = std::erase_if(
      node_ids, [this](const NodeId& id) { return view_.IsLive(id); });
  if (live_count >= required_count) return absl::OkStatus();
  return absl::UnavailableError(absl::StrFormat(
      "%d nodes are live, expected at least %d to save a change of the "
      "catalog; "
      "start %s, or run `sivf node remove` for those that are gone",
      live_count, required_count, absl::StrJoin(node_ids, ", ")));
}

Task<absl::Status> Catalog::WaitForLiveNodes(MonotonicTime deadline) {
  // Running nodes have a lease again within this time after the store returns.
  deadline = std::min(deadline, loop_.GetTime() + kMaxRenewalGap);
  while (!CheckLiveNodeCount().ok()) {
    if (!co_await changed_.WaitUntil(deadline)) break;
  }
  co_return CheckLiveNodeCount();
}

Task<absl::Status> Catalog::WaitForCopies(proto::CatalogFile change,
                                          CopyCountRule get_required_count,
                                          MonotonicTime deadline) {
  proto::CatalogSyncRequest request;
  *request.mutable_change() = std::move(change);
  NodeIdSet saved_ids;
  for (size_t round_count = 0;; ++round_count) {
    std::vector<NodeId> node_ids = ListCountedNodeIds();
    const size_t required_count = get_required_count(node_ids.size());
    const size_t saved_count = std::erase_if(
        node_ids, [&](const NodeId& id) { return saved_ids.contains(id); });
    if (saved_count >= required_count) co_return absl::OkStatus();
    if (loop_.GetTime() >= deadline) {
      co_return absl::UnavailableError(absl::StrFormat(
          "%d nodes have saved the change of the catalog, expected %d; check "
          "the processes and disks of %s",
          saved_count, required_count, absl::StrJoin(node_ids, ", ")));
    }
    if (round_count == 0) {
      // Every other node saves the change as soon as its watch reports it.
      std::ranges::partition(
          node_ids, [this](const NodeId& id) { return view_.IsLive(id); });
      node_ids.resize(std::min(node_ids.size(), required_count + 1));
    } else {
      co_await SleepFor(loop_, std::min<Duration>(kStoreRetryDelay,
                                                  deadline - loop_.GetTime()));
    }
    saved_ids.merge(co_await SynchronizeNodes(
        std::move(node_ids), request, required_count - saved_count, deadline));
  }
}

Task<absl::Status> Catalog::ConfirmLogIsNew(CollectionId collection_id) {
  const auto known = view_.collections.find(collection_id);
  if (known == view_.collections.end()) {
    co_return absl::UnavailableError("the catalog lacks the collection");
  }
  proto::CatalogFile change;
  *change.add_collections() = known->second;
  const auto& node_ids = known->second.initial_log_node_ids();
  const auto& directory_ids = known->second.initial_directory_ids();
  const auto index = static_cast<int>(
      std::ranges::find(node_ids, context_.node_id) - node_ids.begin());
  const uint64_t initial_directory_id =
      index < directory_ids.size() ? directory_ids[index] : 0;
  bool has_unknown_replica = false;
  for (const NodeId& node_id : node_ids) {
    has_unknown_replica |= !view_.members.contains(node_id);
  }
  const CopyCountRule get_required_count = [&](size_t node_count) -> size_t {
    if (copy_.IsLogStarted(collection_id)) return 0;
    // No count suffices, but the responses name the members that the view
    // lacks.
    if (has_unknown_replica) return node_count + 1;
    // An older release recorded no directory.
    if (initial_directory_id == 0) return (node_count / 2) + 1;
    // The lost directory may have started the log, and any one node may be the
    // last that knows.
    return initial_directory_id == directory_id_
               ? GetDurableCopyCount(node_count)
               : node_count;
  };
  SIVF_CO_RETURN_IF_ERROR(co_await WaitForCopies(
      std::move(change), get_required_count, loop_.GetTime() + kStoreTimeout));
  if (copy_.IsLogStarted(collection_id)) {
    co_return absl::AlreadyExistsError("the log has been started before");
  }
  co_return absl::OkStatus();
}

void Catalog::RecordLoss() {
  ++loss_count_;
  observation_start_time_ = loop_.GetTime();
  if (completeness_.ok()) completeness_ = MakeUnconfirmedError("");
}

void Catalog::ExpireCompleteness() {
  ++expiry_count_;
  observation_start_time_ = loop_.GetTime();
  gap_start_time_ = loop_.GetTime();
  if (completeness_.ok()) completeness_ = MakeUnconfirmedError("");
}

void Catalog::ExpireCompletenessAfterRenewalGap() {
  if (loop_.GetTime() > gap_start_time_ + kMaxRenewalGap) ExpireCompleteness();
}

void Catalog::HandleLeaseRenewal(const absl::Status& status) {
  if (!status.ok()) ExpireCompleteness();
  ExpireCompletenessAfterRenewalGap();
  gap_start_time_ = loop_.GetTime();
  if (2 * CountLiveNodes() > ListCountedNodeIds().size()) {
    live_majority_time_ = loop_.GetTime();
  }
}

Task<absl::Status> Catalog::ConfirmCompleteness(MonotonicTime deadline) {
  // After a pause, a request may precede the next renewal.
  ExpireCompletenessAfterRenewalGap();
  while (!completeness_.ok()) {
    if (!std::exchange(is_confirming_, true))
      Spawn(loop_, AttemptConfirmation());
    if (!co_await changed_.WaitUntil(deadline)) break;
  }
  co_return completeness_;
}

Task<absl::StatusOr<proto::CatalogSyncResponse>> Catalog::SynchronizeCopy(
    proto::CatalogSyncRequest request, MonotonicTime deadline) {
  if (!request.has_change() || !has_view_ ||
      !HasChange(copy_.ToProto(), request.change())) {
    SIVF_CO_RETURN_IF_ERROR(co_await Refresh(deadline));
  }
  const uint64_t change_count = change_count_;
  const auto is_synchronized = [&] {
    if (request.has_change()) return HasChange(saved_file_, request.change());
    return is_store_current_ && !review_.has_value() &&
           written_change_count_ >= change_count;
  };
  while (!is_synchronized()) {
    if (!co_await changed_.WaitUntil(deadline)) {
      co_return absl::DeadlineExceededError(
          "still restoring or saving the catalog");
    }
  }
  proto::CatalogSyncResponse response;
  response.set_lost_generation(copy_.GetLostGeneration(request.node_id()));
  for (const proto::CatalogEntry& entry : request.change().collections()) {
    if (copy_.IsLogStarted(entry.collection_id())) {
      response.add_started_log_ids(entry.collection_id());
    }
  }
  for (const auto& [node_id, member] : view_.members) {
    if (GetKeyRevision(MakeClusterKey(KeyKind::kMember, node_id)) == 0) {
      *response.add_lost_members() = member.registration;
    }
  }
  co_return response;
}

void Catalog::HandleSyncResponse(const proto::CatalogSyncResponse& response) {
  for (const CollectionId id : response.started_log_ids()) MarkLogStarted(id);
  // Otherwise nodes with empty directories would form a majority by themselves.
  bool is_changed = false;
  for (const proto::NodeRegistration& member : response.lost_members()) {
    if (!copy_.AddMember(member)) continue;
    is_changed = true;
    if (copy_.GetIntent(member.node_id()).state() != proto::NodeIntent::REMOVED)
      RecordLoss();
  }
  // Any other process may itself be the one that the lost generation replaced.
  if (awaits_initial_completeness_ && saved_generation_ == 0 &&
      response.lost_generation() > lost_generation_) {
    lost_generation_ = response.lost_generation();
    is_changed = true;
  }
  if (is_changed) UpdateView();
}

Task<Catalog::NodeIdSet> Catalog::SynchronizeNodes(
    std::vector<NodeId> node_ids, proto::CatalogSyncRequest request,
    size_t sufficient_count, MonotonicTime deadline) {
  struct Round {
    Notifier call_ended;
    NodeIdSet succeeded_ids;
    size_t pending_count = 0;
  };
  request.set_node_id(context_.node_id);
  const auto round = std::make_shared<Round>(Round{Notifier(loop_)});
  deadline = std::min(deadline, loop_.GetTime() + kSynchronizationTimeout);
  for (const NodeId& node_id : node_ids) {
    const Member& member = view_.members.at(node_id);
    if (!member.registration.keeps_catalog_copy()) {
      if (member.is_live) round->succeeded_ids.insert(node_id);
      continue;
    }
    ++round->pending_count;
    Spawn(loop_,
          context_.GetRpc().Call(node_id, kSynchronizeCopy, request, deadline),
          [this, round, node_id](const auto& response) {
            if (response.ok()) {
              HandleSyncResponse(*response);
              round->succeeded_ids.insert(node_id);
            }
            --round->pending_count;
            round->call_ended.NotifyAll();
          });
  }
  while (round->pending_count > 0 &&
         round->succeeded_ids.size() < sufficient_count) {
    co_await round->call_ended.WaitUntil(MonotonicTime::max());
  }
  co_return round->succeeded_ids;
}

// A majority suffices. So do all live nodes if a majority has been live, and
// has thus written its copies back, since the store can last have lost data.
Task<> Catalog::AttemptConfirmation() {
  (co_await Refresh(MonotonicTime::max())).IgnoreError();
  const uint64_t loss_count = loss_count_;
  const uint64_t expiry_count = expiry_count_;
  std::vector<NodeId> node_ids = ListCountedNodeIds();
  const size_t majority_count =
      std::max(kMinCopyCount, (node_ids.size() / 2) + 1);
  const size_t live_count = CountLiveNodes();
  const NodeIdSet confirmed_ids =
      co_await SynchronizeNodes(node_ids, proto::CatalogSyncRequest(),
                                majority_count, MonotonicTime::max());
  (co_await Refresh(MonotonicTime::max())).IgnoreError();
  std::erase_if(node_ids,
                [&](const NodeId& id) { return confirmed_ids.contains(id); });
  const bool have_all_live_confirmed =
      confirmed_ids.size() >= kMinCopyCount &&
      std::ranges::none_of(node_ids,
                           [&](const NodeId& id) { return view_.IsLive(id); });
  ExpireCompletenessAfterRenewalGap();
  if (!review_.has_value() && loss_count == loss_count_ &&
      expiry_count == expiry_count_ &&
      (confirmed_ids.size() >= majority_count ||
       (have_all_live_confirmed &&
        live_majority_time_ >
            observation_start_time_ + kMaxAbandonedLeaseDuration))) {
    completeness_ = absl::OkStatus();
  } else {
    completeness_ = MakeUnconfirmedError(absl::StrJoin(node_ids, ", "));
    co_await SleepFor(loop_, kStoreRetryDelay);
    // Nodes that have registered again restore the store by themselves, so cut
    // links between them must not keep all of them unready.
    // After a forced recovery, the logs also serve without a majority.
    const bool has_served =
        was_live_at_ &&
        std::ranges::any_of(view_.collections, [this](const auto& entry) {
          return was_live_at_(entry.first, start_time_);
        });
    if (live_count >= (has_served ? kMinCopyCount : majority_count)) {
      awaits_initial_completeness_ = false;
    }
  }
  is_confirming_ = false;
  changed_.NotifyAll();
}

}  // namespace sivf
