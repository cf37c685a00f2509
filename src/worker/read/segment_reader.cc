#include "worker/read/segment_reader.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "attributes/schema.h"
#include "base/bytes.h"
#include "base/lowest_ids.h"
#include "metadata/manifest.h"
#include "worker/read/attribute_reads.h"
#include "worker/read/matching_rows.h"
#include "worker/read/row_lookup.h"
#include "worker/read/scan_operation.h"
#include "worker/tasks/wire_rows.h"

namespace sivf {
namespace {

// Holds two requests and responses of the maximum size.
constexpr uint64_t kMaxBufferBytes = 4 * kMaxMessageBytes;

// Charged per request, which also bounds the number of requests.
constexpr uint64_t kRequestOverheadBytes = uint64_t{16} << 10;

// A long scan shares its threads with short ones instead of delaying them, so
// it is charged at most this fraction of the queue.
constexpr uint64_t kMinAdmittedScanCount = 32;

absl::StatusOr<std::vector<LiveSegment>> GetRequestedSegments(
    FileCache& cache, const Snapshot& snapshot,
    const proto::ReadSegmentsRequest& request) {
  std::vector<LiveSegment> segments;
  segments.reserve(
      std::min(request.segment_ids_size(), snapshot.manifest->segments_size()));
  std::vector<SegmentId> sorted_ids(request.segment_ids().begin(),
                                    request.segment_ids().end());
  std::ranges::sort(sorted_ids);
  if (const auto repeated = std::ranges::adjacent_find(sorted_ids);
      repeated != sorted_ids.end()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("segment_ids repeats segment %d", *repeated));
  }
  for (const SegmentId segment_id : request.segment_ids()) {
    SIVF_ASSIGN_OR_RETURN(LiveSegment segment,
                          cache.GetSnapshotSegment(snapshot, segment_id));
    segments.push_back(std::move(segment));
  }
  return segments;
}

uint64_t CountStoredRows(const proto::Manifest& manifest) {
  uint64_t row_count = 0;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    row_count += segment.row_count();
  }
  return row_count;
}

// Returns the segments whose edits may affect the response. An update affects
// none that is independent of attributes.
std::vector<LiveSegment*> SelectEditedSegments(
    ReadOperation& read, const proto::ReadSegmentsRequest& request) {
  std::vector<LiveSegment*> segments;
  const EditSnapshot& edits = read.snapshot.edits;
  if (edits.IsEmpty()) return segments;
  const bool reads_attributes =
      request.has_scan()
          ? request.scan().has_filter() || request.scan().includes_attributes()
          : !request.has_count();
  for (LiveSegment& live : read.segments) {
    if (reads_attributes ||
        edits.GetLoadAfter(GetEditIndex(*live.info)).delete_count > 0) {
      segments.push_back(&live);
    }
  }
  return segments;
}

// Runs on the query executor.
Task<absl::StatusOr<proto::Rows>> FindLiveRows(
    ReadOperation& read, const proto::LookUpRows& request) {
  absl::flat_hash_map<SegmentId, std::vector<RowId>> ids_by_segment;
  for (int i = 0; i < request.segment_ids_size(); ++i) {
    ids_by_segment[request.segment_ids(i)].push_back(request.ids(i));
  }
  std::optional<RowLookup> lookup;
  if (request.segment_ids().empty())
    lookup.emplace(std::span(request.ids().data(), request.ids_size()));
  proto::Rows rows;
  TimeSlice slice(read);
  for (const LiveSegment& live : read.segments) {
    if (!request.segment_ids().empty()) {
      lookup.emplace(ids_by_segment[live.info->segment_id()]);
    }
    SIVF_CO_RETURN_IF_ERROR(
        co_await slice.BeginStep(lookup->EstimateByteCount(live)));
    const auto found = lookup->FindRows(live);
    if (!found.ok()) co_return read.ReportCorruption(live, found.status());
    for (const auto& [position, id] : *found) {
      if (!live.IsLive(read.snapshot.changes, position, id)) continue;
      SetAttributeRecord(*rows.mutable_attribute_records(), rows.ids_size(),
                         live.GetRecord(position));
      rows.add_ids(id);
      if (request.omits_vectors()) continue;
      const auto vector = live.segment->GetVector(position);
      if (!vector.ok()) co_return read.ReportCorruption(live, vector.status());
      rows.mutable_vectors()->append(ViewAsBytes(*vector));
    }
  }
  co_return rows;
}

}  // namespace

