#include "launcher/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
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

bool OpenAsDescriptor(const char* path, int flags, int target) {
  const int descriptor = open(path, flags, DEFFILEMODE);
  return descriptor == target ||
         (descriptor >= 0 && dup2(descriptor, target) == target &&
          close(descriptor) == 0);
}

// The child's part of StartDetachedProcess. Executes the program after one byte
// has arrived on `socket`, or sends errno to it. Async-signal-safe.
[[noreturn]] void ExecuteWhenRecorded(int socket, char* const* arguments,
                                      char* const* environment,
                                      const char* log_file) {
  constexpr int kSocket = STDERR_FILENO + 1;
  setsid();
  for (int number = 1; number < NSIG; ++number) std::signal(number, SIG_DFL);
  sigset_t signals;
  sigemptyset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  dup2(socket, kSocket);
  fcntl(kSocket, F_SETFD, FD_CLOEXEC);
  closefrom(kSocket + 1);
  char byte = 0;
  if (TEMP_FAILURE_RETRY(read(kSocket, &byte, 1)) != 1) _exit(EXIT_FAILURE);
  if (OpenAsDescriptor("/dev/null", O_RDONLY, STDIN_FILENO) &&
      OpenAsDescriptor(log_file, O_WRONLY | O_CREAT | O_APPEND,
                       STDOUT_FILENO) &&
      dup2(STDOUT_FILENO, STDERR_FILENO) >= 0) {
    execve(arguments[0], arguments, environment);
  }
  const int error = errno;
  send(kSocket, &error, sizeof(error), MSG_NOSIGNAL);
  _exit(EXIT_FAILURE);
}

}  // namespace

absl::StatusOr<ProcessIdentity> StartDetachedProcess(
    std::vector<std::string> arguments, const Path& log_file,
    absl::FunctionRef<absl::Status(const ProcessIdentity&)> record_process) {
  const std::vector<char*> pointers = GetArgumentPointers(arguments);
  const std::vector<char*> environment = GetChildEnvironment();
  const auto make_error = [&](int error) {
    return MakeFileError("start", arguments[0],
                         {error, std::generic_category()});
  };
  std::array<int, 2> sockets{};
  if (access(pointers[0], X_OK) != 0 ||
      socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_error(errno);
  }
  const absl::Cleanup closer = [&] { close(sockets[0]); };
  const pid_t pid = fork();
  if (pid == 0) {
    close(sockets[0]);
    ExecuteWhenRecorded(sockets[1], pointers.data(), environment.data(),
                        log_file.c_str());
  }
  int error = errno;
  close(sockets[1]);
  if (pid < 0) return make_error(error);
  // The entry is missing only if the process has already exited.
  const auto started = ReadProcessAttributes(pid);
  ProcessIdentity identity{pid, started ? started->start_time : ""};
  SIVF_RETURN_IF_ERROR(record_process(identity));
  // A successful execve closes the child's socket without a response.
  if (send(sockets[0], "", 1, MSG_NOSIGNAL) != 1) return make_error(errno);
  if (TEMP_FAILURE_RETRY(read(sockets[0], &error, sizeof(error))) > 0) {
    return make_error(error);
  }
  return identity;
}

ProcessState GetProcessState(const ProcessIdentity& process) {
  const auto attributes = ReadProcessAttributes(process.pid);
  return attributes && attributes->start_time == process.start_time
             ? attributes->state
             : ProcessState::kExited;
}

bool HasOpenFileBelow(pid_t pid, const Path& directory) {
  std::error_code error;
  const std::string prefix = std::filesystem::canonical(directory, error) / "";
  if (error) return false;
  const Path descriptor_directory = absl::StrFormat("/proc/%d/fd", pid);
  const auto names = GetPosixFileSystem().ListDirectory(descriptor_directory);
  return names.ok() &&
         std::ranges::any_of(*names, [&](const std::string& name) {
           return std::filesystem::read_symlink(descriptor_directory / name,
                                                error)
               .string()
               .starts_with(prefix);
         });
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
