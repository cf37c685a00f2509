#include "cli/collection_command.h"

#include <boost/json/serialize.hpp>
#include <limits>
#include <memory>

#include "base/quoted_text.h"
#include "client/cluster_client.h"
#include "client/json_fields.h"
#include "client/session_calls.h"
#include "rpc/asio_event_loop.h"
#include "service/service.h"

namespace sivf {
namespace {

namespace json = boost::json;

// Spans a change of the log's leader.
constexpr Duration kCallTimeout = 30s;

struct CollectionArguments {
  ClientOptions client;
  std::string name;
  json::object settings;
  std::vector<std::string> attributes;  // Each is NAME=TYPE.
};

// Prints `response` if --json is set, and otherwise `message`.
void PrintOutcome(const CollectionArguments& arguments,
                  const json::value& response, const std::string& message) {
  absl::PrintF("%s\n", arguments.client.prints_json ? json::serialize(response)
                                                    : message);
}

absl::StatusOr<json::object> ParseAttributeTypes(
    const CollectionArguments& arguments) {
  json::object types;
  for (const std::string_view attribute : arguments.attributes) {
    const size_t separator = attribute.rfind('=');
    if (separator == std::string_view::npos ||
        !types
             .emplace(attribute.substr(0, separator),
                      attribute.substr(separator + 1))
             .second) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "--attribute is %s, expected NAME=TYPE with a unique name",
          QuoteText(attribute)));
    }
  }
  return types;
}

absl::Status CreateCollection(const CollectionArguments& arguments) {
  json::object settings = arguments.settings;
  SIVF_ASSIGN_OR_RETURN(settings["attributes"], ParseAttributeTypes(arguments));
  SIVF_ASSIGN_OR_RETURN(const std::string path,
                        MakeCollectionPath(arguments.name));
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(
      const auto client,
      ClusterClient::Create(loop, arguments.client.endpoints));
  SIVF_RETURN_IF_ERROR(loop.RunTask(client->SelectEndpoint()));
  SIVF_ASSIGN_OR_RETURN(
      const json::value response,
      loop.RunTask(CreateCollectionOnce(*client, path, settings,
                                        loop.GetTime() + kCallTimeout)));
  PrintOutcome(arguments, response,
               absl::StrFormat("Collection %s is ready.", arguments.name));
  return absl::OkStatus();
}

// Needs no session, since a declaration never changes.
absl::Status AddAttributes(const CollectionArguments& arguments) {
  json::object body;
  SIVF_ASSIGN_OR_RETURN(body["attributes"], ParseAttributeTypes(arguments));
  SIVF_ASSIGN_OR_RETURN(const std::string path,
                        MakeCollectionPath(arguments.name));
  SIVF_ASSIGN_OR_RETURN(
      const json::value response,
      CallCluster(arguments.client.endpoints,
                  {"PATCH", path, json::serialize(body)}, kCallTimeout));
  PrintOutcome(
      arguments, response,
      absl::StrFormat("Collection %s has the attributes %s.", arguments.name,
                      json::serialize(GetField(response, "attributes"))));
  return absl::OkStatus();
}

absl::Status OpenImport(const CollectionArguments& arguments) {
  SIVF_ASSIGN_OR_RETURN(const std::string path,
                        MakeCollectionPath(arguments.name));
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(
      const auto client,
      ClusterClient::Create(loop, arguments.client.endpoints));
  SIVF_RETURN_IF_ERROR(loop.RunTask(client->SelectEndpoint()));
  SIVF_ASSIGN_OR_RETURN(
      const json::value response,
      loop.RunTask(StartJobOnce(*client, path, "imports", {},
                                loop.GetTime() + kCallTimeout)));
  PrintOutcome(arguments, response, GetStringField(response, "job_id"));
  return absl::OkStatus();
}

absl::Status DeleteCollection(const CollectionArguments& arguments) {
  SIVF_ASSIGN_OR_RETURN(const std::string path,
                        MakeCollectionPath(arguments.name));
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(
      const auto client,
      ClusterClient::Create(loop, arguments.client.endpoints));
  SIVF_RETURN_IF_ERROR(loop.RunTask(client->SelectEndpoint()));
  SIVF_RETURN_IF_ERROR(loop.RunTask(
      DropCollectionOnce(*client, path, loop.GetTime() + kCallTimeout)));
  PrintOutcome(arguments, json::object(),
               absl::StrFormat("Deleted collection %s.", arguments.name));
  return absl::OkStatus();
}

absl::Status ListCollections(const CollectionArguments& arguments) {
  SIVF_ASSIGN_OR_RETURN(const json::value response,
                        CallCluster(arguments.client.endpoints,
                                    {"GET", "/v1/collections"}, kCallTimeout));
  if (arguments.client.prints_json) {
    absl::PrintF("%s\n", json::serialize(response));
    return absl::OkStatus();
  }
  for (const json::value& name : GetArrayField(response, "collections")) {
    if (name.is_string()) absl::PrintF("%s\n", name.get_string().c_str());
  }
  return absl::OkStatus();
}

void AddAttributeOption(CLI::App& command, CollectionArguments& arguments) {
  command
      .add_option(
          "--attribute", arguments.attributes,
          "An attribute of type keyword, integer, float, float32, bool, "
          "timestamp, keyword[] or integer[]; repeatable")
      ->type_name("NAME=TYPE")
      ->allow_extra_args(false);
}

// The server checks the values, and its messages name their limits.
void AddSettingOptions(CLI::App& command, CollectionArguments& arguments) {
  const auto make_setter = [&](const char* field) {
    return [&arguments, field](const auto& value) {
      arguments.settings[field] = value;
    };
  };
  const auto add_integer = [&](const char* option, const char* field,
                               const char* description) {
    return AddIntegerOption(command, option, make_setter(field), 1,
                            std::numeric_limits<uint32_t>::max(), description);
  };
  add_integer("--dimension", "dimension", "Components per vector")->required();
  command.add_option_function<std::string>("--metric", make_setter("metric"),
                                           "l2 (default), cosine or dot");
  AddAttributeOption(command, arguments);
  add_integer("--replication-factor", "replication_factor",
              "Copies of each segment (default: 2)");
  add_integer("--list-count", "list_count",
              "Number of lists (default: chosen at training)");
  add_integer("--segment-rows", "segment_rows", "Maximum rows per segment");
}

void AddNameOption(CLI::App& command, CollectionArguments& arguments) {
  command.add_option("NAME,--collection", arguments.name, "Collection name")
      ->required();
}

}  // namespace

void AddCollectionCommand(CLI::App& app) {
  CLI::App& group = *app.add_subcommand(
      "collection", "Create, change, list or delete collections");
  group.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description,
                               auto action, auto... add_options) {
    // Not shared, because CLI11 also applies the defaults of the other
    // subcommands.
    const auto arguments = std::make_shared<CollectionArguments>();
    CLI::App& command = *group.add_subcommand(name, description);
    AddClientOptions(command, arguments->client);
    (add_options(command, *arguments), ...);
    SetCommandAction(command, [=] { return action(*arguments); });
  };
  add_command("create",
              "Create a collection, unless it exists with equal settings",
              CreateCollection, AddNameOption, AddSettingOptions);
  add_command("add-attributes", "Declare further attributes", AddAttributes,
              AddNameOption, AddAttributeOption);
  add_command("open-import", "Print a new job's ID for sivf-import --job",
              OpenImport, AddNameOption);
  add_command("list", "Print the names of the collections", ListCollections);
  add_command("delete",
              "Delete a collection and all its rows, also if NAME is its alias",
              DeleteCollection, AddNameOption);
}

}  // namespace sivf
