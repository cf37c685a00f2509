#include "cli/up_command.h"

#include <CLI/CLI.hpp>
#include <memory>
#include <string>

#include "cli/command.h"
#include "cli/credentials_command.h"
#include "launcher/local_cluster.h"
#include "launcher/process_table.h"

namespace sivf {
namespace {

// Catches a mistyped value before it exhausts the machine.
constexpr uint32_t kMaxThreadsPerNode = 4096;

void AddDirectoryOption(CLI::App& command, Path& directory) {
  command
      .add_option_function<std::string>(
          "--data-dir", [&](const std::string& text) { directory = text; },
          "Directory of the cluster's data, logs and cluster.json")
      ->type_name("DIRECTORY")
      ->required();
}

absl::Status RunUp(LocalClusterOptions options) {
  // These values become fields of cluster.json.
  std::error_code error;  // StartLocalCluster reports an unusable path.
  SIVF_RETURN_IF_ERROR(ValidateUtf8(
      "--data-dir", std::filesystem::absolute(options.directory, error)));
  for (const std::string& argument : options.serve_arguments) {
    SIVF_RETURN_IF_ERROR(ValidateUtf8("an argument of `sivf serve`", argument));
  }
  options.sivf_executable = std::filesystem::read_symlink("/proc/self/exe");
  options.etcd_executable = options.sivf_executable.parent_path() / "etcd";
  SIVF_ASSIGN_OR_RETURN(const proto::LocalCluster cluster,
                        StartLocalCluster(options));
  for (const proto::LocalProcess& node : cluster.nodes()) {
    if (options.only_node_id.value_or(node.node_id()) == node.node_id()) {
      absl::PrintF("%s %s (PID %d)\n", node.node_id(), node.endpoint(),
                   node.pid());
    }
  }
  if (cluster.is_secure()) {
    PrintClientOptions(options.directory / kLocalCredentialsDirectoryName);
  }
  return absl::OkStatus();
}

}  // namespace

void AddUpCommand(CLI::App& app) {
  const auto options = std::make_shared<LocalClusterOptions>();
  CLI::App& command = *app.add_subcommand(
      "up",
      "Start a local cluster, or those of its processes that have exited");
  AddDirectoryOption(command, options->directory);
  command.add_option(
      "--nodes", options->node_count,
      absl::StrFormat("Number of nodes (default and minimum: %d)",
                      kMinLocalNodeCount));
  command.add_option(
      "--port", options->port,
      absl::StrFormat(
          "HTTP port of node n0; node i has port + 10i (default: %d)",
          kDefaultLocalPort));
  command
      .add_option("--threads-per-node", options->threads_per_node,
                  "Query threads of each node (default: cores / nodes)")
      ->check(CLI::Range(1U, kMaxThreadsPerNode));
  command.add_flag(
      "--secure", options->is_secure,
      "Generate credentials for a new cluster, and use TLS and API keys");
  command.add_option("--only", options->only_node_id, "Start only this node")
      ->type_name("NODE_ID");
  command.add_flag(
      "--accept-etcd-data-loss", options->accepts_etcd_data_loss,
      "Start etcd even if two of its members have lost their data");
  command.add_option("serve-arguments", options->serve_arguments,
                     "After --, further arguments of each `sivf serve`");
  command.footer("An omitted option keeps its value from the previous run.");
  SetCommandAction(command, [options] { return RunUp(*options); });
}

void AddDownCommand(CLI::App& app) {
  const auto directory = std::make_shared<Path>();
  CLI::App& command =
      *app.add_subcommand("down", "Stop a local cluster and keep its data");
  AddDirectoryOption(command, *directory);
  SetCommandAction(command,
                   [directory] { return StopLocalCluster(*directory); });
}

}  // namespace sivf
