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
  std::vector<uint32_t> indexes(bounds.size());
  std::vector<CodeBlock> blocks;
  AppendCodeBlocks(words.data(), tables.size() + 1, row_count, 0, blocks);
  const CodeQuery query = {.tables = tables};
  for (auto _ : state) {
    benchmark::DoNotOptimize(ScanCodes(blocks, {}, query, /*threshold=*/-1,
                                       bounds.data(), indexes.data()));
  }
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
        ->ArgsProduct({{128, 768}, {8, 256, 1024}});
  }
  benchmark::RunSpecifiedBenchmarks();
}
