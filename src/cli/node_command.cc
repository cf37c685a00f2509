#include "cli/node_command.h"

#include <boost/json/serialize.hpp>
#include <memory>

#include "cli/command.h"
#include "cli/drain_command.h"
#include "cli/terminal.h"
#include "client/cluster_client.h"
#include "client/json_fields.h"

namespace sivf {
namespace {

namespace json = boost::json;

// Exceeds the server's own timeouts.
constexpr Duration kRecoveryTimeout = 10min;

struct RecoverArguments {
  ClientOptions client;
  bool accepts_data_loss = false;
};

void PrintRecovery(const json::value& collection) {
  const std::string name = GetStringField(collection, "name");
  const std::string version = GetStringField(collection, "last_kept_version");
  if (!version.empty()) {
    absl::PrintF(
        "%s: restarted the log; any write acknowledged with a "
        "snapshot_version above %s may be lost.\n",
        name, version);
  }
  std::vector<std::vector<std::string>> table = {
      {"SEGMENT", "ROWS", "MIN ID", "MAX ID", "HOLDERS"}};
  for (const json::value& segment :
       GetArrayField(collection, "discarded_segments")) {
    table.push_back({GetStringField(segment, "segment_id"),
                     std::to_string(GetCountField(segment, "row_count")),
                     GetStringField(segment, "min_row_id"),
                     GetStringField(segment, "max_row_id"),
                     JoinStringsField(segment, "node_ids")});
  }
  if (table.size() > 1) {
    absl::PrintF("%s: discarded these segments:\n%s", name, FormatTable(table));
  } else if (version.empty() && GetErrorField(collection).ok()) {
    absl::PrintF("%s: nothing to discard.\n", name);
  }
}

absl::Status RunRecover(const RecoverArguments& arguments) {
  if (!arguments.accepts_data_loss) {
    return absl::InvalidArgumentError(
        "recovery permanently discards the writes and segments that only "
        "unreachable nodes have; restart the nodes that `sivf status` names, "
        "or pass --accept-data-loss");
  }
  absl::FPrintF(stderr, "Examining the logs and the segments' holders.\n");
  SIVF_ASSIGN_OR_RETURN(const json::value response,
                        CallCluster(arguments.client.endpoints,
                                    {"POST", "/v1/cluster/recover",
                                     R"({"accept_data_loss":true})"},
                                    kRecoveryTimeout));
  if (arguments.client.prints_json) {
    absl::PrintF("%s\n", json::serialize(response));
  }
  std::string errors;
  for (const json::value& collection : GetArrayField(response, "collections")) {
    if (!arguments.client.prints_json) PrintRecovery(collection);
    if (const absl::Status error = GetErrorField(collection); !error.ok()) {
      absl::StrAppendFormat(&errors, "\n%s: %s",
                            GetStringField(collection, "name"),
                            error.message());
    }
  }
  return errors.empty() ? absl::OkStatus()
                        : absl::UnavailableError("cannot recover:" + errors);
}

}  // namespace

void AddNodeCommand(CLI::App& app) {
  CLI::App& node = *app.add_subcommand("node", "Manage the cluster's nodes");
  node.require_subcommand(1);
  AddDrainCommands(node);
  const auto arguments = std::make_shared<RecoverArguments>();
  CLI::App& command = *node.add_subcommand(
      "recover", "Continue without the data that only lost nodes had");
  AddClientOptions(command, arguments->client);
  command.add_flag("--accept-data-loss", arguments->accepts_data_loss,
                   "Required: confirms that acknowledged writes may be lost");
  SetCommandAction(command, [arguments] { return RunRecover(*arguments); });
}

}  // namespace sivf
