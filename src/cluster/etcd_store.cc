#include "cluster/etcd_store.h"

#include <algorithm>
#include <utility>

#include "absl/strings/escaping.h"
#include "cluster/checksummed_store.h"
#include "cluster/etcd_gateway.h"

namespace sivf {
namespace {

namespace json = boost::json;

// Parsing a page occupies the event loop for a few milliseconds.
constexpr int kPageKeyCount = 1000;

json::object CompareRevision(const std::string& key, int64_t revision) {
  return {{"key", absl::Base64Escape(key)},
          {"target", "MOD"},
          {"result", "EQUAL"},
          {"mod_revision", std::to_string(revision)}};
}

// Returns the request fields that select the keys with the non-empty `prefix`.
json::object SelectPrefix(const std::string& prefix) {
  // The smallest key above all of them; "\0" stands for no bound.
  std::string range_end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  if (range_end.empty()) {
    range_end.push_back('\0');
  } else {
    ++range_end.back();
  }
  return {{"key", absl::Base64Escape(prefix)},
          {"range_end", absl::Base64Escape(range_end)}};
}

json::object SelectKeys(const KeyValueStore::RangeRequest& request) {
  if (request.is_prefix) return SelectPrefix(request.key);
  return {{"key", absl::Base64Escape(request.key)}};
}

json::object MakeDeletion(const std::string& key) {
  return {{"request_delete_range", {{"key", absl::Base64Escape(key)}}}};
}

absl::StatusOr<std::string> DecodeBytes(const json::value& message,
                                        std::string_view pointer) {
  const std::string_view text = GetJsonString(message, pointer);
  std::string bytes;
  if (absl::Base64Unescape({text.data(), text.size()}, &bytes)) return bytes;
  return absl::UnavailableError(
      absl::StrFormat("etcd responded with invalid base64 in %s", pointer));
}

absl::StatusOr<KeyValue> DecodeKeyValue(const json::value& message,
                                        const std::string& pointer) {
  KeyValue entry{.revision =
                     GetJsonInteger(message, pointer + "/mod_revision")};
  SIVF_ASSIGN_OR_RETURN(entry.key, DecodeBytes(message, pointer + "/key"));
  SIVF_ASSIGN_OR_RETURN(entry.value, DecodeBytes(message, pointer + "/value"));
  return entry;
}

absl::StatusOr<KeyValueStore::Changes> DecodeChanges(
    const json::value& message) {
  KeyValueStore::Changes changes;
  for (const json::value& event : GetJsonArray(message, "/result/events")) {
    SIVF_ASSIGN_OR_RETURN(KeyValue entry, DecodeKeyValue(event, "/kv"));
    changes.revision = entry.revision;
    if (GetJsonString(event, "/type") == "DELETE") entry.revision = 0;
    changes.entries.push_back(std::move(entry));
  }
  if (!changes.entries.empty()) return changes;
  return absl::OutOfRangeError(absl::StrFormat(
      "etcd ended a watch without events; its compact_revision is %d",
      GetJsonInteger(message, "/result/compact_revision")));
}

absl::Status MakeComparisonError(const EtcdGateway::Response& response,
                                 const std::string& message) {
  // The comparison may have failed because of another copy of this request.
  return response.was_duplicated ? absl::UnavailableError(message)
                                 : absl::AbortedError(message);
}

class EtcdStore final : public KeyValueStore {
 public:
  EtcdStore(EventLoop& loop, EtcdGateway gateway)
      : loop_(loop), gateway_(std::move(gateway)) {}

  Task<absl::StatusOr<Range>> ReadRange(RangeRequest request,
                                        MonotonicTime deadline) override {
    const Duration page_timeout =
        std::min<Duration>(deadline - loop_.GetTime(), 1h);
    json::object selection = SelectKeys(request);
    selection["limit"] = kPageKeyCount;
    Range range;
    // Only the first page determines the revision.
    for (ReadMode mode = request.mode;; mode = ReadMode::kReadIndex) {
      SIVF_CO_ASSIGN_OR_RETURN(
          const json::value page,
          co_await ReadPage(selection, mode, loop_.GetTime() + page_timeout));
      if (range.revision == 0) {
        range.revision = GetJsonInteger(page, "/header/revision");
      }
      if (range.revision == 0) {
        co_return absl::UnavailableError("etcd responded without a revision");
      }
      for (const json::value& message : GetJsonArray(page, "/kvs")) {
        SIVF_CO_ASSIGN_OR_RETURN(range.entries.emplace_back(),
                                 DecodeKeyValue(message, ""));
      }
      if (!GetJsonBool(page, "/more") || range.entries.empty()) co_return range;
      selection["key"] = absl::Base64Escape(range.entries.back().key + '\0');
      selection["revision"] = std::to_string(range.revision);
    }
  }

  Task<absl::StatusOr<int64_t>> CompareAndSwap(
      std::string key, int64_t expected_revision, std::string value,
      LeaseId lease_id, MonotonicTime deadline) override {
    return WriteKeyIf(json::array(1, CompareRevision(key, expected_revision)),
                      {key, value}, lease_id,
                      absl::StrFormat("key %s no longer has revision %d", key,
                                      expected_revision),
                      deadline);
  }

