// A quantized scan has three phases. Each query first scans its nearest lists
// and reranks their best rows, which yields a threshold. The remaining lists
// are then read once for all queries that probe them. Finally each query
// reranks its survivors, lowest bounds first. See journal/scan-loop.md.

#include "segment/segment_scan.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "kernels/prefetch.h"
#include "segment/exact_scan.h"
#include "segment/quantizer.h"
#include "segment/reranker.h"
#include "segment/survivor_buffer.h"

namespace sivf {
namespace {

// The first phase ends with the list that brings it to this many rows times k.
constexpr size_t kSeedRowsPerResult = 16;
// A tile of blocks stays in the L1 cache while each query of a visit scans it.
constexpr size_t kMaxTileByteCount = 20480;

// These limits bound the scratch memory of a thread.
constexpr size_t kMaxBatchQueryCount = 1024;
constexpr size_t kMaxBatchProbeCount = size_t{1} << 18;
constexpr size_t kMaxVisitQueryCount = 64;
constexpr size_t kMaxPlannedBlockCount = 4096;
constexpr size_t kMaxUnrefinedRowCount = 8192;

// A list that a query of the batch has yet to scan.
struct Probe {
  ListId list_id = 0;
  uint32_t query_index = 0;
};

// One pass over a list, for the queries of `probes`.
struct Visit {
  std::span<const Probe> probes;
  size_t block_begin = 0;
  size_t block_end = 0;
};

// The state of one query during a visit.
struct ListScan {
  PreparedQuery prepared;
  SurvivorBuffer unrefined;  // Empty between visits.
};

// Removes and returns up to `count` elements from the front of `values`.
template <typename T>
std::span<T> TakePrefix(std::span<T>& values, size_t count) {
  count = std::min(count, values.size());
  return std::exchange(values, values.subspan(count)).first(count);
}

// Holds the scratch memory of one thread's scans.
class Scanner {
 public:
  // Returns a row that failed its checksum, if any.
  std::optional<RowLocation> ScanSegments(
      std::span<const Segment* const> segments, const RowFilter& filter,
      Precision precision, std::span<ScanQuery> queries) {
    segments_ = segments;
    precision_ = precision;
    model_ = &segments.front()->GetModel();
    code_word_count_ = GetCodeWordCount(model_->GetDimension());
    tile_block_count_ = std::clamp<size_t>(
        kMaxTileByteCount /
            (kCodeBlockRowCount * code_word_count_ * sizeof(uint32_t)),
        1, kMaxScanBlockCount);
    for (segment_end_ = 0; segment_end_ < segments.size();) {
      segment_begin_ = segment_end_;
      segment_end_ = reranker_.Reset(segments, segment_begin_, filter);
      for (std::span<ScanQuery> rest = queries; !rest.empty();) {
        queries_ = TakePrefix(rest, CountBatchQueries(rest));
        ScanBatch();
        if (reranker_.GetCorruptRow()) return reranker_.GetCorruptRow();
      }
    }
    return std::nullopt;
  }

 private:
  static size_t CountBatchQueries(std::span<const ScanQuery> queries) {
    size_t count = 0;
    for (size_t probe_count = 0;
         count < std::min(queries.size(), kMaxBatchQueryCount) &&
         probe_count < kMaxBatchProbeCount;
         ++count) {
      probe_count += queries[count].list_ids.size();
    }
    return count;
  }

  void ScanBatch() {
    if (survivors_.size() < queries_.size()) survivors_.resize(queries_.size());
    probes_.clear();
    for (uint32_t index = 0; index < queries_.size(); ++index) {
      std::span<const ListId> list_ids = queries_[index].list_ids;
      if (precision_ == Precision::kQuantized) {
        list_ids = list_ids.subspan(SeedThreshold(index));
      }
      for (const ListId list_id : list_ids) probes_.push_back({list_id, index});
    }
    ScanProbes();
    for (size_t index = 0; index < queries_.size(); ++index) {
      while (survivors_[index].GetSize() > 0) {
        reranker_.RerankLowestRows(survivors_[index], queries_[index]);
      }
    }
  }

