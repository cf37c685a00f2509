#include "launcher/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <optional>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"

namespace sivf {
namespace {

// The fields of /proc/<pid>/stat that matter here; see proc(5).
struct ProcessAttributes {
  ProcessState state;
  std::string start_time;
};

std::string ReadText(const std::string& path) {
  std::string text;
  std::getline(std::ifstream(path), text, '\0');
  return text;
}

std::optional<ProcessAttributes> ReadProcessAttributes(pid_t pid) {
  // Field numbers in proc(5).
  enum : uint8_t {
    kState = 3,
    kFlags = 9,
    kThreadCount = 20,
    kStartTime = 22,
    kPendingSignals = 31
  };
  constexpr uint64_t kExitingFlags = 0x4 | 0x400;  // PF_EXITING, PF_SIGNALED
  const std::string text = ReadText(absl::StrFormat("/proc/%d/stat", pid));
  // Field 2, the program's name in parentheses, may contain any character.
  const size_t name_end = text.rfind(')');
  if (name_end == std::string::npos) return std::nullopt;
  std::vector<std::string> fields = absl::StrSplit(text.substr(name_end), ' ');
  fields.insert(fields.begin(), 2, "");

  ProcessState state = ProcessState::kRunning;
  if (fields.at(kState) == "Z" || fields.at(kState) == "X") {
    // The main thread becomes a zombie before the other threads have exited.
    state = std::stoi(fields.at(kThreadCount)) > 1 ? ProcessState::kExiting
                                                   : ProcessState::kExited;
  } else if ((std::stoull(fields.at(kFlags)) & kExitingFlags) != 0 ||
             (std::stoull(fields.at(kPendingSignals)) & 1 << (SIGKILL - 1)) !=
                 0) {
    state = ProcessState::kExiting;
  }
  const std::string boot_id = ReadText("/proc/sys/kernel/random/boot_id");
  return ProcessAttributes{
      state, boot_id.substr(0, boot_id.find('\n')) + "/" + fields[kStartTime]};
}

// etcd refuses to start if an ETCD_ variable repeats one of its flags, and
// sends the traffic to its peers and to itself through a proxy if one is set.
std::vector<char*> GetChildEnvironment() {
  std::vector<char*> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    const std::string name =
        absl::AsciiStrToLower(std::string(text.substr(0, text.find('='))));
    if (!text.starts_with("ETCD_") && !name.ends_with("_proxy")) {
      variables.push_back(*variable);
    }
  }
  variables.push_back(nullptr);
  return variables;
}

std::vector<char*> GetArgumentPointers(std::vector<std::string>& arguments) {
  std::vector<char*> pointers;
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace

absl::StatusOr<ProcessIdentity> StartDetachedProcess(
    std::vector<std::string> arguments, const Path& log_file) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroyer = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null",
                                   O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_file.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, DEFFILEMODE);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID |
                                            POSIX_SPAWN_SETSIGMASK |
                                            POSIX_SPAWN_SETSIGDEF);

  const std::vector<char*> pointers = GetArgumentPointers(arguments);
  pid_t pid = 0;
  if (const int error =
          posix_spawn(&pid, pointers[0], &actions, &attributes, pointers.data(),
                      GetChildEnvironment().data());
      error != 0) {
    return MakeFileError("start", arguments[0],
                         {error, std::generic_category()});
  }
  // The entry is missing only if the process has already exited.
  const auto started = ReadProcessAttributes(pid);
  return ProcessIdentity{pid, started ? started->start_time : ""};
}

ProcessState GetProcessState(const ProcessIdentity& process) {
  const auto attributes = ReadProcessAttributes(process.pid);
  return attributes && attributes->start_time == process.start_time
             ? attributes->state
             : ProcessState::kExited;
}

absl::Status KillProcess(const ProcessIdentity& process) {
  if (GetProcessState(process) == ProcessState::kExited ||
      kill(process.pid, SIGKILL) == 0 || errno == ESRCH) {
    return absl::OkStatus();
  }
  return absl::PermissionDeniedError(
      absl::StrFormat("not permitted to kill process %d", process.pid));
}

absl::StatusOr<ChildProcess> ChildProcess::Start(
    std::vector<std::string> arguments) {
  const std::vector<char*> pointers = GetArgumentPointers(arguments);
  const std::vector<char*> environment = GetChildEnvironment();
  const pid_t parent_pid = getpid();
  // posix_spawn cannot set the signal for the parent's death.
  const pid_t pid = access(pointers[0], X_OK) == 0 ? fork() : -1;
  if (pid < 0) {
    return MakeFileError("start", arguments[0],
                         {errno, std::generic_category()});
  }
  if (pid > 0) return ChildProcess(pid);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  closefrom(STDERR_FILENO + 1);
  if (getppid() == parent_pid) {
    execve(pointers[0], pointers.data(), environment.data());
  }
  _exit(EXIT_FAILURE);
}

bool ChildProcess::HasExited() const {
  siginfo_t info{};
  return waitid(P_PID, pid_, &info, WEXITED | WNOHANG | WNOWAIT) != 0 ||
         info.si_pid != 0;
}

void ChildProcess::Kill() const { kill(pid_, SIGKILL); }

bool ChildProcess::WaitForExit() const {
  int status = 0;
  waitpid(pid_, &status, 0);
  return WIFSIGNALED(status) &&
         (WTERMSIG(status) == SIGKILL || WTERMSIG(status) == SIGTERM);
}

}  // namespace sivf
