// A cluster of background processes on the loopback interface.

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/status.h"
#include "base/types.h"
#include "sivf/launcher.pb.h"

namespace sivf {

inline constexpr uint32_t kMinLocalNodeCount = 3;
inline constexpr uint32_t kDefaultLocalPort = 7400;

// An absent or empty setting keeps the value of the previous start.
struct LocalClusterOptions {
  Path directory;
  Path sivf_executable;
  Path etcd_executable;
  std::optional<uint32_t> node_count;  // May grow, but not shrink.
  std::optional<uint32_t> port;        // May not change.
  std::optional<uint32_t> threads_per_node;
  bool is_secure = false;  // Only the first start can enable it.
  std::vector<std::string> serve_arguments;
  // If set, starts only this node of an existing cluster.
  std::optional<NodeId> only_node_id;
  bool accepts_etcd_data_loss = false;
  Duration timeout = 60s;
};

// Starts the processes that are not running, records them in cluster.json, and
// waits until the started nodes are ready. After an error they keep running,
// and a later call continues to wait for them. Returns the contents of
// cluster.json.
absl::StatusOr<proto::LocalCluster> StartLocalCluster(
    const LocalClusterOptions& options);

// Kills the processes of the cluster in `directory` and waits for them. Returns
// NotFound if no cluster was ever started there.
absl::Status StopLocalCluster(const Path& directory);

}  // namespace sivf
