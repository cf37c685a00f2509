#include "bench/ground_truth.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <utility>

#include "base/bytes.h"
#include "bench/answer_checks.h"
#include "bench/query_source.h"
#include "kernels/exact_search.h"

namespace sivf {
namespace {

constexpr std::array<uint32_t, 2> kTruthFileHeader = {kTruthQueryCount,
                                                      kTruthDepth};

// At 128 dimensions a chunk takes 8 MiB.
constexpr uint64_t kChunkRowCount = 16'384;

using ChunkGenerator = absl::FunctionRef<RowBatch(uint64_t, uint64_t)>;

RowBatch GenerateTruthQueries(const Catalog& catalog) {
  return catalog.GenerateRows(Catalog::kFirstQueryId, kTruthQueryCount);
}

void OfferRows(MatrixView queries, const RowBatch& rows,
               std::span<TopK> results) {
  if (rows.ids.empty()) return;
  ScreenRowCodes codes(Metric::kL2, rows.dimension, rows.ids.size());
  codes.EncodeNewBlocks(rows.GetVectors());
  ExactSearch search(Metric::kL2, rows.dimension);
  search.StartSearch(queries, results);
  search.ScanRows(rows.GetVectors(), codes,
                  [&](size_t index) { return std::optional(rows.ids[index]); });
  search.FinishSearch();
}

// Returns for each truth query the nearest of the rows that `generate_chunk`
// makes from the subranges of [begin, end).
std::vector<TopK> FindNearestRows(const Catalog& catalog, uint64_t begin,
                                  uint64_t end, ChunkGenerator generate_chunk,
                                  Executor& executor) {
  const RowBatch queries = GenerateTruthQueries(catalog);
  std::atomic<uint64_t> next_chunk = begin;
  std::mutex mutex;
  std::vector<TopK> results(kTruthQueryCount, TopK(kTruthDepth));
  ParallelFor(executor, executor.GetConcurrency(), [&](size_t /*thread*/) {
    std::vector<TopK> partial_results(kTruthQueryCount, TopK(kTruthDepth));
    for (uint64_t first = 0;
         (first = next_chunk.fetch_add(kChunkRowCount)) < end;) {
      OfferRows(queries.GetVectors(),
                generate_chunk(first, std::min(first + kChunkRowCount, end)),
                partial_results);
    }
    const std::scoped_lock lock(mutex);
    for (size_t i = 0; i < kTruthQueryCount; ++i) {
      for (const Candidate& row : std::move(partial_results[i]).TakeSorted()) {
        results[i].Offer(row);
      }
    }
  });
  return results;
}

RowBatch GenerateWrittenRows(const Catalog& catalog, const WritePlan& plan,
                             uint64_t begin, uint64_t end) {
  RowBatch rows = {.dimension = catalog.GetDimension()};
  for (uint64_t number = begin; number < end; ++number) {
    const PlannedWrite write = plan.GetWrite(number);
    if (write.kind == WriteKind::kDelete) continue;
    const RowVersion version = {.id = write.id, .is_written = true};
    rows.AppendRow(write.id, catalog.GenerateRow(version.GetCatalogId()));
  }
  return rows;
}

}  // namespace

TruthIds ComputeTruthIds(const Catalog& catalog, uint64_t row_count,
                         Executor& executor) {
  const auto generate_chunk = [&](uint64_t begin, uint64_t end) {
    return catalog.GenerateRows(begin, end - begin);
  };
  TruthIds ids;
  for (TopK& result :
       FindNearestRows(catalog, 0, row_count, generate_chunk, executor)) {
    for (const Candidate& row : std::move(result).TakeSorted()) {
      ids.push_back(static_cast<uint32_t>(row.id));
    }
  }
  return ids;
}

absl::StatusOr<TruthIds> ReadTruthFile(FileSystem& file_system,
                                       const Path& path, uint64_t row_count) {
  SIVF_ASSIGN_OR_RETURN(const std::string contents,
                        ReadWholeFile(file_system, path));
  const std::string_view header = ViewAsBytes(kTruthFileHeader);
  const size_t expected_bytes =
      header.size() + (kTruthQueryCount * kTruthDepth * sizeof(uint32_t));
  if (contents.size() != expected_bytes || !contents.starts_with(header)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s (%d bytes) is not an .ibin file of %d queries with %d IDs each",
        path.string(), contents.size(), kTruthQueryCount, kTruthDepth));
  }
  TruthIds ids = CopyFromBytes<uint32_t>(contents.substr(header.size()));
  if (const uint32_t max_id = std::ranges::max(ids); max_id >= row_count) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%s holds the ID %d, expected IDs below %d",
                        path.string(), max_id, row_count));
  }
  return ids;
}

absl::Status WriteTruthFile(FileSystem& file_system, const Path& path,
                            const TruthIds& ids) {
  SIVF_RETURN_IF_ERROR(file_system.CreateDirectories(GetParentDirectory(path)));
  return WriteFileAtomically(
      file_system, path,
      std::string(ViewAsBytes(kTruthFileHeader)).append(ViewAsBytes(ids)));
}

GroundTruth::GroundTruth(const Catalog& catalog, const WriteHistory& history,
                         const TruthIds& ids)
    : catalog_(catalog), history_(history), neighbors_(kTruthQueryCount) {
  const RowBatch queries = GenerateTruthQueries(catalog);
  for (size_t i = 0; i < kTruthQueryCount; ++i) {
    for (const RowId id :
         std::span(ids).subspan(i * kTruthDepth, kTruthDepth)) {
      const double distance = ComputeDistance(
          Metric::kL2, queries.GetVectors().GetRow(i), catalog.GenerateRow(id));
      neighbors_[i].push_back({distance, {.id = id}});
    }
    std::ranges::sort(neighbors_[i], {}, &Neighbor::distance);
  }
}

void GroundTruth::IncludeWrites(Executor& executor) {
  const uint64_t end_number = history_.EstimateEndNumber();
  const auto generate_chunk = [&](uint64_t begin, uint64_t end) {
    return GenerateWrittenRows(catalog_, history_.GetPlan(), begin, end);
  };
  std::vector<TopK> results = FindNearestRows(
      catalog_, included_write_count_, end_number, generate_chunk, executor);
  included_write_count_ = end_number;

  for (size_t i = 0; i < kTruthQueryCount; ++i) {
    std::vector<Neighbor>& neighbors = neighbors_[i];
    // Both lists are complete only up to this distance.
    const double radius =
        std::min(neighbors.back().distance, results[i].GetThreshold());
    for (const Candidate& row : std::move(results[i]).TakeSorted()) {
      neighbors.push_back({row.distance, {.id = row.id, .is_written = true}});
    }
    std::erase_if(neighbors, [&](const Neighbor& neighbor) {
      return neighbor.distance > radius;
    });
    std::ranges::sort(neighbors, {}, &Neighbor::distance);
  }
}

RecallCount GroundTruth::MeasureRecall(const TruthSample& sample) const {
  RecallCount count = {.query_count = 1};
  for (const Neighbor& neighbor : neighbors_[sample.truth_index]) {
    if (history_.EstimateVisibility(neighbor.version, sample.interval) ==
        Visibility::kNever) {
      continue;
    }
    count.found_count += HasHit(sample.answer, neighbor.version.id) ? 1 : 0;
    if (++count.expected_count == kHitCount) break;
  }
  return count;
}

}  // namespace sivf
