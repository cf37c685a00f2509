#include "cli/backup_command.h"

#include <unistd.h>

#include <boost/json/serialize.hpp>
#include <csignal>
#include <limits>
#include <memory>

#include "cli/terminal.h"
#include "client/backup.h"
#include "client/restore.h"
#include "metadata/transaction_edits.h"

namespace sivf {
namespace {

constexpr uint64_t kMaxUint32 = std::numeric_limits<uint32_t>::max();

template <typename Settings>
struct TransferArguments {
  ClientOptions client;
  Settings settings;
};

// Runs BackUpCollection or RestoreCollection, whose outcome `verb` states.
template <typename Settings>
absl::Status RunTransfer(TransferArguments<Settings> arguments,
                         absl::StatusOr<BackupSummary> (*transfer)(
                             const ClusterEndpoints&, const Settings&),
                         std::string_view verb, std::FILE* summary_file) {
  std::optional<ProgressLine> progress(std::in_place);
  arguments.settings.report_progress = [&](std::string_view step) {
    progress->ShowStep(step);
  };
  SIVF_ASSIGN_OR_RETURN(
      const BackupSummary summary,
      transfer(arguments.client.endpoints, arguments.settings));
  const double seconds = progress->GetElapsedSeconds();
  progress.reset();
  if (arguments.client.prints_json) {
    // A valid collection name needs no escaping.
    absl::FPrintF(summary_file,
                  R"({"collection":"%s","snapshot_version":%s,"row_count":%d,)"
                  R"("seconds":%.3f})"
                  "\n",
                  summary.collection_name,
                  boost::json::serialize(
                      boost::json::string_view(summary.snapshot_version)),
                  summary.row_count, seconds);
  } else {
    absl::FPrintF(summary_file, "%s %d rows of %s in %.1f s.\n", verb,
                  summary.row_count, summary.collection_name, seconds);
  }
  return absl::OkStatus();
}

absl::Status CheckNotTerminal(int descriptor, std::string_view name) {
  if (isatty(descriptor) == 0) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "the standard %s is a terminal, expected a pipe or a file", name));
}

void AddDirectoryOption(CLI::App& command, Path& directory,
                        const std::string& description) {
  command
      .add_option_function<std::string>(
          "DIRECTORY", [&](const std::string& text) { directory = text; },
          description)
      ->required();
}

}  // namespace

void AddBackupCommand(CLI::App& app, bool is_output_closed) {
  const auto arguments = std::make_shared<TransferArguments<BackupSettings>>();
  BackupSettings& settings = arguments->settings;
  CLI::App& command = *app.add_subcommand(
      "backup",
      "Write a consistent snapshot of a collection to a directory or a pipe");
  AddClientOptions(command, arguments->client);
  AddCollectionOption(command, settings.collection_name);
  AddDirectoryOption(command, settings.directory,
                     "An empty or new directory on this machine, or - for a "
                     "stream on the standard output");
  AddIntegerOption(
      command, "--timeout-s",
      [&](uint64_t seconds) { settings.timeout = seconds * 1s; }, 1,
      kMaxBackupTimeout / 1s,
      absl::StrFormat("How long to retry a request, and how long the cluster "
                      "waits for the next one (default: %d)",
                      kDefaultBackupTimeout / 1s));
  AddIntegerOption(command, "--file-rows", settings.file_rows, 1, kMaxUint32,
                   "Maximum rows per file (default and limit: about 6 MiB)");
  SetCommandAction(command, [arguments, is_output_closed] {
    if (arguments->settings.directory != kBackupStreamPath) {
      return RunTransfer(*arguments, BackUpCollection, "Backed up", stdout);
    }
    if (is_output_closed) {
      return absl::InvalidArgumentError(
          "the standard output is closed, expected a pipe or a file");
    }
    SIVF_RETURN_IF_ERROR(CheckNotTerminal(STDOUT_FILENO, "output"));
    // A closed pipe then fails a write, so that the snapshot is released.
    std::signal(SIGPIPE, SIG_IGN);
    return RunTransfer(*arguments, BackUpCollection, "Backed up", stderr);
  });
}

void AddRestoreCommand(CLI::App& app) {
  const auto arguments = std::make_shared<TransferArguments<RestoreSettings>>();
  RestoreSettings& settings = arguments->settings;
  CLI::App& command =
      *app.add_subcommand("restore", "Create a collection from a backup");
  AddClientOptions(command, arguments->client);
  command.add_option("--collection", settings.collection_name,
                     "Name of the new collection (default: as in the backup)");
  AddDirectoryOption(command, settings.directory,
                     "A directory that `sivf backup` wrote, or - for its "
                     "stream on the standard input");
  AddIntegerOption(command, "--replication-factor", settings.replication_factor,
                   kMinReplicationFactor, kMaxUint32,
                   "Copies of each segment (default: as in the backup)");
  SetCommandAction(command, [arguments] {
    if (arguments->settings.directory == kBackupStreamPath) {
      SIVF_RETURN_IF_ERROR(CheckNotTerminal(STDIN_FILENO, "input"));
    }
    return RunTransfer(*arguments, RestoreCollection, "Restored", stdout);
  });
}

}  // namespace sivf
