// The input is a part file, which is read with the row count of its header.

#include "base/fuzz_support.h"
#include "simulation/memory_file_system.h"
#include "worker/files/part_file.h"

namespace sivf {

constexpr size_t kFuzzDimension = 2;

std::string SerializeRows(const RowBatch& rows) {
  proto::Rows message;
  message.mutable_ids()->Add(rows.ids.begin(), rows.ids.end());
  message.mutable_attribute_records()->Add(rows.attribute_records.begin(),
                                           rows.attribute_records.end());
  return SerializePartFile(message, rows.GetVectors());
}

std::vector<std::string> GenerateFuzzSeeds() {
  return {SerializeRows({kFuzzDimension, {7, 8}, {1, 2, 3, 4}}),
          SerializeRows({kFuzzDimension, {7, 8}, {1, 2, 3, 4}, {"record"}})};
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
  const auto part = PartFile::Open(*file, row_count, kFuzzDimension);
  if (!part.ok() || !part->ReadRows({0, row_count}, rows).ok()) return;
  for (const std::string& record : std::exchange(rows.attribute_records, {})) {
    SIVF_CHECK(input.find(record) != input.npos);
  }
  SIVF_CHECK(input.substr(kRowCountOffset)
                 .starts_with(SerializeRows(rows).substr(kRowCountOffset)));
}

}  // namespace sivf
