#include "cli/status_command.h"

#include <boost/json/serialize.hpp>
#include <map>
#include <memory>
#include <utility>

#include "absl/strings/str_join.h"
#include "cli/quarantine_command.h"
#include "cli/terminal.h"
#include "client/cluster_status.h"
#include "client/json_fields.h"
#include "rpc/asio_event_loop.h"

namespace sivf {
namespace {

namespace json = boost::json;
using Table = std::vector<std::vector<std::string>>;

// Less cannot hold another log file and a small flush.
constexpr uint64_t kMinAvailableDiskBytes = uint64_t{32} << 20;

std::string FormatCount(const json::value& object, std::string_view name) {
  return GetField(object, name).is_null()
             ? "-"
             : std::to_string(GetCountField(object, name));
}

std::string FormatNodeState(const json::value& node) {
  std::string state = GetBoolField(node, "ready")
                          ? "ready"
                          : GetStringField(node, "waiting_reason");
  if (const std::string intent = GetStringField(node, "state");
      intent == "draining" || intent == "removed") {
    state += ", " + intent;
  }
  if (!GetBoolField(node, "live")) return "down (" + state + ")";
  if (GetBoolField(node, "ready") && !GetArrayField(node, "warnings").empty()) {
    state = "serves reads; " + JoinStringsField(node, "warnings");
  }
  if (!GetArrayField(node, "certificate_warnings").empty()) {
    state += "; " + JoinStringsField(node, "certificate_warnings");
  }
  if (const auto* relays = GetField(node, "relay_node_ids").if_object()) {
    for (const auto& relay : *relays) {
      absl::StrAppendFormat(
          &state, "; no link to %s, relaying through %s",
          std::string(relay.key()),
          GetStringField(GetField(node, "relay_node_ids"), relay.key()));
    }
  }
  const bool is_disk_full =
      GetField(node, "available_disk_bytes").is_number() &&
      GetCountField(node, "available_disk_bytes") < kMinAvailableDiskBytes;
  return is_disk_full ? "disk full; " + state : state;
}

std::string FormatNodes(const json::value& cluster) {
  constexpr double kBytesPerGibibyte = 1 << 30;
  Table table = {{"NODE", "ENDPOINT", "ZONE", "ROLES", "FREE DISK", "STATE"}};
  for (const json::value& node : GetArrayField(cluster, "nodes")) {
    table.push_back(
        {GetStringField(node, "node_id"), GetStringField(node, "endpoint"),
         GetStringField(node, "zone"), JoinStringsField(node, "roles"),
         GetField(node, "available_disk_bytes").is_null()
             ? "-"
             : absl::StrFormat("%.1f GiB",
                               GetNumberField(node, "available_disk_bytes") /
                                   kBytesPerGibibyte),
         FormatNodeState(node)});
  }
  return FormatTable(table);
}

std::string FormatCollectionState(const json::value& collection) {
  std::vector<std::string> problems;
  if (!GetBoolField(collection, "ready")) {
    problems.push_back(GetStringField(collection, "waiting_reason"));
  }
  if (const std::string node_id =
          GetStringField(collection, "excluded_log_node_id");
      !node_id.empty()) {
    problems.push_back(absl::StrFormat("log replica %s is excluded", node_id));
  }
  const size_t unavailable_count =
      GetArrayField(collection, "unavailable_segment_ids").size();
  const uint64_t under_replicated_count =
      GetCountField(collection, "under_replicated_segment_count");
  if (unavailable_count > 0) {
    problems.push_back(absl::StrFormat(
        "%d segments have no live holder; start %s, or run `sivf node recover`",
        unavailable_count, JoinStringsField(collection, "awaited_node_ids")));
  } else if (under_replicated_count > 0) {
    problems.push_back(absl::StrFormat("%d segments under-replicated",
                                       under_replicated_count));
  }
  if (GetBoolField(GetField(collection, "description"), "restoring")) {
    problems.emplace_back("refuses reads until its restore is published");
  }
  if (GetField(collection, "description").is_object()) {
    return problems.empty() ? "ready" : absl::StrJoin(problems, "; ");
  }
  if (GetBoolField(collection, "ready") && unavailable_count == 0) {
    problems.push_back(GetStringField(collection, "unavailable_reason"));
  }
  return "unavailable: " + absl::StrJoin(problems, "; ");
}

// Returns the largest list's size as a multiple of the mean.
std::string FormatListSkew(const json::value& description) {
  const double segment_row_count =
      GetNumberField(description, "row_count") -
      GetNumberField(description, "tail_row_count");
  if (segment_row_count == 0) return "-";
  return absl::StrFormat("%.1f",
                         GetNumberField(description, "max_list_row_count") *
                             GetNumberField(description, "model_list_count") /
                             segment_row_count);
}

std::string FormatFingerprints(const json::value& description) {
  std::map<std::string, size_t> segment_counts;
  for (const json::value& segment : GetArrayField(description, "segments")) {
    ++segment_counts[GetStringField(segment, "fingerprint")];
  }
  return absl::StrJoin(
      segment_counts, ", ", [](std::string* text, const auto& entry) {
        absl::StrAppendFormat(text, "%.12s: %d", entry.first, entry.second);
      });
}

std::string FormatMeasuredRecall(const json::value& description) {
  const json::value& recall = GetField(description, "measured_recall");
  const uint64_t sample_count = GetCountField(recall, "sample_count");
  if (sample_count == 0) return "-";
  return absl::StrFormat("%.3f (%d)", GetNumberField(recall, "mean_recall"),
                         sample_count);
}

std::string FormatModels(const json::value& cluster) {
  Table table = {{"COLLECTION", "LISTS", "LARGEST LIST", "SKEW", "NPROBE",
                  "TARGET RECALL", "MEASURED (SAMPLES)",
                  "SEGMENTS PER FINGERPRINT"}};
  for (const json::value& collection : GetArrayField(cluster, "collections")) {
    const json::value& description = GetField(collection, "description");
    if (GetField(description, "model_list_count").is_null()) continue;
    table.push_back(
        {GetStringField(collection, "name"),
         FormatCount(description, "model_list_count"),
         FormatCount(description, "max_list_row_count"),
         FormatListSkew(description),
         FormatCount(description, "default_nprobe"),
         absl::StrFormat("%g", GetNumberField(description, "target_recall")),
         FormatMeasuredRecall(description), FormatFingerprints(description)});
  }
  return table.size() == 1 ? "" : "\n" + FormatTable(table);
}

// The description of an alias is that of its collection.
std::string FormatName(const json::value& collection) {
  const std::string name = GetStringField(collection, "name");
  const std::string target =
      GetStringField(GetField(collection, "description"), "name");
  return target.empty() || target == name
             ? name
             : absl::StrFormat("%s -> %s", name, target);
}

std::string FormatCollections(const json::value& cluster) {
  Table table = {{"COLLECTION", "DIMENSION", "METRIC", "ROWS", "TAIL ROWS",
                  "SEGMENTS", "LOG NODES", "STATE"}};
  for (const json::value& collection : GetArrayField(cluster, "collections")) {
    const json::value& description = GetField(collection, "description");
    const bool is_available = description.is_object();
    table.push_back({FormatName(collection),
                     FormatCount(description, "dimension"),
                     is_available ? GetStringField(description, "metric") : "-",
                     FormatCount(description, "row_count"),
                     FormatCount(collection, "tail_row_count"),
                     FormatCount(collection, "segment_count"),
                     JoinStringsField(collection, "log_node_ids"),
                     FormatCollectionState(collection)});
  }
  return table.size() == 1 ? "No collections.\n" : FormatTable(table);
}

std::string FormatNodeQuarantines(const json::value& cluster) {
  std::vector<std::pair<std::string, json::array>> quarantines;
  for (const json::value& node : GetArrayField(cluster, "nodes")) {
    quarantines.emplace_back(GetStringField(node, "node_id"),
                             GetArrayField(node, "quarantine"));
  }
  const std::string table = FormatQuarantines("NODE", quarantines);
  return table.empty() ? "" : "\n" + table;
}

absl::Status RunStatus(const ClientOptions& options) {
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(
      const json::value cluster,
      loop.RunTask(FetchClusterStatus(loop, options.endpoints)));
  if (options.prints_json) {
    absl::PrintF("%s\n", json::serialize(cluster));
    return absl::OkStatus();
  }
  const std::string controller = GetStringField(cluster, "controller_node_id");
  absl::PrintF("Controller: %s (according to %s)\n\n%s\n%s%s%s",
               controller.empty() ? "none" : controller,
               GetStringField(cluster, "node_id"), FormatNodes(cluster),
               FormatCollections(cluster), FormatModels(cluster),
               FormatNodeQuarantines(cluster));
  const char* separator = "\n";
  for (const json::value& warning : GetArrayField(cluster, "zone_warnings")) {
    if (!warning.is_string()) continue;
    absl::PrintF("%sWarning: %s\n", std::exchange(separator, ""),
                 warning.get_string().c_str());
  }
  return absl::OkStatus();
}

}  // namespace

void AddStatusCommand(CLI::App& app) {
  const auto options = std::make_shared<ClientOptions>();
  CLI::App& command = *app.add_subcommand(
      "status", "Show the nodes and collections, and what they wait for");
  AddClientOptions(command, *options);
  SetCommandAction(command, [options] { return RunStatus(*options); });
}

}  // namespace sivf
