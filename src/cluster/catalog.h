#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/catalog_copy.h"
#include "cluster/catalog_review.h"
#include "cluster/cluster_directory.h"
#include "cluster/id_allocator.h"
#include "cluster/store_mirror.h"
#include "cluster/voter_set.h"

namespace sivf {

// The collections and node intents of a cluster. The store orders their
// changes. Each node keeps a copy in its data directory, and writes back what
// the store has lost; see journal/catalog-copies.md. Use it on the event loop.
class Catalog {
 public:
  // kStored is a claim whose registration the store has at present.
  enum class ClaimState : uint8_t { kRefused, kClaimed, kStored };

  // Starts `mirror`, and calls `publish_view` after each change of the view.
  // The first view waits until the store has everything in this node's file.
  //
  // Passes the stored members to `claim_node_id` first. While that returns
  // kRefused, neither the file nor the store changes, since the file of a
  // refused process may come from a clone of the cluster that has dropped
  // collections. The same holds until CatalogReview accepts the file.
  Catalog(const NodeContext& context, StoreMirror& mirror,
          std::function<ClaimState(const ClusterView&)> claim_node_id,
          std::function<void(ClusterView)> publish_view);

  // Returns the generation of this node in the file that the process started
  // with, or 0. Valid from the first call of `claim_node_id`.
  uint64_t GetSavedGeneration() const { return saved_generation_; }

  // The same for the random ID of the data directory, which is never 0.
  uint64_t GetDirectoryId() const { return directory_id_; }

  // Has the contract of CatalogCopy::GetClusterId.
  uint64_t GetClusterId() const { return copy_.GetClusterId(); }

  // Returns the generation of this process's predecessor if only other nodes
  // remember it, or else 0.
  uint64_t GetLostGeneration() const { return lost_generation_; }

  // Returns Unavailable once CatalogReview has refused this node's copy for
  // several seconds.
  absl::Status CheckAdmission() const;

  // Returns false while the view does not follow the store.
  bool HasCurrentView() const { return has_view_; }

  // Returns a time since which the store cannot have lost data.
  MonotonicTime GetObservationStartTime() const {
    return observation_start_time_;
  }

  // `was_live_at` returns whether a collection's log is known to have had no
  // drop at a time. This node then refutes the drop in other nodes' copies.
  void SetLivenessCheck(
      std::function<bool(CollectionId, MonotonicTime)> was_live_at) {
    was_live_at_ = std::move(was_live_at);
  }

  // Sets the absence after which a voter is no longer expected to return.
  void SetRepairDelay(Duration repair_delay) { repair_delay_ = repair_delay; }

  // Has the contract of ClusterDirectory::RefreshView.
  Task<absl::Status> Refresh(MonotonicTime deadline);

  // The same for the creations of `name` only, which costs the read of one key
  // unless that has changed.
  Task<absl::Status> RefreshName(std::string name, MonotonicTime deadline);

  // Yields OK once enough nodes have written their copies back that a
  // collection which the view lacks does not exist, or else Unavailable. Asks
  // them only once per process, per detected loss and per interruption of the
  // lease renewals.
  Task<absl::Status> ConfirmCompleteness(MonotonicTime deadline);

  // Takes the result of each renewal of this node's lease. During a failure or
  // a gap, the store may have gained and lost a collection unobserved.
  void HandleLeaseRenewal(const absl::Status& status);

  // A process that finds no registration of its node in the store is either new
  // or reads an emptied store, and its own file may be old. Returns Unavailable
  // until such a process has confirmed the completeness once.
  absl::Status CheckInitialCompleteness() const {
    return awaits_initial_completeness_ ? completeness_ : absl::OkStatus();
  }

  // Yields Unavailable if too few nodes are live to save a change. The methods
  // below that make one yield Unavailable until GetDurableCopyCount voters have
  // saved it; it may then have applied.
  Task<absl::Status> WaitForLiveNodes(MonotonicTime deadline);

  using CreationPlanner =
      std::function<absl::StatusOr<proto::CatalogEntry>(const ClusterView&)>;

