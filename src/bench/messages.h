// The benchmark's requests to the public API, and their responses.

#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "bench/write_plan.h"
#include "datasets/synthetic_dataset.h"
#include "rpc/http_client.h"
#include "sivf/v1/vector_search.pb.h"

namespace sivf {

// The `k` of every search.
inline constexpr size_t kHitCount = 50;

// The server's default `timeout_ms`. A later answer is a failure.
inline constexpr Duration kSearchTimeout = 1s;
inline constexpr Duration kExactSearchTimeout = 60s;

struct AnswerHit {
  RowId id = 0;
  double distance = 0;
};

struct Answer {
  std::vector<AnswerHit> hits;
  bool is_partial = false;
  LogIndex snapshot_version = 0;
  uint64_t probe_count = 0;
  uint64_t scanned_row_count = 0;
  uint64_t tail_row_count = 0;
  uint64_t worker_count = 0;
};

// Builds the requests for one collection.
class RequestFactory {
 public:
  // Requires a valid `collection_name`.
  explicit RequestFactory(std::string collection_name);

  HttpRequest CreateDescribeRequest() const;
  HttpRequest CreateSessionRequest() const;
  HttpRequest CreateGetRequest(std::span<const RowId> ids) const;

  // Leaves all parameters but `k` at their defaults.
  HttpRequest CreateSearchRequest(std::span<const float> query) const;

  // Asks for more than kHitCount hits from many times `default_probe_count`
  // lists, so that the first kHitCount are almost always the true ones.
  HttpRequest CreateWideSearchRequest(std::span<const float> query,
                                      uint64_t default_probe_count) const;

  // Asks for brute force over all lists.
  HttpRequest CreateExactSearchRequest(std::span<const float> query) const;

  HttpRequest CreateWriteRequest(const SyntheticDataset& dataset,
                                 PlannedWrite write,
                                 std::string_view session_id,
                                 uint64_t sequence_number) const;

  // These need no session, because no ID is written twice.
  HttpRequest CreateBulkDeleteRequest(std::span<const RowId> ids) const;
  HttpRequest CreateBulkUpsertRequest(const SyntheticDataset& dataset,
                                      std::span<const RowId> ids) const;

  HttpRequest CreateDisableCompactionRequest() const;

  // A search and a write for the gRPC stream.
  v1::StreamRequest CreateSearchMessage(std::span<const float> query) const;
  v1::StreamRequest CreateWriteMessage(const SyntheticDataset& dataset,
                                       PlannedWrite write,
                                       std::string_view session_id,
                                       uint64_t sequence_number) const;

 private:
  HttpRequest CreatePostRequest(std::string_view call, std::string body) const;

  std::string collection_name_;
  std::string path_;
};

// Returns DataLoss unless `response` has a search result with a distance per
// ID.
absl::StatusOr<Answer> ParseAnswer(const v1::StreamResponse& response);

// These return DataLoss if `body` is not JSON, lacks a field or has a wrong
// type.
absl::StatusOr<Answer> ParseAnswer(std::string_view body);
absl::StatusOr<std::vector<RowId>> ParseRowIds(std::string_view body);
absl::StatusOr<std::string> ParseSessionId(std::string_view body);
// Accepts a JSON integer or a decimal string.
absl::StatusOr<uint64_t> ParseIntegerField(std::string_view body,
                                           std::string_view name);

}  // namespace sivf
