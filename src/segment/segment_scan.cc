// A quantized scan has three phases. Each query first scans its nearest lists
// and reranks their best rows, which yields a threshold. The remaining lists
// are then read once for all queries that probe them. Finally each query
// reranks its survivors, lowest bounds first. See journal/scan-loop.md.

#include "segment/segment_scan.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "segment/prefetch.h"
#include "segment/quantizer.h"
#include "segment/reranker.h"
#include "segment/survivor_buffer.h"

namespace sivf {
namespace {

// The first phase ends with the list that brings it to this many rows times k.
constexpr size_t kSeedRowsPerResult = 64;
// A run stays in the L1 cache while each query of a visit scans it.
constexpr size_t kMaxRunByteCount = 6144;
constexpr size_t kPrefetchByteCount = 6144;

// These limits bound the scratch memory of a thread.
constexpr size_t kMaxBatchQueryCount = 1024;
constexpr size_t kMaxBatchProbeCount = size_t{1} << 18;
constexpr size_t kMaxVisitQueryCount = 64;
constexpr size_t kMaxPlannedRunCount = 4096;
constexpr size_t kMaxSeedSurvivorCount = 16384;
constexpr size_t kMaxSurvivorCount = 4096;

// A list that a query of the batch has yet to scan.
struct Probe {
  ListId list_id = 0;
  uint32_t query_index = 0;
};

// One pass over a list, for the queries of `probes`.
struct Visit {
  std::span<const Probe> probes;
  size_t run_end = 0;  // The runs begin where those of the previous visit end.
};

// Prefetches the codes of runs in the order in which they are scanned.
class CodePrefetcher {
 public:
  CodePrefetcher(std::span<const CodeRun> runs, size_t row_byte_count)
      : runs_(runs), row_byte_count_(row_byte_count) {}

  void Advance(size_t byte_count) {
    while (byte_count > 0 && !runs_.empty()) {
      const size_t run_byte_count = runs_.front().row_count * row_byte_count_;
      const size_t step = std::min(byte_count, run_byte_count - offset_);
      PrefetchBytes(
          reinterpret_cast<const char*>(runs_.front().words) + offset_, step);
      byte_count -= step;
      offset_ += step;
      if (offset_ < run_byte_count) return;
      runs_ = runs_.subspan(1);
      offset_ = 0;
    }
  }

 private:
  std::span<const CodeRun> runs_;
  const size_t row_byte_count_;
  size_t offset_ = 0;
};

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
    sign_word_count_ = GetSignWordCount(model_->GetDimension());
    row_byte_count_ =
        GetCodeWordCount(model_->GetDimension()) * sizeof(uint32_t);
    for (segment_end_ = 0; segment_end_ < segments.size();) {
      segment_begin_ = segment_end_;
      segment_end_ = reranker_.Reset(segments, segment_begin_, filter);
      for (std::span<ScanQuery> rest = queries; !rest.empty();) {
        queries_ = TakeBatch(rest);
        ScanBatch();
        if (reranker_.GetCorruptRow()) return reranker_.GetCorruptRow();
      }
    }
    return std::nullopt;
  }

 private:
  static std::span<ScanQuery> TakeBatch(std::span<ScanQuery>& queries) {
    size_t count = 0;
    for (size_t probe_count = 0;
         count < std::min(queries.size(), kMaxBatchQueryCount) &&
         probe_count < kMaxBatchProbeCount;
         ++count) {
      probe_count += queries[count].list_ids.size();
    }
    return std::exchange(queries, queries.subspan(count)).first(count);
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
    // Without a threshold every row survives. One shared buffer keeps them in
    // the cache, and keeps the buffers of the queries small.
    SurvivorBuffer& survivors = survivors_[query_index];
    std::swap(survivors, seed_survivors_);
    ScanPlannedVisits(kMaxSeedSurvivorCount);
    do {
      reranker_.RerankLowestRows(survivors, query);
    } while (survivors.GetSize() > kMaxSurvivorCount / 2);
    std::swap(survivors, seed_survivors_);
    survivors.AssignPassingRows(seed_survivors_, GetBoundThreshold(query));
    seed_survivors_.Clear();
    return seed_probes_.size();
  }

  // The second phase. A single query keeps its order, nearest list first.
  void ScanProbes() {
    if (queries_.size() > 1) std::ranges::sort(probes_, {}, &Probe::list_id);
    for (std::span<const Probe> rest = probes_; !rest.empty();) {
      size_t count = 1;
      while (count < std::min(rest.size(), kMaxVisitQueryCount) &&
             rest[count].list_id == rest.front().list_id) {
        ++count;
      }
      PlanVisit(rest.first(count));
      rest = rest.subspan(count);
      if (rest.empty() || runs_.size() >= kMaxPlannedRunCount) {
        ScanPlannedVisits(kMaxSurvivorCount);
      }
    }
  }

