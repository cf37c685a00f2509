#pragma once

#include <cstdlib>
#include <string>

#include "base/file_system.h"
#include "base/status.h"

namespace sivf {

// For tests and benchmarks: a new directory that the destructor removes.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string pattern =
        std::filesystem::temp_directory_path() / "sivf-XXXXXX";
    SIVF_CHECK(mkdtemp(pattern.data()) != nullptr);
    path_ = pattern;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    GetPosixFileSystem().RemovePath(path_).IgnoreError();
  }

  const Path& GetPath() const { return path_; }

 private:
  Path path_;
};

}  // namespace sivf