  // Adds `entry` under a new collection_id, unless a collection has its name.
  // Yields the entry that then has the name. The view includes it.
  // Yields Unavailable if the collection that this call may have added is
  // already dropped.
  //
  // Calls with one `creation_id`, a result of PrepareCreation, add at
  // most one collection together. After any collection has had the name since,
  // they yield InvalidArgument instead of adding another.
  //
  // Unless null, `plan` replaces `entry` before each write; no member's state
  // changes between the view that it reads and the write.
  Task<absl::StatusOr<proto::CatalogEntry>> CreateCollection(
      proto::CatalogEntry entry, MonotonicTime deadline,
      std::optional<uint64_t> creation_id = std::nullopt,
      CreationPlanner plan = nullptr);

  // Yields the creation_id of a placeholder under `name`, which lasts until a
  // creation replaces it or the tombstone cleaner ends it. If a collection has
  // the name, yields a positive ID that no placeholder has.
  Task<absl::StatusOr<uint64_t>> PrepareCreation(std::string name,
                                                 MonotonicTime deadline);

  using IntentCheck = std::function<absl::Status(const ClusterView&)>;

  // Stores the state of a member. The view includes it. Idempotent. Yields the
  // error of `check` instead of changing the state; no member's state changes
  // between the view that `check` accepts and the write.
  // Yields Unavailable if the state that this call may have stored is already
  // replaced.
  //
  // With a session_id, the version of `intent` is the one that its session has
  // read. Yields InvalidArgument instead of replacing a later state that
  // another session has stored.
  Task<absl::Status> SetIntent(proto::NodeIntent intent, MonotonicTime deadline,
                               IntentCheck check = nullptr);

  // Yields OK once stopping the draining node `node_id` costs no quorum a vote,
  // or else Unavailable. Needs no controller, which may be down or cut off.
  Task<absl::Status> RemoveDrainingVoter(NodeId node_id,
                                         MonotonicTime deadline);

  const proto::VoterSet& GetVoters() const { return copy_.GetVoters(); }

  // Returns the mirror's entry of `key`, or nullptr.
  const KeyValue* FindStoredKey(const std::string& key) const {
    return mirror_.FindKey(key);
  }

  // Returns the quorums of which any two intersect: a majority of each group of
  // voters, and two members. See FindUnsatisfiedQuorum.
  std::vector<CatalogQuorum> ListMajorityQuorums() const {
    return ListQuorums(GetMajoritySize);
  }
  bool HasLiveMajority() const;

  // Makes live nodes the voters, unless the live ones can confirm the
  // completeness. That abandons the changes that only absent voters have, so it
  // requires an operator's consent. No other method gives up a quorum.
  Task<absl::Status> ReplaceAbsentVoters(MonotonicTime deadline);

  // Returns the version of the member's state in the view.
  uint64_t GetIntentVersion(const NodeId& node_id) const {
    return copy_.GetIntent(node_id).version();
  }

  // Writes a tombstone, which frees the collection's name. Idempotent.
  Task<absl::Status> MarkCollectionDropped(CollectionId collection_id,
                                           MonotonicTime deadline);

  // Yields OK once every drop in the view would survive a loss of the store.
  Task<absl::Status> WaitUntilDropsAreDurable(MonotonicTime deadline);

  // Yields once this node's file has the view, or its disk is too full for it.
  Task<> WaitUntilFileIsSaved();

  // Records a forced recovery, which voids the drops that absent nodes have.
  Task<absl::Status> MarkCollectionRecovered(CollectionId collection_id,
                                             MonotonicTime deadline);

  // Yields OK if this node may start the collection's log as a new one, given
  // that the store has no record of it. The entry is then durable. Yields
  // AlreadyExists if it never may.
  Task<absl::Status> ConfirmLogIsNew(CollectionId collection_id);

  // Records that the collection's log must never be started as a new one.
  void MarkLogStarted(CollectionId collection_id);

 private:
  using NodeIdSet = std::set<NodeId>;
  // Returns how many of `node_ids` form a quorum.
  using CopyCountRule =
      std::function<size_t(const std::vector<NodeId>& node_ids)>;