SegmentReader::SegmentReader(const NodeContext& node,
                             const WorkerOptions& options)
    : node_(node),
      min_background_calibration_row_count_(
          options.min_background_calibration_row_count),
      buffer_bytes_(node.loop, kMaxBufferBytes),
      scan_bytes_(node.loop, options.max_queued_scan_bytes_per_thread *
                                 node.query_executor.GetConcurrency()) {}

Task<absl::StatusOr<proto::ReadSegmentsResponse>> SegmentReader::ReadSegments(
    CollectionContext& context, RowCounter& row_counter,
    const proto::ReadSegmentsRequest& request, MonotonicTime deadline) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const Semaphore::Permit request_permit,
      Reserve(buffer_bytes_, request.ByteSizeLong() + kRequestOverheadBytes,
              "read buffers"));
  ReadOperation read{node_};
  SIVF_CO_ASSIGN_OR_RETURN(read.snapshot,
                           co_await context.collection->GetSnapshotAt(
                               request.snapshot_index(), deadline));
  SIVF_CO_ASSIGN_OR_RETURN(
      read.segments,
      GetRequestedSegments(context.cache, read.snapshot, request));
  read.is_background = request.scan().is_background() ||
                       (request.scan().is_calibration() &&
                        CountStoredRows(*read.snapshot.manifest) >=
                            min_background_calibration_row_count_);

  const MonotonicTime start_time = node_.loop.GetTime();
  read.is_expired = start_time >= deadline;
  const EventLoop::TimerId timer_id =
      node_.loop.StartTimer(deadline, [&read] { read.is_expired = true; });
  proto::ReadSegmentsResponse response;
  absl::Status status;
  if (auto edited = SelectEditedSegments(read, request); !edited.empty()) {
    const OverlayCache::Outcome outcome = co_await context.overlays.ApplyEdits(
        read.snapshot, read.snapshot.index, std::move(edited), deadline);
    status =
        outcome.corrupt_segment == nullptr
            ? outcome.status
            : read.ReportCorruption(*outcome.corrupt_segment, outcome.status);
  }
  if (status.ok()) {
    status = co_await RunOperation(read, row_counter, request, response);
  }
  node_.loop.CancelTimer(timer_id);
  if (const LiveSegment* corrupt_segment = read.corrupt_segment) {
    context.cache.ReportCorruption(corrupt_segment->info->file(), status);
  }
  SIVF_CO_RETURN_IF_ERROR(status);
  response.set_cpu_time_ns(read.cpu_time_ns);
  response.set_worker_time_us((node_.loop.GetTime() - start_time) / 1us);
  context.load_counter.RecordScan(read.snapshot.manifest->shard_map(),
                                  request.scan(), response.scan());
  co_return response;
}

Task<absl::Status> SegmentReader::RunOperation(
    ReadOperation& read, RowCounter& row_counter,
    const proto::ReadSegmentsRequest& request,
    proto::ReadSegmentsResponse& response) {
  switch (request.operation_case()) {
    case proto::ReadSegmentsRequest::kScan:
      co_return co_await StoreResult(Scan(read, request.scan()),
                                     *response.mutable_scan());
    case proto::ReadSegmentsRequest::kLookUp:
      co_return co_await StoreResult(LookUpRows(read, request.look_up()),
                                     *response.mutable_rows());
    case proto::ReadSegmentsRequest::kCount:
      co_return co_await StoreResult(
          row_counter.CountRows(read, request.count()),
          *response.mutable_counts());
    case proto::ReadSegmentsRequest::kCountMatches: {
      SIVF_CO_ASSIGN_OR_RETURN(
          const uint64_t count,
          co_await AwaitOnExecutor(
              read, CountMatchingRows(read, request.count_matches())));
      response.set_match_count(count);
      co_return absl::OkStatus();
    }
    case proto::ReadSegmentsRequest::kListIds:
      co_return co_await StoreResult(ListRowIds(read, request.list_ids()),
                                     *response.mutable_listed_rows());
    case proto::ReadSegmentsRequest::OPERATION_NOT_SET:
      break;
  }
  co_return absl::InvalidArgumentError(
      "operation is absent, expected scan, look_up, count, count_matches or "
      "list_ids");
}

