#include "cli/edit_command.h"

#include <boost/json/serialize.hpp>
#include <memory>
#include <utility>

#include "cli/json_text.h"
#include "client/cluster_client.h"
#include "client/json_fields.h"
#include "client/session_calls.h"
#include "client/write_nonce.h"
#include "rpc/asio_event_loop.h"

namespace sivf {
namespace {

namespace json = boost::json;

// Spans a change of the log's leader.
constexpr Duration kCallTimeout = 30s;

struct EditArguments {
  ClientOptions client;
  std::string collection_name;
  // JSON texts.
  std::optional<std::string> ids;
  std::optional<std::string> rows;
  std::optional<std::string> filter;
  std::optional<std::string> attributes;
};

absl::Status WriteAndPrint(const EditArguments& arguments,
                           const std::string& action) {
  SIVF_ASSIGN_OR_RETURN(const std::string path,
                        MakeCollectionPath(arguments.collection_name));
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(
      const auto client,
      ClusterClient::Create(loop, arguments.client.endpoints));
  SIVF_RETURN_IF_ERROR(loop.RunTask(client->SelectEndpoint()));
  const MonotonicTime deadline = loop.GetTime() + kCallTimeout;
  SIVF_ASSIGN_OR_RETURN(
      const std::string session_id,
      loop.RunTask(OpenSession(*client, path + "/sessions", {}, deadline)));
  std::string request =
      json::serialize(json::object{{"session_id", session_id},
                                   {"sequence_number", 1},
                                   {"nonce", GenerateWriteNonce()}});
  for (const auto& [name, text] :
       {std::pair("ids", arguments.ids), std::pair("rows", arguments.rows),
        std::pair("filter", arguments.filter),
        std::pair("attributes", arguments.attributes)}) {
    SIVF_RETURN_IF_ERROR(
        AddJsonMember(std::string("--") + name, name, text, request));
  }
  SIVF_ASSIGN_OR_RETURN(const std::string body,
                        loop.RunTask(client->CallForText(
                            {"POST", path + "/" + action, request}, deadline)));
  if (arguments.client.prints_json) {
    absl::PrintF("%s\n", body);
    return absl::OkStatus();
  }
  SIVF_ASSIGN_OR_RETURN(const json::value response, ParseResponseBody(body));
  absl::PrintF("Applied at snapshot version %s\n",
               GetStringField(response, "snapshot_version"));
  return absl::OkStatus();
}

CLI::App& AddEditCommand(CLI::App& app, const std::string& action,
                         const std::string& description,
                         const std::shared_ptr<EditArguments>& arguments) {
  CLI::App& command = *app.add_subcommand(action, description);
  AddClientOptions(command, arguments->client);
  AddCollectionOption(command, arguments->collection_name);
  command.add_option("--filter", arguments->filter,
                     R"(Filter in JSON, such as {"field": "price", "lt": 20})");
  SetCommandAction(command, [arguments, action] {
    return WriteAndPrint(*arguments, action);
  });
  return command;
}

}  // namespace

void AddUpdateCommand(CLI::App& app) {
  const auto arguments = std::make_shared<EditArguments>();
  CLI::App& command = AddEditCommand(
      app, "update", "Change attributes of rows, by ID or by filter",
      arguments);
  command
      .add_option("--rows", arguments->rows,
                  R"(JSON, such as [{"id": 7, "attributes": {"price": 20}}])")
      ->excludes("--filter");
  command
      .add_option("--attributes", arguments->attributes,
                  "JSON object for the rows that match; null removes one")
      ->needs("--filter");
}

void AddDeleteCommand(CLI::App& app) {
  const auto arguments = std::make_shared<EditArguments>();
  AddEditCommand(app, "delete", "Delete rows, by ID or by filter", arguments)
      .add_option("--ids", arguments->ids, "JSON array, such as [7, 8]")
      ->excludes("--filter");
}

}  // namespace sivf
