#include "cli/jobs_command.h"

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <memory>
#include <string>
#include <vector>

#include "absl/strings/ascii.h"
#include "base/quoted_text.h"
#include "cli/terminal.h"
#include "client/cluster_client.h"
#include "client/json_fields.h"

namespace sivf {
namespace {

namespace json = boost::json;

// Spans a change of a log's leader.
constexpr Duration kCallTimeout = 30s;

struct JobsArguments {
  ClientOptions client;
  std::optional<std::string> collection_name;
  std::optional<std::string> cancelled_job_id;
};

std::string FormatJobs(const json::array& jobs) {
  std::vector<std::vector<std::string>> rows = {
      {"JOB", "COLLECTION", "KIND", "STATE", "DETAIL"}};
  for (const json::value& job : jobs) {
    rows.push_back({GetStringField(job, "job_id"),
                    GetStringField(job, "collection"),
                    GetStringField(job, "kind"), GetStringField(job, "state"),
                    GetStringField(job, "progress") +
                        GetStringField(GetField(job, "error"), "message")});
  }
  return FormatTable(rows);
}

absl::Status ListJobs(const JobsArguments& arguments) {
  std::string target = "/v1/jobs";
  if (arguments.collection_name.has_value()) {
    SIVF_RETURN_IF_ERROR(
        MakeCollectionPath(*arguments.collection_name).status());
    target += "?collection=" + *arguments.collection_name;
  }
  SIVF_ASSIGN_OR_RETURN(
      const json::value response,
      CallCluster(arguments.client.endpoints, {"GET", target}, kCallTimeout));
  absl::PrintF("%s", arguments.client.prints_json
                         ? json::serialize(response) + "\n"
                         : FormatJobs(GetArrayField(response, "jobs")));
  return absl::OkStatus();
}

absl::Status CancelJob(const ClientOptions& client, const std::string& job_id) {
  if (job_id.empty() || !std::ranges::all_of(job_id, [](char character) {
        return absl::ascii_isalnum(character) || character == '-';
      })) {
    return absl::InvalidArgumentError(
        absl::StrFormat("--cancel is %s, expected an ID that `sivf jobs` lists",
                        QuoteText(job_id)));
  }
  const std::string path = "/v1/jobs/" + job_id;
  SIVF_RETURN_IF_ERROR(
      CallCluster(client.endpoints, {"DELETE", path}, kCallTimeout).status());
  SIVF_ASSIGN_OR_RETURN(
      const json::value job,
      CallCluster(client.endpoints, {"GET", path}, kCallTimeout));
  if (GetStringField(job, "state") == "succeeded") {
    return absl::FailedPreconditionError(absl::StrFormat(
        "job %s has succeeded, and its result remains in effect", job_id));
  }
  absl::PrintF("%s", client.prints_json ? json::serialize(job) + "\n"
                                        : FormatJobs(json::array(1, job)));
  return absl::OkStatus();
}

}  // namespace

void AddJobsCommand(CLI::App& app) {
  const auto arguments = std::make_shared<JobsArguments>();
  CLI::App& command = *app.add_subcommand(
      "jobs", "List the unfinished and recent jobs, or cancel one");
  AddClientOptions(command, arguments->client);
  CLI::Option* const collection_option =
      command.add_option("--collection", arguments->collection_name,
                         "List only this collection's jobs");
  command
      .add_option("--cancel", arguments->cancelled_job_id,
                  "Fail this job, unless it has published its result")
      ->type_name("JOB")
      ->excludes(collection_option);
  SetCommandAction(command, [arguments] {
    return arguments->cancelled_job_id.has_value()
               ? CancelJob(arguments->client, *arguments->cancelled_job_id)
               : ListJobs(*arguments);
  });
}

}  // namespace sivf
