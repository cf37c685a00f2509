// Loads log files and checkpoints with arbitrary records and damaged bytes.

#include "base/fuzz_support.h"
#include "base/message_generator.h"
#include "log/log_files.h"
#include "simulation/memory_file_system.h"

namespace sivf {

std::vector<std::string> GenerateFuzzSeeds() { return GenerateRandomSeeds(32); }

void RunFuzzInput(std::string_view input) {
  constexpr CollectionId kCollectionId = 7;
  constexpr size_t kFileBytes = 100;
  MessageGenerator generator(input);
  MemoryFileSystem file_system;
  replication::LogFiles files(file_system, "/log", kCollectionId, kFileBytes);
  for (size_t count = generator.ChooseIndex(8); count > 0; --count) {
    proto::LogFileRecord record;
    generator.FillMessage(*record.mutable_batch());
    generator.FillMessage(record);
    SIVF_CHECK(files.AppendRecord(record).ok());
  }
  if (generator.ChooseIndex(2) == 1) {
    auto checkpoint = replication::Checkpoint::Create({1, 2}, {}, "state");
    generator.FillMessage(checkpoint.header);
    SIVF_CHECK(files.WriteCheckpoint(checkpoint).ok());
  }
  for (const auto& [path, bytes] : file_system.SaveImage()) {
    if (!bytes.has_value() || generator.ChooseIndex(4) < 3) continue;
    SIVF_CHECK(
        file_system.CorruptByte(path, generator.ChooseIndex(bytes->size()))
            .ok());
  }
  const auto stored =
      replication::LogFiles(file_system, "/log", kCollectionId, kFileBytes)
          .Load({});
  if (!stored.ok()) return;
  SIVF_CHECK(stored->stable_index <= stored->log.GetLastIndex());
  stored->log.GetConfigurationAt(stored->stable_index);
}

}  // namespace sivf
