#include "cli/toml_config.h"

#include <toml++/toml.h>

#include <CLI/CLI.hpp>
#include <memory>
#include <sstream>
#include <string>
#include <vector>

#include "base/quoted_text.h"

namespace sivf {
namespace {

[[noreturn]] void ThrowConfigError(const toml::source_region& source,
                                   std::string_view message) {
  throw CLI::ConfigError(absl::StrFormat("line %d of the --config file: %s",
                                         source.begin.line, message));
}

// Returns `value` as it would be typed on the command line.
std::string FormatArgument(const toml::node& value) {
  if (value.is_string()) return value.as_string()->get();
  if (!value.is_number() && !value.is_boolean()) {
    ThrowConfigError(value.source(), "expected a string, number or boolean");
  }
  std::ostringstream text;
  text << toml::json_formatter(value);
  return text.str();
}

std::vector<std::string> FormatArguments(const toml::node& value) {
  if (!value.is_array()) return {FormatArgument(value)};
  std::vector<std::string> arguments;
  for (const toml::node& element : *value.as_array()) {
    arguments.push_back(FormatArgument(element));
  }
  // CLI11 would keep the option's default.
  if (arguments.empty()) {
    ThrowConfigError(value.source(), "the array is empty, expected a value");
  }
  return arguments;
}

class TomlConfig final : public CLI::ConfigTOML {
 public:
  explicit TomlConfig(const CLI::App& app) : app_(app) {}

  std::vector<CLI::ConfigItem> from_config(std::istream& input) const override {
    toml::table root;
    try {
      // Parsing the stream itself would seek, which fails on a pipe.
      root = toml::parse(std::string(std::istreambuf_iterator(input), {}));
    } catch (const toml::parse_error& error) {
      ThrowConfigError(error.source(), error.description());
    }
    std::vector<CLI::ConfigItem> items;
    for (const auto& [command, table] : root) {
      if (!table.is_table()) {
        ThrowConfigError(table.source(),
                         QuoteText(command.str()) +
                             " is outside of a table, such as [serve]");
      }
      for (const auto& [name, value] : *table.as_table()) {
        items.push_back({{std::string(command.str())},
                         std::string(name.str()),
                         FormatArguments(value)});
        if (HasOption(items.back())) continue;
        ThrowConfigError(
            value.source(),
            absl::StrFormat("%s is not an option of the subcommand %s",
                            QuoteText(name.str()), QuoteText(command.str())));
      }
    }
    return items;
  }

 private:
  bool HasOption(const CLI::ConfigItem& item) const {
    const auto has_option = [&](const CLI::App* command) {
      return command->check_name(item.parents.front()) &&
             command->get_option_no_throw("--" + item.name) != nullptr;
    };
    return !app_.get_subcommands(has_option).empty();
  }

  const CLI::App& app_;
};

}  // namespace

void UseTomlConfig(CLI::App& app) {
  app.config_formatter(std::make_shared<TomlConfig>(app));
}

}  // namespace sivf
