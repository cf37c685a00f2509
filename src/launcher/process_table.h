#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/file_system.h"
#include "base/status.h"
#include "base/types.h"
#include "sivf/launcher.pb.h"

namespace sivf {

// The address on which all processes of a local cluster listen.
inline constexpr const char* kLoopbackHost = "127.0.0.1";

// The subdirectory with the credentials of a secure local cluster.
inline constexpr const char* kLocalCredentialsDirectoryName = "credentials";

// Node i has the ports from `port` + 10i on. Member i of etcd has the last two
// of those, so that adding nodes moves no port.
inline constexpr uint32_t kPortsPerNode = 10;
enum class PortOffset : uint8_t {
  kHttp = 0,
  kRpc = 1,
  kEtcdClient = 8,
  kEtcdPeer = 9,
};

// Polls `condition` until it holds, or returns false at `deadline`.
bool PollUntil(absl::FunctionRef<bool()> condition, MonotonicTime deadline);

// Whether `process` runs or is paused.
bool IsRunning(const proto::LocalProcess& process);

// Returns an error that names the log file of `process`, which has exited, and
// quotes its last line.
absl::Status MakeExitError(const proto::LocalProcess& process);

// ProcessTable::StartProcess creates a marker in the cluster's `directory` for
// each process of a node. It remains until a `sivf up` has seen `node` ready.
bool HasStartupMarker(const Path& directory, const proto::LocalProcess& node);
void RemoveStartupMarker(const Path& directory,
                         const proto::LocalProcess& node);

// The processes of a local cluster, as recorded in its cluster.json. Excludes
// other ProcessTables of the same directory for its lifetime. Calls block.
class ProcessTable {
 public:
  enum class Kind : uint8_t { kNode, kEtcd };

  // Waits for the lock of the existing `directory` and reads its cluster.json,
  // if there is one.
  static absl::StatusOr<std::unique_ptr<ProcessTable>> Open(
      const Path& directory, MonotonicTime deadline);
  ~ProcessTable();

  // Changes become durable with Save.
  proto::LocalCluster& GetCluster() { return cluster_; }
  absl::Status Save() const;

  // Returns "n0" or "etcd0" for `index` 0.
  static std::string GetName(Kind kind, size_t index);
  Path GetDataDirectory(Kind kind, size_t index) const;
  std::string GetAddress(size_t index, PortOffset offset) const;  // host:port
  std::string GetUrl(size_t index, PortOffset offset) const;

  // Returns an empty record for a process that was never started.
  const proto::LocalProcess& GetProcess(Kind kind, size_t index) const;

  absl::Status CheckPortsAreFree(Kind kind, size_t index) const;

  // Starts and records a process, or fails if one of its ports is in use.
  // Requires that it is not running.
  absl::Status StartProcess(Kind kind, size_t index,
                            std::vector<std::string> arguments,
                            MonotonicTime deadline);

  // Waits until a process that is not running has released its resources.
  absl::Status WaitForExit(Kind kind, size_t index,
                           MonotonicTime deadline) const;

  // Kills the processes of `kind` and waits for them.
  absl::Status KillProcesses(Kind kind, MonotonicTime deadline) const;

 private:
  using Records = google::protobuf::RepeatedPtrField<proto::LocalProcess>;

  ProcessTable(Path directory, int lock_descriptor)
      : directory_(std::move(directory)), lock_descriptor_(lock_descriptor) {}

  absl::Status Load();
  const Records& GetRecords(Kind kind) const {
    return kind == Kind::kNode ? cluster_.nodes() : cluster_.etcd();
  }

  const Path directory_;
  const int lock_descriptor_;
  proto::LocalCluster cluster_;
};

}  // namespace sivf
