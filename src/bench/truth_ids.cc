#include "bench/truth_ids.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>

#include "base/bytes.h"
#include "bench/query_source.h"
#include "kernels/exact_search.h"

namespace sivf {
namespace {

// At 128 dimensions a chunk takes 8 MiB.
constexpr uint64_t kChunkRowCount = 16'384;

size_t GetDepth(const TruthIds& ids) { return ids.size() / kTruthQueryCount; }

std::string EncodeHeader(size_t depth) {
  return std::string(ViewAsBytes(std::array{
      static_cast<uint32_t>(kTruthQueryCount), static_cast<uint32_t>(depth)}));
}

// A row's vector is independent of its ID, so the number of a query's true
// neighbors in a share is binomial. It reaches the result with a probability
// below 1e-13.
size_t ChooseShareDepth(uint64_t share_row_count, uint64_t total_row_count) {
  const double mean = static_cast<double>(kTruthDepth * share_row_count) /
                      static_cast<double>(total_row_count);
  return std::min(kTruthDepth,
                  static_cast<size_t>(mean + (8 * std::sqrt(mean)) + 10));
}

// Appends the IDs of the first `depth` rows of `result`.
void AppendIds(TopK result, size_t depth, TruthIds& ids) {
  const size_t end = ids.size() + depth;
  for (const Candidate& row : std::move(result).TakeSorted()) {
    ids.push_back(static_cast<uint32_t>(row.id));
  }
  ids.resize(end, kNoTruthId);
}

}  // namespace

TruthCollector::TruthCollector(const SyntheticDataset& dataset)
    : queries_(dataset.GenerateRows(SyntheticDataset::kFirstQueryId,
                                    kTruthQueryCount)),
      results_(kTruthQueryCount, TopK(kTruthDepth)) {}

void TruthCollector::OfferRows(const RowBatch& rows) {
  if (rows.ids.empty()) return;
  // The thresholds so far spare the search most exact distances.
  std::vector<TopK> batch_results;
  {
    const std::scoped_lock lock(mutex_);
    if (!first_ids_.insert(rows.ids.front()).second) return;
    row_count_ += rows.ids.size();
    for (const TopK& result : results_) {
      batch_results.emplace_back(kTruthDepth, result.GetThreshold());
    }
  }
  ScreenRowCodes codes(Metric::kL2, rows.dimension, rows.ids.size());
  codes.EncodeNewBlocks(rows.GetVectors());
  ExactSearch search(Metric::kL2, rows.dimension);
  search.StartSearch(queries_.GetVectors(), batch_results);
  search.ScanRows(rows.GetVectors(), codes,
                  [&](size_t index) { return std::optional(rows.ids[index]); });
  search.FinishSearch();
  const std::scoped_lock lock(mutex_);
  for (size_t i = 0; i < kTruthQueryCount; ++i) {
    for (const Candidate& row : std::move(batch_results[i]).TakeSorted()) {
      results_[i].Offer(row);
    }
  }
}

void TruthCollector::OfferChunks(
    uint64_t begin, uint64_t end,
    absl::FunctionRef<RowBatch(uint64_t, uint64_t)> generate_chunk,
    Executor& executor) {
  ParallelFor(
      executor, (end - begin + kChunkRowCount - 1) / kChunkRowCount,
      [&](size_t chunk) {
        const uint64_t first = begin + (chunk * kChunkRowCount);
        OfferRows(generate_chunk(first, std::min(first + kChunkRowCount, end)));
      });
}

TruthIds TruthCollector::TakeIds(uint64_t total_row_count) {
  TruthIds ids;
  for (TopK& result : TakeResults()) {
    AppendIds(std::move(result), ChooseShareDepth(row_count_, total_row_count),
              ids);
  }
  return ids;
}

TruthIds ComputeTruthIds(const SyntheticDataset& dataset, uint64_t row_count,
                         Executor& executor) {
  TruthCollector collector(dataset);
  collector.OfferChunks(
      0, row_count,
      [&](uint64_t begin, uint64_t end) {
        return dataset.GenerateRows(begin, end - begin);
      },
      executor);
  return collector.TakeIds(row_count);
}

absl::StatusOr<TruthIds> MergeTruthShares(const SyntheticDataset& dataset,
                                          std::span<const TruthIds> shares,
                                          Executor& executor) {
  std::vector<TopK> results(kTruthQueryCount, TopK(kTruthDepth));
  std::atomic<size_t> unproven_query_count = 0;
  ParallelFor(executor, kTruthQueryCount, [&](size_t query_index) {
    const std::vector<float> query =
        dataset.GenerateRow(SyntheticDataset::kFirstQueryId + query_index);
    TopK& result = results[query_index];
    // No row that a share omits is nearer than this.
    double min_omitted_distance = INFINITY;
    for (const TruthIds& share : shares) {
      const size_t depth = GetDepth(share);
      for (size_t i = 0; i < depth; ++i) {
        const uint32_t id = share[(query_index * depth) + i];
        if (id == kNoTruthId) break;
        const double distance =
            ComputeDistance(Metric::kL2, query, dataset.GenerateRow(id));
        if (distance > result.GetThreshold()) break;
        result.Offer({distance, distance, id});
        if (i + 1 == depth) {
          min_omitted_distance = std::min(min_omitted_distance, distance);
        }
      }
    }
    const std::vector<Candidate> nearest = TopK(result).TakeSorted();
    if (nearest.size() < kTruthDepth ||
        min_omitted_distance < nearest.back().distance) {
      ++unproven_query_count;
    }
  });
  if (unproven_query_count > 0) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the %d shares of the truth hold too few IDs to determine the %d "
        "nearest rows of %d queries",
        shares.size(), kTruthDepth, unproven_query_count.load()));
  }
  TruthIds ids;
  for (TopK& result : results) AppendIds(std::move(result), kTruthDepth, ids);
  return ids;
}

absl::StatusOr<TruthIds> ReadTruthFile(FileSystem& file_system,
                                       const Path& path, uint64_t row_count,
                                       size_t min_depth) {
  SIVF_ASSIGN_OR_RETURN(const std::string contents,
                        ReadWholeFile(file_system, path));
  constexpr size_t kBytesPerDepth = kTruthQueryCount * sizeof(uint32_t);
  const size_t depth = contents.size() / kBytesPerDepth;
  const std::string header = EncodeHeader(depth);
  if (depth < min_depth || depth > kTruthDepth ||
      contents.size() != header.size() + (depth * kBytesPerDepth) ||
      !contents.starts_with(header)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s (%d bytes) is not an .ibin file of %d queries with %s%d IDs each",
        path.string(), contents.size(), kTruthQueryCount,
        min_depth < kTruthDepth ? "up to " : "", kTruthDepth));
  }
  TruthIds ids = CopyFromBytes<uint32_t>(contents.substr(header.size()));
  for (const uint32_t id : ids) {
    if (id >= row_count && (id != kNoTruthId || min_depth == kTruthDepth)) {
      return absl::InvalidArgumentError(
          absl::StrFormat("%s holds the ID %d, expected IDs below %d",
                          path.string(), id, row_count));
    }
  }
  return ids;
}

absl::Status WriteTruthFile(FileSystem& file_system, const Path& path,
                            const TruthIds& ids) {
  SIVF_RETURN_IF_ERROR(file_system.CreateDirectories(GetParentDirectory(path)));
  return WriteFileAtomically(
      file_system, path, EncodeHeader(GetDepth(ids)).append(ViewAsBytes(ids)));
}

}  // namespace sivf
