// The entry points of a fuzz target. Include it in exactly one file of a
// program, and define the two functions that it declares.

#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "base/logging.h"
#include "base/status.h"

namespace sivf {

// Returns valid inputs, from which the fuzzer derives the others.
std::vector<std::string> GenerateFuzzSeeds();

// Must not abort, leak or allocate without bound, whatever `input` is.
void RunFuzzInput(std::string_view input);

// A mutation almost never preserves a checksum, so the targets recompute them.
inline std::string AppendChecksum(std::string_view bytes, uint32_t checksum) {
  return std::string(bytes).append(ViewAsBytes(std::vector{checksum}));
}

inline std::string RemoveChecksum(const std::string& bytes) {
  return bytes.substr(0, bytes.size() - sizeof(uint32_t));
}

}  // namespace sivf

// NOLINTBEGIN(misc-definitions-in-headers, readability-non-const-parameter)

// Writes the seeds into the last argument if that is a corpus directory.
extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  sivf::SetMinimumSeverity(sivf::Severity::kFatal);
  const std::filesystem::path corpus = (*arguments)[*argument_count - 1];
  if (!std::filesystem::is_directory(corpus)) return 0;
  for (size_t index = 0; const std::string& seed : sivf::GenerateFuzzSeeds()) {
    std::ofstream(corpus / absl::StrFormat("seed-%d", index++)) << seed;
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  sivf::RunFuzzInput({reinterpret_cast<const char*>(data), size});
  return 0;
}

// NOLINTEND(misc-definitions-in-headers, readability-non-const-parameter)
