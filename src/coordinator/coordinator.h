#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <type_traits>
#include <vector>

#include "base/memory_budget.h"
#include "cluster/cluster_directory.h"
#include "coordinator/admin/address_check.h"
#include "coordinator/admin/part_staging.h"
#include "coordinator/admission/large_search_queue.h"
#include "coordinator/admission/tail_budget.h"
#include "coordinator/admission/tail_pass_queue.h"
#include "coordinator/fanout/fanout_driver.h"
#include "coordinator/recall/measurement_steps.h"
#include "coordinator/recall/recall_sampler.h"
#include "coordinator/search/search_batcher.h"
#include "coordinator/selection/selecting_searcher.h"
#include "metadata/collection_registry.h"
#include "metadata/model_source.h"
#include "metadata/snapshot_row_source.h"
#include "probing/calibration.h"
#include "service/service.h"

namespace sivf {

struct CoordinatorOptions {
  // How long a search may wait for others to share its messages.
  Duration max_batch_delay = 24ms;
  // The mean latency above which a node sheds load.
  Duration target_latency = 60ms;
  // See StepDispatcher. It suits a node whose loop serves only its own clients.
  bool runs_steps_inline = false;
  // Scans the nearest lists first, and sends their threshold with the others.
  bool seeds_thresholds = true;
  // Replaces that round by a ThresholdPredictor where it is accurate.
  bool predicts_thresholds = true;
  // Simulations lower it, so that few queries suffice to test repetitions.
  size_t queries_per_repetition = ThresholdPredictor::kQueriesPerRepetition;
  // A tail of at least four such parts is scanned by several nodes.
  uint64_t min_tail_part_bytes = uint64_t{64} << 20;
  // The probed lists, of about 20 bytes each, that this node's searches may
  // hold beyond those that admission counts. Workers route the other queries.
  uint64_t max_extra_list_count = uint64_t{1} << 24;
  // The MemoryBudget of the rows that gets are collecting.
  uint64_t max_get_bytes = uint64_t{256} << 20;
  // That of the upserts in progress, of all collections. With the last one it
  // leaves room for small writes within LogOptions::max_pending_bytes.
  uint64_t max_upsert_bytes = uint64_t{160} << 20;
  // The limit of the TailBudget.
  uint64_t max_tail_bytes = uint64_t{2} << 30;
  // Simulations lower it, so that few rows suffice for many steps.
  Duration recall_step_work = kMeasurementStepWork;
  // A further condition of readiness; see LocalEtcdMonitor.
  std::function<absl::Status()> check_local_etcd = absl::OkStatus;
  // Unless empty, a further condition of CheckRestartSafety.
  std::function<Task<absl::Status>()> check_etcd_members;
};

// Implements the public API on any node. Holds no state that another node
// lacks. The methods are defined by topic, in
// coordinator_{collections,incarnations,aliases,rows,jobs,backups,operations}.cc
// and coordinator_readiness.cc.
class Coordinator final : public Service {
 public:
  // Returns OK if the node has loaded its files of the collection.
  using CheckFiles = std::function<absl::Status(CollectionId)>;

  Coordinator(const NodeContext& context, ClusterDirectory& directory,
              CollectionRegistry& registry, ModelSource& models,
              SnapshotRowSource& snapshot_rows, CheckFiles check_files,
              CheckFiles check_parts, CoordinatorOptions options);

  Result<CollectionDescription> CreateCollection(
      std::string name, proto::CollectionSettings settings) override;
  Result<std::string> OpenCreationSession(std::string name) override;
  Result<CollectionDescription> CreateSessionCollection(
      std::string name, proto::CollectionSettings settings,
      std::string session_id) override;
  Result<CollectionDescription> CreateRestoreTarget(
      std::string name, proto::CollectionSettings settings,
      std::string session_id, std::string restore_token) override;
  Result<CollectionIdentity> GetCollectionId(std::string name) override;
  Result<CollectionDescription> DescribeCollection(std::string name) override;
  Result<CollectionDescription> UpdateCollection(
      std::string name, SettingsUpdate update) override;
  Task<absl::Status> DropCollection(std::string name) override;
  Task<absl::Status> DropSessionCollection(std::string name,
                                           std::string session_id) override;
  Result<std::vector<std::string>> ListCollections() override;
  absl::StatusOr<ClusterDescription> DescribeCluster() override;
  bool HasMemberDirectory(uint64_t directory_id) override;
  absl::Status CheckReadiness() override;
  Task<absl::Status> CheckRestartSafety() override;
  CoordinatorMetrics GetMetrics() override;

