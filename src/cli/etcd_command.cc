#include "cli/etcd_command.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <limits>
#include <memory>
#include <string>
#include <vector>

#include "cli/command.h"
#include "launcher/etcd_state_exchange.h"
#include "launcher/etcd_supervisor.h"

namespace sivf {
namespace {

// Outlasts three consecutive stalls of 200 ms.
constexpr Duration kElectionTimeout = 700ms;
constexpr int kMaxClientPort =
    std::numeric_limits<uint16_t>::max() - kEtcdSupervisorPortOffset;

struct EtcdOptions {
  std::string name;
  std::vector<std::string> members;
  EtcdSupervisorOptions supervisor{
      .process = {.listen_host = "127.0.0.1",
                  .election_timeout = kElectionTimeout}};
};

absl::StatusOr<EtcdMembers> ParseMembers(
    const std::vector<std::string>& texts) {
  if (texts.size() != kEtcdMemberCount) {
    return absl::InvalidArgumentError(
        absl::StrFormat("--members has %d entries, expected %d", texts.size(),
                        kEtcdMemberCount));
  }
  EtcdMembers members;
  for (size_t index = 0; const std::string& text : texts) {
    const size_t separator = text.find('=');
    const std::string name = text.substr(0, separator);
    const auto address = ParseNetworkAddress(text.substr(separator + 1));
    const auto is_duplicate = [&](const EtcdMember& member) {
      return member.name == name || member.client_address == *address;
    };
    if (separator == std::string::npos || name.empty() || !address.ok() ||
        address->port == 0 || address->port > kMaxClientPort ||
        std::ranges::any_of(members, is_duplicate)) {
      return absl::InvalidArgumentError(
          absl::StrFormat("--members has '%s', expected a distinct "
                          "NAME=HOST:PORT with a port from 1 to %d",
                          text, kMaxClientPort));
    }
    members[index++] = {name, *address};
  }
  // All supervisors must break ties between members in the same order.
  std::ranges::sort(members, {}, &EtcdMember::name);
  return members;
}

absl::Status RunEtcd(EtcdOptions& options) {
  EtcdSupervisorOptions& supervisor = options.supervisor;
  SIVF_ASSIGN_OR_RETURN(supervisor.members, ParseMembers(options.members));
  supervisor.member_index =
      std::ranges::find(supervisor.members, options.name, &EtcdMember::name) -
      supervisor.members.begin();
  if (supervisor.member_index == kEtcdMemberCount) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "--name is '%s', expected a name in --members", options.name));
  }
  supervisor.process.executable =
      std::filesystem::read_symlink("/proc/self/exe").parent_path() / "etcd";
  std::signal(SIGPIPE, SIG_IGN);
  return RunEtcdSupervisor(supervisor);
}

}  // namespace

void AddEtcdCommand(CLI::App& app) {
  const auto options = std::make_shared<EtcdOptions>();
  EtcdProcessOptions& process = options->supervisor.process;
  CLI::App& command = *app.add_subcommand(
      "etcd", "Run one member of etcd in the foreground, once that is safe");
  command.add_option("--name", options->name, "This member's name")->required();
  command
      .add_option("--data-dir", process.data_directory, "This member's files")
      ->type_name("DIRECTORY")
      ->required();
  command
      .add_option("--members", options->members,
                  "The three members. PORT is the client port, and the next "
                  "two are used as well")
      ->type_name("NAME=HOST:PORT")
      ->delimiter(',')
      ->required();
  command
      .add_option("--listen-host", process.listen_host,
                  "IP address to listen on")
      ->capture_default_str();
  AddSecurityOptions(command, process.security);
  command.add_flag("--accept-data-loss", options->supervisor.accepts_data_loss,
                   "Start without the unreachable members, or with the only "
                   "remaining log. It expires once the member has served");
  SetCommandAction(command, [options] { return RunEtcd(*options); });
}

}  // namespace sivf
