#include "worker/worker.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "base/logging.h"
#include "metadata/task_methods.h"
#include "metadata/worker_methods.h"
#include "worker/files/disk_monitor.h"
#include "worker/files/garbage_collector.h"
#include "worker/files/memory_locker.h"
#include "worker/files/reconciler.h"
#include "worker/files/record_repair.h"
#include "worker/files/scrubber.h"
#include "worker/peer_methods.h"
#include "worker/read/row_access.h"
#include "worker/read/segment_reader.h"
#include "worker/tasks/partition_tasks.h"
#include "worker/tasks/snapshot_rows.h"
#include "worker/tasks/tasks.h"
#include "worker/tasks/training_tasks.h"

namespace sivf {
namespace {

// Bounds the running and waiting requests other than ReadSegments. Each is
// charged its size and kMinBulkRequestBytes.
constexpr uint64_t kMaxBulkRequestBytes = uint64_t{1} << 30;
constexpr uint64_t kMinBulkRequestBytes = uint64_t{256} << 10;

// Each sample or table of overriding IDs takes up to about 200 MB. These tasks
// are short, so they do not wait behind builds.
constexpr size_t kMaxConcurrentShortTasks = 4;

// Each holds up to two copies of a backup's part: 192 MiB in all.
constexpr size_t kMaxConcurrentSnapshotReads = 16;

constexpr Duration kDirectoryRemovalRetryDelay = 5s;

const proto::TaskScope& GetScope(const auto& request) {
  return request.scope();
}

proto::TaskScope GetScope(const proto::StageImportPartRequest& request) {
  proto::TaskScope scope;
  scope.set_collection_id(request.collection_id());
  scope.set_owner_id(request.job_id());
  scope.set_is_growth(true);
  return scope;
}

class WorkerImpl final : public Worker {
 public:
  WorkerImpl(const NodeContext& node, ClusterDirectory& directory,
             CollectionRegistry& registry, const WorkerOptions& options)
      : node_(node),
        directory_(directory),
        registry_(registry),
        options_(options),
        peer_rpc_(node.loop, registry.GetLogService().EnableRelaying(
                                 {kReadFile, kReadTrainingVectors, kReadRows,
                                  kReadRunIds, kDropRunRows})),
        // The other disk threads stay free for the log's syncs.
        disk_slots_(node.loop, std::max<size_t>(
                                   1, node.disk_executor.GetConcurrency() / 2)),
        build_slots_(node.loop, options.max_concurrent_builds),
        short_task_slots_(node.loop, kMaxConcurrentShortTasks),
        snapshot_read_slots_(node.loop, kMaxConcurrentSnapshotReads),
        bulk_request_bytes_(node.loop, kMaxBulkRequestBytes),
        locked_bytes_(node.loop, options.max_locked_bytes),
        segment_reader_(node_, options),
        disk_monitor_(node_, directory, [&registry] {
          registry.GetLogService().ProbeStorage();
        }) {
    registry.AddListener(
        {.on_open = [this](const auto& opened) { OpenCollection(opened); },
         .on_drop =
             [this](CollectionId id) { Spawn(node_.loop, RemoveFiles(id)); }});
    const Rpc rpc = node.GetRpc();
    rpc.Serve(kReadSegments, [this](auto request, MonotonicTime deadline) {
      return ReadSegments(std::move(request), deadline);
    });
    rpc.Serve(kRenewSnapshotLeases,
              [this](auto request, MonotonicTime deadline) {
                return RenewSnapshotLeases(std::move(request), deadline);
              });
    rpc.Serve(kReadFile, [this](auto request, MonotonicTime deadline) {
      return ReadFile(std::move(request), deadline);
    });
    rpc.Serve(kPing, [this](auto, MonotonicTime) { return AnswerPing(); });
    rpc.Serve(kCountUnpublishedFiles,
              [this](auto request, MonotonicTime deadline) {
                return CountFilesForDrain(std::move(request), deadline);
              });
    ServeTask(kReadRows, ServeRows);
    ServeTask(kStageImportPart, StageImportPart);
    ServeTask(kInstallFiles, InstallFiles);
    ServeTask(kListRuns, ListRuns);
    ServeTask(kReadRunIds, ReadRunIds);
    ServeTask(kDropRunRows, DropRunRows);
    ServeTask(kJoinRunIds, JoinRunIds, &short_task_slots_);
    ServeTask(kFindSegmentsWithIds, FindSegmentsWithIds, &short_task_slots_);
    ServeTask(kPartitionRows, PartitionRows, &build_slots_);
    ServeTask(kFindIntactFiles, FindIntactFiles);
    ServeTask(kTakeShardLoads, TakeShardLoads);
    ServeTask(kSampleRows, SampleRows, &short_task_slots_);
    ServeTask(kBuildBitmaps, BuildBitmaps, &short_task_slots_);
    ServeTask(kBuildRecordFiles, BuildRecordFiles, &short_task_slots_);
    ServeTask(kAssignTailRows, AssignTailRows, &short_task_slots_);
    ServeTask(kCountListRows, CountListRows, &short_task_slots_);
    ServeTask(kReadTrainingVectors, ReadTrainingVectors);
    ServeTask(kRunTrainingStage, RunTrainingStage);
    ServeTask(kBuildModel, BuildModel, &build_slots_);
    ServeTask(kBuildSegments, BuildSegments, &build_slots_);
  }

