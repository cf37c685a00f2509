// The input is a part file, which is read with the row count of its header.

#include "base/fuzz_support.h"
#include "simulation/memory_file_system.h"
#include "worker/part_file.h"

namespace sivf {

constexpr size_t kFuzzDimension = 2;

std::vector<std::string> GenerateFuzzSeeds() {
  const RowBatch rows{kFuzzDimension, {7, 8}, {1, 2, 3, 4}};
  return {SerializePartFile(rows.ids, rows.GetVectors())};
}

void RunFuzzInput(std::string_view input) {
  constexpr size_t kRowCountOffset = 16;
  if (input.size() <= kRowCountOffset) return;
  const auto row_count = static_cast<uint8_t>(input[kRowCountOffset]);
  MemoryFileSystem file_system;
  const auto file =
      *file_system.OpenFile("part", FileSystem::OpenMode::kCreate);
  SIVF_CHECK(file->WriteAt(0, input).ok());
  RowBatch rows{kFuzzDimension};
  if (CheckPartFileHeader(*file, row_count, kFuzzDimension).ok() &&
      ReadPartFileRows(*file, {0, row_count}, rows).ok()) {
    SIVF_CHECK(
        input.starts_with(SerializePartFile(rows.ids, rows.GetVectors())));
  }
}

}  // namespace sivf
