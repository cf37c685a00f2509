#include "launcher/init_process.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>

namespace sivf {

int RunInitProcess(char** arguments) {
  constexpr int kSignalExitCodeOffset = 128;
  const std::filesystem::path executable =
      std::filesystem::read_symlink("/proc/self/exe");
  sigset_t signals;
  sigset_t original_mask;
  sigemptyset(&signals);
  for (const int number : {SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM}) {
    sigaddset(&signals, number);
    std::signal(number, SIG_DFL);
  }
  sigprocmask(SIG_BLOCK, &signals, &original_mask);

  const pid_t child_pid = fork();
  if (child_pid == 0) {
    sigprocmask(SIG_SETMASK, &original_mask, nullptr);
    // Without exec, the child would lack the allocator's background thread.
    execv(executable.c_str(), arguments);
  }
  if (child_pid <= 0) {
    std::perror("error: cannot start the child of PID 1");
    return EXIT_FAILURE;
  }
  while (true) {
    siginfo_t info{};
    const int number = sigwaitinfo(&signals, &info);
    // A terminal sends its signals to the child as well.
    if (number > 0 && number != SIGCHLD && info.si_code != SI_KERNEL) {
      kill(child_pid, number);
    }
    int status = 0;
    for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (pid != child_pid) continue;
      return WIFEXITED(status) ? WEXITSTATUS(status)
                               : kSignalExitCodeOffset + WTERMSIG(status);
    }
  }
}

}  // namespace sivf
