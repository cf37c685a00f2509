#include "metadata/collection_registry.h"

#include <utility>

#include "base/async.h"
#include "base/logging.h"
#include "cluster/record_file.h"
#include "metadata/failed_copy_tracker.h"
#include "quarantine/data_layout.h"
#include "quarantine/quarantine_monitor.h"

namespace sivf {
namespace {

// How long the node that began a drop has to finish it.
constexpr Duration kDropTimeout = 5s;

// How long a log outlasts its catalog entry, so that the nodes that lag
// slightly still apply the drop.
constexpr Duration kDropPropagationTimeout = 1s;
constexpr Duration kSetAsideRetryDelay = 1s;

// Further requests for unknown names share reads of the whole catalog.
constexpr size_t kMaxNameReadCount = 4;
constexpr Duration kLivenessProofInterval = 2s;

LogOptions AddDirectory(LogOptions options, ClusterDirectory& directory) {
  options.directory = &directory;
  return options;
}

std::vector<NodeId> GetLiveNodeIds(const ClusterDirectory& directory) {
  std::vector<NodeId> node_ids;
  if (const auto view = directory.GetView()) {
    for (const auto& [node_id, member] : view->members) {
      if (member.is_live) node_ids.push_back(node_id);
    }
  }
  return node_ids;
}

absl::Status ConvertReadError(const absl::Status& status) {
  if (status.ok()) return status;
  return absl::UnavailableError(absl::StrFormat(
      "cannot read the catalog from etcd: %s", status.message()));
}

}  // namespace

CollectionRegistry::CollectionRegistry(const NodeContext& context,
                                       ClusterDirectory& directory,
                                       const LogOptions& log_options)
    : context_(context),
      loop_(context.loop),
      disk_executor_(context.disk_executor),
      directory_(directory),
      log_service_(LogService::Start(
          context, [&directory] { return GetLiveNodeIds(directory); },
          AddDirectory(log_options, directory))),
      quarantine_(std::make_unique<QuarantineMonitor>(context)),
      failed_copies_(std::make_unique<FailedCopyTracker>(context)) {
  directory_.GetCatalog().SetLivenessCheck(
      [this](CollectionId id, MonotonicTime time) {
        const auto found = collections_.find(id);
        return found != collections_.end() && found->second->WasLiveAt(time) &&
               !found->second->GetLatestSnapshot().manifest->is_dropped();
      });
  Spawn(loop_, RenewLivenessProofs());
  directory_.Subscribe([this] { ApplyCatalog(); });
  Spawn(loop_, FindUnopenedDirectories());
}

CollectionRegistry::~CollectionRegistry() = default;

void CollectionRegistry::AddListener(Listener listener) {
  listeners_.push_back(std::move(listener));
}

Task<absl::StatusOr<std::shared_ptr<Collection>>> CollectionRegistry::ResolveId(
    CollectionId collection_id, MonotonicTime deadline) {
  const auto is_unknown = [&] {
    const std::shared_ptr<const ClusterView> view = directory_.GetView();
    return !collections_.contains(collection_id) &&
           (view == nullptr || !view->dropped_ids.Contains(collection_id));
  };
  if (is_unknown()) {
    SIVF_CO_RETURN_IF_ERROR(co_await RefreshCatalog(deadline));
  }
  if (is_unknown()) {
    SIVF_CO_RETURN_IF_ERROR(
        co_await directory_.GetCatalog().ConfirmCompleteness(deadline));
  }
  const auto found = collections_.find(collection_id);
  if (found == collections_.end()) {
    co_return absl::NotFoundError(
        absl::StrFormat("no collection has the ID %d", collection_id));
  }
  co_return found->second;
}

Task<absl::StatusOr<std::shared_ptr<Collection>>>
CollectionRegistry::ResolveName(std::string name, MonotonicTime deadline) {
  for (bool is_view_fresh = false;; is_view_fresh = true) {
    const std::shared_ptr<Collection> collection = FindByName(name);
    if (collection != nullptr) {
      if (!collection->GetLatestSnapshot().manifest->is_dropped()) {
        co_return collection;
      }
      SIVF_CO_RETURN_IF_ERROR(co_await FinishDrop(collection, deadline));
    } else if (is_view_fresh) {
      co_return absl::NotFoundError(
          absl::StrFormat("collection '%s' does not exist", name));
    }
    Catalog& catalog = directory_.GetCatalog();
    SIVF_CO_RETURN_IF_ERROR(
        ConvertReadError(co_await RefreshName(name, deadline)));
    if (FindByName(name) == nullptr) {
      SIVF_CO_RETURN_IF_ERROR(co_await catalog.ConfirmCompleteness(deadline));
    }
  }
}

Task<absl::Status> CollectionRegistry::RefreshName(const std::string& name,
                                                   MonotonicTime deadline) {
  if (directory_.GetView() == nullptr ||
      name_read_count_ >= kMaxNameReadCount) {
    co_return co_await directory_.RefreshView(deadline);
  }
  ++name_read_count_;
  const absl::Status status =
      co_await directory_.GetCatalog().RefreshName(name, deadline);
  --name_read_count_;
  co_return status;
}

Task<absl::Status> CollectionRegistry::FinishDrop(
    std::shared_ptr<Collection> collection, MonotonicTime deadline) {
  const CollectionId id = collection->GetId();
  while (!collection->IsClosed()) {
    if (finishing_drop_ids_.insert(id).second) {
      const absl::Status status = co_await DropCollection(collection, deadline);
      finishing_drop_ids_.erase(id);
      drop_finished_.NotifyAll();
      co_return status;
    }
    if (!co_await drop_finished_.WaitUntil(deadline)) {
      co_return absl::UnavailableError(absl::StrFormat(
          "collection '%s' is still being dropped", collection->GetName()));
    }
  }
  co_return absl::OkStatus();
}

Task<absl::Status> CollectionRegistry::RefreshCatalog(MonotonicTime deadline) {
  co_return ConvertReadError(co_await directory_.RefreshView(deadline));
}

Task<absl::Status> CollectionRegistry::DropByName(
    std::string name, std::optional<CollectionId> expected_id,
    MonotonicTime deadline, bool is_alias) {
  Catalog& catalog = directory_.GetCatalog();
  // Refuses before the log drops the collection if etcd or the nodes cannot
  // record it.
  SIVF_CO_RETURN_IF_ERROR(co_await RefreshCatalog(deadline));
  // After a loss of etcd's data, the name may belong to a later collection.
  // Dropping the earlier one again would succeed, and spare that.
  if (!expected_id.has_value()) {
    SIVF_CO_RETURN_IF_ERROR(co_await catalog.ConfirmCompleteness(deadline));
  }
  auto collection = co_await ResolveName(name, deadline);
  if (collection.ok() && (*collection)->IsAlias() != is_alias) {
    collection = absl::NotFoundError(absl::StrFormat(
        "'%s' is no %s", name, is_alias ? "alias" : "collection"));
  }
  if (collection.ok() && expected_id.has_value() &&
      *expected_id != (*collection)->GetId()) {
    collection = absl::NotFoundError(absl::StrFormat(
        "session_id belongs to another collection than the one that is named "
        "'%s' now",
        name));
  }
  if (absl::IsNotFound(collection.status())) {
    // To a client that repeats a drop, this status acknowledges it.
    SIVF_CO_RETURN_IF_ERROR(
        co_await catalog.WaitUntilDropsAreDurable(deadline));
  }
  SIVF_CO_RETURN_IF_ERROR(collection.status());
  SIVF_CO_RETURN_IF_ERROR(co_await catalog.WaitForLiveNodes(deadline));
  co_return co_await DropCollection(*std::move(collection), deadline);
}

Task<absl::Status> CollectionRegistry::DropCollection(
    std::shared_ptr<Collection> collection, MonotonicTime deadline) {
  proto::Command command;
  command.mutable_drop_collection();
  const absl::Status status =
      (co_await collection->Propose(command, deadline)).status();
  if (!collection->IsClosed() && !status.ok() && !absl::IsNotFound(status)) {
    co_return status;
  }
  co_return co_await directory_.GetCatalog().MarkCollectionDropped(
      collection->GetId(), deadline);
}

std::optional<MonotonicTime> CollectionRegistry::FindCreationTime(
    CollectionId collection_id) const {
  const auto found = creation_times_.find(collection_id);
  if (found == creation_times_.end()) return std::nullopt;
  return found->second;
}

void CollectionRegistry::ApplyCatalog() {
  const std::shared_ptr<const ClusterView> view = directory_.GetView();
  for (auto next = collections_.begin(); next != collections_.end();) {
    const CollectionId id = (next++)->first;
    if (!view->dropped_ids.Contains(id)) continue;
    const auto open = collections_.extract(id);
    LogInfo("dropping collection '%s'", open.mapped()->GetName());
    creation_times_.erase(id);
    open.mapped()->Close();
    drop_finished_.NotifyAll();
    Spawn(loop_, HandleDrop(id, open.mapped()));
  }
  for (const auto& [id, entry] : view->collections) {
    if (!collections_.contains(id)) OpenCollection(entry);
    collections_.at(id)->SetName(entry.name());
  }
  has_applied_view_ = true;
  std::erase_if(unopened_ids_, [&](CollectionId id) {
    if (!view->dropped_ids.Contains(id)) return collections_.contains(id);
    Spawn(loop_, HandleDrop(id, /*collection=*/nullptr));
    return true;
  });
}

void CollectionRegistry::OpenCollection(const proto::CatalogEntry& entry) {
  const auto collection = collections_[entry.collection_id()] =
      std::make_shared<Collection>(loop_, disk_executor_, *log_service_, entry);
  saved_entries_[entry.collection_id()] = entry;
  if (has_applied_view_)
    creation_times_[entry.collection_id()] = loop_.GetTime();
  Spawn(loop_, ResumeDrop(collection));
  // The fence ends once the log has served a read, or has been dropped.
  Spawn(loop_, collection->FenceEarlierProcess(directory_.IsReplacement()),
        [this, collection] {
          directory_.GetCatalog().MarkLogStarted(collection->GetId());
        });
  for (const Listener& listener : listeners_) {
    if (listener.on_open) listener.on_open(collection);
  }
}

Task<> CollectionRegistry::HandleDrop(CollectionId collection_id,
                                      std::shared_ptr<Collection> collection) {
  retained_ids_.insert(collection_id);
  for (const Listener& listener : listeners_) {
    if (listener.on_drop) listener.on_drop(collection_id);
  }
  const MonotonicTime deadline = loop_.GetTime() + kDropPropagationTimeout;
  const auto has_applied_drop = [&] {
    return collection && collection->GetLatestSnapshot().manifest->is_dropped();
  };
  if (collection && !has_applied_drop()) {
    (co_await collection->GetFreshSnapshot(deadline)).IgnoreError();
  }
  // Only its own log proves to a node that the drop is not a clone's.
  if (!has_applied_drop()) {
    proto::HistoryRecord history;
    *history.mutable_collection() = saved_entries_[collection_id];
    co_await SetMissedDropAside(collection_id, std::move(history));
  }
  saved_entries_.erase(collection_id);
  retained_ids_.erase(collection_id);
  files_released_.NotifyAll();
  // Until the catalog file has the drop, the log is its only record here.
  co_await directory_.GetCatalog().WaitUntilFileIsSaved();
  if (collection == nullptr) {
    log_service_->DeleteLogFiles(collection_id);
    co_return;
  }
  co_await SleepFor(loop_, deadline - loop_.GetTime());
  collection->GetLog().Drop();
}

Task<> CollectionRegistry::SetMissedDropAside(CollectionId collection_id,
                                              proto::HistoryRecord history) {
  const SetAsideRequest request{.collection_id = collection_id,
                                .cause = proto::QuarantineRecord::MISSED_DROP,
                                .default_history = std::move(history)};
  absl::Status previous_status;
  while (true) {
    const absl::Status status = co_await SetFilesAside(context_, request);
    if (status.ok()) co_return;
    const bool is_disk_full = absl::IsResourceExhausted(status);
    if (is_disk_full || status.code() != previous_status.code()) {
      LogWarning(
          "%s the files of dropped collection %d, which cannot be set aside: "
          "%s",
          is_disk_full ? "removing" : "keeping", collection_id,
          GetMessage(status));
    }
    if (is_disk_full) co_return;
    previous_status = status;
    co_await SleepFor(loop_, kSetAsideRetryDelay);
  }
}

Task<> CollectionRegistry::WaitUntilFilesAreReleased(
    CollectionId collection_id) {
  while (retained_ids_.contains(collection_id)) {
    co_await files_released_.WaitUntil(MonotonicTime::max());
  }
}

Task<> CollectionRegistry::FindUnopenedDirectories() {
  proto::CatalogFile saved;
  unopened_ids_ = co_await RunOn(loop_, disk_executor_, [&] {
    ReadRecordFile(context_.file_system, context_.data_directory / "catalog",
                   saved)
        .IgnoreError();
    return ListStoredIds(context_.file_system, context_.data_directory);
  });
  for (const proto::CatalogEntry& entry : saved.collections()) {
    saved_entries_[entry.collection_id()] = entry;
  }
  if (unopened_ids_.empty()) co_return;
  while (directory_.GetView() == nullptr)
    co_await SleepFor(loop_, kStoreRetryDelay);
  ApplyCatalog();
  for (const CollectionId id : unopened_ids_) {
    LogWarning(
        "keeping the files of collection %d, which the catalog lists neither "
        "as present nor as dropped",
        id);
  }
}

std::shared_ptr<Collection> CollectionRegistry::FindByName(
    const std::string& name) const {
  const std::shared_ptr<const ClusterView> view = directory_.GetView();
  const proto::CatalogEntry* entry =
      view == nullptr ? nullptr : view->FindCollection(name);
  if (entry == nullptr) return nullptr;
  const auto found = collections_.find(entry->collection_id());
  return found == collections_.end() ? nullptr : found->second;
}

Task<> CollectionRegistry::RenewLivenessProofs() {
  while (true) {
    co_await SleepFor(loop_, kLivenessProofInterval);
    if (!directory_.IsStoreAvailable()) continue;
    const MonotonicTime start_time =
        directory_.GetCatalog().GetObservationStartTime();
    for (const auto& [id, collection] : collections_) {
      if (!collection->HasFencedEarlierProcess() ||
          collection->WasLiveAt(start_time))
        continue;
      Spawn(loop_,
            collection->GetFreshSnapshot(loop_.GetTime() +
                                         kLivenessProofInterval),
            [owner = collection](const auto& /*snapshot*/) {});
    }
  }
}

Task<> CollectionRegistry::ResumeDrop(std::shared_ptr<Collection> collection) {
  while (!collection->IsClosed()) {
    if (!collection->GetLatestSnapshot().manifest->is_dropped()) {
      co_await collection->WaitForManifestChange(loop_.GetTime() + 1h);
      continue;
    }
    co_await SleepFor(loop_, kDropTimeout);
    if (collection->IsClosed()) break;
    (co_await DropCollection(collection, loop_.GetTime() + kDropTimeout))
        .IgnoreError();
  }
}

}  // namespace sivf
