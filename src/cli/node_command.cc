#include "cli/node_command.h"

#include <boost/json/serialize.hpp>
#include <memory>

#include "cli/command.h"
#include "cli/drain_command.h"
#include "cli/terminal.h"
#include "client/cluster_client.h"
#include "client/cluster_status.h"
#include "client/json_fields.h"
#include "rpc/asio_event_loop.h"

namespace sivf {
namespace {

namespace json = boost::json;

// Exceeds the server's own timeouts.
constexpr Duration kRecoveryTimeout = 10min;

struct RecoverArguments {
  ClientOptions client;
  bool accepts_data_loss = false;
  bool are_nodes_stopped = false;
};

struct RecoveryResponse {
  json::value body;
  // Whether an attempt failed first, which may have discarded data.
  bool is_retried = false;
};

// Returns false if `loss` is empty.
bool PrintLoss(const std::string& name, const json::value& loss) {
  const std::string version = GetStringField(loss, "last_kept_version");
  if (!version.empty()) {
    absl::PrintF(
        "%s: restarted the log; any write acknowledged with a "
        "snapshot_version above %s may be lost.\n",
        name, version);
  }
  std::vector<std::vector<std::string>> table = {
      {"SEGMENT", "ROWS", "MIN ID", "MAX ID", "HOLDERS"}};
  for (const json::value& segment : GetArrayField(loss, "discarded_segments")) {
    table.push_back({GetStringField(segment, "segment_id"),
                     std::to_string(GetCountField(segment, "row_count")),
                     GetStringField(segment, "min_row_id"),
                     GetStringField(segment, "max_row_id"),
                     JoinStringsField(segment, "node_ids")});
  }
  if (table.size() > 1) {
    absl::PrintF("%s: discarded these segments:\n%s", name, FormatTable(table));
  }
  return table.size() > 1 || !version.empty();
}

void PrintRecovery(const json::value& collection, bool is_complete) {
  const std::string name = GetStringField(collection, "name");
  const bool has_loss = PrintLoss(name, collection);
  if (GetCountField(collection, "lost_record_file_count") > 0) {
    absl::PrintF(
        "%s: the record of the writes since its restore began is incomplete; "
        "a restore into it may undo them.\n",
        name);
  } else if (!has_loss && is_complete) {
    absl::PrintF("%s: nothing to discard.\n", name);
  }
  for (const json::value& loss : GetArrayField(collection, "earlier_losses")) {
    PrintLoss(name + " (earlier request)", loss);
  }
}

// Returns an error if a failed attempt may have discarded data that the last
// response does not report as its own.
absl::Status CheckFailedAttempts(const json::value& collection) {
  if (GetArrayField(collection, "earlier_losses").empty()) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(
      "a failed attempt of this command may have caused the losses that are "
      "reported for an earlier request");
}

Task<absl::StatusOr<RecoveryResponse>> RequestRecovery(
    AsioEventLoop& loop, const RecoverArguments& arguments) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto client,
      ClusterClient::Create(loop, arguments.client.endpoints));
  SIVF_CO_RETURN_IF_ERROR(co_await client->SelectEndpoint());
  RecoveryResponse response;
  CallOptions options;
  options.is_retried = &response.is_retried;
  const HttpRequest request{
      "POST", "/v1/cluster/recover",
      json::serialize(
          json::object{{"accept_data_loss", true},
                       {"nodes_are_stopped", arguments.are_nodes_stopped}})};
  SIVF_CO_ASSIGN_OR_RETURN(
      response.body, co_await client->Call(
                         request, loop.GetTime() + kRecoveryTimeout, options));
  co_return response;
}

absl::Status RunRecover(const RecoverArguments& arguments) {
  if (!arguments.accepts_data_loss) {
    return absl::InvalidArgumentError(
        "recovery permanently discards the writes and segments that only "
        "unreachable nodes have; restart the nodes that `sivf status` names, "
        "or pass --accept-data-loss");
  }
  absl::FPrintF(stderr,
                "Examining the logs and the segments' holders. Restarting a "
                "log takes over 10 s.\n");
  AsioEventLoop loop;
  SIVF_RETURN_IF_ERROR(
      loop.RunTask(CheckLostNodesAreStopped(loop, arguments.client.endpoints)));
  SIVF_ASSIGN_OR_RETURN(const RecoveryResponse response,
                        loop.RunTask(RequestRecovery(loop, arguments)));
  if (arguments.client.prints_json) {
    absl::PrintF("%s\n", json::serialize(response.body));
  }
  std::string errors;
  std::string report_errors;
  for (const json::value& collection :
       GetArrayField(response.body, "collections")) {
    const absl::Status error = GetErrorField(collection);
    const absl::Status report_error = response.is_retried
                                          ? CheckFailedAttempts(collection)
                                          : absl::OkStatus();
    if (!arguments.client.prints_json)
      PrintRecovery(collection, error.ok() && report_error.ok());
    const std::string name = GetStringField(collection, "name");
    if (!error.ok())
      absl::StrAppendFormat(&errors, "\n%s: %s", name, error.message());
    if (!report_error.ok())
      absl::StrAppendFormat(&report_errors, "\n%s: %s", name,
                            report_error.message());
  }
  if (!errors.empty())
    return absl::UnavailableError("cannot recover:" + errors + report_errors);
  return report_errors.empty()
             ? absl::OkStatus()
             : absl::UnavailableError(
                   "the recovery is complete, but was retried:" +
                   report_errors);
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
  command.add_flag("--nodes-are-stopped", arguments->are_nodes_stopped,
                   "Confirms that no unreachable node runs; required if a "
                   "majority of the voters is unreachable");
  SetCommandAction(command, [arguments] { return RunRecover(*arguments); });
}

}  // namespace sivf
