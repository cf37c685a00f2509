#pragma once

#include <functional>
#include <vector>

#include "cluster/cluster_directory.h"
#include "cluster/store_mirror.h"

namespace sivf {

// The collections and node intents of a cluster. Use it on the event loop.
class Catalog {
 public:
  // Starts `mirror`, and calls `publish_view` after each change of the view.
  Catalog(const NodeContext& context, StoreMirror& mirror,
          std::function<void(ClusterView)> publish_view);

  // Has the contract of ClusterDirectory::RefreshView.
  Task<absl::Status> Refresh(MonotonicTime deadline);

  // Adds `entry` to the catalog under a new collection_id, unless a collection
  // has its name. Yields the entry that then has the name. The view includes
  // it.
  Task<absl::StatusOr<proto::CatalogEntry>> CreateCollection(
      proto::CatalogEntry entry, MonotonicTime deadline);

  // Stores the state of a member. The view includes it. Idempotent.
  Task<absl::Status> SetIntent(proto::NodeIntent intent,
                               MonotonicTime deadline);

  // Replaces the entry by a tombstone, which frees its name. Idempotent.
  Task<absl::Status> MarkCollectionDropped(CollectionId collection_id,
                                           MonotonicTime deadline);

 private:
  void UpdateView();
  Task<> RestoreLostEntries();

  EventLoop& loop_;
  StoreMirror& mirror_;
  const std::function<void(ClusterView)> publish_view_;
  ClusterView view_;
  // The entries of `view_` that the store lacks, or has without the tombstone.
  std::vector<CollectionId> lost_collection_ids_;
  Notifier view_changed_;
};

}  // namespace sivf
