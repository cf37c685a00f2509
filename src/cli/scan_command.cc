#include "cli/scan_command.h"

#include <boost/json/serialize.hpp>
#include <limits>
#include <memory>

#include "cli/json_text.h"
#include "cli/terminal.h"
#include "client/cluster_client.h"
#include "client/json_fields.h"
#include "rpc/asio_event_loop.h"
#include "service/service.h"

namespace sivf {
namespace {

namespace json = boost::json;

// Spans a change of the log's leader.
constexpr Duration kCallTimeout = 30s;

struct ScanArguments {
  ClientOptions client;
  std::string collection_name;
  std::optional<std::string> filter_text;
  json::object fields;  // The others of the request.
  bool includes_vectors = false;
};

using ResponsePrinter = void (*)(const json::value& response,
                                 std::string_view body);

absl::Status ReadAndPrint(const ScanArguments& arguments,
                          const std::string& action, ResponsePrinter print) {
  SIVF_ASSIGN_OR_RETURN(const std::string path,
                        MakeCollectionPath(arguments.collection_name));
  json::object fields = arguments.fields;
  if (arguments.includes_vectors) fields["include_vectors"] = true;
  std::string request = json::serialize(fields);
  SIVF_RETURN_IF_ERROR(
      AddJsonMember("--filter", "filter", arguments.filter_text, request));
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(
      const auto client,
      ClusterClient::Create(loop, arguments.client.endpoints));
  SIVF_RETURN_IF_ERROR(loop.RunTask(client->SelectEndpoint()));
  SIVF_ASSIGN_OR_RETURN(
      const std::string body,
      loop.RunTask(client->CallForText({"POST", path + "/" + action, request},
                                       loop.GetTime() + kCallTimeout)));
  if (arguments.client.prints_json) {
    absl::PrintF("%s\n", body);
    return absl::OkStatus();
  }
  SIVF_ASSIGN_OR_RETURN(const json::value response, ParseResponseBody(body));
  print(response, body);
  return absl::OkStatus();
}

void PrintCount(const json::value& response, std::string_view /*body*/) {
  absl::PrintF("%d\n", GetCountField(response, "row_count"));
}

void PrintPage(const json::value& response, std::string_view body) {
  std::vector<std::vector<std::string>> table = {{"ID", "ATTRIBUTES"}};
  for (const json::value& row : GetArrayField(response, "rows")) {
    table.push_back(
        {GetStringField(row, "id"), std::string(ConsumeAttributes(body))});
  }
  absl::PrintF("%s", FormatTable(table));
  const std::string next_after_id = GetStringField(response, "next_after_id");
  if (!next_after_id.empty()) {
    absl::PrintF("More rows follow; continue with --after-id %s\n",
                 next_after_id);
  }
}

void AddSelectionOptions(CLI::App& command, ScanArguments& arguments) {
  AddClientOptions(command, arguments.client);
  AddCollectionOption(command, arguments.collection_name);
  command.add_option("--filter", arguments.filter_text,
                     R"(Filter in JSON, such as {"field": "price", "lt": 20})");
}

}  // namespace

void AddCountCommand(CLI::App& app) {
  const auto arguments = std::make_shared<ScanArguments>();
  CLI::App& command =
      *app.add_subcommand("count", "Count the rows that match a filter");
  AddSelectionOptions(command, *arguments);
  SetCommandAction(command, [arguments] {
    return ReadAndPrint(*arguments, "count", PrintCount);
  });
}

void AddScanCommand(CLI::App& app) {
  const auto arguments = std::make_shared<ScanArguments>();
  CLI::App& command =
      *app.add_subcommand("scan", "Print one page of rows by ascending ID");
  AddSelectionOptions(command, *arguments);
  AddIntegerOption(
      command, "--after-id",
      [arguments](uint64_t id) { arguments->fields["after_id"] = id; }, 0,
      std::numeric_limits<uint64_t>::max(), "Print only greater IDs");
  AddIntegerOption(
      command, "--limit",
      [arguments](uint64_t limit) { arguments->fields["limit"] = limit; }, 1,
      kMaxRowsPerRequest, "Rows per page (default: 100)");
  command
      .add_flag("--include-vectors", arguments->includes_vectors,
                "Include the vectors in the JSON output")
      ->needs("--json");
  SetCommandAction(command, [arguments] {
    return ReadAndPrint(*arguments, "scan", PrintPage);
  });
}

}  // namespace sivf
