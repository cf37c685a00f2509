#include "cli/command.h"

#include <cstdio>
#include <cstdlib>
#include <utility>

namespace sivf {

void SetCommandAction(CLI::App& command, std::function<absl::Status()> action) {
  command.callback([action = std::move(action)] {
    const absl::Status status = action();
    if (status.ok()) return;
    absl::FPrintF(stderr, "error: %s\n", GetMessage(status));
    throw CLI::RuntimeError(EXIT_FAILURE);
  });
}

void AddClientOptions(CLI::App& command, ClientOptions& options) {
  command
      .add_option("--endpoint", options.endpoints,
                  "URL of a node, as http://HOST:PORT; repeat for several")
      ->type_name("URL")
      ->envname("SIVF_ENDPOINT")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  command.add_flag("--json", options.prints_json, "Print the result as JSON");
}

}  // namespace sivf
