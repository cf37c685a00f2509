// Converts the results of Service to gRPC responses. Each function fills an
// empty `message`, whose rows and attributes are then only serializable.

#pragma once

#include <string>
#include <vector>

#include "service/service.h"
#include "sivf/v1/vector_search.pb.h"

namespace sivf {

void EncodeMessage(const absl::Status& error, v1::Error& message);

void EncodeMessage(const CollectionDescription& collection,
                   v1::Collection& message);
void EncodeMessage(const std::vector<std::string>& names,
                   v1::ListCollectionsResponse& message);

void EncodeMessage(const std::string& session_id, v1::Session& message);
void EncodeMessage(LogIndex snapshot_version, v1::WriteResponse& message);
void EncodeMessage(const StoredRows& rows, v1::GetResponse& message);
void EncodeMessage(const RowCount& count, v1::CountResponse& message);
void EncodeMessage(const ScanPage& page, v1::ScanResponse& message);
void EncodeMessage(const AliasDescription& alias, v1::Alias& message);

// Requires exactly one result.
void EncodeMessage(const std::vector<SearchResult>& results,
                   Duration server_time, v1::SearchResponse& message);
void EncodeMessage(const std::vector<SearchResult>& results,
                   Duration server_time, v1::SearchBatchResponse& message);

}  // namespace sivf
