// A library for LD_PRELOAD. While the directory $SIVF_FAILING_SYNC_DIRECTORY
// has a file named after the process ID, fsync and fdatasync fail with EIO.
//
// Linux discards the data of a failed writeback, and lets the next sync
// succeed. So a failure also zeroes the thread's last write, if it was to the
// same file.

#include <dlfcn.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <string>

namespace {

struct WrittenRange {
  int descriptor = -1;
  size_t byte_count = 0;
  off_t offset = 0;
};

thread_local WrittenRange last_write;

// Returns the definition of `name` that this library overrides.
template <typename Function>
Function* FindOriginal(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

int SyncOrFail(const char* function_name, int descriptor) {
  const std::string flag_path = std::getenv("SIVF_FAILING_SYNC_DIRECTORY") +
                                ("/" + std::to_string(getpid()));
  const bool should_fail = access(flag_path.c_str(), F_OK) == 0;
  if (should_fail && last_write.descriptor == descriptor) {
    const std::string zeros(last_write.byte_count, '\0');
    pwrite(descriptor, zeros.data(), zeros.size(), last_write.offset);
  }
  last_write = {};
  if (!should_fail) return FindOriginal<int(int)>(function_name)(descriptor);
  errno = EIO;
  return -1;
}

}  // namespace

ssize_t pwrite(int descriptor, const void* bytes, size_t byte_count,
               off_t offset) {
  last_write = {descriptor, byte_count, offset};
  return FindOriginal<decltype(pwrite)>("pwrite")(descriptor, bytes, byte_count,
                                                  offset);
}

int fsync(int descriptor) { return SyncOrFail("fsync", descriptor); }

int fdatasync(int descriptor) { return SyncOrFail("fdatasync", descriptor); }
