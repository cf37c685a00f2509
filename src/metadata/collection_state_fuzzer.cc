// Applies arbitrary commands, and restores arbitrary checkpoints.

#include "base/fuzz_support.h"
#include "base/message_generator.h"
#include "metadata/collection_state.h"

namespace sivf {

std::vector<std::string> GenerateFuzzSeeds() { return GenerateRandomSeeds(32); }

void RunFuzzInput(std::string_view input) {
  MessageGenerator generator(input);
  proto::WriteRows write;
  write.add_upsert_ids(1);
  *write.mutable_upsert_vectors() = ViewAsBytes(std::vector{1.0F});
  generator.AddExample(write);
  proto::CollectionSettings settings;
  settings.set_dimension(1);
  auto state = std::make_unique<CollectionState>(settings);

  for (LogIndex index = 1; generator.HasInput(); ++index) {
    proto::Command command;
    generator.FillMessage(command);
    state->ApplyCommand(index, command).IgnoreError();
    if (generator.ChooseIndex(8) < 7) continue;

    const std::string bytes = state->CaptureCheckpoint()().value();
    SIVF_CHECK(CollectionState::RestoreCheckpoint(index, bytes).ok());
    proto::Checkpoint checkpoint;
    SIVF_CHECK(checkpoint.ParseFromString(bytes));
    generator.FillMessage(checkpoint);
    auto restored = CollectionState::RestoreCheckpoint(
        index, checkpoint.SerializeAsString());
    if (restored.ok()) state = *std::move(restored);
  }
}

}  // namespace sivf