  // The first phase. Returns the number of lists that it scanned.
  size_t SeedThreshold(uint32_t query_index) {
    const ScanQuery& query = queries_[query_index];
    seed_probes_.clear();
    seed_probes_.reserve(query.list_ids.size());  // Visits refer to elements.
    size_t row_count = 0;
    for (const ListId list_id : query.list_ids) {
      seed_probes_.push_back({list_id, query_index});
      row_count += PlanVisit({&seed_probes_.back(), 1});
      if (row_count >= kSeedRowsPerResult * query.result->GetK()) break;
    }
    ScanPlannedVisits();
    return seed_probes_.size();
  }

  // The second phase. A single query keeps its order, nearest list first.
  void ScanProbes() {
    if (queries_.size() > 1) std::ranges::sort(probes_, {}, &Probe::list_id);
    const size_t max_count = precision_ == Precision::kExact
                                 ? kMaxBatchQueryCount
                                 : kMaxVisitQueryCount;
    for (std::span<const Probe> rest = probes_; !rest.empty();) {
      size_t count = 1;
      while (count < std::min(rest.size(), max_count) &&
             rest[count].list_id == rest.front().list_id) {
        ++count;
      }
      if (count < rest.size()) PrefetchDirectories(rest[count].list_id);
      PlanVisit(TakePrefix(rest, count));
      if (rest.empty() || block_count_ >= kMaxPlannedBlockCount) {
        ScanPlannedVisits();
      }
    }
  }

  void PrefetchDirectories(ListId list_id) const {
    for (size_t i = segment_begin_; i < segment_end_; ++i) {
      segments_[i]->GetDirectory().PrefetchList(list_id);
    }
  }

  // Plans a visit of the list of `probes`, and returns the list's row count.
  size_t PlanVisit(std::span<const Probe> probes) {
    const ListId list_id = probes.front().list_id;
    // A separate loop without branches lets the cache misses overlap.
    ranges_.resize(segment_end_ - segment_begin_);
    size_t row_count = 0;
    for (size_t i = 0; i < ranges_.size(); ++i) {
      ranges_[i] =
          segments_[segment_begin_ + i]->GetDirectory().GetListRange(list_id);
      row_count += ranges_[i].second - ranges_[i].first;
    }
    if (row_count == 0) return 0;

    // Growing `blocks_` at each visit would initialize every element twice.
    const size_t block_begin = block_count_;
    blocks_.resize(
        std::max(blocks_.size(),
                 block_begin + GetCodeBlockCount(row_count) + ranges_.size()));
    CodeBlock* output = &blocks_[block_begin];
    for (size_t i = 0; i < ranges_.size(); ++i) {
      const auto [begin, end] = ranges_[i];
      output = SplitIntoBlocks(
          segments_[segment_begin_ + i]->GetCodes(begin), code_word_count_,
          end - begin, reranker_.GetRowIndex({segment_begin_ + i, begin}),
          output);
    }
    block_count_ = output - blocks_.data();
    visits_.push_back({probes, block_begin, block_count_});
    for (const Probe& probe : probes) {
      queries_[probe.query_index].scanned_row_count += row_count;
    }
    return row_count;
  }

  void ScanPlannedVisits() {
    unprefetched_blocks_ = std::span(blocks_).first(block_count_);
    if (precision_ == Precision::kQuantized) {
      for (const CodeBlock& block :
           TakePrefix(unprefetched_blocks_, tile_block_count_)) {
        PrefetchBytes(block.words,
                      block.row_count * code_word_count_ * sizeof(uint32_t));
      }
    }
    for (const Visit& visit : visits_) {
      const std::span<const CodeBlock> blocks = std::span(blocks_).subspan(
          visit.block_begin, visit.block_end - visit.block_begin);
      if (precision_ == Precision::kExact) {
        ScanExactly(visit.probes, blocks);
        continue;
      }
      if (&visit != &visits_.back()) {
        const std::span<const float> next = GetCentroid((&visit + 1)->probes);
        PrefetchBytes(next.data(), next.size_bytes());
      }
      ScanQuantized(visit.probes, blocks);
    }
    visits_.clear();
    block_count_ = 0;
  }

