#include "cli/credentials_command.h"

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/command.h"
#include "cluster/credentials.h"

namespace sivf {
namespace {

constexpr uint64_t kMaxValidityDays = 3650;

absl::Status RunCredentials(const CredentialsRequest& request) {
  SIVF_RETURN_IF_ERROR(GenerateCredentials(request));
  absl::PrintF(
      "The certificates expire in %d days. Copy each directory to its host, "
      "for --credentials-dir:\n",
      request.validity.count());
  for (const std::string& host : request.hosts) {
    absl::PrintF("  %s\n",
                 GetHostCredentialsDirectory(request.directory, host).string());
  }
  PrintClientOptions(request.directory);
  return absl::OkStatus();
}

}  // namespace

void PrintClientOptions(const Path& credentials_directory) {
  absl::PrintF("Clients need: --ca-file %s --api-key-file %s\n",
               (credentials_directory / kCaFileName).string(),
               (credentials_directory / kReadWriteKeyFileName).string());
}

void AddCredentialsCommand(CLI::App& app) {
  const auto request = std::make_shared<CredentialsRequest>();
  CLI::App& command = *app.add_subcommand(
      "credentials",
      "Generate a certificate authority, certificates and API keys");
  command
      .add_option(
          "--output-dir", request->directory,
          "Where to write. An authority and API keys that it has are kept")
      ->type_name("DIRECTORY")
      ->required();
  command
      .add_option("hosts", request->hosts,
                  "The name or IP address at which others reach each host")
      ->required();
  command
      .add_option("--shared-name", request->shared_names,
                  "A further name of every host, such as a load balancer's; "
                  "repeat for several")
      ->allow_extra_args(false);
  AddIntegerOption(
      command, "--days",
      [request](uint64_t day_count) {
        request->validity = std::chrono::days(day_count);
      },
      1, kMaxValidityDays,
      absl::StrFormat("Validity of the hosts' certificates (default: %d)",
                      request->validity.count()));
  SetCommandAction(command, [request] { return RunCredentials(*request); });
}

}  // namespace sivf
