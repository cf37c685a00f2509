#include "cli/import_command.h"

#include <limits>
#include <memory>

#include "cli/terminal.h"
#include "client/file_row_reader.h"
#include "client/importer.h"
#include "formats/shard_sets.h"
#include "service/service.h"

namespace sivf {
namespace {

struct ImportArguments {
  ClientOptions client;
  std::string collection_name;
  std::vector<std::string> vector_paths;
  std::vector<std::string> id_paths;
  std::optional<uint64_t> first_id;
  std::optional<std::string> metric_name;
  std::optional<uint64_t> list_count;
  std::optional<uint64_t> segment_rows;
  std::optional<std::string> centroid_path;
  bool allows_missing_shards = false;
};

// Returns the duration in seconds.
absl::StatusOr<double> ImportWithProgress(const ImportArguments& arguments,
                                          const RowReader& rows) {
  ProgressLine progress;
  ImportSettings settings{
      .collection_name = arguments.collection_name,
      .list_count = static_cast<uint32_t>(arguments.list_count.value_or(0)),
      .segment_rows = static_cast<uint32_t>(arguments.segment_rows.value_or(0)),
      .requires_empty_collection =
          arguments.id_paths.empty() && !arguments.first_id.has_value(),
      .validates_rows_first = true,
      .report_progress = [&](std::string_view step) {
        progress.ShowStep(step);
      }};
  if (arguments.metric_name.has_value()) {
    SIVF_ASSIGN_OR_RETURN(settings.metric, ParseMetric(*arguments.metric_name));
  }
  std::optional<FileRowReader> centroids;
  if (arguments.centroid_path.has_value()) {
    SIVF_ASSIGN_OR_RETURN(
        centroids, FileRowReader::Open({*arguments.centroid_path}, {}, 0));
    settings.centroids = &*centroids;
  }
  SIVF_RETURN_IF_ERROR(ImportRows(arguments.client.endpoints, rows, settings));
  return progress.GetElapsedSeconds();
}

absl::Status RunImport(const ImportArguments& arguments) {
  for (const auto* paths : {&arguments.vector_paths, &arguments.id_paths}) {
    SIVF_RETURN_IF_ERROR(CheckShardSets({paths->begin(), paths->end()},
                                        arguments.allows_missing_shards));
  }
  SIVF_ASSIGN_OR_RETURN(
      const FileRowReader rows,
      FileRowReader::Open(
          {arguments.vector_paths.begin(), arguments.vector_paths.end()},
          {arguments.id_paths.begin(), arguments.id_paths.end()},
          arguments.first_id.value_or(0)));
  SIVF_ASSIGN_OR_RETURN(const double seconds,
                        ImportWithProgress(arguments, rows));
  if (arguments.client.prints_json) {
    // A valid collection name needs no escaping.
    absl::PrintF(R"({"collection":"%s","imported_row_count":%d,"seconds":%.3f})"
                 "\n",
                 arguments.collection_name, rows.GetRowCount(), seconds);
  } else {
    absl::PrintF("Imported %d rows of dimension %d into %s in %.1f s.\n",
                 rows.GetRowCount(), rows.GetDimension(),
                 arguments.collection_name, seconds);
  }
  return absl::OkStatus();
}

}  // namespace

void AddImportCommand(CLI::App& app) {
  const auto arguments = std::make_shared<ImportArguments>();
  CLI::App& command = *app.add_subcommand(
      "import", "Import vector files, creating the collection if it is absent");
  AddClientOptions(command, arguments->client);
  AddCollectionOption(command, arguments->collection_name);
  command
      .add_option(
          "FILE", arguments->vector_paths,
          ".npy, .fvecs, .bvecs, .fbin, .f16bin, .u8bin or .i8bin files")
      ->required();
  CLI::Option* ids =
      command
          .add_option("--ids", arguments->id_paths,
                      "Integer .npy file of row IDs; give one per FILE")
          ->type_name("FILE")
          ->allow_extra_args(false);
  AddIntegerOption(
      command, "--first-id", arguments->first_id, 0,
      std::numeric_limits<RowId>::max(),
      "Number the rows from N (default: 0, if the collection is empty)")
      ->excludes(ids);
  command.add_flag("--allow-missing-shards", arguments->allows_missing_shards,
                   "Accept an incomplete set of names such as 00001-of-00003");
  command.add_option(
      "--metric", arguments->metric_name,
      "l2 (default), cosine or dot; must match an existing collection");
  AddIntegerOption(command, "--list-count", arguments->list_count, 1,
                   kMaxListCount, "Number of lists, if a model is trained");
  AddIntegerOption(command, "--segment-rows", arguments->segment_rows,
                   kMinSegmentRows, kMaxSegmentRows,
                   "Maximum rows per segment");
  command
      .add_option("--centroids", arguments->centroid_path,
                  "Route the new segments with these centroids")
      ->type_name("FILE");
  SetCommandAction(command, [arguments] { return RunImport(*arguments); });
}

}  // namespace sivf
