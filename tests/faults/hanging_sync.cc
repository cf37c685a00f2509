// Blocks fsync and fdatasync in a process while $SIVF_HANGING_SYNC_DIRECTORY
// holds a file whose name is the process's ID.

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <string>

namespace {

int WaitAndSync(int system_call, int descriptor) {
  constexpr useconds_t kPollIntervalMicroseconds = 50'000;
  const std::string flag_path = std::getenv("SIVF_HANGING_SYNC_DIRECTORY") +
                                ("/" + std::to_string(getpid()));
  while (access(flag_path.c_str(), F_OK) == 0)
    usleep(kPollIntervalMicroseconds);
  return static_cast<int>(syscall(system_call, descriptor));
}

}  // namespace

int fsync(int descriptor) { return WaitAndSync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return WaitAndSync(SYS_fdatasync, descriptor); }
