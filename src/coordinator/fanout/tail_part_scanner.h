#pragma once

#include <string_view>
#include <vector>

#include "cluster/node_context.h"
#include "kernels/top_k.h"
#include "metadata/collection_registry.h"
#include "sivf/tail_scan.pb.h"

namespace sivf {

inline constexpr Method<proto::ScanTailRequest, proto::ScanTailResponse>
    kScanTail{{131, TrafficClass::kInteractive}};

// Decodes an element of ScanTailResponse.candidates.
std::vector<Candidate> DecodeTailCandidates(std::string_view bytes);

// Scans parts of this node's tails, and serves kScanTail. Use it on the loop.
class TailPartScanner {
 public:
  TailPartScanner(const NodeContext& node, CollectionRegistry& registry);

  // Requires that `snapshot` is the one that `request` names.
  Task<absl::StatusOr<proto::ScanTailResponse>> ScanPart(
      const Snapshot& snapshot, const proto::ScanTailRequest& request,
      MonotonicTime deadline);

 private:
  Task<absl::StatusOr<proto::ScanTailResponse>> ServeRequest(
      proto::ScanTailRequest request, MonotonicTime deadline);

  const NodeContext& node_;
  CollectionRegistry& registry_;
  size_t active_scan_count_ = 0;  // For this node and for others.
};

}  // namespace sivf
