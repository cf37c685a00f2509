#include "cli/generate_command.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/file_system.h"
#include "base/quoted_text.h"
#include "cli/command.h"
#include "service/service.h"

namespace sivf {
namespace {

constexpr uint64_t kChunkRowCount = 1024;
// Keeps every row ID below 2^63, as the datasets require.
constexpr RowId kMaxFirstId = (RowId{1} << 63) - UINT32_MAX;

struct GenerateArguments {
  DatasetSettings dataset;
  std::optional<uint64_t> row_count;
  std::optional<uint64_t> first_id;
  Path output_path;
};

absl::Status RunGenerate(const GenerateArguments& arguments) {
  if (arguments.output_path.extension() != ".fbin") {
    return absl::InvalidArgumentError(
        absl::StrFormat("FILE is %s, expected the extension .fbin",
                        QuoteText(arguments.output_path.string())));
  }
  SIVF_ASSIGN_OR_RETURN(const auto dataset, CreateDataset(arguments.dataset));
  SIVF_ASSIGN_OR_RETURN(const auto file, GetPosixFileSystem().OpenFile(
                                             arguments.output_path,
                                             FileSystem::OpenMode::kCreate));
  const uint64_t row_count = arguments.row_count.value_or(0);
  const std::array header = {static_cast<uint32_t>(row_count),
                             static_cast<uint32_t>(dataset->GetDimension())};
  SIVF_RETURN_IF_ERROR(file->WriteAt(0, ViewAsBytes(header)));
  for (uint64_t first = 0; first < row_count; first += kChunkRowCount) {
    const RowBatch rows =
        dataset->GenerateRows(arguments.first_id.value_or(0) + first,
                              std::min(kChunkRowCount, row_count - first));
    SIVF_RETURN_IF_ERROR(
        file->WriteAt(sizeof(header) + (first * rows.dimension * sizeof(float)),
                      ViewAsBytes(rows.values)));
  }
  return absl::OkStatus();
}

}  // namespace

void AddDatasetOptions(CLI::App& command, DatasetSettings& settings) {
  command.add_option("--dataset", settings.name,
                     "catalog (default) or embedding");
  AddIntegerOption(
      command, "--dimension",
      [&settings](uint64_t value) { settings.dimension = value; }, 1,
      kMaxDimension,
      "Components per row (default: 128 for catalog, 768 for embedding)");
  AddIntegerOption(
      command, "--seed", [&settings](uint64_t value) { settings.seed = value; },
      0, UINT64_MAX, "Seed of the dataset (default: 1)");
}

void AddGenerateCommand(CLI::App& app) {
  const auto arguments = std::make_shared<GenerateArguments>();
  CLI::App& command = *app.add_subcommand(
      "generate", "Write rows of a synthetic dataset to a file");
  AddDatasetOptions(command, arguments->dataset);
  AddIntegerOption(command, "--rows", arguments->row_count, 1, UINT32_MAX,
                   "Number of rows")
      ->required();
  AddIntegerOption(command, "--first-id", arguments->first_id, 0, kMaxFirstId,
                   "ID of the first row (default: 0)");
  command.add_option("FILE", arguments->output_path, "The .fbin file to write")
      ->required();
  SetCommandAction(command, [arguments] { return RunGenerate(*arguments); });
}

}  // namespace sivf
