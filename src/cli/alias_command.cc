#include "cli/alias_command.h"

#include <boost/json/serialize.hpp>
#include <memory>

#include "cli/terminal.h"
#include "client/cluster_client.h"
#include "client/json_fields.h"
#include "client/session_calls.h"
#include "rpc/asio_event_loop.h"

namespace sivf {
namespace {

namespace json = boost::json;

// Spans a change of the log's leader.
constexpr Duration kCallTimeout = 30s;

struct AliasArguments {
  ClientOptions client;
  std::string alias;
  std::string collection_name;
};

// An alias has the syntax of a collection's name.
absl::StatusOr<std::string> MakeAliasPath(const std::string& alias) {
  SIVF_RETURN_IF_ERROR(MakeCollectionPath(alias).status());
  return "/v1/aliases/" + alias;
}

// Prints `response` if --json is set, and otherwise a table of `aliases`.
void PrintAliases(const AliasArguments& arguments, const json::value& response,
                  const json::array& aliases) {
  if (arguments.client.prints_json) {
    absl::PrintF("%s\n", json::serialize(response));
    return;
  }
  std::vector<std::vector<std::string>> table = {{"ALIAS", "COLLECTION"}};
  for (const json::value& alias : aliases) {
    table.push_back(
        {GetStringField(alias, "alias"), GetStringField(alias, "collection")});
  }
  absl::PrintF("%s", FormatTable(table));
}

absl::Status SetAlias(const AliasArguments& arguments) {
  SIVF_ASSIGN_OR_RETURN(const std::string path, MakeAliasPath(arguments.alias));
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(
      const auto client,
      ClusterClient::Create(loop, arguments.client.endpoints));
  SIVF_RETURN_IF_ERROR(loop.RunTask(client->SelectEndpoint()));
  const MonotonicTime deadline = loop.GetTime() + kCallTimeout;
  // The session keeps a delayed attempt from undoing a later change.
  SIVF_ASSIGN_OR_RETURN(
      const std::string session_id,
      loop.RunTask(OpenSession(*client, path + "/sessions", {}, deadline)));
  const json::object body = {{"collection", arguments.collection_name},
                             {"session_id", session_id}};
  SIVF_ASSIGN_OR_RETURN(const json::value response,
                        loop.RunTask(client->Call(
                            {"PUT", path, json::serialize(body)}, deadline)));
  PrintAliases(arguments, response, json::array(1, response));
  return absl::OkStatus();
}

absl::Status GetAlias(const AliasArguments& arguments) {
  SIVF_ASSIGN_OR_RETURN(const std::string path, MakeAliasPath(arguments.alias));
  SIVF_ASSIGN_OR_RETURN(
      const json::value response,
      CallCluster(arguments.client.endpoints, {"GET", path}, kCallTimeout));
  PrintAliases(arguments, response, json::array(1, response));
  return absl::OkStatus();
}

absl::Status ListAliases(const AliasArguments& arguments) {
  SIVF_ASSIGN_OR_RETURN(const json::value response,
                        CallCluster(arguments.client.endpoints,
                                    {"GET", "/v1/aliases"}, kCallTimeout));
  PrintAliases(arguments, response, GetArrayField(response, "aliases"));
  return absl::OkStatus();
}

absl::Status DeleteAlias(const AliasArguments& arguments) {
  SIVF_ASSIGN_OR_RETURN(const std::string path, MakeAliasPath(arguments.alias));
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(
      const auto client,
      ClusterClient::Create(loop, arguments.client.endpoints));
  SIVF_RETURN_IF_ERROR(loop.RunTask(client->SelectEndpoint()));
  const MonotonicTime deadline = loop.GetTime() + kCallTimeout;
  // Unlike that of a collection, the session also opens for an absent name.
  SIVF_RETURN_IF_ERROR(
      loop.RunTask(client->Call({"GET", path}, deadline)).status());
  SIVF_RETURN_IF_ERROR(
      loop.RunTask(DropCollectionOnce(*client, path, deadline)));
  absl::PrintF("%s\n", arguments.client.prints_json
                           ? "{}"
                           : "Deleted alias " + arguments.alias + ".");
  return absl::OkStatus();
}

void AddAliasOption(CLI::App& command, AliasArguments& arguments) {
  command.add_option("ALIAS", arguments.alias, "Alias name")->required();
}

void AddTargetOption(CLI::App& command, AliasArguments& arguments) {
  command
      .add_option("COLLECTION,--collection", arguments.collection_name,
                  "Collection name")
      ->required();
}

}  // namespace

void AddAliasCommand(CLI::App& app) {
  CLI::App& group = *app.add_subcommand(
      "alias", "Set, list or delete aliases of collections");
  group.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description,
                               auto action, auto... add_options) {
    const auto arguments = std::make_shared<AliasArguments>();
    CLI::App& command = *group.add_subcommand(name, description);
    AddClientOptions(command, arguments->client);
    (add_options(command, *arguments), ...);
    SetCommandAction(command, [=] { return action(*arguments); });
  };
  add_command("set", "Create an alias, or switch it to another collection",
              SetAlias, AddAliasOption, AddTargetOption);
  add_command("get", "Print the collection of an alias", GetAlias,
              AddAliasOption);
  add_command("list", "Print all aliases", ListAliases);
  add_command("delete", "Delete an alias, but not its collection", DeleteAlias,
              AddAliasOption);
}

}  // namespace sivf
