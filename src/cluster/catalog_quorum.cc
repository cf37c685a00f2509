// The Catalog's methods that wait for other nodes. The voters that have saved
// an acknowledged change intersect every majority that confirms the
// completeness.

#include <algorithm>
#include <functional>
#include <limits>
#include <utility>

#include "absl/strings/str_join.h"
#include "cluster/catalog.h"

namespace sivf {
namespace {

// Each node that a confirmation asks reads the whole catalog from the store,
// and each new node confirms. Among more members, it asks only the voters if
// they suffice. See journal/etcd-load.md.
constexpr size_t kMaxAskedMemberCount = 16;

// Per member beyond that count: the mean delay after a failed confirmation, and
// the longest wait for the first voters. See journal/bug-start-of-400-nodes.md.
constexpr Duration kRetryDelayPerMember = 20ms;
constexpr Duration kVoterTimeoutPerMember = 100ms;

int64_t CountFurtherMembers(const ClusterView& view) {
  return std::max(view.members.size(), kMaxAskedMemberCount) -
         kMaxAskedMemberCount;
}

}  // namespace

absl::Status Catalog::MakeUnconfirmedError(const std::string& node_ids) {
  return absl::UnavailableError(absl::StrFormat(
      "etcd's catalog may lack collections that %s would restore; start those "
      "nodes, or run `sivf node recover --accept-data-loss` if they are gone",
      node_ids.empty() ? "other nodes" : node_ids));
}

std::vector<CatalogQuorum> Catalog::ListQuorums(
    const CopyCountRule& get_required_count, size_t max_member_count) const {
  std::vector<CatalogQuorum> quorums;
  for (auto& node_ids : ListVoterGroups(view_, copy_.GetVoters())) {
    // No member has registered yet.
    if (node_ids.empty()) continue;
    const size_t required_count = get_required_count(node_ids);
    quorums.push_back({std::move(node_ids), required_count});
  }
  CatalogQuorum& members = quorums.emplace_back();
  for (const auto& [node_id, member] : view_.members) {
    if (member.MayRun()) members.node_ids.push_back(node_id);
  }
  members.required_count =
      std::min(max_member_count, get_required_count(members.node_ids));
  return quorums;
}

Catalog::NodeIdSet Catalog::ListLiveNodeIds() const {
  NodeIdSet node_ids;
  for (const auto& [node_id, member] : view_.members) {
    if (member.is_live) node_ids.insert(node_ids.end(), node_id);
  }
  return node_ids;
}

bool Catalog::HasLiveMajority() const {
  return FindUnsatisfiedQuorum(ListMajorityQuorums(), ListLiveNodeIds()) ==
         nullptr;
}

absl::Status Catalog::CheckLiveNodeCount() const {
  const std::vector<CatalogQuorum> quorums = ListQuorums(GetWriteQuorumSize);
  const NodeIdSet live_ids = ListLiveNodeIds();
  const CatalogQuorum* quorum = FindUnsatisfiedQuorum(quorums, live_ids);
  if (quorum == nullptr) return absl::OkStatus();
  const std::vector<NodeId> missing_ids = ListMissingNodeIds(*quorum, live_ids);
  return absl::UnavailableError(absl::StrFormat(
      "%d voters are live, expected at least %d to save a change of the "
      "catalog; start %s, or run `sivf node recover --accept-data-loss "
      "--nodes-are-stopped` if they are gone",
      quorum->node_ids.size() - missing_ids.size(), quorum->required_count,
      absl::StrJoin(missing_ids, ", ")));
}

Task<absl::Status> Catalog::WaitForLiveNodes(MonotonicTime deadline) {
  // Running nodes have a lease again within this time after the store returns.
  deadline = std::min(
      deadline, loop_.GetTime() + kDefaultStoreIntervals.GetMaxRenewalGap());
  while (!CheckLiveNodeCount().ok()) {
    if (!co_await changed_.WaitUntil(deadline)) break;
  }
  co_return CheckLiveNodeCount();
}

Task<absl::Status> Catalog::WaitForCopies(proto::CatalogFile change,
                                          CopyCountRule get_required_count,
                                          MonotonicTime deadline,
                                          size_t max_member_count) {
  proto::CatalogSyncRequest request;
  *request.mutable_change() = std::move(change);
  NodeIdSet saved_ids;
  for (size_t round_count = 0;; ++round_count) {
    const std::vector<CatalogQuorum> quorums =
        ListQuorums(get_required_count, max_member_count);
    const CatalogQuorum* quorum = FindUnsatisfiedQuorum(quorums, saved_ids);
    if (quorum == nullptr) co_return absl::OkStatus();
    std::vector<NodeId> node_ids = ListMissingNodeIds(*quorum, saved_ids);
    if (loop_.GetTime() >= deadline) {
      co_return absl::UnavailableError(absl::StrFormat(
          "%d nodes have saved the change of the catalog, expected %d; check "
          "the processes and disks of %s",
          quorum->node_ids.size() - node_ids.size(), quorum->required_count,
          absl::StrJoin(node_ids, ", ")));
    }
    if (round_count == 0) {
      // Every other node saves the change as soon as its watch reports it.
      node_ids = SelectQuorumNodeIds(view_, quorums);
    } else {
      node_ids = ListMissingNodeIds(quorums.back(), saved_ids);
      co_await SleepFor(loop_, std::min<Duration>(kStoreRetryDelay,
                                                  deadline - loop_.GetTime()));
    }
    saved_ids = co_await SynchronizeNodes(std::move(node_ids), request, quorums,
                                          saved_ids, deadline);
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
  // The lost directory may have started the log, and any one node may be the
  // last that knows.
  const bool requires_all_members =
      initial_directory_id != 0 && initial_directory_id != directory_id_;
  const CopyCountRule get_required_count = [&](const auto& ids) -> size_t {
    if (copy_.IsLogStarted(collection_id)) return 0;
    // No count suffices, but the responses name the members that the view
    // lacks.
    if (has_unknown_replica) return ids.size() + 1;
    // An older release recorded no directory.
    if (initial_directory_id == 0) return GetMajoritySize(ids);
    return requires_all_members ? ids.size() : GetWriteQuorumSize(ids);
  };
  SIVF_CO_RETURN_IF_ERROR(co_await WaitForCopies(
      std::move(change), get_required_count, loop_.GetTime() + kStoreTimeout,
      requires_all_members ? std::numeric_limits<size_t>::max()
                           : kMinCopyCount));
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

void Catalog::DetectEmptiedStore() {
  const proto::VoterSet& voters = copy_.GetVoters();
  if (is_store_emptied_ || confirmed_loss_count_ == loss_count_ ||
      voters.version() == 0) {
    return;
  }
  for (const auto& node_ids : ListVoterGroups(view_, voters)) {
    for (const NodeId& id : node_ids) {
      is_store_emptied_ |= !HasStoredRegistration(id);
    }
  }
  if (!is_store_emptied_) return;
  // The first request may come when fewer voters run.
  Spawn(loop_, ConfirmCompleteness(MonotonicTime::max()),
        [](const absl::Status& /*status*/) {});
}

absl::Status Catalog::CheckClusterIdIsRestored() const {
  if (HasStoredClusterId()) return absl::OkStatus();
  for (const auto& [node_id, member] : view_.members) {
    if (member.registration.cluster_id() == 0 || !member.MayRun()) continue;
    return absl::UnavailableError(absl::StrFormat(
        "etcd's catalog may lack collections that %s would restore; start "
        "more nodes of its cluster, or stop it and run `sivf node remove %s`",
        node_id, node_id));
  }
  return absl::OkStatus();
}

void Catalog::ExpireCompleteness() {
  ++expiry_count_;
  observation_start_time_ = loop_.GetTime();
  gap_start_time_ = loop_.GetTime();
  if (completeness_.ok()) completeness_ = MakeUnconfirmedError("");
}

void Catalog::ExpireCompletenessAfterRenewalGap() {
  // The clock of a suspended machine shows no gap.
  const uint64_t count = context_.store.GetLostConnectionCount();
  if (std::exchange(lost_connection_count_, count) != count ||
      loop_.GetTime() >
          gap_start_time_ + mirror_.GetIntervals().GetMaxRenewalGap()) {
    ExpireCompleteness();
  }
}

void Catalog::HandleLeaseRenewal(const absl::Status& status) {
  if (!status.ok()) ExpireCompleteness();
  ExpireCompletenessAfterRenewalGap();
  gap_start_time_ = loop_.GetTime();
  if (HasLiveMajority()) live_majority_time_ = loop_.GetTime();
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
    if (!HasStoredRegistration(node_id)) {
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
    std::vector<CatalogQuorum> quorums, NodeIdSet succeeded_ids,
    MonotonicTime deadline) {
  struct Round {
    Notifier call_ended;
    NodeIdSet succeeded_ids;
    size_t pending_count = 0;
  };
  request.set_node_id(context_.node_id);
  const auto round =
      std::make_shared<Round>(Round{Notifier(loop_), std::move(succeeded_ids)});
  deadline = std::min(deadline, loop_.GetTime() + kSynchronizationTimeout);
  for (const NodeId& node_id : node_ids) {
    // The store may have lost the registration of a voter.
    if (!view_.members.contains(node_id)) continue;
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
         FindUnsatisfiedQuorum(quorums, round->succeeded_ids) != nullptr) {
    co_await round->call_ended.WaitUntil(MonotonicTime::max());
  }
  co_return round->succeeded_ids;
}

// A majority suffices. So do all live nodes if a majority has been live, and
// has thus written its copies back, since the store can last have lost data.
// Neither suffices for an emptied store.
Task<> Catalog::AttemptConfirmation() {
  (co_await Refresh(MonotonicTime::max())).IgnoreError();
  // Until the controller has chosen voters, a confirmation asks every member.
  for (const MonotonicTime start_time = loop_.GetTime();
       copy_.GetVoters().version() == 0 &&
       view_.controller_node_id != context_.node_id;) {
    const MonotonicTime deadline =
        start_time + (kVoterTimeoutPerMember * CountFurtherMembers(view_));
    if (loop_.GetTime() >= deadline) break;
    co_await changed_.WaitUntil(deadline);
  }
  const uint64_t loss_count = loss_count_;
  const uint64_t expiry_count = expiry_count_;
  // Before its registration, a process may have no address of another node.
  const bool was_registered = HasStoredRegistration(context_.node_id);
  const auto list_quorums = [this] {
    std::vector<CatalogQuorum> quorums =
        ListQuorums(std::bind_front(&Catalog::GetReadQuorumSize, this));
    // A single node may be an empty one on an emptied store.
    quorums.back().required_count = kMinCopyCount;
    return quorums;
  };
  std::vector<CatalogQuorum> quorums = list_quorums();
  const size_t live_count = ListLiveNodeIds().size();
  const bool has_live_majority =
      HasLiveMajority() ||
      live_count >= GetMajoritySize(quorums.back().node_ids);
  std::vector<NodeId> asked_ids = quorums.back().node_ids;
  if (asked_ids.size() > kMaxAskedMemberCount && !is_store_emptied_ &&
      HasLiveReadQuorum()) {
    NodeIdSet voter_ids;
    for (const auto& ids : ListVoterGroups(view_, copy_.GetVoters())) {
      voter_ids.insert(ids.begin(), ids.end());
    }
    asked_ids.assign(voter_ids.begin(), voter_ids.end());
  }
  NodeIdSet confirmed_ids = co_await SynchronizeNodes(
      std::move(asked_ids), proto::CatalogSyncRequest(), quorums, NodeIdSet(),
      MonotonicTime::max());
  (co_await Refresh(MonotonicTime::max())).IgnoreError();
  if (is_store_emptied_) {
    // The view may have an earlier directory of a node that has not registered.
    std::erase_if(confirmed_ids, [this](const NodeId& id) {
      return !HasStoredRegistration(id);
    });
  }
  // Those nodes may have restored later voters.
  quorums = list_quorums();
  const CatalogQuorum* unsatisfied =
      FindUnsatisfiedQuorum(quorums, confirmed_ids);
  const bool have_all_live_confirmed =
      confirmed_ids.size() >= kMinCopyCount &&
      std::ranges::includes(confirmed_ids, ListLiveNodeIds());
  ExpireCompletenessAfterRenewalGap();
  const absl::Status cluster_id_status = CheckClusterIdIsRestored();
  if (cluster_id_status.ok() && !review_.has_value() &&
      loss_count == loss_count_ && expiry_count == expiry_count_ &&
      (unsatisfied == nullptr ||
       (have_all_live_confirmed && !is_store_emptied_ &&
        live_majority_time_ >
            observation_start_time_ + view_.GetMaxAbandonedLeaseDuration()))) {
    completeness_ = absl::OkStatus();
    confirmed_loss_count_ = loss_count;
    is_store_emptied_ = false;
  } else {
    completeness_ = cluster_id_status;
    completeness_.Update(MakeUnconfirmedError(absl::StrJoin(
        ListMissingNodeIds(
            unsatisfied != nullptr ? *unsatisfied : quorums.back(),
            confirmed_ids),
        ", ")));
    Duration delay = kStoreRetryDelay;
    const Duration spread =
        2 * kRetryDelayPerMember * CountFurtherMembers(view_);
    if (spread > 0s && view_.controller_node_id != context_.node_id) {
      delay += Duration(loop_.GenerateRandomBits() % spread.count());
    }
    co_await SleepFor(loop_, delay);
    // Nodes that have registered again restore the store by themselves, so cut
    // links between them must not keep all of them unready.
    // After a forced recovery, the logs also serve without a majority.
    const bool has_served =
        was_live_at_ &&
        std::ranges::any_of(view_.collections, [this](const auto& entry) {
          return was_live_at_(entry.first, start_time_);
        });
    if (was_registered && live_count >= kMinCopyCount &&
        (has_served || has_live_majority)) {
      awaits_initial_completeness_ = false;
    }
  }
  is_confirming_ = false;
  changed_.NotifyAll();
}

}  // namespace sivf