  Task<absl::StatusOr<int64_t>> ComparePrefixAndSwap(
      std::string prefix, int64_t max_revision, std::string key,
      int64_t expected_revision, std::string value,
      MonotonicTime deadline) override {
    json::object comparison = SelectPrefix(prefix);
    comparison["target"] = "MOD";
    comparison["result"] = "LESS";
    comparison["mod_revision"] = std::to_string(max_revision + 1);
    return WriteKeyIf(
        json::array{comparison, CompareRevision(key, expected_revision)},
        {key, value}, /*lease_id=*/0,
        absl::StrFormat("key %s no longer has revision %d, or a key with "
                        "prefix %s was written after revision %d",
                        key, expected_revision, prefix, max_revision),
        deadline);
  }

  Task<absl::Status> DeleteKeys(std::vector<KeyValue> entries,
                                MonotonicTime deadline) override {
    json::array comparisons;
    json::array deletions;
    for (const KeyValue& entry : entries) {
      comparisons.emplace_back(CompareRevision(entry.key, entry.revision));
      deletions.emplace_back(MakeDeletion(entry.key));
    }
    const json::object request = {{"compare", comparisons},
                                  {"success", deletions}};
    SIVF_CO_ASSIGN_OR_RETURN(
        const EtcdGateway::Response response,
        co_await gateway_.Call("/v3/kv/txn", request, deadline));
    if (GetJsonBool(response.body, "/succeeded")) co_return absl::OkStatus();
    co_return MakeComparisonError(response, "a key to delete has changed");
  }

  Task<absl::StatusOr<Changes>> WatchPrefix(std::string prefix,
                                            int64_t revision,
                                            MonotonicTime deadline) override {
    json::object watch = SelectPrefix(prefix);
    watch["start_revision"] = std::to_string(revision + 1);
    const json::object request = {{"create_request", std::move(watch)}};
    // The first message confirms the watch. The second holds the events of
    // whole revisions, or reports that `revision` has been compacted.
    SIVF_CO_ASSIGN_OR_RETURN(
        const json::value message,
        co_await gateway_.ReadStream("/v3/watch", request, /*message_count=*/2,
                                     deadline));
    co_return DecodeChanges(message);
  }

  Task<absl::StatusOr<LeaseId>> GrantLease(Duration time_to_live,
                                           MonotonicTime deadline) override {
    const json::object request = {
        {"TTL", std::chrono::ceil<std::chrono::seconds>(time_to_live).count()}};
    SIVF_CO_ASSIGN_OR_RETURN(
        const EtcdGateway::Response response,
        co_await gateway_.Call("/v3/lease/grant", request, deadline));
    co_return GetJsonInteger(response.body, "/ID");
  }

  Task<absl::Status> RenewLease(LeaseId lease_id,
                                MonotonicTime deadline) override {
    const json::object request = {{"ID", std::to_string(lease_id)}};
    SIVF_CO_ASSIGN_OR_RETURN(
        const EtcdGateway::Response response,
        co_await gateway_.Call("/v3/lease/keepalive", request, deadline));
    if (GetJsonInteger(response.body, "/result/TTL") > 0) {
      co_return absl::OkStatus();
    }
    co_return absl::NotFoundError(
        absl::StrFormat("lease %x has expired", lease_id));
  }

  uint64_t GetLostConnectionCount() const override {
    return gateway_.GetLostConnectionCount();
  }

 private:
  Task<absl::StatusOr<int64_t>> WriteKeyIf(json::array comparisons,
                                           KeyValue entry, LeaseId lease_id,
                                           std::string conflict_message,
                                           MonotonicTime deadline) {
    const json::object put = {{"request_put",
                               {{"key", absl::Base64Escape(entry.key)},
                                {"value", absl::Base64Escape(entry.value)},
                                {"lease", std::to_string(lease_id)}}}};
    const json::object request = {{"compare", comparisons},
                                  {"success", json::array(1, put)}};
    SIVF_CO_ASSIGN_OR_RETURN(
        const EtcdGateway::Response response,
        co_await gateway_.Call("/v3/kv/txn", request, deadline));
    if (GetJsonBool(response.body, "/succeeded")) {
      co_return GetJsonInteger(response.body, "/header/revision");
    }
    co_return MakeComparisonError(response, conflict_message);
  }

  // Yields etcd's RangeResponse.
  Task<absl::StatusOr<json::value>> ReadPage(json::object selection,
                                             ReadMode mode,
                                             MonotonicTime deadline) {
    if (mode == ReadMode::kReadIndex) {
      SIVF_CO_ASSIGN_OR_RETURN(
          EtcdGateway::Response response,
          co_await gateway_.Call("/v3/kv/range", selection, deadline));
      co_return std::move(response.body);
    }
    // etcd logs a transaction that has a write in either branch. Without a
    // comparison, the failure branch never runs.
    const json::object read = {{"request_range", selection}};
    const json::object request = {
        {"success", json::array(1, read)},
        {"failure", json::array(1, MakeDeletion("/sivf/absent"))}};
    SIVF_CO_ASSIGN_OR_RETURN(
        EtcdGateway::Response response,
        co_await gateway_.Call("/v3/kv/txn", request, deadline));
    json::error_code error;
    json::value* page =
        response.body.find_pointer("/responses/0/response_range", error);
    co_return page != nullptr ? std::move(*page) : json::value();
  }

  EventLoop& loop_;
  EtcdGateway gateway_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<KeyValueStore>> CreateEtcdStore(
    AsioEventLoop& loop, const ClusterEndpoints& endpoints,
    Duration hedge_delay) {
  SIVF_ASSIGN_OR_RETURN(EtcdGateway gateway,
                        EtcdGateway::Create(loop, endpoints, hedge_delay));
  return AddChecksums(std::make_unique<EtcdStore>(loop, std::move(gateway)));
}

}  // namespace sivf
