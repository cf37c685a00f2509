#include "cli/search_command.h"

#include <boost/json/serialize.hpp>
#include <chrono>
#include <limits>
#include <memory>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/bytes.h"
#include "base/quoted_text.h"
#include "cli/json_text.h"
#include "cli/terminal.h"
#include "client/cluster_client.h"
#include "client/json_fields.h"
#include "formats/array_file.h"
#include "rpc/asio_event_loop.h"
#include "service/service.h"

namespace sivf {
namespace {

namespace json = boost::json;
using Queries = std::vector<std::vector<float>>;

// Beyond the search's timeout: for the transfer, and for retries.
constexpr Duration kAttemptMargin = 2s;
constexpr Duration kRetryMargin = 1s;

struct SearchArguments {
  ClientOptions client;
  std::string collection_name;
  std::string vector_text;
  std::string query_path;
  std::optional<uint64_t> first_row;
  std::optional<uint64_t> row_count;
  std::optional<uint64_t> k;
  std::optional<uint64_t> probe_count;
  std::optional<uint64_t> timeout_ms;
  bool allow_partial = false;
  std::string routing = "auto";
  std::string precision = "quantized";
  std::optional<std::string> filter_text;
  bool includes_attributes = false;
  std::vector<std::string> attribute_names;
  std::optional<uint64_t> row_id;
  std::optional<std::string> group_by;
  std::optional<std::string> cursor_text;
  std::optional<std::string> max_distance_text;
};

absl::StatusOr<Queries> ParseQuery(const std::string& text) {
  std::vector<float> query;
  for (const absl::string_view number :
       absl::StrSplit(text, absl::ByAnyChar("[], \t\r\n"), absl::SkipEmpty())) {
    if (!absl::SimpleAtof(number, &query.emplace_back())) {
      return absl::InvalidArgumentError(
          absl::StrFormat("--vector has %s, expected a number",
                          QuoteText(std::string(number))));
    }
  }
  if (query.empty())
    return absl::InvalidArgumentError("--vector has no number");
  return Queries{query};
}

absl::StatusOr<Queries> ReadQueries(const SearchArguments& arguments) {
  if (arguments.row_id.has_value()) return Queries();
  if (arguments.query_path.empty()) return ParseQuery(arguments.vector_text);
  SIVF_ASSIGN_OR_RETURN(const VectorFile file,
                        VectorFile::Open(arguments.query_path));
  const uint64_t begin = arguments.first_row.value_or(0);
  const uint64_t count = arguments.row_count.value_or(1);
  if (begin >= file.GetRowCount() || count > file.GetRowCount() - begin) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s has %d rows, too few for --row %d and --row-count %d",
        arguments.query_path, file.GetRowCount(), begin, count));
  }
  Queries queries(count, std::vector<float>(file.GetDimension()));
  for (uint64_t i = 0; i < count; ++i) {
    SIVF_RETURN_IF_ERROR(file.ReadVectors(begin + i, queries[i]));
  }
  return queries;
}

absl::StatusOr<std::string> EncodeRequest(const SearchArguments& arguments,
                                          const Queries& queries) {
  json::array vectors;
  for (const std::vector<float>& query : queries) {
    vectors.emplace_back(absl::Base64Escape(std::string(ViewAsBytes(query))));
  }
  json::object body = {{"allow_partial", arguments.allow_partial},
                       {"routing", arguments.routing},
                       {"precision", arguments.precision}};
  if (arguments.row_count.has_value()) {
    body["vectors"] = vectors;
  } else if (arguments.row_id.has_value()) {
    body["id"] = *arguments.row_id;
  } else {
    body["vector"] = vectors.front();
  }
  if (arguments.k) body["k"] = *arguments.k;
  if (arguments.probe_count) body["nprobe"] = *arguments.probe_count;
  if (arguments.timeout_ms) body["timeout_ms"] = *arguments.timeout_ms;
  if (arguments.includes_attributes) body["include_attributes"] = true;
  if (const auto& names = arguments.attribute_names; !names.empty()) {
    body["include_attributes"] = json::array(names.begin(), names.end());
  }
  if (arguments.group_by) body["group_by"] = *arguments.group_by;
  std::string text = json::serialize(body);
  SIVF_RETURN_IF_ERROR(
      AddJsonMember("--filter", "filter", arguments.filter_text, text));
  SIVF_RETURN_IF_ERROR(AddJsonMember("--search-after", "search_after",
                                     arguments.cursor_text, text));
  SIVF_RETURN_IF_ERROR(AddJsonMember("--max-distance", "max_distance",
                                     arguments.max_distance_text, text));
  return text;
}

void PrintResult(const json::value& result, std::string_view& body) {
  std::vector<std::vector<std::string>> table = {{"RANK", "ID", "DISTANCE"}};
  for (const json::value& hit : GetArrayField(result, "hits")) {
    table.push_back({std::to_string(table.size()), GetStringField(hit, "id"),
                     std::string(ConsumeDistance(body))});
    if (!GetField(hit, "attributes").is_object()) continue;
    table.back().emplace_back(ConsumeAttributes(body));
    table.front().resize(table.back().size(), "ATTRIBUTES");
  }
  const json::value& stats = GetField(result, "stats");
  absl::PrintF(
      "%s%d rows scanned in %.2f ms (nprobe %d, %d segments, %s routing)\n",
      FormatTable(table), GetCountField(stats, "scanned_row_count"),
      GetNumberField(stats, "server_time_ms"), GetCountField(stats, "nprobe"),
      GetCountField(stats, "segment_count"), GetStringField(result, "routing"));
  if (GetBoolField(result, "partial")) {
    absl::PrintF("PARTIAL RESULT: segments %s did not answer\n",
                 JoinStringsField(result, "missing_segment_ids"));
  }
}