  static constexpr Method<proto::CatalogSyncRequest, proto::CatalogSyncResponse>
      kSynchronizeCopy{{150}};
  static constexpr Method<proto::Ping, proto::CatalogFile> kGetCopy{{151}};

  // An operator creates it in the data directory to skip one CatalogReview.
  static constexpr std::string_view kTrustFileName = "trust-catalog";

  static constexpr size_t kMinCopyCount = 2;

  // Bounds the delay that a failed node adds.
  static constexpr Duration kSynchronizationTimeout = 1s;

  static absl::Status MakeUnconfirmedError(const std::string& node_ids);

  // Returns the revision of `key` in the mirror, or 0 if it is absent.
  int64_t GetKeyRevision(const std::string& key) const;

  bool HasStoredRegistration(const NodeId& node_id) const {
    return GetKeyRevision(MakeClusterKey(KeyKind::kMember, node_id)) != 0;
  }

  // Returns the placeholder under `name`. Returns one without a creation_id if
  // there is none or that ID is dropped, as after a rollback of the store.
  proto::CatalogEntry FindOpenPlaceholder(const std::string& name) const;
  // Assigns a missing creation_id. Yields whether the store refused the write.
  Task<bool> AttemptPlaceholderWrite(proto::CatalogEntry placeholder,
                                     MonotonicTime deadline);

  Task<> LoadAndSaveFile();

  // Runs `access` on a disk thread, and then records the file's version.
  Task<absl::Status> AccessFile(Path path,
                                std::function<absl::Status()> access);

  // Has the file saved again if another process removes or changes it.
  Task<> WatchFile(Path path);

  void StartReview(bool is_trusted);

  // Applies the verdict of `review`, which is `review_`, and may end it.
  // Returns whether the copy may be merged with `stored`.
  bool ReviewCopy(CatalogReview& review, const StoredCluster& stored);

  // Collects the copies of other nodes until the review ends.
  Task<> PollPeers();

  // Serves another node's CatalogReview.
  Task<absl::StatusOr<proto::CatalogFile>> GetCopy();

  void UpdateView();
  Task<> RepairStore();

  // Serves another node; see CatalogSyncRequest.
  Task<absl::StatusOr<proto::CatalogSyncResponse>> SynchronizeCopy(
      proto::CatalogSyncRequest request, MonotonicTime deadline);
  void HandleSyncResponse(const proto::CatalogSyncResponse& response);

  // Calls SynchronizeCopy on `node_ids`. Yields the nodes that succeeded, once
  // they satisfy `quorums` or all calls have ended. The result includes
  // `succeeded_ids`.
  Task<NodeIdSet> SynchronizeNodes(std::vector<NodeId> node_ids,
                                   proto::CatalogSyncRequest request,
                                   std::vector<CatalogQuorum> quorums,
                                   NodeIdSet succeeded_ids,
                                   MonotonicTime deadline);

  static size_t GetWriteQuorumSize(const std::vector<NodeId>& node_ids) {
    return GetDurableCopyCount(node_ids.size());
  }

  // An operator may have given up any of the voters that a copy lists, except
  // one. So on an emptied store, all must restore their copies.
  size_t GetReadQuorumSize(const std::vector<NodeId>& node_ids) const {
    return is_store_emptied_ ? node_ids.size() : GetMajoritySize(node_ids);
  }

  // Returns a quorum per group of voters. The last quorum has all members that
  // may run, and requires at most `max_member_count` of them.
  std::vector<CatalogQuorum> ListQuorums(
      const CopyCountRule& get_required_count,
      size_t max_member_count = kMinCopyCount) const;
  NodeIdSet ListLiveNodeIds() const;
  absl::Status CheckLiveNodeCount() const;
  bool HasLiveReadQuorum() const;

  // Yields OK once enough nodes have `change` in their files, or Unavailable.
  Task<absl::Status> WaitForCopies(proto::CatalogFile change,
                                   CopyCountRule get_required_count,
                                   MonotonicTime deadline,
                                   size_t max_member_count = kMinCopyCount);

  // On the controller, makes the voters follow the nodes that join and leave,
  // and then assigns the ID of a new cluster.
  Task<> MaintainVoters();
  std::optional<proto::VoterSet> PlanVoterChange(
      const Absences& absences) const;

