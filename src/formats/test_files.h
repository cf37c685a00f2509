// Writes vector files for tests.

#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/file_system.h"

namespace sivf {

// Returns a NumPy file with the header `dictionary`.
inline std::string MakeNpyWithHeader(std::string_view dictionary,
                                     std::string_view data, char version = 1) {
  const std::vector<uint32_t> length = {
      static_cast<uint32_t>(dictionary.size())};
  return absl::StrFormat("\x93NUMPY%c%c%s%s%s", version, 0,
                         ViewAsBytes(length).substr(0, version == 1 ? 2 : 4),
                         dictionary, data);
}

inline std::string MakeNpy(std::string_view dtype, std::string_view shape,
                           std::string_view data, bool is_fortran = false) {
  return MakeNpyWithHeader(
      absl::StrFormat("{'descr': '%s', 'fortran_order': %s, 'shape': %s, }  \n",
                      dtype, is_fortran ? "True" : "False", shape),
      data);
}

template <typename T>
std::string MakeBytes(const std::vector<T>& values) {
  return std::string(ViewAsBytes(values));
}

// A directory that is removed with the object.
class TestFiles {
 public:
  TestFiles() {
    std::string pattern = testing::TempDir() + "sivf-files-XXXXXX";
    SIVF_CHECK(mkdtemp(pattern.data()) != nullptr);
    directory_ = pattern;
  }
  ~TestFiles() { std::filesystem::remove_all(directory_); }

  Path WriteFile(std::string_view name, std::string_view contents) const {
    std::ofstream(directory_ / name, std::ios::binary) << contents;
    return directory_ / name;
  }

 private:
  Path directory_;
};

}  // namespace sivf