absl::Status PrintResponse(const SearchArguments& arguments,
                           const std::string& body) {
  if (arguments.client.prints_json) {
    absl::PrintF("%s\n", body);
    return absl::OkStatus();
  }
  SIVF_ASSIGN_OR_RETURN(const json::value response, ParseResponseBody(body));
  std::string_view unprinted_text = body;
  if (!arguments.row_count.has_value()) PrintResult(response, unprinted_text);
  uint64_t row = arguments.first_row.value_or(0);
  for (const json::value& result : GetArrayField(response, "results")) {
    absl::PrintF("Query row %d:\n", row++);
    PrintResult(result, unprinted_text);
  }
  return absl::OkStatus();
}

absl::Status RunSearch(const SearchArguments& arguments) {
  SIVF_ASSIGN_OR_RETURN(std::string path,
                        MakeCollectionPath(arguments.collection_name));
  path += arguments.row_count.has_value() ? "/search_batch" : "/search";
  SIVF_ASSIGN_OR_RETURN(const Queries queries, ReadQueries(arguments));
  SIVF_ASSIGN_OR_RETURN(const std::string request_body,
                        EncodeRequest(arguments, queries));
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(
      const auto client,
      ClusterClient::Create(loop, arguments.client.endpoints));
  const Duration attempt_timeout =
      kAttemptMargin + (arguments.timeout_ms.has_value()
                            ? std::chrono::milliseconds(*arguments.timeout_ms)
                            : SearchOptions().timeout);
  const MonotonicTime deadline =
      loop.GetTime() + kRetryMargin +
      (attempt_timeout * static_cast<int>(client->GetEndpointCount()));
  SIVF_ASSIGN_OR_RETURN(
      const std::string body,
      loop.RunTask(client->CallForText({"POST", path, request_body}, deadline,
                                       {.attempt_timeout = attempt_timeout})));
  return PrintResponse(arguments, body);
}

void AddQueryOptions(CLI::App& command, SearchArguments& arguments) {
  CLI::App& source = *command.add_option_group("Query");
  source.require_option(1);
  source.add_option("--vector", arguments.vector_text,
                    "Components, separated by commas or spaces");
  AddIntegerOption(source, "--id", arguments.row_id, 0,
                   std::numeric_limits<uint64_t>::max(),
                   "ID of a stored row, which is then no hit");
  CLI::Option* file = source
                          .add_option("--file", arguments.query_path,
                                      "Vector file in any format of import")
                          ->type_name("FILE");
  AddIntegerOption(command, "--row", arguments.first_row, 0,
                   std::numeric_limits<uint64_t>::max(),
                   "Row of --file to search for (default: 0)")
      ->needs(file);
  AddIntegerOption(command, "--row-count", arguments.row_count, 1,
                   kMaxQueriesPerRequest, "Search for N rows from --row on")
      ->needs(file);
}

}  // namespace

void AddSearchCommand(CLI::App& app) {
  const auto arguments = std::make_shared<SearchArguments>();
  CLI::App& command =
      *app.add_subcommand("search", "Find the rows nearest to a vector");
  AddClientOptions(command, arguments->client);
  AddCollectionOption(command, arguments->collection_name);
  AddQueryOptions(command, *arguments);
  AddIntegerOption(command, "-k,--k", arguments->k, 1, kMaxK,
                   "Number of hits (default: 10)");
  AddIntegerOption(command, "--nprobe", arguments->probe_count, 1,
                   std::numeric_limits<uint64_t>::max(),
                   "Number of lists to scan (default: chosen per query)");
  AddIntegerOption(command, "--timeout-ms", arguments->timeout_ms, 1,
                   kMaxSearchTimeout / 1ms, "Search timeout (default: 1000)");
  command.add_flag("--allow-partial", arguments->allow_partial,
                   "Accept a result without the segments that did not answer");
  command.add_option("--routing", arguments->routing,
                     "auto (default) or per_segment");
  command.add_option("--precision", arguments->precision,
                     "quantized (default) or exact");
  command.add_option("--filter", arguments->filter_text,
                     R"(Filter in JSON, such as {"field": "price", "lt": 20})");
  command.add_flag("--include-attributes", arguments->includes_attributes,
                   "Print the attributes of each hit");
  command
      .add_option("--attribute", arguments->attribute_names,
                  "Print this attribute of each hit; repeatable")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command.add_option(
      "--group-by", arguments->group_by,
      "Return only the best hit of each value of this attribute");
  command.add_option(
      "--search-after", arguments->cursor_text,
      R"(The last hit of a page: {"distance": 0.25, "id": "7"})");
  command.add_option("--max-distance", arguments->max_distance_text,
                     "Omit farther hits");
  SetCommandAction(command, [arguments] { return RunSearch(*arguments); });
}

}  // namespace sivf
