#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/status.h"
#include "base/task.h"
#include "cluster/dropped_ids.h"
#include "cluster/node_context.h"
#include "sivf/cluster.pb.h"

namespace sivf {

class Catalog;

struct Member {
  proto::NodeRegistration registration;
  // Whether the node's lease is unexpired and its state version is
  // kStateVersion. A hint for placement, never a condition of safety.
  bool is_live = false;
  // Whether its lease is unexpired and its state version is another one.
  bool runs_other_release = false;
  proto::NodeIntent::State state = proto::NodeIntent::ACTIVE;

  bool IsActive() const { return state == proto::NodeIntent::ACTIVE; }
  bool IsRemoved() const { return state == proto::NodeIntent::REMOVED; }

  // Return whether the node may receive segments or log replicas.
  bool AcceptsSegments() const {
    return IsActive() && registration.is_worker();
  }
  bool AcceptsLogs() const {
    return IsActive() && registration.is_log_replica();
  }

  // A node that is down may return, unless it is removed.
  bool MayRun() const { return is_live || !IsRemoved(); }
};

// The cluster's membership and catalog at one revision of the store.
struct ClusterView {
  // Returns the collection called `name`, or nullptr.
  const proto::CatalogEntry* FindCollection(const std::string& name) const;

  bool IsLive(const NodeId& node_id) const;

  // Returns the greatest value of any member's StoreIntervals.
  Duration GetMaxAbandonedLeaseDuration() const;

  std::map<NodeId, Member> members;  // Every node that has ever registered.
  std::map<CollectionId, proto::CatalogEntry> collections;  // Not dropped.
  // Only this permits deleting a collection's data; its absence above does not.
  DroppedIds dropped_ids;
  NodeId controller_node_id;  // Empty during an election.
};

// Registers this node, maintains its lease, takes part in the controller
// election and follows the ClusterView. Passes each member's address to the
// transport. While the store is unavailable, the last view remains. Use it on
// the node's event loop.
//
// There is no view while another process with this node's ID keeps its lease,
// or while CheckReleases fails.
// Calls NodeContext::stop_process if that lasts, or once this one is replaced.
class ClusterDirectory {
 public:
  // Starts the background tasks, which retry until the store responds.
  static std::unique_ptr<ClusterDirectory> Start(
      const NodeContext& context, proto::NodeRegistration registration);

  virtual ~ClusterDirectory() = default;

  // Returns the latest known view, or nullptr before the first one.
  virtual std::shared_ptr<const ClusterView> GetView() const = 0;

  // Yields OK once GetView reflects every change made before this call.
  // Concurrent calls share reads.
  virtual Task<absl::Status> RefreshView(MonotonicTime deadline) = 0;

  // Returns whether this node's previous process may still run at another
  // address. Requires a view.
  virtual bool IsReplacement() const = 0;

  // Returns whether the store has renewed this node's lease recently.
  virtual bool IsStoreAvailable() const = 0;

  // Calls `callback` after each change of the view.
  virtual void Subscribe(std::function<void()> callback) = 0;

  // While `is_candidate` is false, this node releases the controller's role if
  // it has it, and takes part in no election.
  virtual void SetControllerCandidacy(bool is_candidate) = 0;

  // Returns the interface that changes collections and node intents.
  virtual Catalog& GetCatalog() = 0;
};

}  // namespace sivf
