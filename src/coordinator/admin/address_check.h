#pragma once

#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "cluster/cluster_directory.h"
#include "cluster/node_context.h"

namespace sivf {

// Confirms, once per process, that other nodes reach it at its advertised
// address. Their resolvers may still have that of its predecessor. Use it on
// the node's loop, which it must outlive.
class AddressCheck {
 public:
  AddressCheck(const NodeContext& context, ClusterDirectory& directory);

  // Returns Unavailable until the check has ended.
  const absl::Status& GetStatus() const { return status_; }

 private:
  Task<> ConfirmAddress();
  std::vector<NodeId> SelectPeers(const ClusterView& view) const;

  const NodeContext& context_;
  ClusterDirectory& directory_;
  absl::Status status_;
};

}  // namespace sivf
