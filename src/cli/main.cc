#include <CLI/CLI.hpp>
#include <string>

#include "cli/command.h"
#include "cli/import_command.h"
#include "cli/search_command.h"
#include "cli/serve_command.h"
#include "cli/status_command.h"

int main(int argc, char** argv) {
  CLI::App app("A distributed vector search engine.", "sivf");
  app.set_version_flag("--version", SIVF_VERSION);
  app.require_subcommand(1);
  app.failure_message([](const CLI::App* /*app*/, const CLI::Error& error) {
    return absl::StrFormat("error: %s\nRun with --help for usage.\n",
                           error.what());
  });

  // Subcommands, in the order of the help text.
  sivf::AddServeCommand(app);
  sivf::AddImportCommand(app);
  sivf::AddSearchCommand(app);
  sivf::AddStatusCommand(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  return 0;
}
