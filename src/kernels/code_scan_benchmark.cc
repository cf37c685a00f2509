// Measures ScanCodes on cached codes.

#include <benchmark/benchmark.h>

#include <string>
#include <vector>

#include "kernels/code_scan.h"
#include "kernels/instruction_set.h"

namespace sivf {
namespace {

void MeasureScanCodes(benchmark::State& state, InstructionSet instruction_set) {
  SetInstructionSet(instruction_set);
  const std::vector<SignWordTable> tables(state.range(0) / kBitsPerSignWord);
  const auto row_count = static_cast<uint32_t>(state.range(1));
  const std::vector<uint32_t> words(row_count * (tables.size() + 1) +
                                    kCodeBlockRowCount);
  std::vector<float> bounds(row_count + kCodeBlockRowCount);
  std::vector<uint32_t> slots(bounds.size());
  std::vector<CodeBlock> blocks(GetCodeBlockCount(row_count) +
                                kSplitBlockCount);
  const std::span<const CodeBlock> run(
      blocks.data(), SplitIntoBlocks({words.data(), row_count},
                                     tables.size() + 1, 0, blocks.data()));
  // Every bound is 0, so no row passes.
  const CodeQuery query = {.tables = tables};
  const CodeScan scan = {&query, /*threshold=*/-1, 0, bounds.data(),
                         slots.data()};
  for (auto _ : state) ScanCodes(run, {}, scan);
  state.SetItemsProcessed(state.iterations() * row_count);
}

}  // namespace
}  // namespace sivf

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  for (const sivf::InstructionSet set : sivf::GetSupportedInstructionSets()) {
    benchmark::RegisterBenchmark(
        std::string(sivf::GetInstructionSetName(set)).c_str(),
        sivf::MeasureScanCodes, set)
        ->ArgNames({"dimension", "rows"})
        ->ArgsProduct({{128, 768}, {192, 1024}});
  }
  benchmark::RunSpecifiedBenchmarks();
}
