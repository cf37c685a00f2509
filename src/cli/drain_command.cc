#include "cli/drain_command.h"

#include <boost/json/serialize.hpp>
#include <memory>
#include <string>

#include "base/async.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "client/cluster_client.h"
#include "client/json_fields.h"
#include "client/session_calls.h"
#include "rpc/asio_event_loop.h"

namespace sivf {
namespace {

namespace json = boost::json;

// Spans a change of a log's leader, which draining it causes.
constexpr Duration kCallTimeout = 30s;
constexpr Duration kPollInterval = 1s;

// A query that began before the first call may still read from the node, so it
// must stay empty this long.
constexpr int kEmptyPollCount = 3;

struct DrainArguments {
  ClientOptions client;
  std::string node_id;
  std::string state;
};

std::string DescribeBlockingJobs(const json::value& node) {
  const std::string job_ids = JoinStringsField(node, "blocking_job_ids");
  if (job_ids.empty()) return "";
  return absl::StrFormat("; waiting for job %s (see `sivf jobs`)", job_ids);
}

// Yields the last response.
Task<absl::StatusOr<json::value>> ChangeNodeState(
    AsioEventLoop& loop, const DrainArguments& arguments) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto client,
      ClusterClient::Create(loop, arguments.client.endpoints));
  // The session keeps a poll or a retry from reverting a later change.
  json::object body = {{"node_id", arguments.node_id}};
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::string session_id,
      co_await OpenSession(*client, "/v1/cluster/node_sessions", body,
                           loop.GetTime() + kCallTimeout));
  body["state"] = arguments.state;
  body["session_id"] = session_id;
  const HttpRequest request{"POST", "/v1/cluster/node_state",
                            json::serialize(body)};
  ProgressLine progress;
  for (int empty_count = 0;;) {
    SIVF_CO_ASSIGN_OR_RETURN(
        json::value node,
        co_await client->Call(request, loop.GetTime() + kCallTimeout));
    const uint64_t segment_count = GetCountField(node, "segment_count");
    const uint64_t log_count = GetCountField(node, "log_count");
    empty_count = segment_count + log_count == 0 ? empty_count + 1 : 0;
    if (arguments.state == "active" || empty_count == kEmptyPollCount) {
      co_return node;
    }
    progress.ShowStep(absl::StrFormat(
        "%d segments or import files and %d log replicas remain%s",
        segment_count, log_count, DescribeBlockingJobs(node)));
    co_await SleepFor(loop, kPollInterval);
  }
}

absl::Status RunStateChange(const DrainArguments& arguments) {
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(const json::value node,
                        loop.RunTask(ChangeNodeState(loop, arguments)));
  if (arguments.client.prints_json) {
    absl::PrintF("%s\n", json::serialize(node));
  } else if (arguments.state == "active") {
    absl::PrintF("Node %s is active.\n", arguments.node_id);
  } else {
    absl::PrintF("Node %s holds no data and can be stopped.\n",
                 arguments.node_id);
  }
  return absl::OkStatus();
}

void AddStateCommand(CLI::App& node, const std::string& name,
                     const std::string& state, const std::string& description) {
  const auto arguments = std::make_shared<DrainArguments>();
  arguments->state = state;
  CLI::App& command = *node.add_subcommand(name, description);
  AddClientOptions(command, arguments->client);
  command.add_option("node-id", arguments->node_id, "As in `sivf status`")
      ->required();
  SetCommandAction(command, [arguments] { return RunStateChange(*arguments); });
}

}  // namespace

void AddDrainCommands(CLI::App& node) {
  AddStateCommand(node, "drain", "draining",
                  "Move a node's segments and log replicas to other nodes");
  AddStateCommand(node, "remove", "removed",
                  "Drain a node, and stop listing it once it is down");
  AddStateCommand(node, "activate", "active",
                  "Let a drained or removed node hold data again");
}

}  // namespace sivf
