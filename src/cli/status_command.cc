#include "cli/status_command.h"

#include <boost/json/serialize.hpp>
#include <memory>

#include "cli/terminal.h"
#include "client/cluster_status.h"
#include "client/json_fields.h"
#include "rpc/asio_event_loop.h"

namespace sivf {
namespace {

namespace json = boost::json;
using Table = std::vector<std::vector<std::string>>;

std::string FormatCount(const json::value& object, std::string_view name) {
  return GetField(object, name).is_null()
             ? "-"
             : std::to_string(GetCountField(object, name));
}

std::string FormatNodes(const json::value& cluster) {
  Table table = {{"NODE", "ENDPOINT", "ROLES", "STATE"}};
  for (const json::value& node : GetArrayField(cluster, "nodes")) {
    std::string state = GetBoolField(node, "ready")
                            ? "ready"
                            : GetStringField(node, "waiting_reason");
    if (!GetBoolField(node, "live")) state = "down (" + state + ")";
    table.push_back({GetStringField(node, "node_id"),
                     GetStringField(node, "endpoint"),
                     JoinStringsField(node, "roles"), state});
  }
  return FormatTable(table);
}

std::string FormatCollectionState(const json::value& collection) {
  if (!GetField(collection, "description").is_object()) {
    return "unavailable: " +
           GetStringField(collection, GetBoolField(collection, "ready")
                                          ? "unavailable_reason"
                                          : "waiting_reason");
  }
  const uint64_t count =
      GetCountField(collection, "under_replicated_segment_count");
  return count == 0 ? "ready"
                    : absl::StrFormat("%d segments under-replicated", count);
}

std::string FormatCollections(const json::value& cluster) {
  Table table = {{"COLLECTION", "DIMENSION", "METRIC", "ROWS", "TAIL ROWS",
                  "SEGMENTS", "LOG NODES", "STATE"}};
  for (const json::value& collection : GetArrayField(cluster, "collections")) {
    const json::value& description = GetField(collection, "description");
    const bool is_available = description.is_object();
    table.push_back({GetStringField(collection, "name"),
                     FormatCount(description, "dimension"),
                     is_available ? GetStringField(description, "metric") : "-",
                     FormatCount(description, "row_count"),
                     FormatCount(collection, "tail_row_count"),
                     FormatCount(collection, "segment_count"),
                     JoinStringsField(collection, "log_node_ids"),
                     FormatCollectionState(collection)});
  }
  return table.size() == 1 ? "No collections.\n" : FormatTable(table);
}

absl::Status RunStatus(const ClientOptions& options) {
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(
      const json::value cluster,
      loop.RunTask(FetchClusterStatus(loop, options.endpoints)));
  if (options.prints_json) {
    absl::PrintF("%s\n", json::serialize(cluster));
    return absl::OkStatus();
  }
  const std::string controller = GetStringField(cluster, "controller_node_id");
  absl::PrintF("Controller: %s (according to %s)\n\n%s\n%s",
               controller.empty() ? "none" : controller,
               GetStringField(cluster, "node_id"), FormatNodes(cluster),
               FormatCollections(cluster));
  return absl::OkStatus();
}

}  // namespace

void AddStatusCommand(CLI::App& app) {
  const auto options = std::make_shared<ClientOptions>();
  CLI::App& command = *app.add_subcommand(
      "status", "Show the nodes and collections, and what they wait for");
  AddClientOptions(command, *options);
  SetCommandAction(command, [options] { return RunStatus(*options); });
}

}  // namespace sivf
