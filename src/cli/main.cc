#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <cstdlib>
#include <string>

#include "base/quoted_text.h"
#include "cli/alias_command.h"
#include "cli/backup_command.h"
#include "cli/bench_command.h"
#include "cli/collection_command.h"
#include "cli/command.h"
#include "cli/credentials_command.h"
#include "cli/edit_command.h"
#include "cli/etcd_command.h"
#include "cli/generate_command.h"
#include "cli/import_command.h"
#include "cli/jobs_command.h"
#include "cli/node_command.h"
#include "cli/quarantine_command.h"
#include "cli/ready_command.h"
#include "cli/recall_command.h"
#include "cli/retrain_command.h"
#include "cli/scan_command.h"
#include "cli/search_command.h"
#include "cli/serve_command.h"
#include "cli/status_command.h"
#include "cli/toml_config.h"
#include "cli/up_command.h"
#include "launcher/init_process.h"

// The options of jemalloc. By default it unmaps a freed buffer of 8 MiB at
// once, so every import part would fault in new pages. The thread releases
// unused pages also while the process is idle. See journal/import-speed.md.
const char* malloc_conf =
    "oversize_threshold:134217728,background_thread:true,max_background_"
    "threads:1";

namespace {

// Nodes and the load generator need a file descriptor per connection.
void RaiseOpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// CLI11 names neither a misspelled subcommand nor the valid ones.
std::string DescribeUsageError(const CLI::App& root, const CLI::Error& error) {
  if (std::string_view(error.what()) !=
      CLI::RequiredError::Subcommand(1).what()) {
    return error.what();
  }
  const CLI::App* command = &root;
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
  }
  std::string names;
  for (const CLI::App* subcommand : command->get_subcommands(/*filter=*/{})) {
    names += (names.empty() ? "" : ", ") + subcommand->get_name();
  }
  const std::vector<std::string> words = command->remaining();
  return absl::StrFormat(
      "the subcommand is %s, expected one of: %s",
      words.empty() ? "missing" : sivf::QuoteText(words.front()), names);
}

// Output to a closed standard stream is discarded. Otherwise it would fail the
// command, or reach a file or socket that reuses the descriptor.
void OpenClosedStandardStreams() {
  for (int descriptor = 0; descriptor <= STDERR_FILENO; ++descriptor) {
    // `open` returns the lowest unused descriptor.
    if (fcntl(descriptor, F_GETFD) < 0 && open("/dev/null", O_RDWR) < 0) return;
  }
}

// Returns `exit_status`, or a failure if any write to standard output failed.
int FlushOutput(int exit_status) {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return exit_status;
  absl::FPrintF(stderr,
                "error: cannot write to standard output; changes that the "
                "command made remain in effect\n");
  return exit_status == EXIT_SUCCESS ? EXIT_FAILURE : exit_status;
}

}  // namespace

int main(int argc, char** argv) {
  if (getpid() == 1) return sivf::RunInitProcess(argv);
  const bool is_output_closed = fcntl(STDOUT_FILENO, F_GETFD) < 0;
  OpenClosedStandardStreams();
  RaiseOpenFileLimit();
  CLI::App app("A distributed vector search engine.", "sivf");
  app.set_version_flag("--version", SIVF_VERSION);
  app.require_subcommand(1);
  sivf::UseTomlConfig(app);
  app.failure_message([](const CLI::App* root, const CLI::Error& error) {
    return absl::StrFormat("error: %s\nRun with --help for usage.\n",
                           DescribeUsageError(*root, error));
  });

  // Subcommands, in the order of the help text.
  sivf::AddUpCommand(app);
  sivf::AddDownCommand(app);
  sivf::AddServeCommand(app);
  sivf::AddEtcdCommand(app);
  sivf::AddCredentialsCommand(app);
  sivf::AddCollectionCommand(app);
  sivf::AddAliasCommand(app);
  sivf::AddImportCommand(app);
  sivf::AddSearchCommand(app);
  sivf::AddCountCommand(app);
  sivf::AddScanCommand(app);
  sivf::AddUpdateCommand(app);
  sivf::AddDeleteCommand(app);
  sivf::AddStatusCommand(app);
  sivf::AddJobsCommand(app);
  sivf::AddReadyCommand(app);
  sivf::AddRecallCommand(app);
  sivf::AddRetrainCommand(app);
  sivf::AddBackupCommand(app, is_output_closed);
  sivf::AddRestoreCommand(app);
  sivf::AddNodeCommand(app);
  sivf::AddQuarantineCommand(app);
  sivf::AddBenchCommand(app);
  sivf::AddGenerateCommand(app);
  sivf::RefuseUrlsAsPaths(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return FlushOutput(app.exit(error));
  }
  return FlushOutput(EXIT_SUCCESS);
}
