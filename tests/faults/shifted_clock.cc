// A library for LD_PRELOAD. Shifts the wall clock by the seconds that the
// symbolic link $SIVF_CLOCK_OFFSET_LINK has as its target.
//
// libfaketime hangs at the start of a program that uses jemalloc or TSan.

#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

int clock_gettime(clockid_t clock, timespec* now) noexcept {
  const int result = static_cast<int>(syscall(SYS_clock_gettime, clock, now));
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
    char offset[32] = {};
    syscall(SYS_readlink, std::getenv("SIVF_CLOCK_OFFSET_LINK"), offset,
            sizeof(offset) - 1);
    now->tv_sec += std::atoll(offset);
  }
  return result;
}

int gettimeofday(timeval* output, void* /*time_zone*/) noexcept {
  timespec now = {};
  clock_gettime(CLOCK_REALTIME, &now);
  TIMESPEC_TO_TIMEVAL(output, &now);
  return 0;
}

time_t time(time_t* output) noexcept {
  timespec now = {};
  clock_gettime(CLOCK_REALTIME, &now);
  if (output != nullptr) *output = now.tv_sec;
  return now.tv_sec;
}