  Result<std::string> OpenAliasSession(std::string alias) override;
  Result<AliasDescription> SetAlias(
      AliasDescription alias, std::optional<std::string> session_id) override;
  Result<AliasDescription> GetAlias(std::string alias) override;
  Task<absl::Status> DeleteAlias(
      std::string alias, std::optional<std::string> session_id) override;
  Result<std::vector<AliasDescription>> ListAliases() override;

  Result<std::string> CreateSession(std::string name) override;
  Result<LogIndex> UpsertRows(std::string name, std::vector<RowId> ids,
                              RequestVectors vectors,
                              std::optional<WriteIdentity> identity) override;
  Result<LogIndex> DeleteRows(std::string name, std::vector<RowId> ids,
                              std::optional<WriteIdentity> identity) override;
  Result<LogIndex> EditRows(std::string name, EditRequest edit,
                            std::optional<WriteIdentity> identity) override;
  Result<StoredRows> GetRows(std::string name, std::vector<RowId> ids) override;
  Result<RowCount> CountRows(std::string name,
                             std::optional<FilterExpression> filter) override;
  Result<ScanPage> ScanRows(std::string name, ScanRequest request) override;
  Result<std::vector<SearchResult>> Search(std::string name,
                                           SearchRequest request) override;

  Result<std::string> StartCompaction(std::string name, bool is_full) override;
  Result<std::string> StartTraining(std::string name,
                                    uint32_t list_count) override;
  Result<std::string> StartImport(std::string name) override;
  Result<std::string> StartConditionalImport(
      std::string name, ImportConditions conditions) override;
  Result<std::string> StartSessionJob(std::string name, proto::Job job,
                                      WriteIdentity identity) override;
  Task<absl::Status> AddImportPart(ImportPart part) override;
  Task<absl::Status> CommitImport(std::string job_id,
                                  ImportOptions options) override;
  Result<NodeAssignments> SetNodeState(proto::NodeIntent intent) override;
  Result<std::string> OpenNodeSession(NodeId node_id) override;
  Task<absl::Status> RenewJob(std::string job_id) override;
  Task<absl::Status> CompleteBackup(std::string job_id) override;
  Task<absl::Status> CancelJob(std::string job_id) override;
  Result<JobDescription> DescribeJob(std::string job_id,
                                     Duration max_wait) override;
  Result<std::vector<JobDescription>> ListJobs(std::string name) override;

  Result<BackupDescription> StartBackup(std::string name,
                                        proto::BackupOptions options) override;
  Result<RowBatch> ReadBackupPart(std::string job_id, uint32_t part_index,
                                  bool has_centroids) override;

  Result<std::vector<CollectionRecovery>> RecoverCluster(
      bool are_nodes_stopped) override;
  Result<RecallResult> MeasureRecall(std::string name,
                                     RecallRequest request) override;

  // Runs RunCalibrationTrials on a fresh snapshot. Requires valid queries.
  Result<CalibrationTrials> MeasureCalibrationTrials(
      std::shared_ptr<Collection> collection, CalibrationBatch batch);

 private:
  using CollectionPointer = std::shared_ptr<Collection>;

  // Of every request but a search. It spans a change of the log's leader.
  static constexpr Duration kRequestTimeout = 10s;

  struct JobReference {
    CollectionPointer collection;
    LogIndex job_id = 0;
  };

  MonotonicTime GetRequestDeadline() const {
    return context_.loop.GetTime() + kRequestTimeout;
  }

  enum class CallKind : uint8_t { kRead, kWrite };