  absl::Status CheckReadiness(CollectionId collection_id) const override {
    SIVF_RETURN_IF_ERROR(disk_monitor_.CheckReadiness());
    const auto entry = collections_.find(collection_id);
    if (entry == collections_.end()) {
      return absl::UnavailableError(
          absl::StrFormat("collection %d is not open", collection_id));
    }
    SIVF_RETURN_IF_ERROR(entry->second.reconciler->CheckReadiness());
    return CheckImportFiles(*entry->second.context, ImportFileKind::kRecord);
  }

  absl::Status CheckImportParts(CollectionId collection_id) const override {
    const auto entry = collections_.find(collection_id);
    if (entry == collections_.end()) return CheckReadiness(collection_id);
    return CheckImportFiles(*entry->second.context, ImportFileKind::kPart);
  }

  Task<absl::StatusOr<std::shared_ptr<const RoutingModel>>> GetModel(
      CollectionId collection_id, Fingerprint fingerprint,
      MonotonicTime deadline) override {
    SIVF_CO_ASSIGN_OR_RETURN(const OpenedCollection opened,
                             co_await Resolve(collection_id, deadline));
    co_return co_await opened.reconciler->GetModel(std::move(fingerprint),
                                                   deadline);
  }

  Task<absl::StatusOr<RowBatch>> ReadSnapshotRows(
      Snapshot snapshot, uint64_t begin, uint64_t end,
      MonotonicTime deadline) override {
    const auto slot = snapshot_read_slots_.TryAcquire();
    if (!slot.has_value()) {
      co_return absl::ResourceExhaustedError(
          absl::StrFormat("node %s is reading %d parts of backups, the maximum",
                          node_.node_id, kMaxConcurrentSnapshotReads));
    }
    SIVF_CO_ASSIGN_OR_RETURN(
        const OpenedCollection opened,
        co_await Resolve(snapshot.collection_id, deadline));
    TaskContext task{
        *opened.context, {}, deadline, snapshot.manifest->settings()};
    task.scope.set_collection_id(snapshot.collection_id);
    task.scope.set_is_read_only(true);
    co_return co_await ReadRowsAtPositions(task, snapshot, {begin, end});
  }

 private:
  struct OpenedCollection {
    std::shared_ptr<CollectionContext> context;
    std::shared_ptr<Reconciler> reconciler;
    std::shared_ptr<RowCounter> row_counter;
    std::shared_ptr<HistoryGuard> history_guard;
  };

  template <typename Request, typename Response>
  using TaskHandler = Task<absl::StatusOr<Response>> (*)(const TaskContext&,
                                                         const Request&);

