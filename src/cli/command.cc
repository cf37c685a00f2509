#include "cli/command.h"

#include <cstdio>
#include <cstdlib>
#include <utility>

#include "api/json_decoder.h"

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

CLI::Option* AddIntegerOption(CLI::App& command, const std::string& name,
                              std::function<void(uint64_t)> set_value,
                              uint64_t min, uint64_t max,
                              const std::string& description) {
  const auto parse = [set_value = std::move(set_value), name, min,
                      max](const std::string& text) {
    const absl::StatusOr<uint64_t> parsed = ParseInteger(text, min, max);
    if (!parsed.ok()) {
      throw CLI::ValidationError(
          absl::StrFormat("%s %s", name, GetMessage(parsed.status())));
    }
    set_value(*parsed);
  };
  return command.add_option_function<std::string>(name, parse, description)
      ->type_name("N");
}

CLI::Option* AddIntegerOption(CLI::App& command, const std::string& name,
                              std::optional<uint64_t>& value, uint64_t min,
                              uint64_t max, const std::string& description) {
  return AddIntegerOption(
      command, name, [&value](uint64_t parsed) { value = parsed; }, min, max,
      description);
}

}  // namespace sivf
