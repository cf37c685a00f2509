#include "launcher/process.h"

#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include "base/temporary_directory.h"
#include "base/test_support.h"

namespace sivf {
namespace {

absl::Status SkipRecording(const ProcessIdentity& /*process*/) {
  return absl::OkStatus();
}

TEST(ProcessTest, TellsPausedFromZombieAndRecycledProcesses) {
  const TemporaryDirectory directory;
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(pipe(pipe_ends.data()), 0);
  ASSERT_OK_AND_ASSIGN(
      const ProcessIdentity process,
      StartDetachedProcess({"/bin/sleep", "600"}, directory.GetPath() / "log",
                           SkipRecording));
  // The read would block if the process had inherited the writing end.
  close(pipe_ends[1]);
  char byte = 0;
  EXPECT_EQ(read(pipe_ends[0], &byte, 1), 0);
  close(pipe_ends[0]);
  EXPECT_EQ(getsid(process.pid), process.pid);

  siginfo_t signal_info{};
  kill(process.pid, SIGSTOP);
  waitid(P_PID, process.pid, &signal_info, WSTOPPED);
  const ProcessIdentity recycled{process.pid, "another start time"};
  EXPECT_EQ(GetProcessState(recycled), ProcessState::kExited);
  EXPECT_OK(KillProcess(recycled));
  EXPECT_EQ(GetProcessState(process), ProcessState::kRunning);

  EXPECT_OK(KillProcess(process));
  waitid(P_PID, process.pid, &signal_info, WEXITED | WNOWAIT);
  EXPECT_EQ(GetProcessState(process), ProcessState::kExited);
}

TEST(ProcessTest, ReportsAMissingProgram) {
  const TemporaryDirectory directory;
  EXPECT_THAT(StartDetachedProcess({directory.GetPath() / "absent"},
                                   directory.GetPath() / "log", SkipRecording),
              IsError(absl::StatusCode::kNotFound, "absent"));
}

TEST(ProcessTest, ReportsAFailureOfTheChildBeforeExecution) {
  const TemporaryDirectory directory;
  EXPECT_THAT(
      StartDetachedProcess({"/bin/true"}, directory.GetPath() / "absent/log",
                           SkipRecording),
      IsError(absl::StatusCode::kNotFound, "/bin/true"));
}

}  // namespace
}  // namespace sivf
