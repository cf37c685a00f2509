#include "api/http/routes.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <limits>
#include <optional>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "api/grpc/grpc_methods.h"
#include "api/http/json_decoder.h"
#include "api/http/response_encoding.h"
#include "api/http/service_calls.h"
#include "base/quoted_text.h"

namespace sivf {
namespace {

constexpr size_t kMaxJobIdBytes = 128;
constexpr Duration kMaxJobWait = 60s;

using enum Permission;

struct Route {
  std::string_view method;
  std::string_view pattern;  // A name in braces matches one path segment.
  // Precedes `bind`, so that a route without it does not compile.
  Permission permission;
  BoundCall (*bind)(CallArguments);
  std::string_view query_parameter;  // The only one that the route accepts.
};

// Searched in order, so the frequent calls come first. openapi.json documents
// each route, which tests/test_openapi.py checks.
constexpr auto kRoutes = std::to_array<Route>({
    {"POST", "/v1/collections/{name}/search", kRead, BindSearch},
    {"POST", "/v1/collections/{name}/upsert", kWrite, BindUpsert},
    {"POST", "/v1/collections/{name}/delete", kWrite, BindDelete},
    {"POST", "/v1/collections/{name}/update", kWrite, BindUpdateRows},
    {"POST", "/v1/collections/{name}/get", kRead, BindGet},
    {"POST", "/v1/collections/{name}/search_batch", kRead, BindSearchBatch},
    {"POST", "/v1/collections/{name}/count", kRead, BindCount},
    {"POST", "/v1/collections/{name}/scan", kRead, BindScan},
    {"POST", "/v1/collections/{name}/sessions", kWrite, BindCreateSession},
    {"POST", "/v1/collections/{name}/compact", kWrite, BindCompact},
    {"POST", "/v1/collections/{name}/train", kWrite, BindTrain},
    {"POST", "/v1/collections/{name}/recall", kRead, BindMeasureRecall},
    {"POST", "/v1/collections/{name}/imports", kWrite, BindStartImport},
    {"POST", "/v1/collections/{name}/backups", kRead, BindStartBackup},
    {"GET", "/v1/collections/{name}", kRead, BindDescribeCollection},
    {"GET", "/v1/collections/{name}/id", kRead, BindGetCollectionId},
    {"PUT", "/v1/collections/{name}", kWrite, BindCreateCollection},
    {"PATCH", "/v1/collections/{name}", kWrite, BindUpdateCollection},
    {"DELETE", "/v1/collections/{name}", kWrite, BindDropCollection},
    {"GET", "/v1/collections", kRead, BindListCollections},
    {"GET", "/v1/aliases", kRead, BindListAliases},
    {"GET", "/v1/aliases/{alias}", kRead, BindGetAlias},
    {"PUT", "/v1/aliases/{alias}", kWrite, BindSetAlias},
    {"DELETE", "/v1/aliases/{alias}", kWrite, BindDeleteAlias},
    {"POST", "/v1/aliases/{alias}/sessions", kWrite, BindOpenAliasSession},
    {"GET", "/v1/jobs", kRead, BindListJobs, "collection"},
    {"GET", "/v1/jobs/{job_id}", kRead, BindDescribeJob, "wait_ms"},
    // A read-only key may use these two only for a backup.
    {"DELETE", "/v1/jobs/{job_id}", kRead, BindCancelJob},
    {"POST", "/v1/jobs/{job_id}/renew", kRead, BindRenewJob},
    {"POST", "/v1/jobs/{job_id}/complete", kRead, BindCompleteBackup},
    {"PUT", "/v1/jobs/{job_id}/parts/{index}", kWrite, BindAddRowPart},
    {"PUT", "/v1/jobs/{job_id}/centroid_parts/{index}", kWrite,
     BindAddCentroidPart},
    {"GET", "/v1/jobs/{job_id}/parts/{index}", kRead, BindReadRowPart},
    {"GET", "/v1/jobs/{job_id}/centroid_parts/{index}", kRead,
     BindReadCentroidPart},
    {"POST", "/v1/jobs/{job_id}/commit", kWrite, BindCommitImport},
    {"POST", "/v1/cluster/node_state", kWrite, BindSetNodeState},
    {"POST", "/v1/cluster/node_sessions", kWrite, BindOpenNodeSession},
    {"GET", "/v1/cluster", kRead, BindDescribeCluster},
    {"POST", "/v1/cluster/recover", kWrite, BindRecoverCluster},
    {"GET", "/livez", kPublic, BindLiveness},
    {"GET", "/readyz", kPublic, BindReadiness},
    {"GET", "/openapi.json", kPublic, BindOpenApiDocument},
    {"GET", "/metrics", kRead, BindMetrics},
    {"GET", "/", kPublic, BindDashboardFile},
    {"GET", "/dashboard/{file}", kPublic, BindDashboardFile},
});

// Removes and returns the text before the first `delimiter`, and removes that.
std::string_view ConsumeUntil(std::string_view& text, char delimiter) {
  const std::string_view prefix = text.substr(0, text.find(delimiter));
  text.remove_prefix(std::min(text.size(), prefix.size() + 1));
  return prefix;
}

// Removes the scheme and the authority of an absolute URI (RFC 9112, 3.2.2).
std::string_view RemoveOrigin(std::string_view target) {
  for (const absl::string_view scheme : {"http://", "https://"}) {
    if (absl::StartsWithIgnoreCase({target.data(), target.size()}, scheme)) {
      const size_t path_offset = target.find_first_of("/?", scheme.size());
      return path_offset < target.size() ? target.substr(path_offset) : "/";
    }
  }
  return target;
}

struct PathParameters {
  std::optional<std::string_view> name;
  std::optional<std::string_view> job_id;
  std::optional<std::string_view> index;
  std::optional<std::string_view> file;
};

std::optional<PathParameters> MatchPath(std::string_view pattern,
                                        std::string_view path) {
  PathParameters parameters;
  while (!pattern.empty() && !path.empty()) {
    const std::string_view expected = ConsumeUntil(pattern, '/');
    const std::string_view segment = ConsumeUntil(path, '/');
    if (expected == "{name}" || expected == "{alias}") {
      parameters.name = segment;
    } else if (expected == "{job_id}") {
      parameters.job_id = segment;
    } else if (expected == "{index}") {
      parameters.index = segment;
    } else if (expected == "{file}") {
      parameters.file = segment;
    } else if (expected != segment) {
      return std::nullopt;
    }
  }
  if (!pattern.empty() || !path.empty()) return std::nullopt;
  return parameters;
}

absl::Status ValidateJobId(std::string_view job_id) {
  if (job_id.size() <= kMaxJobIdBytes &&
      std::ranges::all_of(job_id, absl::ascii_isgraph)) {
    return absl::OkStatus();
  }
  return absl::NotFoundError(
      absl::StrFormat("job %s does not exist", QuoteText(job_id)));
}

absl::StatusOr<uint64_t> ParseParameter(std::string_view name,
                                        std::string_view text, uint64_t max) {
  absl::StatusOr<uint64_t> value = ParseInteger(text, 0, max);
  if (value.ok()) return value;
  return absl::InvalidArgumentError(
      absl::StrFormat("%s %s", name, GetMessage(value.status())));
}

absl::Status ParseQueryString(const Route& route, CallArguments& arguments) {
  std::string_view query = arguments.query;
  // Probes, scrapers and browsers add parameters of their own, such as
  // `verbose`.
  if (query.empty() || !route.pattern.starts_with("/v1/")) {
    return absl::OkStatus();
  }
  const std::string_view name = ConsumeUntil(query, '=');
  if (name.empty() || name != route.query_parameter) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%s %s has no query parameter %s", route.method,
                        route.pattern, QuoteText(name)));
  }
  if (name == "collection") {
    arguments.name = query;
    return ValidateCollectionName(query);
  }
  SIVF_ASSIGN_OR_RETURN(const uint64_t wait_ms,
                        ParseParameter(name, query, kMaxJobWait / 1ms));
  arguments.max_wait = std::chrono::milliseconds(wait_ms);
  return absl::OkStatus();
}

