#include "metadata/collection_registry.h"

#include <utility>

#include "base/async.h"
#include "base/logging.h"

namespace sivf {
namespace {

// How long the node that began a drop has to finish it.
constexpr Duration kDropTimeout = 5s;

std::vector<NodeId> GetLiveNodeIds(const ClusterDirectory& directory) {
  std::vector<NodeId> node_ids;
  if (const auto view = directory.GetView()) {
    for (const auto& [node_id, member] : view->members) {
      if (member.is_live) node_ids.push_back(node_id);
    }
  }
  return node_ids;
}

}  // namespace

CollectionRegistry::CollectionRegistry(const NodeContext& context,
                                       ClusterDirectory& directory,
                                       const LogOptions& log_options)
    : loop_(context.loop),
      disk_executor_(context.disk_executor),
      directory_(directory),
      log_service_(LogService::Start(
          context, [&directory] { return GetLiveNodeIds(directory); },
          log_options)) {
  directory_.Subscribe([this] { ApplyCatalog(); });
}

void CollectionRegistry::AddListener(Listener listener) {
  listeners_.push_back(std::move(listener));
}

Task<absl::StatusOr<std::shared_ptr<Collection>>> CollectionRegistry::ResolveId(
    CollectionId collection_id, MonotonicTime deadline) {
  if (!collections_.contains(collection_id) &&
      !dropped_ids_.contains(collection_id)) {
    SIVF_CO_RETURN_IF_ERROR(co_await RefreshCatalog(deadline));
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
      SIVF_CO_RETURN_IF_ERROR(co_await DropCollection(collection, deadline));
    } else if (is_view_fresh) {
      co_return absl::NotFoundError(
          absl::StrFormat("collection '%s' does not exist", name));
    }
    SIVF_CO_RETURN_IF_ERROR(co_await RefreshCatalog(deadline));
  }
}

Task<absl::Status> CollectionRegistry::RefreshCatalog(MonotonicTime deadline) {
  const absl::Status status = co_await directory_.RefreshView(deadline);
  if (status.ok()) co_return status;
  co_return absl::UnavailableError(absl::StrFormat(
      "cannot read the catalog from etcd: %s", status.message()));
}

Task<absl::Status> CollectionRegistry::DropCollection(
    std::shared_ptr<Collection> collection, MonotonicTime deadline) {
  proto::Command command;
  command.mutable_drop_collection();
  const absl::Status status =
      (co_await collection->Propose(command, deadline)).status();
  if (collection->IsClosed()) co_return absl::OkStatus();
  if (!status.ok() && !absl::IsNotFound(status)) co_return status;
  co_return co_await directory_.GetCatalog().MarkCollectionDropped(
      collection->GetId(), deadline);
}

void CollectionRegistry::ApplyCatalog() {
  const std::shared_ptr<const ClusterView> view = directory_.GetView();
  for (const auto& [id, entry] : view->collections) {
    if (dropped_ids_.contains(id)) continue;
    if (entry.is_dropped()) {
      dropped_ids_.insert(id);
      if (const auto open = collections_.extract(id)) {
        LogInfo("dropping collection '%s'", open.mapped()->GetName());
        open.mapped()->Close();
      } else {
        log_service_->DeleteLogFiles(id);
      }
      for (const Listener& listener : listeners_) {
        if (listener.on_drop) listener.on_drop(id);
      }
    } else if (!collections_.contains(id)) {
      const auto collection = collections_[id] = std::make_shared<Collection>(
          loop_, disk_executor_, *log_service_, entry);
      Spawn(loop_, ResumeDrop(collection));
      Spawn(loop_, collection->FenceEarlierProcess(), [collection] {});
      for (const Listener& listener : listeners_) {
        if (listener.on_open) listener.on_open(collection);
      }
    }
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

Task<> CollectionRegistry::ResumeDrop(std::shared_ptr<Collection> collection) {
  while (!collection->IsClosed()) {
    if (!collection->GetLatestSnapshot().manifest->is_dropped()) {
      co_await collection->WaitForManifestChange(loop_.GetTime() + 1h);
      continue;
    }
    co_await SleepFor(loop_, kDropTimeout);
    (co_await DropCollection(collection, loop_.GetTime() + kDropTimeout))
        .IgnoreError();
  }
}

}  // namespace sivf
