// The parts of a scan that concern attributes. Both run on the query executor.

#pragma once

#include "sivf/worker.pb.h"
#include "worker/read/read_operation.h"

namespace sivf {

// Gives each segment of `read` a matcher for the serialized proto::Filter.
Task<absl::Status> CreateRowMatchers(ReadOperation& read,
                                     const std::string& filter_bytes);

// Adds the attributes of the candidates of `results`, the scan of `read` for
// `request`.
Task<absl::Status> AddCandidateAttributes(ReadOperation& read,
                                          const proto::ScanQueries& request,
                                          proto::ScanResults& results);

}  // namespace sivf