absl::Status CheckContentEncoding(const ApiRequest& request) {
  const std::string_view encoding = request.content_encoding;
  if (encoding.empty() ||
      absl::EqualsIgnoreCase(std::string(encoding), "identity")) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("Content-Encoding is %s, expected an uncompressed body",
                      QuoteText(encoding)));
}

// Returns whether the route changes a collection, a job or the cluster, apart
// from the frequent calls that carry or read rows.
bool IsAdministrative(const Route& route) {
  constexpr auto kFrequentCalls =
      std::to_array({BindUpsert, BindDelete, BindUpdateRows, BindCreateSession,
                     BindAddRowPart, BindAddCentroidPart});
  if (route.permission != kWrite) {
    return route.bind == BindStartBackup || route.bind == BindCancelJob;
  }
  return std::ranges::find(kFrequentCalls, route.bind) == kFrequentCalls.end();
}

// The lists and the calls of jobs check the caller's scope themselves.
absl::StatusOr<Caller> AuthorizeRoute(const Route& route,
                                      const PathParameters& parameters,
                                      std::string_view token,
                                      const ApiKeys& keys) {
  constexpr auto kListCalls =
      std::to_array({BindListCollections, BindListAliases, BindListJobs,
                     BindDescribeCluster});
  if (route.permission == kPublic) return Caller();
  SIVF_ASSIGN_OR_RETURN(Caller caller, keys.Authenticate(token));
  SIVF_RETURN_IF_ERROR(caller.CheckPermission(route.permission));
  if (parameters.name.has_value()) {
    SIVF_RETURN_IF_ERROR(caller.CheckScope(*parameters.name));
  } else if (!parameters.job_id.has_value() &&
             std::ranges::find(kListCalls, route.bind) == kListCalls.end()) {
    SIVF_RETURN_IF_ERROR(caller.CheckUnlimitedScope());
  }
  return caller;
}