  void OpenCollection(const std::shared_ptr<Collection>& collection) {
    const auto context = std::make_shared<CollectionContext>(
        node_, peer_rpc_, directory_, disk_slots_,
        disk_monitor_.GetCallTracker(), collection);
    context->max_training_sample_bytes = options_.max_training_sample_bytes;
    const auto reconciler = std::make_shared<Reconciler>(context);
    const auto guard = std::make_shared<HistoryGuard>(*context);
    collections_[collection->GetId()] = {context, reconciler,
                                         std::make_shared<RowCounter>(), guard};
    reconciler->Start();
    Spawn(node_.loop, RunGarbageCollector(context, guard));
    Spawn(node_.loop, RunScrubber(context, options_));
    // Verifying the parts takes long, and must not delay the records.
    for (const auto kind : {ImportFileKind::kRecord, ImportFileKind::kPart}) {
      Spawn(node_.loop,
            RunImportFileRepair(context, kind, options_.scrub_period));
    }
    if (options_.max_locked_bytes > 0) {
      Spawn(node_.loop, RunMemoryLocker(context, locked_bytes_));
    }
  }

  Task<> RemoveFiles(CollectionId collection_id) {
    const auto opened = collections_.extract(collection_id);
    FileStore unopened_store(node_, disk_slots_, collection_id);
    FileStore& store = opened ? opened.mapped().context->store : unopened_store;
    co_await registry_.WaitUntilFilesAreReleased(collection_id);
    while (true) {
      const absl::Status status = co_await store.RemoveDirectory();
      if (status.ok()) co_return;
      LogWarning("removing the files of dropped collection %d: %s",
                 collection_id, GetMessage(status));
      co_await SleepFor(node_.loop, kDirectoryRemovalRetryDelay);
    }
  }

  Task<absl::StatusOr<OpenedCollection>> Resolve(CollectionId collection_id,
                                                 MonotonicTime deadline) {
    auto entry = collections_.find(collection_id);
    if (entry == collections_.end()) {
      SIVF_CO_RETURN_IF_ERROR(
          (co_await registry_.ResolveId(collection_id, deadline)).status());
      entry = collections_.find(collection_id);
    }
    if (entry != collections_.end()) co_return entry->second;
    co_return absl::NotFoundError(
        absl::StrFormat("collection %d was dropped", collection_id));
  }

  absl::StatusOr<Semaphore::Permit> AdmitBulkRequest(
      const google::protobuf::MessageLite& request) {
    auto permit = bulk_request_bytes_.TryAcquire(request.ByteSizeLong() +
                                                 kMinBulkRequestBytes);
    if (permit) return *std::move(permit);
    return absl::ResourceExhaustedError(absl::StrFormat(
        "node %s is overloaded: its maintenance requests exceed %d bytes",
        node_.node_id, kMaxBulkRequestBytes));
  }

  Task<absl::StatusOr<proto::Ping>> AnswerPing() const {
    proto::Ping response;
    response.set_is_disk_stalled(disk_monitor_.IsStalled());
    for (const auto& [collection_id, opened] : collections_) {
      const Collection& collection = *opened.context->collection;
      const LogIndex applied_index = collection.GetLatestSnapshot().index;
      if (applied_index < opened.context->required_index ||
          (!collection.HasFencedEarlierProcess() &&
           collection.GetLog().GetStatus().has_load_failed)) {
        proto::Ping::LaggingLog& log = *response.add_lagging_logs();
        log.set_collection_id(collection_id);
        log.set_applied_index(applied_index);
      }
    }
    co_return response;
  }

  Task<absl::StatusOr<proto::ReadSegmentsResponse>> ReadSegments(
      proto::ReadSegmentsRequest request, MonotonicTime deadline) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const OpenedCollection opened,
        co_await Resolve(request.collection_id(), deadline));
    const UnreadablePageCheck page_check(node_.file_system);
    auto response = co_await segment_reader_.ReadSegments(
        *opened.context, *opened.row_counter, request, deadline);
    SIVF_CO_RETURN_IF_ERROR(page_check.CheckPages());
    co_return response;
  }