  std::span<const float> GetCentroid(std::span<const Probe> probes) const {
    return model_->GetCentroids().GetRow(probes.front().list_id);
  }

  void ScanExactly(std::span<const Probe> probes,
                   std::span<const CodeBlock> blocks) {
    visit_queries_.clear();
    for (const Probe& probe : probes) {
      visit_queries_.push_back(&queries_[probe.query_index]);
    }
    sivf::ScanExactly(blocks, visit_queries_, reranker_);
  }

  void ScanQuantized(std::span<const Probe> probes,
                     std::span<const CodeBlock> blocks) {
    quantizer_.SetCentroid(model_->GetMetric(), GetCentroid(probes));
    if (list_scans_.size() < probes.size()) list_scans_.resize(probes.size());
    for (size_t i = 0; i < probes.size(); ++i) {
      quantizer_.PrepareQuery(queries_[probes[i].query_index].vector,
                              list_scans_[i].prepared);
    }
    code_scans_.resize(probes.size());
    while (!blocks.empty()) {
      const std::span<const CodeBlock> tile =
          TakePrefix(blocks, tile_block_count_);
      for (size_t i = 0; i < probes.size(); ++i) {
        code_scans_[i] = list_scans_[i].unrefined.BeginScan(
            list_scans_[i].prepared.code_query,
            GetBoundThreshold(queries_[probes[i].query_index]), tile.size());
      }
      const auto upcoming = TakePrefix(unprefetched_blocks_, tile.size());
      ScanCodes(tile, upcoming, code_scans_);
      for (size_t i = 0; i < probes.size(); ++i) {
        const uint32_t index = probes[i].query_index;
        auto& [prepared, unrefined] = list_scans_[i];
        unrefined.FinishScan(code_scans_[i]);
        if (blocks.empty() || unrefined.GetSize() > kMaxUnrefinedRowCount) {
          reranker_.RefineRows(unrefined, prepared, survivors_[index],
                               queries_[index]);
        }
      }
    }
  }

  // The current call.
  std::span<const Segment* const> segments_;
  size_t segment_begin_ = 0;
  size_t segment_end_ = 0;
  Precision precision_ = Precision::kQuantized;
  const RoutingModel* model_ = nullptr;
  size_t code_word_count_ = 0;
  size_t tile_block_count_ = 0;
  Reranker reranker_;

  // The current batch.
  std::span<ScanQuery> queries_;
  std::vector<SurvivorBuffer> survivors_;  // By query; empty between batches.
  std::vector<Probe> seed_probes_;
  std::vector<Probe> probes_;
  std::vector<std::pair<RowPosition, RowPosition>> ranges_;  // By segment.
  std::vector<Visit> visits_;
  std::vector<CodeBlock> blocks_;
  size_t block_count_ = 0;  // The planned prefix of `blocks_`.
  std::span<const CodeBlock> unprefetched_blocks_;

  // The current visit, by probe.
  Quantizer quantizer_;
  std::vector<ListScan> list_scans_;
  std::vector<CodeScan> code_scans_;
  std::vector<const ScanQuery*> visit_queries_;
};

}  // namespace

absl::Status ScanSegments(std::span<const Segment* const> segments,
                          const RowFilter& filter, Precision precision,
                          std::span<ScanQuery> queries,
                          size_t& corrupt_segment_index) {
  if (segments.empty()) return absl::OkStatus();
  thread_local Scanner scanner;
  const std::optional<RowLocation> corrupt_row =
      scanner.ScanSegments(segments, filter, precision, queries);
  if (!corrupt_row.has_value()) return absl::OkStatus();
  corrupt_segment_index = corrupt_row->segment_index;
  return Segment::MakeCorruptRowError(corrupt_row->position);
}

}  // namespace sivf
