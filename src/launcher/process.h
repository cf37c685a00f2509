// Starting, observing and killing other processes.

#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/file_system.h"
#include "base/status.h"

namespace sivf {

struct ProcessIdentity {
  pid_t pid = 0;
  // The boot ID and the start time, which differ once `pid` is recycled.
  std::string start_time;
};

enum class ProcessState : uint8_t {
  kRunning,  // Includes a paused process.
  kExiting,  // Will not run again, but may still hold its ports and locks.
  kExited,   // Includes a zombie.
};

// Starts the program `arguments[0]` in a new session. It appends its output to
// `log_file`, and inherits no file descriptor, signal disposition, proxy
// variable or ETCD_ variable.
//
// The program is executed only after `record_process` has succeeded. If that
// fails, or the caller is killed before it returns, the new process exits.
absl::StatusOr<ProcessIdentity> StartDetachedProcess(
    std::vector<std::string> arguments, const Path& log_file,
    absl::FunctionRef<absl::Status(const ProcessIdentity&)> record_process);

ProcessState GetProcessState(const ProcessIdentity& process);

// Whether process `pid` has an open file whose path is now below `directory`.
bool HasOpenFileBelow(pid_t pid, const Path& directory);

// Sends SIGKILL, which also ends a paused process, unless it has exited.
absl::Status KillProcess(const ProcessIdentity& process);

// A process that shares its parent's standard streams, and is killed when the
// thread that started it exits.
class ChildProcess {
 public:
  // Starts the program `arguments[0]` without proxy or ETCD_ variables.
  static absl::StatusOr<ChildProcess> Start(std::vector<std::string> arguments);

  bool HasExited() const;

  // Sends SIGKILL. Requires that WaitForExit has not been called.
  void Kill() const;

  // Returns whether SIGKILL or SIGTERM ended the process. Call it once.
  bool WaitForExit() const;

 private:
  explicit ChildProcess(pid_t pid) : pid_(pid) {}

  pid_t pid_;
};

}  // namespace sivf
