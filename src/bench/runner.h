// The whole benchmark; docs/benchmarks.md describes its method.

#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_system.h"
#include "base/status.h"
#include "bench/load_generator.h"
#include "bench/query_source.h"
#include "bench/report.h"
#include "datasets/synthetic_dataset.h"
#include "rpc/endpoint.h"

namespace sivf {

struct BenchmarkSettings {
  std::string collection_name;

  DatasetSettings dataset;
  uint64_t row_count = 1'000'000;
  bool skips_load = false;
  uint64_t backlog_row_count = 0;  // See BuildTailBacklog.
  uint32_t list_count = 0;         // 0 selects the server's default.
  uint32_t segment_rows = 0;       // Likewise.

  // Without a file, the truth is computed, during the load if there is one. A
  // directory caches it, and receives the truth of a share from LoadShare.
  Path truth_file;
  Path truth_cache_directory;

  std::vector<QueryMix> mixes = {QueryMix::kUniform, QueryMix::kZipf};
  // Rates are totals over all processes. A search rate of 0 asks for the
  // highest sustained one.
  uint64_t search_rate = 0;
  uint64_t write_rate = 2000;
  int64_t duration_seconds = 45;
  size_t exact_query_count = 200;

  GeneratorSettings generator;
  uint64_t process_index = 0;
  uint64_t process_count = 1;
  int64_t start_unix_seconds = 0;  // The load starts no earlier.

  // Receive one line for each finished step, and for the state of the import.
  std::function<void(std::string_view)> report_step;
  std::function<void(std::string_view)> report_import_progress;
};

// Creates the collection and returns the ID of an import job for LoadShare.
absl::StatusOr<std::string> StartSharedLoad(const ClusterEndpoints& endpoints,
                                            const BenchmarkSettings& settings);

// Generates and uploads this process's share of the rows, and returns when
// those of all processes are searchable. Process 0 then runs a full compaction.
absl::Status LoadShare(const ClusterEndpoints& endpoints,
                       const BenchmarkSettings& settings,
                       const std::string& job_id);

// Imports `row_count` extra rows into a loaded collection, also during a run.
absl::Status ImportExtraRows(const ClusterEndpoints& endpoints,
                             const BenchmarkSettings& settings,
                             uint64_t row_count);

// Returns one result per mix, also if answers were wrong. Blocks.
absl::StatusOr<std::vector<MixResult>> RunBenchmark(
    const ClusterEndpoints& endpoints, const BenchmarkSettings& settings);

}  // namespace sivf
