// The candidates of a scan response. They are a third of the bytes between
// nodes, and take about half as many as in an array of Candidate.

#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "kernels/top_k.h"
#include "sivf/manifest.pb.h"
#include "sivf/worker.pb.h"

namespace sivf {

// Returns the Candidate::list_index of list 0 of a model of `manifest`.
uint32_t GetFirstListIndex(const proto::Manifest& manifest,
                           std::string_view fingerprint);

void AppendCandidates(std::span<const Candidate> candidates,
                      proto::Candidates& message);

// Returns Unavailable if the sizes or indexes in `message` are inconsistent.
absl::StatusOr<std::vector<Candidate>> DecodeCandidates(
    const proto::Candidates& message);

}  // namespace sivf
