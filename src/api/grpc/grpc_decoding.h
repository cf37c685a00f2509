// Converts gRPC requests to the arguments of Service. The functions check the
// limits that do not depend on the collection, and return InvalidArgument
// otherwise. They do not check the collection's name.

#pragma once

#include "api/http/request_decoding.h"
#include "service/service.h"
#include "sivf/v1/vector_search.pb.h"

namespace sivf {

absl::StatusOr<proto::CollectionSettings> DecodeMessage(
    const v1::CollectionSettings& message);

// These take `rows` from the deferred elements; see grpc/bounded_parsing.h.
absl::StatusOr<WriteRequest> DecodeMessage(const v1::UpsertRequest& message);
absl::StatusOr<WriteRequest> DecodeMessage(const v1::DeleteRequest& message);
absl::StatusOr<WriteRequest> DecodeMessage(const v1::UpdateRequest& message);

absl::StatusOr<SettingsUpdate> DecodeMessage(
    const v1::AddAttributesRequest& message);

// Returns the filter, if any.
absl::StatusOr<std::optional<FilterExpression>> DecodeMessage(
    const v1::CountRequest& message);
absl::StatusOr<ScanRequest> DecodeMessage(const v1::ScanRequest& message);

// Both leave `arrival_time` to the caller.
absl::StatusOr<SearchRequest> DecodeMessage(const v1::SearchRequest& message);
absl::StatusOr<SearchRequest> DecodeMessage(
    const v1::SearchBatchRequest& message);

}  // namespace sivf
