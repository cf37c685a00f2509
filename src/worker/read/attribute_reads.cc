#include "worker/read/attribute_reads.h"

#include <memory>
#include <optional>

#include "rpc/rpc.h"
#include "worker/read/filter_steps.h"

namespace sivf {

Task<absl::Status> CreateRowMatchers(ReadOperation& read,
                                     const std::string& filter_bytes) {
  SIVF_CO_ASSIGN_OR_RETURN(const proto::Filter filter,
                           ParseMessage<proto::Filter>(filter_bytes));
  TimeSlice slice(read);
  for (LiveSegment& live : read.segments) {
    SIVF_CO_RETURN_IF_ERROR(
        co_await slice.BeginStep(EstimateBindingBytes(filter_bytes, live)));
    live.matcher = std::make_shared<RowMatcher>(live.CreateMatcher(filter));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> AddCandidateAttributes(ReadOperation& read,
                                          const proto::ScanQueries& request,
                                          proto::ScanResults& results) {
  TimeSlice slice(read);
  for (const RowId id : results.candidates().ids()) {
    SIVF_CO_RETURN_IF_ERROR(
        co_await slice.BeginStep(read.segments.size() * kRowSearchBytes));
    std::string& record = *results.add_attribute_records();
    for (const LiveSegment& live : read.segments) {
      const auto found = live.segment->FindRow(id);
      if (!found.ok()) co_return read.ReportCorruption(live, found.status());
      const std::optional<RowPosition> position = *found;
      if (position && live.IsLive(read.snapshot.changes, *position, id)) {
        record = request.has_only_attribute_name()
                     ? SelectAttributes(live.GetRecord(*position),
                                        {request.only_attribute_name()})
                     : live.GetRecord(*position);
        break;
      }
    }
  }
  co_return absl::OkStatus();
}

}  // namespace sivf