  // Yields `call(collection)`, a Task<absl::StatusOr<T>>, for one incarnation
  // of `name`. Since this node's catalog may lag, it resolves `name` again if
  // the call fails on a deleted collection and CheckRebinding permits that.
  // It also repeats a call that was invalid for an outdated schema. Before each
  // call, it sets `alias_use`, unless that is null.
  template <typename Call>
  std::invoke_result_t<Call, const CollectionPointer&> CallWithCollection(
      const std::string& name, MonotonicTime deadline, Call call,
      CallKind kind = CallKind::kRead, proto::AliasUse* alias_use = nullptr) {
    const MonotonicTime start_time = context_.loop.GetTime();
    while (true) {
      SIVF_CO_ASSIGN_OR_RETURN(CollectionPointer collection,
                               co_await registry_.ResolveName(name, deadline));
      const bool is_alias = collection->IsAlias();
      if (alias_use != nullptr) {
        *alias_use = is_alias ? proto::ALIAS_CURRENT : proto::ALIAS_NONE;
      }
      if (is_alias) {
        SIVF_CO_ASSIGN_OR_RETURN(collection,
                                 co_await FollowAlias(name, deadline));
      }
      const int attribute_count = CountAttributes(*collection);
      auto result = co_await call(collection);
      if (result.ok()) co_return result;
      if (co_await IsDeleted(*collection, result.status(), deadline)) {
        // The former collection of an alias may be dropped during a read.
        if (is_alias && kind == CallKind::kRead) continue;
        SIVF_CO_RETURN_IF_ERROR(
            CheckRebinding(*collection, kind, start_time, result.status()));
      } else if (!absl::IsInvalidArgument(result.status()) ||
                 CountAttributes(*collection) == attribute_count) {
        co_return result;
      }
    }
  }

  static int CountAttributes(const Collection& collection) {
    return collection.GetLatestSnapshot()
        .manifest->settings()
        .attributes_size();
  }

  // Yields the collection that has `name`, or that the alias `name` names after
  // every acknowledged change.
  Result<CollectionPointer> FollowAlias(const std::string& name,
                                        MonotonicTime deadline);

  // Returns the ID of the collection that an alias with `settings` names. The
  // collection may be dropped, and the result then be 0.
  CollectionId FindAliasTargetId(
      const proto::CollectionSettings& settings) const;

  // The same, even if this node's catalog lags.
  Result<CollectionId> ResolveAliasTargetId(const Snapshot& alias_snapshot,
                                            MonotonicTime deadline);

  // Yields a fresh snapshot of the alias's log, or NotFound if `alias` is none.
  Result<Snapshot> ReadAlias(const std::string& alias, MonotonicTime deadline);

  // Drops the collection that has `name`, or that the alias `name` names,
  // unless its ID differs from `expected_id`. An alias itself stays.
  Task<absl::Status> DropNamedCollection(
      std::string name, std::optional<CollectionId> expected_id);

  // Yields NotFound only if the collection `id` is dropped, because that status
  // acknowledges a repeated drop. Its session was sent to `name`.
  Task<absl::Status> AnswerUnmatchedDrop(const std::string& name,
                                         CollectionId id,
                                         absl::Status not_found,
                                         MonotonicTime deadline);

  // Returns the collection of a write's session, if the write has reached
  // another `collection` through an alias.
  static std::optional<CollectionId> FindFormerCollectionId(
      const Collection& collection, proto::AliasUse alias_use,
      const std::optional<WriteIdentity>& identity);

  // Answers such a write from the log of its session: yields what
  // ProposeInSession does if the write was applied there, and otherwise
  // AlreadyExists, after which no copy of it can be applied.
  Result<LogIndex> AnswerFormerSession(CollectionId former_id,
                                       proto::Command command,
                                       WriteIdentity identity,
                                       MonotonicTime deadline);

  // Appends the WriteRows of `command`, whose upserted vectors are `vectors`,
  // or which has `edit` unless that is null.
  Result<LogIndex> WriteRows(const std::string& name, proto::Command command,
                             const RequestVectors& vectors,
                             const std::optional<WriteIdentity>& identity,
                             MonotonicTime deadline,
                             const EditRequest* edit = nullptr);

  // Returns OK if a call that failed with `error` on the `deleted` collection
  // has had no effect and may have been sent after the drop. Otherwise the call
  // belongs to that collection, and this returns its final status.
  static absl::Status CheckRebinding(const Collection& deleted, CallKind kind,
                                     MonotonicTime start_time,
                                     const absl::Status& error);

  // Describes a collection that this request has changed. Every error is
  // Unavailable, because a 4xx status promises that nothing was applied.
  Result<CollectionDescription> DescribeChangedCollection(std::string name);

  // Yields whether `collection`, on which a call failed with `error`, is
  // deleted.
  Task<bool> IsDeleted(Collection& collection, const absl::Status& error,
                       MonotonicTime deadline);

  // Appends `command` and yields the public ID of its entry.
  Result<std::string> CreateEntryHandle(
      std::string name, proto::Command command,
      std::optional<WriteIdentity> identity = std::nullopt);

