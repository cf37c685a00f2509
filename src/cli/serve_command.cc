#include "cli/serve_command.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <cmath>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/resource_limits.h"
#include "cli/command.h"
#include "kernels/instruction_set.h"
#include "node/server.h"

namespace sivf {
namespace {

struct ServeOptions {
  ServerOptions server{.http_address = "127.0.0.1:7400",
                       .rpc_address = "127.0.0.1:7401",
                       .thread_count = GetAvailableCoreCount()};
  NodeId node_id;
  std::set<std::string> roles = {"coordinator", "worker", "log", "controller"};
  InstructionSet instruction_set = GetInstructionSet();
};

// Adds an option that sets `target` to a number of `Unit`s.
template <typename Unit>
void AddDurationOption(CLI::App& command, const std::string& name,
                       Duration& target, const std::string& description) {
  using Count = std::chrono::duration<double, typename Unit::period>;
  command
      .add_option_function<double>(
          name,
          [&target, name](double count) {
            // CLI::Range accepts NaN.
            if (std::isnan(count)) {
              throw CLI::ValidationError(name + " is NaN, expected a number");
            }
            target = std::chrono::duration_cast<Duration>(Count(count));
          },
          description)
      ->check(CLI::Range(0.0, Count(std::chrono::years(1)).count()))
      ->default_str(absl::StrFormat("%g", Count(target).count()));
}

void AddPlacementOptions(CLI::App& command, ServeOptions& options) {
  ServerOptions& server = options.server;
  command.add_option("--node-id", options.node_id, "Unique name of this node")
      ->required()
      ->check([](const std::string& id) {
        return id.empty() ? "expected a non-empty name" : "";
      });
  command.add_option("--data-dir", server.data_directory, "This node's files")
      ->type_name("DIRECTORY")
      ->required();
  command
      .add_option("--etcd-endpoints", server.etcd_endpoints,
                  "Client URLs of the etcd members")
      ->required()
      ->delimiter(',');
  command.add_option(
      "--local-etcd-endpoint", server.local_etcd_endpoint,
      "Client URL of this machine's etcd member, for which /readyz waits, or "
      "'none'. By default it is found in --etcd-endpoints");
  command.add_option("--http-address", server.http_address,
                     "host:port of the public API");
  command.add_option("--rpc-address", server.rpc_address,
                     "host:port for other nodes");
  command.add_option("--advertised-host", server.advertised_host,
                     "Host at which others reach this node, if it differs");
  command.add_option("--zone", *server.node.registration.mutable_zone(),
                     "Failure domain, which copies of data do not share. By "
                     "default the advertised host");
  command
      .add_option("--roles", options.roles,
                  "What the cluster may assign to this node. Clients discover "
                  "the coordinators, but every node answers the API")
      ->delimiter(',')
      ->check(CLI::IsMember({"coordinator", "worker", "log", "controller"}));
}

void AddApiCertificateOptions(CLI::App& command, TlsFiles& files) {
  CLI::Option* const certificate = command.add_option(
      "--api-certificate", files.certificate,
      "PEM file that the public API presents instead of node.pem");
  CLI::Option* const private_key =
      command.add_option("--api-private-key", files.private_key,
                         "PEM file with the key of --api-certificate");
  certificate->type_name("FILE")->needs(private_key);
  private_key->type_name("FILE")->needs(certificate);
}

void AddTuningOptions(CLI::App& command, ServeOptions& options) {
  command
      .add_option("--threads", options.server.thread_count,
                  "Threads that scan, and threads that build")
      ->check(CLI::Range(1, 1024));
  std::map<std::string, InstructionSet> instruction_sets;
  for (const InstructionSet set : GetSupportedInstructionSets()) {
    instruction_sets.emplace(GetInstructionSetName(set), set);
  }
  command
      .add_option_function<std::string>(
          "--instruction-set",
          [&options, instruction_sets](const std::string& name) {
            options.instruction_set = instruction_sets.at(name);
          },
          "Kernels to use; results are equal on all")
      ->check(CLI::IsMember(instruction_sets))
      ->default_str(std::string(GetInstructionSetName(GetInstructionSet())));
  NodeOptions& node = options.server.node;
  AddDurationOption<std::chrono::milliseconds>(
      command, "--max-batch-delay-ms", node.coordinator.max_batch_delay,
      "How long a search may wait, under load, to share messages with others");
  AddDurationOption<std::chrono::milliseconds>(
      command, "--target-latency-ms", node.coordinator.target_latency,
      "Mean search latency above which further small searches are refused");
  command.add_option("--memory-budget-mib", options.server.memory_budget_mib,
                     "The memory for which buffers are sized, if below 8192; 0 "
                     "selects that of the machine or cgroup");
  command.add_option("--seed-thresholds", node.coordinator.seeds_thresholds,
                     "Whether a search asks the workers of its nearest lists "
                     "first, which saves work and costs a round trip");
  command.add_option(
      "--predict-thresholds", node.coordinator.predicts_thresholds,
      "Whether a model of recent searches replaces that round trip");
  AddDurationOption<std::chrono::seconds>(
      command, "--repair-delay-s", node.controller.repair_delay,
      "How long a node must be absent before its data is rebuilt elsewhere");
  AddDurationOption<std::chrono::seconds>(
      command, "--scrub-period-s", node.worker.scrub_period,
      "Interval between verifications of all stored files");
  AddIntegerOption(
      command, "--max-locked-mib",
      [&node](uint64_t mib) { node.worker.max_locked_bytes = mib << 20; }, 0,
      std::numeric_limits<uint32_t>::max(),
      "Keep segments up to this total size in memory (default: 0)");
}

absl::Status RunServeCommand(ServeOptions& options) {
  SetInstructionSet(options.instruction_set);
  const ServerOptions& server = options.server;
  proto::NodeRegistration& registration = options.server.node.registration;
  // These values become fields of the registration, which other nodes parse.
  SIVF_RETURN_IF_ERROR(ValidateUtf8("--node-id", options.node_id));
  SIVF_RETURN_IF_ERROR(ValidateUtf8("--zone", registration.zone()));
  SIVF_RETURN_IF_ERROR(
      ValidateUtf8("--advertised-host", server.advertised_host));
  SIVF_RETURN_IF_ERROR(ValidateUtf8("--http-address", server.http_address));
  SIVF_RETURN_IF_ERROR(ValidateUtf8("--rpc-address", server.rpc_address));
  registration.set_node_id(options.node_id);
  registration.set_is_coordinator(options.roles.contains("coordinator"));
  registration.set_is_worker(options.roles.contains("worker"));
  registration.set_is_log_replica(options.roles.contains("log"));
  registration.set_is_controller(options.roles.contains("controller"));
  return RunServer(options.server);
}

}  // namespace

void AddServeCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("serve", "Run one node in the foreground");
  command.option_defaults()->always_capture_default();
  // CLI11 reads configuration files only in the top-level command.
  app.set_config("--config", "", "TOML file with a [serve] table of options")
      ->type_name("FILE");
  // By default CLI11 ignores a misspelled option in the file.
  app.allow_config_extras(CLI::config_extras_mode::error);
  command.fallthrough();
  const auto options = std::make_shared<ServeOptions>();
  AddPlacementOptions(command, *options);
  AddSecurityOptions(command, options->server.security);
  AddApiCertificateOptions(command, options->server.api_tls_files);
  AddTuningOptions(command, *options);
  SetCommandAction(command, [options] { return RunServeCommand(*options); });
}

}  // namespace sivf