  // Plans a visit of the list of `probes`, and returns the list's row count.
  size_t PlanVisit(std::span<const Probe> probes) {
    const ListId list_id = probes.front().list_id;
    const uint32_t max_run_row_count =
        std::max<size_t>(
            1, kMaxRunByteCount / row_byte_count_ / kCodeBlockRowCount) *
        kCodeBlockRowCount;
    size_t row_count = 0;
    for (size_t index = segment_begin_; index < segment_end_; ++index) {
      const Segment& segment = *segments_[index];
      const RowPosition begin = segment.GetListBegin(list_id);
      const RowPosition end = segment.GetListBegin(list_id + 1);
      row_count += end - begin;
      for (RowPosition first = begin; first < end; first += max_run_row_count) {
        runs_.push_back({segment.GetCodes(first),
                         std::min(max_run_row_count, end - first),
                         reranker_.GetRowIndex({index, first})});
      }
    }
    if (row_count > 0) visits_.push_back({probes, runs_.size()});
    for (const Probe& probe : probes) {
      queries_[probe.query_index].scanned_row_count += row_count;
    }
    return row_count;
  }

  void ScanPlannedVisits(size_t max_survivor_count) {
    CodePrefetcher prefetcher(runs_, row_byte_count_);
    if (precision_ == Precision::kQuantized) {
      prefetcher.Advance(kPrefetchByteCount);
    }
    size_t run_begin = 0;
    for (const Visit& visit : visits_) {
      const std::span<const CodeRun> runs =
          std::span(runs_).subspan(run_begin, visit.run_end - run_begin);
      run_begin = visit.run_end;
      if (precision_ == Precision::kExact) {
        ScanExactly(visit.probes, runs);
        continue;
      }
      if (&visit != &visits_.back()) PrefetchCentroid(*(&visit + 1));
      PrepareQueries(visit.probes);
      for (const CodeRun& run : runs) {
        ScanRun(visit.probes, run, max_survivor_count, prefetcher);
      }
    }
    visits_.clear();
    runs_.clear();
  }

  void ScanExactly(std::span<const Probe> probes,
                   std::span<const CodeRun> runs) {
    visit_queries_.clear();
    for (const Probe& probe : probes) {
      visit_queries_.push_back(&queries_[probe.query_index]);
    }
    for (const CodeRun& run : runs) reranker_.ScanExactly(run, visit_queries_);
  }

  void PrefetchCentroid(const Visit& visit) const {
    const std::span<const float> centroid =
        model_->GetCentroids().GetRow(visit.probes.front().list_id);
    PrefetchBytes(centroid.data(), centroid.size_bytes());
  }

  void PrepareQueries(std::span<const Probe> probes) {
    quantizer_.SetCentroid(model_->GetMetric(), model_->GetCentroids().GetRow(
                                                    probes.front().list_id));
    tables_.resize(std::max(tables_.size(), probes.size() * sign_word_count_));
    code_queries_.clear();
    for (size_t i = 0; i < probes.size(); ++i) {
      code_queries_.push_back(quantizer_.PrepareQuery(
          queries_[probes[i].query_index].vector,
          std::span(tables_).subspan(i * sign_word_count_, sign_word_count_)));
    }
  }

  void ScanRun(std::span<const Probe> probes, const CodeRun& run,
               size_t max_survivor_count, CodePrefetcher& prefetcher) {
    // Spreading the prefetches over the queries overlaps them with computation.
    const size_t prefetch_byte_count =
        (run.row_count * row_byte_count_ + probes.size() - 1) / probes.size();
    for (size_t i = 0; i < probes.size(); ++i) {
      const ScanQuery& query = queries_[probes[i].query_index];
      SurvivorBuffer& survivors = survivors_[probes[i].query_index];
      prefetcher.Advance(prefetch_byte_count);
      survivors.AddPassingRows(run, code_queries_[i], GetBoundThreshold(query));
      while (survivors.GetSize() > max_survivor_count) {
        reranker_.RerankLowestRows(survivors, query);
      }
    }
  }

  // The current call.
  std::span<const Segment* const> segments_;
  size_t segment_begin_ = 0;
  size_t segment_end_ = 0;
  Precision precision_ = Precision::kQuantized;
  const RoutingModel* model_ = nullptr;
  size_t sign_word_count_ = 0;
  size_t row_byte_count_ = 0;
  Reranker reranker_;

  // The current batch. The buffers are empty between batches.
  std::span<ScanQuery> queries_;
  std::vector<SurvivorBuffer> survivors_;  // By query index.
  SurvivorBuffer seed_survivors_;
  std::vector<Probe> seed_probes_;
  std::vector<Probe> probes_;
  std::vector<Visit> visits_;
  std::vector<CodeRun> runs_;

  // The current visit, by probe.
  Quantizer quantizer_;
  std::vector<SignWordTable> tables_;
  std::vector<CodeQuery> code_queries_;
  std::vector<ScanQuery*> visit_queries_;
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
