#include "coordinator/admin/redundancy.h"

#include <string>
#include <string_view>

#include "metadata/import_parts.h"

namespace sivf {
namespace {

constexpr size_t kRequiredCopyCount = 2;

template <typename NodeIds>
absl::Status CheckHolders(std::string_view subject, const NodeIds& holder_ids,
                          size_t required_count, const NodeStatuses& nodes) {
  size_t count = 0;
  std::string reasons;
  for (const NodeId& node_id : holder_ids) {
    const auto node = nodes.find(node_id);
    if (node == nodes.end()) {
      absl::StrAppendFormat(&reasons, "; node %s is down", node_id);
    } else if (node->second.ok()) {
      ++count;
    } else {
      absl::StrAppendFormat(&reasons, "; node %s: %s", node_id,
                            GetMessage(node->second));
    }
  }
  if (count >= required_count) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrFormat("%s is on %d ready nodes, expected %d%s", subject, count,
                      required_count, reasons));
}

}  // namespace

absl::Status CheckRedundancy(const proto::Manifest& manifest,
                             const LogStatus& log, const NodeStatuses& nodes) {
  for (const auto* ids : {&log.replica_node_ids, &log.next_replica_node_ids}) {
    SIVF_RETURN_IF_ERROR(CheckHolders("its log", *ids, ids->size(), nodes));
  }
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    SIVF_RETURN_IF_ERROR(CheckHolders("a segment", segment.node_ids(),
                                      kRequiredCopyCount, nodes));
  }
  for (const proto::Job& job : manifest.jobs()) {
    for (const proto::ImportRecordFile& file : job.import_record().files()) {
      SIVF_RETURN_IF_ERROR(CheckHolders("a file of an import's record",
                                        file.node_ids(), kRequiredCopyCount,
                                        nodes));
    }
  }
  for (const proto::ImportPartInfo* part : ListRequiredParts(manifest)) {
    SIVF_RETURN_IF_ERROR(CheckHolders("a part of an open import",
                                      GetPartHolders(*part), kRequiredCopyCount,
                                      nodes));
  }
  return absl::OkStatus();
}

}  // namespace sivf
