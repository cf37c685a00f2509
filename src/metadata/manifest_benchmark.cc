// The cost of a manifest edit, by the number of segments.

#include <benchmark/benchmark.h>

#include <string>

#include "metadata/collection_state.h"
#include "metadata/manifest_delta.h"

namespace sivf {
namespace {

class EditedCollection {
 public:
  explicit EditedCollection(int64_t segment_count) {
    proto::Command claim;
    *claim.mutable_claim_collection()->mutable_limits() =
        GetDefaultStateLimits();
    ApplyCommand(claim);
    CommitSegments(/*removed_id=*/0, segment_count);
  }

  // Applies two commands: the begin of a transaction and its commit.
  void CommitSegments(SegmentId removed_id, int64_t added_count) {
    proto::Command begin;
    begin.mutable_begin_transaction();
    proto::Command command;
    proto::CommitTransactions& commit = *command.mutable_commit_transactions();
    if (removed_id != 0) {
      begin.mutable_begin_transaction()->add_segment_ids(removed_id);
      commit.add_removed_segment_ids(removed_id);
    }
    ApplyCommand(begin);
    const std::string fingerprint(64, 'f');
    commit.add_transaction_ids(index_);
    commit.add_added_models()->set_fingerprint(fingerprint);
    for (int64_t i = 0; i < added_count; ++i) {
      proto::SegmentInfo& segment = *commit.add_added_segments();
      segment.set_fingerprint(fingerprint);
      segment.set_base_index(index_);
      segment.mutable_file()->set_nonce(i);
      segment.add_node_ids(absl::StrFormat("worker-%d", i % 1000));
      segment.add_node_ids(absl::StrFormat("worker-%d", (i + 1) % 1000));
    }
    ApplyCommand(command);
  }

  auto GetManifest() const { return state_.GetSnapshot().manifest; }

 private:
  static proto::CollectionSettings MakeSettings() {
    proto::CollectionSettings settings;
    settings.set_dimension(768);
    settings.set_replication_factor(2);
    return settings;
  }

  void ApplyCommand(const proto::Command& command) {
    SIVF_CHECK(state_.ApplyCommand(++index_, command).ok());
  }

  CollectionState state_{MakeSettings()};
  LogIndex index_ = 0;
};

void BenchmarkBeginAndCommit(benchmark::State& state) {
  EditedCollection collection(state.range(0));
  for (SegmentId segment_id = 0; state.KeepRunning();) {
    collection.CommitSegments(++segment_id, 1);
  }
}
BENCHMARK(BenchmarkBeginAndCommit)->Arg(200)->Arg(2000)->Arg(20'000);

void BenchmarkDelta(benchmark::State& state) {
  EditedCollection collection(state.range(0));
  const auto previous = collection.GetManifest();
  collection.CommitSegments(state.range(0) / 2, 1);
  const auto current = collection.GetManifest();
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(ComputeManifestDelta(*previous, *current));
  }
}
BENCHMARK(BenchmarkDelta)->Arg(20'000);

// The reference: one edit that copies every segment and measures the result.
void BenchmarkDeepCopy(benchmark::State& state) {
  const auto manifest = EditedCollection(state.range(0)).GetManifest();
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(proto::Manifest(*manifest).ByteSizeLong());
  }
}
BENCHMARK(BenchmarkDeepCopy)->Arg(200)->Arg(2000)->Arg(20'000);

}  // namespace
}  // namespace sivf

BENCHMARK_MAIN();