Task<absl::StatusOr<proto::ScanResults>> SegmentReader::Scan(
    ReadOperation& read, const proto::ScanQueries& request) {
  if (request.has_filter()) {
    SIVF_CO_RETURN_IF_ERROR(co_await AwaitOnExecutor(
        read, CreateRowMatchers(read, request.filter())));
  }
  ScanOperation scan(read, request);
  SIVF_CO_RETURN_IF_ERROR(scan.Prepare());
  SIVF_CO_ASSIGN_OR_RETURN(
      const Semaphore::Permit result_permit,
      Reserve(buffer_bytes_, scan.GetResultBytes(), "read buffers"));
  // A background scan is not in the queue of the query threads.
  const uint64_t work_bytes = read.is_background ? 0 : scan.GetWorkBytes();
  SIVF_CO_ASSIGN_OR_RETURN(
      const Semaphore::Permit work_permit,
      Reserve(scan_bytes_,
              std::min(work_bytes,
                       scan_bytes_.GetCapacity() / kMinAdmittedScanCount),
              "queued scans"));
  SIVF_CO_ASSIGN_OR_RETURN(proto::ScanResults results, co_await scan.Run());
  if (request.includes_attributes()) {
    SIVF_CO_RETURN_IF_ERROR(co_await AwaitOnExecutor(
        read, AddCandidateAttributes(read, request, results)));
  }
  co_return results;
}

Task<absl::StatusOr<proto::Rows>> SegmentReader::LookUpRows(
    ReadOperation& read, const proto::LookUpRows& request) {
  if (!request.segment_ids().empty() &&
      request.segment_ids_size() != request.ids_size()) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("segment_ids has %d elements, expected 0 or %d",
                        request.segment_ids_size(), request.ids_size()));
  }
  const proto::CollectionSettings& settings =
      read.snapshot.manifest->settings();
  const uint64_t result_bytes =
      request.ids_size() *
      (GetRowBytes(request.omits_vectors() ? 0 : settings.dimension()) +
       GetMaxAttributeRecordBytes(settings.attributes()));
  if (result_bytes >= kMaxMessageBytes) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("the rows of %d IDs exceed the limit of %d bytes",
                        request.ids_size(), kMaxMessageBytes));
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      const Semaphore::Permit result_permit,
      Reserve(buffer_bytes_, result_bytes, "read buffers"));
  co_return co_await AwaitOnExecutor(read, FindLiveRows(read, request));
}

Task<absl::StatusOr<proto::ListedRows>> SegmentReader::ListRowIds(
    ReadOperation& read, const proto::ListRowIds& request) {
  constexpr uint64_t kMaxLimit = kMaxMessageBytes / sizeof(ListedRow) / 2;
  if (request.limit() == 0 || request.limit() > kMaxLimit) {
    co_return absl::InvalidArgumentError(absl::StrFormat(
        "limit is %d, expected 1 to %d", request.limit(), kMaxLimit));
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      const Semaphore::Permit result_permit,
      Reserve(buffer_bytes_, request.limit() * sizeof(ListedRow),
              "read buffers"));
  co_return co_await AwaitOnExecutor(read, ListMatchingRowIds(read, request));
}

absl::StatusOr<Semaphore::Permit> SegmentReader::Reserve(
    Semaphore& budget, uint64_t byte_count, std::string_view purpose) const {
  if (auto permit = budget.TryAcquire(byte_count)) return *std::move(permit);
  return absl::ResourceExhaustedError(absl::StrFormat(
      "node %s is overloaded: %d more bytes of %s exceed its limit of %d",
      node_.node_id, byte_count, purpose, budget.GetCapacity()));
}

}  // namespace sivf
