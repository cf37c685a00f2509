// Blocks fsync and fdatasync in a process while $SIVF_HANGING_SYNC_DIRECTORY
// holds a file whose name is the process's ID. If that file contains
// "SECONDS TEXT", only the syncs of paths that contain TEXT block, each for at
// most SECONDS.

#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

namespace {

using Clock = std::chrono::steady_clock;

Clock::time_point GetDeadline(const std::string& flag_path, int descriptor) {
  int delay_s = 0;
  std::string text;
  if (!(std::ifstream(flag_path) >> delay_s >> text)) {
    return Clock::time_point::max();
  }
  const std::string path = std::filesystem::read_symlink(
      "/proc/self/fd/" + std::to_string(descriptor));
  if (path.find(text) == std::string::npos) return Clock::time_point::min();
  return Clock::now() + std::chrono::seconds(delay_s);
}

int WaitAndSync(int system_call, int descriptor) {
  constexpr useconds_t kPollIntervalMicroseconds = 50'000;
  const std::string flag_path = std::getenv("SIVF_HANGING_SYNC_DIRECTORY") +
                                ("/" + std::to_string(getpid()));
  const auto has_flag = [&] { return access(flag_path.c_str(), F_OK) == 0; };
  if (has_flag()) {
    const Clock::time_point deadline = GetDeadline(flag_path, descriptor);
    while (has_flag() && Clock::now() < deadline) {
      usleep(kPollIntervalMicroseconds);
    }
  }
  return static_cast<int>(syscall(system_call, descriptor));
}

}  // namespace

int fsync(int descriptor) { return WaitAndSync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return WaitAndSync(SYS_fdatasync, descriptor); }
