// Stops each thread that has called getaddrinfo in its last destructor, where
// LeakSanitizer no longer scans it. The process exits only after that.

#include <dlfcn.h>
#include <limits.h>
#include <netdb.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>

namespace {

pthread_key_t key;
std::atomic<int> running_thread_count;
thread_local int destructor_call_count;

void StopThread(void* value) {
  if (++destructor_call_count < PTHREAD_DESTRUCTOR_ITERATIONS) {
    pthread_setspecific(key, value);
    return;
  }
  --running_thread_count;
  // The sanitizers' interceptors do not work in this phase.
  while (true) syscall(SYS_pause);
}

void WaitForThreads() {
  constexpr useconds_t kPollIntervalMicroseconds = 1000;
  while (running_thread_count > 0) usleep(kPollIntervalMicroseconds);
  std::fputs("the lookup threads have stopped\n", stderr);
}

}  // namespace

int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                addrinfo** entries) {
  // This key is newer than the sanitizer's, so its destructor runs later.
  [[maybe_unused]] static const int kSetupResult =
      pthread_key_create(&key, StopThread) + std::atexit(WaitForThreads);
  ++running_thread_count;
  pthread_setspecific(key, &key);
  const auto resolve =
      reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  return resolve(host, service, hints, entries);
}
