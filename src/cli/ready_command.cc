#include "cli/ready_command.h"

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/command.h"
#include "client/cluster_client.h"
#include "rpc/asio_event_loop.h"

namespace sivf {
namespace {

// Exceeds the time for which a node waits for etcd.
constexpr Duration kRequestTimeout = 5s;

struct ReadyOptions : ClientOptions {
  bool checks_node_only = false;
};

absl::Status RunReady(const ReadyOptions& options) {
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(const auto clients,
                        CreateHttpClients(loop, options.endpoints));
  for (const auto& client : clients) {
    auto response = loop.RunTask(client->Send(
        {"GET", options.checks_node_only ? "/readyz" : "/readyz?for=restart"},
        loop.GetTime() + kRequestTimeout));
    SIVF_RETURN_IF_ERROR(ExtractBody(std::move(response)).status());
  }
  absl::PrintF("%s\n", options.prints_json ? R"({"ready":true})" : "ready");
  return absl::OkStatus();
}

}  // namespace

void AddReadyCommand(CLI::App& app) {
  const auto options = std::make_shared<ReadyOptions>();
  CLI::App& command = *app.add_subcommand(
      "ready",
      "Fail unless the node at each endpoint is ready and a machine may stop");
  command.add_flag("--node-only", options->checks_node_only,
                   "Check only that the nodes serve, as /readyz does");
  AddClientOptions(command, *options);
  SetCommandAction(command, [options] { return RunReady(*options); });
}

}  // namespace sivf
