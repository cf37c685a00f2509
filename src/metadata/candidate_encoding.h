// The candidates of a scan response. They are a third of the bytes between
// nodes, and take about half as many as in an array of Candidate.

#pragma once

#include <span>
#include <vector>

#include "base/status.h"
#include "kernels/top_k.h"
#include "sivf/worker.pb.h"

namespace sivf {

void AppendCandidates(std::span<const Candidate> candidates,
                      proto::Candidates& message);

// Returns Unavailable if the sizes or indexes in `message` are inconsistent.
absl::StatusOr<std::vector<Candidate>> DecodeCandidates(
    const proto::Candidates& message);

}  // namespace sivf