  // Attempts to write `next`, a result of PlanVoterChange, once that is safe.
  Task<absl::Status> ChangeVoters(proto::VoterSet next, MonotonicTime deadline);

  bool HasStoredClusterId() const {
    return GetKeyRevision(MakeClusterKey(KeyKind::kClusterId, "")) != 0;
  }

  // Returns Unavailable if the store has no cluster ID although a member has.
  absl::Status CheckClusterIdIsRestored() const;
  Task<> AttemptClusterIdAssignment();

  // The view tells whether the write has applied.
  Task<absl::Status> WriteVoters(proto::VoterSet voters,
                                 MonotonicTime deadline);

  void RecordLoss();

  // Sets `is_store_emptied_` if the store lacks the registration of a voter,
  // which only that node writes back. So every process detects that loss, even
  // one that starts after the other keys were restored.
  void DetectEmptiedStore();

  Task<> AttemptConfirmation();

  // Invalidates the last confirmation and any that is in progress.
  void ExpireCompleteness();
  void ExpireCompletenessAfterRenewalGap();

  const NodeContext context_;
  EventLoop& loop_;
  StoreMirror& mirror_;
  const std::function<ClaimState(const ClusterView&)> claim_node_id_;
  const std::function<void(ClusterView)> publish_view_;
  // No counter in the store or in a file would survive their rollback, so each
  // process starts at a random ID, far from 0 and from an overflow. Its two
  // kinds of IDs never coincide, yet form one range once they are dropped.
  const uint64_t first_id_ = (loop_.GenerateRandomBits() >> 2) | (1ULL << 62);
  IdAllocator collection_ids_{first_id_, /*step=*/1};
  IdAllocator creation_ids_{first_id_ - 1, /*step=*/-1};

  std::function<bool(CollectionId, MonotonicTime)> was_live_at_;
  Duration repair_delay_ = Duration::max();

  // From loading, or from a loss, until the store may get the whole copy.
  std::optional<CatalogReview> review_;
  absl::Status admission_;
  MonotonicTime refusal_time_;  // Since which `admission_` is an error.
  bool is_polling_ = false;
  // The dropped collections that this process has never opened.
  DroppedIds revocable_drop_ids_;
  // See CatalogFile for these two.
  uint64_t accepted_incarnation_id_ = 0;
  std::vector<uint64_t> earlier_incarnation_ids_;
  uint64_t saved_generation_ = 0;
  uint64_t lost_generation_ = 0;
  uint64_t directory_id_ = 0;   // 0 until the file is loaded.
  NodeIdSet awaited_node_ids_;  // The members not live since the last loss.

  CatalogCopy copy_;
  ClusterView view_;
  bool has_view_ = false;
  std::deque<CatalogCopy::Repair> repairs_;  // Those not attempted yet.
  bool is_store_current_ = false;  // Whether the last merge needed no repair.
  int64_t merged_revision_ = 0;

  // These count the changes of `copy_`.
  uint64_t change_count_ = 0;
  uint64_t written_change_count_ = 0;

  std::optional<FileVersion> file_version_;  // Absent during a write.
  proto::CatalogFile saved_file_;  // The last that is known to be on the disk.
  absl::Status save_status_;

  uint64_t loss_count_ = 0;    // The merges that found the store to lack data.
  uint64_t expiry_count_ = 0;  // The calls of ExpireCompleteness.
  uint64_t lost_connection_count_ = 0;  // The store's, at the last check.
  MonotonicTime gap_start_time_ = loop_.GetTime();  // Last renewal or expiry.
  const MonotonicTime start_time_ = loop_.GetTime();
  MonotonicTime observation_start_time_ = start_time_;
  MonotonicTime live_majority_time_ = MonotonicTime::min();  // The latest.
  std::optional<uint64_t> confirmed_loss_count_;  // At the last confirmation.
  // Whether the next confirmation needs all voters.
  bool is_store_emptied_ = false;
  bool has_read_store_ = false;
  bool awaits_initial_completeness_ = false;
  bool is_confirming_ = false;
  absl::Status completeness_;
  Notifier changed_;  // For any of the above.
};

}  // namespace sivf
