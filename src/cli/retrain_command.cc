#include "cli/retrain_command.h"

#include <boost/json/serialize.hpp>
#include <memory>

#include "cli/command.h"
#include "cli/terminal.h"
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

struct RetrainArguments {
  ClientOptions client;
  std::string collection_name;
  std::optional<uint64_t> list_count;
};

// Yields the description of the retrained collection.
Task<absl::StatusOr<json::value>> RetrainCollection(
    AsioEventLoop& loop, const RetrainArguments& arguments) {
  SIVF_CO_ASSIGN_OR_RETURN(const std::string path,
                           MakeCollectionPath(arguments.collection_name));
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto client,
      ClusterClient::Create(loop, arguments.client.endpoints));
  json::object body = {{"wait", false}};
  if (arguments.list_count) body["list_count"] = *arguments.list_count;
  SIVF_CO_ASSIGN_OR_RETURN(
      const json::value job,
      co_await StartJobOnce(*client, path, "train", body,
                            loop.GetTime() + kCallTimeout));
  const std::string job_id = GetStringField(job, "job_id");
  ProgressLine progress;
  SIVF_CO_RETURN_IF_ERROR(
      AddContext(co_await client->WaitForJob(
                     "/v1/jobs/" + job_id,
                     [&](std::string_view step) { progress.ShowStep(step); }),
                 "job " + job_id));
  co_return co_await client->Call({"GET", path}, loop.GetTime() + kCallTimeout);
}

absl::Status RunRetrain(const RetrainArguments& arguments) {
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(const json::value collection,
                        loop.RunTask(RetrainCollection(loop, arguments)));
  if (arguments.client.prints_json) {
    absl::PrintF("%s\n", json::serialize(collection));
  } else {
    absl::PrintF("Retrained %s: %d rows, %d lists, default nprobe %d.\n",
                 arguments.collection_name,
                 GetCountField(collection, "row_count"),
                 GetCountField(collection, "model_list_count"),
                 GetCountField(collection, "default_nprobe"));
  }
  return absl::OkStatus();
}

}  // namespace

void AddRetrainCommand(CLI::App& app) {
  const auto arguments = std::make_shared<RetrainArguments>();
  CLI::App& command = *app.add_subcommand(
      "retrain", "Train a new model and rebuild all segments with it");
  AddClientOptions(command, arguments->client);
  AddCollectionOption(command, arguments->collection_name);
  AddIntegerOption(command, "--list-count", arguments->list_count, 1,
                   kMaxListCount,
                   "Number of lists (default: the collection's setting)");
  SetCommandAction(command, [arguments] { return RunRetrain(*arguments); });
}

}  // namespace sivf
