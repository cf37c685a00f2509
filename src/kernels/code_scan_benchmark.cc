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
  const std::vector<CodeWordTable> tables(state.range(0) / kBitsPerCodeWord);
  const auto row_count = static_cast<uint32_t>(state.range(1));
  const size_t word_count = tables.size() + 1;
  const std::vector<uint32_t> words(row_count * word_count +
                                    kCodeBlockRowCount);
  std::vector<float> bounds(row_count);
  std::vector<float> estimates(row_count);
  std::vector<uint32_t> indexes(row_count);
  const BoundTerms terms;
  std::vector<CodeBlock> blocks;
  for (size_t row = 0; row < row_count; row += kCodeBlockRowCount) {
    blocks.push_back({.words = &words[row * word_count],
                      .terms = &terms,
                      .row_count = kCodeBlockRowCount,
                      .row_mask = GetFullRowMask(kCodeBlockRowCount)});
  }
  // Every bound is 0, so no row passes.
  for (auto _ : state) {
    ScanCodes({tables}, blocks, /*threshold=*/-1,
              {bounds.data(), estimates.data(), indexes.data()});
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
        ->ArgNames({"bits", "rows"})
        ->ArgsProduct({{64, 128, 768}, {192, 1024}});
  }
  benchmark::RunSpecifiedBenchmarks();
}