  // Appends the UpdateSettings or SubmitJob of `command` to the collection of
  // `identity`. Yields the entry's index, or for SubmitJob the ID of the job
  // that the first copy has submitted.
  Task<absl::StatusOr<LogIndex>> ProposeInSession(Collection& collection,
                                                  proto::Command command,
                                                  WriteIdentity identity,
                                                  MonotonicTime deadline);

  // Has the contract of Catalog::CreateCollection for `creation_id`.
  Result<CollectionDescription> AddCollection(
      std::string name, proto::CollectionSettings settings,
      std::optional<uint64_t> creation_id, std::string restore_token = "");

  // The steps of AddCollection. The first yields the entry that has `name`, and
  // sets whether the name was free before.
  Result<proto::CatalogEntry> AddCatalogEntry(
      const std::string& name, const proto::CollectionSettings& settings,
      std::optional<uint64_t> creation_id, const std::string& restore_token,
      MonotonicTime deadline, bool& is_new);
  Task<> WaitForNewLog(CollectionId collection_id, MonotonicTime deadline);

  Result<JobReference> ResolveJob(const std::string& job_id,
                                  MonotonicTime deadline);

  Result<BackupDescription> DescribeBackup(const std::string& job_id);
  absl::StatusOr<Snapshot> GetBackupSnapshot(
      const JobReference& reference) const;

  // Postpones the expiry of a backup, unless this node did so recently.
  Task<> RenewBackup(std::string job_id, JobReference job,
                     Duration idle_timeout);

  // Returns what this node waits for before it can serve `collection`, if any.
  absl::Status CheckCollectionReadiness(const Collection& collection) const;

  // Whether `collection` is newer than this process, which is joining its log.
  // All nodes do that at once, so it must not fail their readiness.
  bool IsBeingCreated(const Collection& collection) const;

  // Yields the result of a CheckCluster that concurrent callers share. That
  // bounds the calls to etcd and the nodes, since CheckRestartSafety needs no
  // API key.
  Task<absl::Status> JoinClusterCheck();
  Task<absl::Status> CheckCluster();
  Task<absl::Status> CheckEtcd();

  // Returns OK if this node's logs, segments and import files are usable, as
  // far as it knows. The second first catches up with each log.
  absl::Status CheckLocalCopies();
  Task<absl::Status> ConfirmLocalCopies();
  // Answers the CheckCluster of other nodes with ConfirmLocalCopies.
  void ServeCopyChecks();
  Task<absl::StatusOr<proto::Ping>> AnswerCopyCheck();

  Task<> MonitorDiskSpace();

  const NodeContext& context_;
  ClusterDirectory& directory_;
  CollectionRegistry& registry_;
  SnapshotRowSource& snapshot_rows_;
  const CheckFiles check_files_;
  const CheckFiles check_parts_;  // A condition of CheckRestartSafety.
  const std::function<absl::Status()> check_local_etcd_;
  const std::function<Task<absl::Status>()> check_etcd_members_;
  AddressCheck address_check_{context_, directory_};
  bool has_been_ready_ = false;
  // The collections at the first readiness check with a complete catalog.
  std::optional<std::set<CollectionId>> initial_collection_ids_;
  const MemoryBudget get_budget_;
  const MemoryBudget upsert_budget_;
  TailBudget tail_budget_;
  PartLogger part_logger_{context_.loop};
  TailPassQueue tail_passes_{context_.loop, context_.query_executor};
  // Apart from searches, whose measured speed they would distort.
  LargeSearchQueue filtered_reads_;
  CoordinatorMetrics metrics_;
  FanoutDriver fanout_;
  TailFanout tail_fanout_;
  ThresholdPredictorCache predictors_;
  const SearchContext search_context_;
  SearchBatcher batcher_;
  RecallSampler recall_sampler_;
  SelectingSearcher selecting_searcher_{
      search_context_, batcher_, recall_sampler_, tail_passes_, get_budget_};
  const Duration recall_step_work_;
  bool is_measuring_recall_ = false;
  bool is_checking_cluster_ = false;
  uint64_t cluster_check_count_ = 0;  // The finished calls of CheckCluster.
  absl::Status cluster_status_;       // The result of the last one.
  Notifier cluster_checked_{context_.loop};
  std::set<std::string> renewed_backup_ids_;
  std::optional<uint64_t> available_disk_bytes_;
};

}  // namespace sivf
