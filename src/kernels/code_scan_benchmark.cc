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
  std::vector<CodeBlock> blocks(GetCodeBlockCount(row_count));
  SplitIntoBlocks(words.data(), tables.size() + 1, row_count, 0, blocks.data());
  // Every bound is 0, so no row passes.
  const CodeQuery query = {.tables = tables};
  std::vector<CodeScan> scans(state.range(2), {&query, /*threshold=*/-1,
                                               bounds.data(), indexes.data()});
  for (auto _ : state) ScanCodes(blocks, {}, scans);
  state.SetItemsProcessed(state.iterations() * row_count * scans.size());
}

}  // namespace
}  // namespace sivf

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  for (const sivf::InstructionSet set : sivf::GetSupportedInstructionSets()) {
    benchmark::RegisterBenchmark(
        std::string(sivf::GetInstructionSetName(set)).c_str(),
        sivf::MeasureScanCodes, set)
        ->ArgNames({"dimension", "rows", "queries"})
        ->ArgsProduct({{128, 768}, {192, 1024}, {1, 4}});
  }
  benchmark::RunSpecifiedBenchmarks();
}
