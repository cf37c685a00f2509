#include "bench/collection_setup.h"

#include <algorithm>

namespace sivf {
namespace {

constexpr uint64_t kBlockSize = WritePlan::kBlockSize;

// Each block adds seven rows and deletes two.
constexpr uint64_t kRowGrowthPerBlock = 5;

// A run assumes that an earlier one had up to this many processes, or as many
// as itself.
constexpr uint64_t kMinAssumedProcessCount = 64;

// An insert is the only trace that a write leaves for certain. The writes end
// where this many blocks per process have none, which is more than a run skips.
constexpr uint64_t kScanBlocksPerProcess = 4;

// Yields the existing ones among `ids`.
Task<absl::StatusOr<std::vector<RowId>>> FindExistingIds(
    ClusterAccess cluster, const RequestFactory& requests,
    std::vector<RowId> ids) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::string response,
      co_await cluster.CallUntimed(requests.CreateGetRequest(ids)));
  co_return ParseRowIds(response);
}

// The extra rows have consecutive IDs, and no write deletes them.
Task<absl::StatusOr<uint64_t>> CountExtraRows(ClusterAccess cluster,
                                              const RequestFactory& requests) {
  for (uint64_t count = 0;;) {
    std::vector<RowId> probed_ids;
    for (uint64_t step = 1; step <= kMaxExtraRowCount; step *= 2) {
      probed_ids.push_back(kFirstExtraRowId + count + step - 1);
    }
    SIVF_CO_ASSIGN_OR_RETURN(
        const std::vector<RowId> ids,
        co_await FindExistingIds(cluster, requests, std::move(probed_ids)));
    if (ids.empty()) co_return count;
    count = std::ranges::max(ids) - kFirstExtraRowId + 1;
  }
}

// Yields the existing ones among the rows that the last write of each of
// `block_count` blocks inserts.
Task<absl::StatusOr<std::vector<RowId>>> FindInsertedIds(
    ClusterAccess cluster, const RequestFactory& requests, WritePlan plan,
    uint64_t first_block, uint64_t block_count) {
  std::vector<RowId> ids;
  for (uint64_t i = 1; i <= block_count; ++i) {
    ids.push_back(plan.GetWrite(((first_block + i) * kBlockSize) - 1).id);
  }
  co_return co_await FindExistingIds(cluster, requests, std::move(ids));
}

}  // namespace

absl::StatusOr<RowBatch> DatasetReader::ReadRows(uint64_t begin,
                                                 size_t count) const {
  RowBatch rows = dataset_.GenerateRows(first_id_ + begin, count);
  if (truth_ != nullptr) truth_->OfferRows(rows);
  return rows;
}

Task<absl::StatusOr<uint64_t>> FindFirstUnwrittenBlock(
    ClusterAccess cluster, const RequestFactory& requests, WritePlan plan,
    size_t dimension, uint64_t process_count) {
  process_count = std::max(process_count, kMinAssumedProcessCount);
  const uint64_t scan_block_count = kScanBlocksPerProcess * process_count;
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::string collection,
      co_await cluster.CallUntimed(requests.CreateDescribeRequest()));
  SIVF_CO_ASSIGN_OR_RETURN(const uint64_t actual_dimension,
                           ParseIntegerField(collection, "dimension"));
  SIVF_CO_ASSIGN_OR_RETURN(const uint64_t total_row_count,
                           ParseIntegerField(collection, "row_count"));
  SIVF_CO_ASSIGN_OR_RETURN(const uint64_t extra_row_count,
                           co_await CountExtraRows(cluster, requests));
  const uint64_t row_count =
      total_row_count - std::min(extra_row_count, total_row_count);
  // Each process may have sent the deletes of a block, and not its inserts.
  const uint64_t loaded_row_count = plan.GetLoadedRowCount();
  if (actual_dimension != dimension ||
      row_count + (2 * process_count) < loaded_row_count) {
    co_return absl::FailedPreconditionError(absl::StrFormat(
        "the collection has %d rows of dimension %d, expected at least %d of "
        "dimension %d",
        row_count, actual_dimension, loaded_row_count, dimension));
  }

  // Skipped and failed inserts only lower this estimate.
  uint64_t block = (std::max(row_count, loaded_row_count) - loaded_row_count) /
                   kRowGrowthPerBlock;
  const uint64_t estimated_block = block;
  // The step doubles while scans find inserts, and halves otherwise.
  for (uint64_t step = 0;;) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const std::vector<RowId> ids,
        co_await FindInsertedIds(cluster, requests, plan,
                                 block + (step * scan_block_count),
                                 scan_block_count));
    if (ids.empty() && step == 0) break;
    step = ids.empty() ? step / 2 : (2 * step) + 1;
    if (ids.empty()) continue;
    block = ((std::ranges::max(ids) - loaded_row_count) / kBlockSize) + 1;
  }
  if (block == estimated_block && row_count == loaded_row_count) co_return 0;
  // Each process may have started one more block.
  co_return block + process_count;
}

Task<absl::Status> BuildTailBacklog(ClusterAccess cluster,
                                    const RequestFactory& requests,
                                    const SyntheticDataset& dataset,
                                    WritePlan plan, uint64_t row_count) {
  constexpr size_t kRequestComponentCount = size_t{1} << 19;
  SIVF_CO_ASSIGN_OR_RETURN(
      uint64_t block, co_await FindFirstUnwrittenBlock(cluster, requests, plan,
                                                       dataset.GetDimension()));
  SIVF_CO_RETURN_IF_ERROR(
      (co_await cluster.CallUntimed(requests.CreateDisableCompactionRequest()))
          .status());
  for (uint64_t added_count = 0; added_count < row_count;) {
    const size_t request_row_count =
        std::min(row_count - added_count,
                 kRequestComponentCount / dataset.GetDimension());
    std::vector<RowId> deleted_ids;
    std::vector<RowId> upserted_ids;
    for (; upserted_ids.size() < request_row_count; ++block) {
      for (uint64_t i = 0; i < kBlockSize; ++i) {
        const PlannedWrite write = plan.GetWrite((block * kBlockSize) + i);
        (write.kind == WriteKind::kDelete ? deleted_ids : upserted_ids)
            .push_back(write.id);
      }
    }
    // The upsert goes first, since a later run finds its start by the inserts.
    for (const HttpRequest& request :
         {requests.CreateBulkUpsertRequest(dataset, upserted_ids),
          requests.CreateBulkDeleteRequest(deleted_ids)}) {
      SIVF_CO_RETURN_IF_ERROR((co_await cluster.CallUntimed(request)).status());
    }
    added_count += upserted_ids.size();
  }
  co_return absl::OkStatus();
}

}  // namespace sivf
