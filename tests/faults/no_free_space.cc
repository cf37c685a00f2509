// A library for LD_PRELOAD. While the file $SIVF_NO_FREE_SPACE_FILE exists,
// statvfs reports no available blocks.

#include <dlfcn.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cstdlib>

int statvfs(const char* path, struct statvfs* result) noexcept {
  using Function = int(const char*, struct statvfs*);
  const int status =
      reinterpret_cast<Function*>(dlsym(RTLD_NEXT, "statvfs"))(path, result);
  const char* flag_path = std::getenv("SIVF_NO_FREE_SPACE_FILE");
  if (status == 0 && flag_path != nullptr && access(flag_path, F_OK) == 0) {
    result->f_bavail = 0;
  }
  return status;
}
