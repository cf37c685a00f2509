#include "cli/command.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <cstdio>
#include <cstdlib>
#include <regex>
#include <utility>

#include "absl/strings/escaping.h"
#include "api/access_control.h"
#include "api/http/json_decoder.h"
#include "base/quoted_text.h"
#include "cluster/key_file.h"

namespace sivf {
namespace {

constexpr const char* kApiKeyVariable = "SIVF_API_KEY";

// Returns the key in `path` or, if that is empty, in the environment.
absl::StatusOr<std::string> ReadApiKey(const std::string& path) {
  const char* const variable = std::getenv(kApiKeyVariable);
  if (path.empty() && variable == nullptr) return "";
  const auto keys = path.empty()
                        ? ParseApiKeys(variable, KeyLayout::kOnePerLine)
                        : ReadKeyFile(path);
  if (!keys.ok())
    return path.empty() ? AddContext(keys.status(), kApiKeyVariable)
                        : keys.status();
  if (keys->size() <= 1) return keys->empty() ? "" : keys->front();
  return absl::InvalidArgumentError(
      absl::StrFormat("%s has %d keys, expected one API key",
                      path.empty() ? kApiKeyVariable : path, keys->size()));
}

// The server's message names a header, which a user of a command does not set.
std::string DescribeFailure(const absl::Status& status) {
  if (absl::IsUnauthenticated(status) &&
      GetMessage(status).ends_with(kMissingKeyMessage)) {
    return absl::StrFormat(
        "the request has no API key; set --api-key-file or $%s",
        kApiKeyVariable);
  }
  return std::string(GetMessage(status));
}

template <typename T>
T GetValidOptionValue(absl::StatusOr<T> value) {
  if (value.ok()) return *std::move(value);
  throw CLI::ValidationError(std::string(GetMessage(value.status())));
}

// Returns an error message if the first of several components of `path` ends
// with a colon, as in s3://bucket, dbfs:/backups and host:/backups, or if
// `path` starts as user@host:backups does.
std::string CheckPathIsLocal(const std::string& path) {
  static const std::regex pattern(R"([^/]*:/|[\w.-]+@[\w.-]+:(?!\d\d\b))");
  if (!std::regex_search(path, pattern, std::regex_constants::match_continuous))
    return "";
  return absl::StrFormat(
      "%s is a URL, expected a local path; mount or copy the storage, or give "
      "a local path of that name as an absolute one",
      QuoteText(path));
}

// No option takes the key itself, because all users can read a command line.
void AddCredentialOptions(CLI::App& command, ClientCredentials& credentials) {
  command
      .add_option_function<std::string>(
          "--api-key-file",
          [&credentials](const std::string& path) {
            credentials.api_key = GetValidOptionValue(ReadApiKey(path));
          },
          absl::StrFormat("File with the API key (default: the key in $%s)",
                          kApiKeyVariable))
      ->type_name("FILE")
      ->force_callback();
  command
      .add_option_function<std::string>(
          "--ca-file",
          [&credentials](const std::string& path) {
            credentials.tls =
                GetValidOptionValue(TlsContext::CreateForClient({.ca = path}));
          },
          "Certificate authorities to trust (default: the system's)")
      ->type_name("FILE")
      ->envname("SIVF_CA_FILE");
  command.add_flag("--insecure", credentials.is_insecure,
                   "Permit sending the API key to http:// beyond loopback");
}

}  // namespace

void SetCommandAction(CLI::App& command, std::function<absl::Status()> action) {
  command.callback([action = std::move(action)] {
    const absl::Status status = action();
    if (status.ok()) return;
    absl::FPrintF(stderr, "error: %s\n", DescribeFailure(status));
    throw CLI::RuntimeError(EXIT_FAILURE);
  });
}

void AddClientOptions(CLI::App& command, ClientOptions& options) {
  command
      .add_option("--endpoint", options.endpoints.urls,
                  "URL of a node, as http[s]://HOST[:PORT][/PREFIX]; repeat "
                  "for several")
      ->type_name("URL")
      ->envname("SIVF_ENDPOINT")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  AddCredentialOptions(command, options.endpoints.credentials);
  command.add_flag("--json", options.prints_json, "Print the result as JSON");
}

void AddCollectionOption(CLI::App& command, std::string& name) {
  command.add_option("--collection", name, "Collection name")->required();
}

void AddSecurityOptions(CLI::App& command, SecurityOptions& options) {
  command
      .add_option(
          "--credentials-dir", options.credentials_directory,
          "This host's directory from `sivf credentials`; secures every port")
      ->type_name("DIRECTORY");
  command.add_flag("--insecure", options.is_insecure,
                   "Permit listening beyond loopback without credentials");
}

void RefuseUrlsAsPaths(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    for (const std::string& name :
         {option->get_name(), option->get_type_name()}) {
      if (name == "FILE" || name == "DIRECTORY")
        option->check(CheckPathIsLocal);
    }
  }
  // Includes the option groups.
  for (CLI::App* subcommand : command.get_subcommands(/*filter=*/{})) {
    RefuseUrlsAsPaths(*subcommand);
  }
}

absl::Status ValidateUtf8(std::string_view name, const std::string& value) {
  // The serializer copies non-ASCII bytes, and the parser validates them.
  boost::system::error_code error;
  boost::json::parse(boost::json::serialize(boost::json::string_view(value)),
                     error);
  if (!error) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "%s is \"%s\", expected UTF-8", name, absl::CHexEscape(value)));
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
