#include "cli/recall_command.h"

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <memory>

#include "cli/command.h"
#include "client/cluster_client.h"
#include "client/file_row_reader.h"
#include "client/json_fields.h"
#include "service/service.h"

namespace sivf {
namespace {

namespace json = boost::json;

// A measurement's duration grows with the collection.
constexpr Duration kCallTimeout = kMaxSearchTimeout + 5s;
constexpr CallOptions kCallOptions = {.probe_interval = 30s,
                                      .waits_while_live = true};

struct RecallArguments {
  ClientOptions client;
  std::string collection_name;
  std::optional<std::string> query_path;
  std::optional<uint64_t> query_count;
  std::optional<uint64_t> k;
  std::optional<uint64_t> probe_count;
};

// Returns the first `max_count` rows of a vector file.
absl::StatusOr<json::array> ReadQueries(const std::string& path,
                                        uint64_t max_count) {
  SIVF_ASSIGN_OR_RETURN(const FileRowReader reader,
                        FileRowReader::Open({path}, {}, 0));
  SIVF_ASSIGN_OR_RETURN(
      const RowBatch rows,
      reader.ReadRows(0, std::min(max_count, reader.GetRowCount())));
  json::array vectors;
  for (size_t index = 0; index < rows.ids.size(); ++index) {
    const std::span<const float> vector = rows.GetVectors().GetRow(index);
    vectors.push_back(json::array(vector.begin(), vector.end()));
  }
  return vectors;
}

absl::Status RunRecall(const RecallArguments& arguments) {
  SIVF_ASSIGN_OR_RETURN(const std::string path,
                        MakeCollectionPath(arguments.collection_name));
  const uint64_t query_count =
      arguments.query_count.value_or(RecallRequest().query_count);
  json::object body;
  if (arguments.k) body["k"] = *arguments.k;
  if (arguments.probe_count) body["nprobe"] = *arguments.probe_count;
  if (arguments.query_path) {
    SIVF_ASSIGN_OR_RETURN(body["vectors"],
                          ReadQueries(*arguments.query_path, query_count));
  } else {
    body["query_count"] = query_count;
  }
  SIVF_ASSIGN_OR_RETURN(
      const json::value result,
      CallCluster(arguments.client.endpoints,
                  {"POST", path + "/recall", json::serialize(body)},
                  kCallTimeout, kCallOptions));
  if (arguments.client.prints_json) {
    absl::PrintF("%s\n", json::serialize(result));
    return absl::OkStatus();
  }
  absl::PrintF(
      "recall@%d: mean %.4f, minimum %.4f (%d queries, nprobe %d, snapshot "
      "%s)\n",
      GetCountField(result, "k"), GetNumberField(result, "mean_recall"),
      GetNumberField(result, "min_recall"),
      GetCountField(result, "query_count"), GetCountField(result, "nprobe"),
      GetStringField(result, "snapshot_version"));
  return absl::OkStatus();
}

}  // namespace

void AddRecallCommand(CLI::App& app) {
  const auto arguments = std::make_shared<RecallArguments>();
  CLI::App& command = *app.add_subcommand(
      "recall", "Compare searches with brute force on one snapshot");
  AddClientOptions(command, arguments->client);
  AddCollectionOption(command, arguments->collection_name);
  command
      .add_option("--file", arguments->query_path,
                  "Query with this file's first rows (default: stored rows)")
      ->type_name("FILE");
  AddIntegerOption(command, "--query-count", arguments->query_count, 1,
                   kMaxQueriesPerRequest,
                   absl::StrFormat("Number of queries (default: %d)",
                                   RecallRequest().query_count));
  AddIntegerOption(
      command, "-k,--k", arguments->k, 1, kMaxRecallK,
      absl::StrFormat("Neighbors per query (default: %d)", RecallRequest().k));
  AddIntegerOption(command, "--nprobe", arguments->probe_count, 1,
                   kMaxListCount, "Lists to probe (default: chosen per query)");
  SetCommandAction(command, [arguments] { return RunRecall(*arguments); });
}

}  // namespace sivf