BoundCall BindRoute(const Route& route, const PathParameters& parameters,
                    std::string_view path, std::string_view query,
                    const ApiRequest& request, const ApiKeys& keys) {
  SIVF_ASSIGN_OR_RETURN(
      const Caller caller,
      AuthorizeRoute(route, parameters, request.bearer_token, keys));
  SIVF_RETURN_IF_ERROR(CheckContentEncoding(request));
  CallArguments arguments{.body = request.body,
                          .query = query,
                          .arrival_time = request.arrival_time,
                          .certificates = request.certificates,
                          .caller = caller};
  if (parameters.name.has_value()) {
    SIVF_RETURN_IF_ERROR(ValidateCollectionName(*parameters.name));
    arguments.name = *parameters.name;
  }
  if (parameters.job_id.has_value()) {
    SIVF_RETURN_IF_ERROR(ValidateJobId(*parameters.job_id));
    arguments.name = *parameters.job_id;
  }
  if (parameters.file.has_value()) arguments.name = *parameters.file;
  if (parameters.index.has_value()) {
    SIVF_ASSIGN_OR_RETURN(
        arguments.part_index,
        ParseParameter("the part index", *parameters.index,
                       std::numeric_limits<uint32_t>::max() - 1));
  }
  SIVF_RETURN_IF_ERROR(ParseQueryString(route, arguments));
  caller.LogCall(route.method, path, IsAdministrative(route));
  SIVF_ASSIGN_OR_RETURN(ServiceCall call, route.bind(std::move(arguments)));
  if (!parameters.job_id.has_value()) return call;
  return AddJobAccessCheck(std::move(call), caller,
                           std::string(*parameters.job_id),
                           /*changes_job=*/route.method != "GET");
}

}  // namespace

ServiceCall RouteRequest(const ApiRequest& request, const ApiKeys& keys) {
  std::string_view query = RemoveOrigin(request.target);
  const std::string_view path = ConsumeUntil(query, '?');
  std::string allowed_methods;
  for (const Route& route : kRoutes) {
    const std::optional<PathParameters> parameters =
        MatchPath(route.pattern, path);
    if (!parameters.has_value()) continue;
    if (route.method == request.method) {
      BoundCall call =
          BindRoute(route, *parameters, path, query, request, keys);
      return call.ok() ? *std::move(call)
                       : MakeFixedCall(MakeErrorResponse(call.status()));
    }
    if (!allowed_methods.empty()) allowed_methods += ", ";
    allowed_methods += route.method;
  }
  if (allowed_methods.empty()) {
    return MakeFixedCall(MakeErrorResponse(absl::NotFoundError(absl::StrFormat(
        "the API has no path %s%s", QuoteText(path),
        path.starts_with(kGrpcPathPrefix)
            ? "; gRPC requires HTTP/2 and the content type application/grpc"
            : ""))));
  }
  return MakeFixedCall(
      {.status_code = 405,
       .body = EncodeError(absl::InvalidArgumentError(absl::StrFormat(
           "%s does not accept the method %s, expected %s", QuoteText(path),
           QuoteText(request.method), allowed_methods))),
       .headers = absl::StrFormat("Allow: %s\r\n", allowed_methods)});
}

bool IsSearchTarget(std::string_view target) {
  const std::string_view path = ConsumeUntil(target, '?');
  return path.ends_with("/search") || path.ends_with("/search_batch");
}

bool IsProbeTarget(std::string_view target) {
  target = RemoveOrigin(target);
  const std::string_view path = ConsumeUntil(target, '?');
  return path == "/livez" || path == "/readyz";
}

ApiResponse MakeErrorResponse(const absl::Status& error) {
  ApiResponse response{.status_code = GetHttpStatusCode(error.code()),
                       .body = EncodeError(error)};
  if (IsRetryable(error.code())) response.headers = "Retry-After: 1\r\n";
  if (absl::IsUnauthenticated(error)) {
    response.headers = "WWW-Authenticate: Bearer\r\n";
  }
  return response;
}

ApiResponse MakeBodyLimitResponse() {
  return {
      .status_code = 413,
      .body = EncodeError(absl::InvalidArgumentError(absl::StrFormat(
          "the request body exceeds the limit of %d bytes", kMaxBodyBytes)))};
}

}  // namespace sivf