  Task<absl::StatusOr<proto::RenewSnapshotLeasesResponse>> RenewSnapshotLeases(
      proto::RenewSnapshotLeasesRequest request, MonotonicTime deadline) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const OpenedCollection opened,
        co_await Resolve(request.collection_id(), deadline));
    for (const LogIndex index : request.snapshot_indexes()) {
      opened.context->collection->RenewSnapshotLease(index);
    }
    co_return proto::RenewSnapshotLeasesResponse();
  }

  Task<absl::StatusOr<proto::ReadFileResponse>> ReadFile(
      proto::ReadFileRequest request, MonotonicTime deadline) {
    SIVF_CO_ASSIGN_OR_RETURN(const auto permit, AdmitBulkRequest(request));
    SIVF_CO_ASSIGN_OR_RETURN(
        const OpenedCollection opened,
        co_await Resolve(request.collection_id(), deadline));
    co_return co_await opened.context->transfer.ReadChunk(request);
  }

  Task<absl::StatusOr<proto::CountUnpublishedFilesResponse>> CountFilesForDrain(
      proto::CountUnpublishedFilesRequest request, MonotonicTime deadline) {
    SIVF_CO_RETURN_IF_ERROR(co_await directory_.RefreshView(deadline));
    co_return co_await RunTask(CountUnpublishedFiles, /*slots=*/nullptr,
                               std::move(request), deadline);
  }

  // Unless `slots` is null, each call of `handler` holds one of its units.
  template <typename Request, typename Response>
  void ServeTask(Method<Request, Response> method,
                 TaskHandler<Request, Response> handler,
                 Semaphore* slots = nullptr) {
    node_.GetRpc().Serve(method, [this, handler, slots](
                                     Request request, MonotonicTime deadline) {
      return RunTask(handler, slots, std::move(request), deadline);
    });
  }

  template <typename Request, typename Response>
  Task<absl::StatusOr<Response>> RunTask(TaskHandler<Request, Response> handler,
                                         Semaphore* slots, Request request,
                                         MonotonicTime deadline) {
    SIVF_CO_ASSIGN_OR_RETURN(const auto permit, AdmitBulkRequest(request));
    const proto::TaskScope scope = GetScope(request);
    SIVF_CO_ASSIGN_OR_RETURN(const OpenedCollection opened,
                             co_await Resolve(scope.collection_id(), deadline));
    CollectionContext& context = *opened.context;
    context.required_index =
        std::max(context.required_index, scope.min_index());
    SIVF_CO_RETURN_IF_ERROR(
        co_await context.collection->GetLog().WaitUntilApplied(
            std::max(scope.min_index(), scope.owner_id()), deadline));
    context.transfer.SetAbsentPeers(
        {scope.absent_node_ids().begin(), scope.absent_node_ids().end()});
    const TaskContext task{context, scope, deadline,
                           context.GetLatestManifest()->settings()};
    std::optional<Semaphore::Permit> slot;
    if (slots != nullptr) slot.emplace(co_await slots->Acquire());
    SIVF_CO_RETURN_IF_ERROR(task.CheckCancellation());
    const UnreadablePageCheck page_check(node_.file_system);
    absl::StatusOr<Response> response = co_await handler(task, request);
    SIVF_CO_RETURN_IF_ERROR(page_check.CheckPages());
    // A task that only reads must not wait for a write.
    if (scope.owner_id() <= context.store.GetMaxWrittenOwnerId()) {
      co_await opened.history_guard->RecordOwner(scope.owner_id());
    }
    // Once the owner has ended, garbage collection may have removed the task's
    // inputs and outputs.
    SIVF_CO_RETURN_IF_ERROR(task.CheckCancellation());
    co_return response;
  }

  const NodeContext node_;
  ClusterDirectory& directory_;
  CollectionRegistry& registry_;
  const WorkerOptions options_;
  const Rpc peer_rpc_;
  Semaphore disk_slots_;
  Semaphore build_slots_;
  Semaphore short_task_slots_;
  Semaphore snapshot_read_slots_;
  Semaphore bulk_request_bytes_;
  Semaphore locked_bytes_;
  SegmentReader segment_reader_;
  DiskMonitor disk_monitor_;
  std::map<CollectionId, OpenedCollection> collections_;
};

}  // namespace

std::unique_ptr<Worker> Worker::Start(const NodeContext& context,
                                      ClusterDirectory& directory,
                                      CollectionRegistry& registry,
                                      WorkerOptions options) {
  return std::make_unique<WorkerImpl>(context, directory, registry, options);
}

}  // namespace sivf
