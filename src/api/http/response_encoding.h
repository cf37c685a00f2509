// Converts the results of Service to JSON response bodies.

#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "service/service.h"

namespace sivf {

// Returns the HTTP status code of the error `code`.
int GetHttpStatusCode(absl::StatusCode code);

// Returns whether repeating a request may succeed after the error `code`.
bool IsRetryable(absl::StatusCode code);

std::string EncodeError(const absl::Status& error);

std::string EncodeSearchResult(const SearchResult& result,
                               Duration server_time);
std::string EncodeSearchResults(std::span<const SearchResult> results,
                                Duration server_time);

// Prints each component so that it is exact as a float32 and as a float64.
std::string EncodeRows(const StoredRows& rows, bool is_base64);

std::string EncodeScanPage(const ScanPage& page, bool is_base64);
std::string EncodeRowCount(const RowCount& count);

// Returns the JSON object of a row's attributes.
std::string EncodeAttributes(std::string_view record);

// Returns a part of an import or backup; see formats/import_part.h.
std::string EncodePartWithAttributes(const RowBatch& rows, bool has_ids);

std::string EncodeSnapshotVersion(LogIndex version);
std::string EncodeCollectionIdentity(const CollectionIdentity& identity);
std::string EncodeCollection(const CollectionDescription& collection);
std::string EncodeNodeAssignments(const NodeAssignments& assignments);
std::string EncodeCollectionNames(const std::vector<std::string>& names);
std::string EncodeAlias(const AliasDescription& alias);
std::string EncodeAliases(const std::vector<AliasDescription>& aliases);
std::string EncodeJob(const JobDescription& job);
std::string EncodeJobs(const std::vector<JobDescription>& jobs);
std::string EncodeBackup(const BackupDescription& backup);
std::string EncodeCluster(const ClusterDescription& cluster);
// Returns an object with the field "quarantine" of EncodeCluster.
std::string EncodeQuarantine(const std::vector<QuarantineDescription>& entries);
std::string EncodeRecoveries(const std::vector<CollectionRecovery>& recoveries);
std::string EncodeRecall(const RecallResult& result);

// Returns an object with one field.
std::string EncodeStringField(std::string_view name, std::string_view value);

}  // namespace sivf
