// Bulk import through the public HTTP API.

#pragma once

#include <boost/json/value.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "client/import_renewer.h"
#include "client/row_reader.h"
#include "kernels/distance.h"
#include "rpc/endpoint.h"

namespace sivf {

// One of several processes that upload the same rows to one job. Each reads
// only its own segments, and sends them to its first endpoint.
struct ImportShare {
  std::string job_id;  // From StartSharedImport.
  size_t process_index = 0;
  size_t process_count = 1;
};

struct ImportSettings {
  std::string collection_name;

  // The metric of a new collection (default: kL2). If set, an existing
  // collection must have it.
  std::optional<Metric> metric;

  // Apply to this import and become the settings of a new collection. 0 selects
  // the collection's.
  uint32_t list_count = 0;
  uint32_t segment_rows = 0;

  // The setting of a new collection.
  bool auto_compaction = true;

  // Routes the new segments in place of the collection's model. Not owned.
  const RowReader* centroids = nullptr;
  // Unless 0, `centroids` were trained on this many rows, and automatic
  // retraining may replace them. Without `centroids`, it applies to a model
  // that the import trains.
  uint64_t trained_row_count = 0;

  // Refuses a collection that has rows.
  bool requires_empty_collection = false;

  // The collection was absent when the caller began; see ImportConditions.
  bool requires_unwritten_collection = false;
  std::string restore_token;
  // Unless empty, the running restore whose job this one replaces.
  std::string replaced_job_id;

  // If set, an absent collection is not created, and this function must accept
  // the description of the collection that has the job.
  std::function<absl::Status(const boost::json::value&)> check_collection;

  // Reads and checks every row before creating the collection or uploading
  // anything. Otherwise an invalid row fails the import during the upload.
  bool validates_rows_first = false;

  std::optional<ImportShare> share;

  // Unless empty, the job that the caller has created for this import.
  std::string job_id;

  // The job of a killed importer expires after `idle_timeout`, which exceeds
  // the longest outage that a running one survives.
  Duration idle_timeout = 2min;
  Duration renewal_interval = ImportRenewer::kDefaultInterval;

  // Receives a one-line description of the current step, a few times a second.
  std::function<void(std::string_view)> report_progress;
};

// Returns the body of the request that creates the job of `settings`.
std::string EncodeImportRequest(const ImportSettings& settings);

// Returns the ID of the running restore for which that request was refused with
// `status`, or an empty string.
std::string FindRunningRestoreId(const absl::Status& status);

// Imports all `rows`, creating the collection if it is absent, and returns when
// they are searchable. Spreads the segments over `endpoints`. Blocks the
// calling thread, and reads `rows` on several others. For an existing
// collection it first creates the job, so that writes from then on win. For an
// absent one, it returns AlreadyExists if a write precedes the job.
//
// Handles SIGINT and SIGTERM while it runs, by returning Cancelled. After any
// error it cancels the job, so that nothing is published, or else says so in
// the message.
absl::Status ImportRows(const ClusterEndpoints& endpoints,
                        const RowReader& rows, const ImportSettings& settings);

// Creates the collection if it is absent, and returns the ID of a job for which
// ImportRows then runs with each share. The first one must start within an
// hour.
absl::StatusOr<std::string> StartSharedImport(const ClusterEndpoints& endpoints,
                                              const RowReader& rows,
                                              const ImportSettings& settings);

// Runs a full compaction, which moves imported rows into the serving layout.
absl::Status CompactImportedRows(const ClusterEndpoints& endpoints,
                                 const RowReader& rows,
                                 const ImportSettings& settings);

}  // namespace sivf
