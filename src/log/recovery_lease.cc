#include "log/recovery_lease.h"

#include <algorithm>
#include <memory>
#include <string>
#include <utility>

#include "absl/strings/str_join.h"
#include "cluster/catalog.h"
#include "cluster/cluster_keys.h"
#include "cluster/voter_set.h"

namespace sivf::replication {
namespace {

// Leaves time for several attempts.
constexpr Duration kRenewalInterval = 2s;
constexpr Duration kRenewalRetryDelay = 100ms;

// Covers clocks whose rates differ by a tenth.
constexpr Duration kRevocationDelay = RecoveryLease::kDuration * 11 / 10;

// Among the catalog's keys, so that a view with new voters has the count too.
std::string GetCountKey() {
  return std::string(kClusterKeyPrefix) + "recovery_count";
}

// The nodes replace a malformed value like a lost one.
uint64_t ParseCount(const KeyValue& entry) {
  const auto state = ParseMessage<proto::LogLeaseState>(entry.value);
  return state.ok() ? state->recovery_count() : 0;
}

// That many nodes intersect every majority.
size_t GetBlockingSize(const std::vector<NodeId>& node_ids) {
  return std::max<size_t>(1, (node_ids.size() + 1) / 2);
}

// Unlike the catalog's quorums, these count a removed voter, since a node that
// is cut off may not know of the removal.
std::vector<CatalogQuorum> ListQuorums(
    const proto::VoterSet& voters,
    size_t (*get_required_count)(const std::vector<NodeId>&)) {
  std::vector<CatalogQuorum> quorums;
  for (const auto* ids : {&voters.node_ids(), &voters.previous_node_ids()}) {
    if (ids->empty() && !quorums.empty()) break;
    const std::vector<NodeId> node_ids(ids->begin(), ids->end());
    quorums.push_back({node_ids, get_required_count(node_ids)});
  }
  return quorums;
}

}  // namespace

RecoveryLease::RecoveryLease(const NodeContext& node,
                             ClusterDirectory* directory,
                             std::function<std::vector<NodeId>()> get_node_ids)
    : node_(node),
      directory_(directory),
      get_node_ids_(std::move(get_node_ids)),
      renewal_ended_(node.loop) {
  node_.GetRpc().Serve(kExchangeLeaseState,
                       [this](auto request, MonotonicTime /*deadline*/) {
                         return HandleExchange(std::move(request));
                       });
}

bool RecoveryLease::IsValid(uint64_t verified_count) const {
  const auto next = expiry_times_.upper_bound(verified_count);
  return next != expiry_times_.begin() &&
         node_.loop.GetBootTime() < std::prev(next)->second;
}

Task<> RecoveryLease::RenewIfDue() {
  if (!is_renewing_ && node_.loop.GetBootTime() >= renewal_time_) {
    is_renewing_ = true;
    co_await Renew();
    is_renewing_ = false;
    renewal_ended_.NotifyAll();
  } else if (is_renewing_) {
    co_await renewal_ended_.WaitUntil(MonotonicTime::max());
  }
}

Task<absl::Status> RecoveryLease::CheckRevocable(std::set<NodeId> ignored_ids) {
  const auto missing_ids =
      co_await AskVoters(GetBlockingSize, std::move(ignored_ids));
  if (!missing_ids) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(absl::StrFormat(
      "the voters %s are unreachable or were replaced, and the others are too "
      "few to fence the former replicas. If those still run, they would "
      "acknowledge writes that are lost. Reconnect the voters, or make sure "
      "that their unreachable or earlier processes have stopped and pass "
      "--nodes-are-stopped (`nodes_are_stopped` in the API)",
      absl::StrJoin(*missing_ids, ", ")));
}

Task<absl::Status> RecoveryLease::RevokeLeases(std::set<NodeId> ignored_ids,
                                               bool are_nodes_stopped) {
  // No node may have learned the new count before this call.
  SIVF_CO_RETURN_IF_ERROR(co_await StoreCount(0));
  SIVF_CO_RETURN_IF_ERROR(co_await StoreCount(GetRecoveryCount() + 1));
  // Later voters learn the count from the store.
  if (directory_ != nullptr) {
    SIVF_CO_RETURN_IF_ERROR(co_await directory_->RefreshView(
        node_.loop.GetTime() + kMaxStoreTimeout));
  }
  const absl::Status status = co_await CheckRevocable(std::move(ignored_ids));
  if (!are_nodes_stopped) SIVF_CO_RETURN_IF_ERROR(status);
  co_await SleepFor(node_.loop, kRevocationDelay);
  co_return absl::OkStatus();
}

bool RecoveryLease::MergeView() {
  proto::LogLeaseState state;
  proto::VoterSet& voters = *state.mutable_voters();
  std::vector<NodeId> initial_ids;
  if (directory_ == nullptr) {
    initial_ids = get_node_ids_();
  } else {
    if (directory_->GetView() == nullptr) return false;
    const Catalog& catalog = directory_->GetCatalog();
    const KeyValue* entry = catalog.FindStoredKey(GetCountKey());
    view_count_ = entry == nullptr ? 0 : ParseCount(*entry);
    state.set_recovery_count(view_count_);
    voters = catalog.GetVoters();
    if (voters.version() == 0) {
      initial_ids = catalog.ListMajorityQuorums().front().node_ids;
    }
  }
  voters.mutable_node_ids()->Add(initial_ids.begin(), initial_ids.end());
  if (voters.version() == state_.voters().version()) {
    *state_.mutable_voters() = voters;
  }
  MergeState(state);
  return true;
}

void RecoveryLease::MergeState(const proto::LogLeaseState& state) {
  state_.set_recovery_count(
      std::max(GetRecoveryCount(), state.recovery_count()));
  if (state.voters().version() > state_.voters().version()) {
    *state_.mutable_voters() = state.voters();
  }
}

Task<absl::StatusOr<proto::LogLeaseState>> RecoveryLease::HandleExchange(
    proto::LogLeaseState request) {
  if (!MergeView()) {
    co_return absl::UnavailableError(
        absl::StrFormat("%s has not read the catalog", node_.node_id));
  }
  MergeState(request);
  co_return state_;
}

Task<> RecoveryLease::Renew() {
  Duration send_time = node_.loop.GetBootTime();
  const bool has_majority =
      !(co_await AskVoters(GetMajoritySize, {})).has_value();
  if (has_majority) ExtendLease(send_time);
  // The second condition restores a count that the store has lost.
  if (!has_majority || view_count_ < GetRecoveryCount()) {
    send_time = node_.loop.GetBootTime();
    if ((co_await StoreCount(GetRecoveryCount())).ok()) {
      ExtendLease(send_time);
      // After a loss of the store, the catalog's voters may have a lower
      // version.
      state_.clear_voters();
    }
  }
  renewal_time_ =
      std::max(renewal_time_, node_.loop.GetBootTime() + kRenewalRetryDelay);
}

void RecoveryLease::ExtendLease(Duration send_time) {
  std::erase_if(expiry_times_,
                [&](const auto& expiry) { return expiry.second < send_time; });
  expiry_times_[GetRecoveryCount()] = send_time + kDuration;
  renewal_time_ = send_time + kRenewalInterval;
}

Task<std::optional<std::vector<NodeId>>> RecoveryLease::AskVoters(
    size_t (*get_required_count)(const std::vector<NodeId>&),
    std::set<NodeId> ignored_ids) {
  struct Round {
    Notifier call_ended;
    std::set<NodeId> asked_ids;
    std::set<NodeId> confirming_ids;
    size_t pending_count = 0;
  };
  const auto round = std::make_shared<Round>(
      Round{Notifier(node_.loop), std::move(ignored_ids)});
  while (true) {
    // A response may name later voters.
    MergeView();
    const std::vector<CatalogQuorum> quorums =
        ListQuorums(state_.voters(), get_required_count);
    const CatalogQuorum* unsatisfied =
        FindUnsatisfiedQuorum(quorums, round->confirming_ids);
    if (unsatisfied == nullptr) co_return std::nullopt;
    for (const CatalogQuorum& quorum : quorums) {
      for (const NodeId& node_id : quorum.node_ids) {
        if (!round->asked_ids.insert(node_id).second) continue;
        ++round->pending_count;
        Spawn(node_.loop,
              node_.GetRpc().Call(node_id, kExchangeLeaseState, state_,
                                  node_.loop.GetTime() + kCallTimeout),
              [this, round, node_id](const auto& response) {
                if (response.ok()) {
                  MergeState(*response);
                  round->confirming_ids.insert(node_id);
                }
                --round->pending_count;
                round->call_ended.NotifyAll();
              });
      }
    }
    if (round->pending_count == 0) {
      co_return ListMissingNodeIds(*unsatisfied, round->confirming_ids);
    }
    co_await round->call_ended.WaitUntil(MonotonicTime::max());
  }
}

Task<absl::Status> RecoveryLease::StoreCount(uint64_t min_count) {
  const auto read_count = [&](MonotonicTime deadline) {
    return node_.store.ReadKey(GetCountKey(), deadline, ReadMode::kTransaction);
  };
  proto::LogLeaseState stored;
  while (true) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const std::optional<KeyValue> entry,
        co_await CallStore(node_.loop, store_timeout_, read_count));
    stored.set_recovery_count(entry ? ParseCount(*entry) : 0);
    if (stored.recovery_count() >= min_count) break;
    stored.set_recovery_count(min_count);
    const auto write_count = [&](MonotonicTime deadline) {
      return node_.store.CompareAndSwap(
          GetCountKey(), entry ? entry->revision : 0,
          SerializeMessage(stored).value(), /*lease_id=*/0, deadline);
    };
    const absl::Status status =
        (co_await CallStore(node_.loop, store_timeout_, write_count)).status();
    if (status.ok()) break;
    if (!absl::IsAborted(status)) co_return status;
  }
  MergeState(stored);
  co_return absl::OkStatus();
}

}  // namespace sivf::replication
