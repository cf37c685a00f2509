// Converts JSON request bodies to the arguments of Service. The functions
// perform no I/O. They check the syntax and the limits that do not depend on
// the collection, and return InvalidArgument otherwise.

#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "service/service.h"

namespace sivf {

struct WriteRequest {
  std::vector<RowId> ids;
  RequestVectors vectors;  // Empty for a delete.
  std::optional<WriteIdentity> identity;
  // Of an update or a delete by filter, which have neither IDs nor vectors.
  std::optional<EditRequest> edit;
};

struct JobRequest {
  bool is_full = false;     // Compaction only.
  uint32_t list_count = 0;  // Training only.
  bool waits = true;
  std::optional<WriteIdentity> identity;
};

// Sets `session_id` and `restore_token`, unless null, to those of the body.
absl::StatusOr<proto::CollectionSettings> DecodeCreateRequest(
    std::string_view body, std::optional<std::string>* session_id = nullptr,
    std::string* restore_token = nullptr);

// Returns the value of `for_creation`.
absl::StatusOr<bool> DecodeSessionRequest(std::string_view body);

// Returns the `node_id`.
absl::StatusOr<NodeId> DecodeNodeSessionRequest(std::string_view body);

absl::StatusOr<SettingsUpdate> DecodeUpdateRequest(std::string_view body);

absl::StatusOr<proto::NodeIntent> DecodeNodeStateRequest(std::string_view body);

absl::StatusOr<WriteRequest> DecodeUpsertRequest(std::string_view body);
absl::StatusOr<WriteRequest> DecodeDeleteRequest(std::string_view body);
absl::StatusOr<WriteRequest> DecodeRowUpdateRequest(std::string_view body);

struct GetRowsRequest {
  std::vector<RowId> ids;
  bool is_base64 = false;  // The encoding of the response's vectors.
};

absl::StatusOr<GetRowsRequest> DecodeGetRequest(std::string_view body);

// Returns the filter, if any.
absl::StatusOr<std::optional<FilterExpression>> DecodeCountRequest(
    std::string_view body);

// Sets `is_base64` to the encoding of the response's vectors.
absl::StatusOr<ScanRequest> DecodeScanRequest(std::string_view body,
                                              bool& is_base64);

struct AliasRequest {
  std::string collection_name;  // Not yet validated.
  std::optional<std::string> session_id;
};

absl::StatusOr<AliasRequest> DecodeAliasRequest(std::string_view body);

// Leaves `arrival_time` to the caller.
absl::StatusOr<SearchRequest> DecodeSearchRequest(std::string_view body,
                                                  bool is_batch);

absl::StatusOr<JobRequest> DecodeCompactRequest(std::string_view body);
absl::StatusOr<JobRequest> DecodeTrainRequest(std::string_view body);
absl::StatusOr<proto::BackupOptions> DecodeBackupRequest(std::string_view body);
absl::StatusOr<ImportOptions> DecodeCommitRequest(std::string_view body);

absl::StatusOr<RecallRequest> DecodeRecallRequest(std::string_view body);

// Returns `nodes_are_stopped`, or InvalidArgument unless the body accepts data
// loss.
absl::StatusOr<bool> DecodeRecoverRequest(std::string_view body);

absl::StatusOr<ImportConditions> DecodeImportRequest(std::string_view body);

// For the calls without parameters.
absl::Status DecodeEmptyRequest(std::string_view body);

// Returns the `session_id`, if any.
absl::StatusOr<std::optional<std::string>> DecodeDropRequest(
    std::string_view body);

}  // namespace sivf
