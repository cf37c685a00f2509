#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "cluster/catalog.h"
#include "cluster/cluster_directory.h"
#include "log/replicated_log.h"
#include "metadata/collection.h"

namespace sivf {
namespace proto {
class HistoryRecord;
}  // namespace proto

class FailedCopyTracker;
class QuarantineMonitor;

// Keeps one Collection open for each entry of the catalog. Use it on the loop.
class CollectionRegistry {
 public:
  struct Listener {
    std::function<void(const std::shared_ptr<Collection>&)> on_open;
    // Also called for a collection that was never opened, but has files here.
    std::function<void(CollectionId)> on_drop;
  };

  CollectionRegistry(const NodeContext& context, ClusterDirectory& directory,
                     const LogOptions& log_options = {});
  ~CollectionRegistry();

  // Requires that the loop has not run since construction.
  void AddListener(Listener listener);

  const std::map<CollectionId, std::shared_ptr<Collection>>& GetCollections()
      const {
    return collections_;
  }

  LogService& GetLogService() const { return *log_service_; }
  const QuarantineMonitor& GetQuarantine() const { return *quarantine_; }
  FailedCopyTracker& GetFailedCopies() const { return *failed_copies_; }

  // Yields once the files of a dropped collection may be removed. If this node
  // has missed the drop in the log, they are in the quarantine by then.
  Task<> WaitUntilFilesAreReleased(CollectionId collection_id);

  // Both yield NotFound only after a linearizable read of a catalog that the
  // nodes have confirmed to be complete.
  Task<absl::StatusOr<std::shared_ptr<Collection>>> ResolveId(
      CollectionId collection_id, MonotonicTime deadline);
  Task<absl::StatusOr<std::shared_ptr<Collection>>> ResolveName(
      std::string name, MonotonicTime deadline);

  // Yields OK once every change of the catalog before this call is in effect
  // here, or else Unavailable.
  Task<absl::Status> RefreshCatalog(MonotonicTime deadline);

  // Drops the collection in its log and then in the catalog, so that a node
  // with a stale catalog cannot serve it afterwards. Idempotent.
  Task<absl::Status> DropCollection(std::shared_ptr<Collection> collection,
                                    MonotonicTime deadline);

  // Drops the collection called `name`. Yields NotFound if there is none, or if
  // its ID differs from `expected_id`, once the earlier drops are durable.
  // Likewise unless `is_alias` tells whether `name` is an alias.
  Task<absl::Status> DropByName(std::string name,
                                std::optional<CollectionId> expected_id,
                                MonotonicTime deadline, bool is_alias = false);

  // Returns when this process opened a collection that was absent from its
  // first view, or else nullopt.
  std::optional<MonotonicTime> FindCreationTime(
      CollectionId collection_id) const;

 private:
  void ApplyCatalog();
  void OpenCollection(const proto::CatalogEntry& entry);
  // `collection` is null if it was never opened.
  Task<> HandleDrop(CollectionId collection_id,
                    std::shared_ptr<Collection> collection);
  Task<> SetMissedDropAside(CollectionId collection_id,
                            proto::HistoryRecord history);

  // Reads each log once after each interruption of the store, so that
  // Catalog::SetLivenessCheck also covers idle collections.
  Task<> RenewLivenessProofs();

  // Finds the directories of collections that were dropped while this node was
  // down.
  Task<> FindUnopenedDirectories();

  std::shared_ptr<Collection> FindByName(const std::string& name) const;

  // Has the contract of Catalog::RefreshName. Any number of concurrent calls
  // cause a bounded number of concurrent reads of etcd.
  Task<absl::Status> RefreshName(const std::string& name,
                                 MonotonicTime deadline);

  // DropCollection for requests that find `collection` dropped in its log, one
  // at a time.
  Task<absl::Status> FinishDrop(std::shared_ptr<Collection> collection,
                                MonotonicTime deadline);

  // Completes a DropCollection that another node began and did not finish.
  Task<> ResumeDrop(std::shared_ptr<Collection> collection);

  const NodeContext context_;
  EventLoop& loop_;
  Executor& disk_executor_;
  ClusterDirectory& directory_;
  std::unique_ptr<LogService> log_service_;
  std::unique_ptr<QuarantineMonitor> quarantine_;
  std::unique_ptr<FailedCopyTracker> failed_copies_;
  std::map<CollectionId, std::shared_ptr<Collection>> collections_;
  bool has_applied_view_ = false;
  std::map<CollectionId, MonotonicTime> creation_times_;
  // Have files here, and are neither open nor known to be dropped.
  std::set<CollectionId> unopened_ids_;
  // The entries of those and of the open collections. They stand in for history
  // records, which a data directory of an older release lacks.
  std::map<CollectionId, proto::CatalogEntry> saved_entries_;
  // Are dropped, and their files are not yet released.
  std::set<CollectionId> retained_ids_;
  Notifier files_released_{loop_};
  std::vector<Listener> listeners_;
  size_t name_read_count_ = 0;  // In progress.
  std::set<CollectionId> finishing_drop_ids_;
  Notifier drop_finished_{loop_};
};

}  // namespace sivf
