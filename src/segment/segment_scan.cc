// A quantized scan has three phases. Each query that has no threshold first
// scans its nearest lists and reranks their best rows. The remaining lists
// follow, and finally each query reranks its survivors, lowest bounds first.
// See journal/scan-loop.md.

#include "segment/segment_scan.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "segment/exact_scan.h"
#include "segment/probe_pipeline.h"
#include "segment/reranker.h"
#include "segment/scanned_segments.h"

namespace sivf {
namespace {

// The first phase ends with the list that brings it to this many rows times k.
constexpr size_t kSeedRowsPerResult = 16;
// With this many probes per list, reading each list once gains more than a
// query loses by not meeting its nearest lists first.
constexpr double kMinSortedProbesPerList = 1;

// These limits bound the scratch memory of a thread.
constexpr size_t kMaxBatchQueryCount = 1024;
constexpr size_t kMaxBatchProbeCount = size_t{1} << 18;

// Holds the scratch memory of one thread's scans.
class Scanner {
 public:
  // Returns a row that failed its checksum, if any.
  std::optional<RowLocation> ScanSegments(
      std::span<const Segment* const> segments, const RowFilter& filter,
      Precision precision, std::span<ScanQuery> queries) {
    for (size_t end = 0; end < segments.size();) {
      end = segments_.Reset(segments, end);
      reranker_.Reset(filter);
      for (std::span<ScanQuery> rest = queries; !rest.empty();) {
        const std::span<ScanQuery> batch = TakeBatch(rest);
        if (precision == Precision::kExact) {
          ScanBatchExactly(batch);
        } else {
          ScanBatch(batch);
        }
        if (reranker_.GetCorruptRow()) return reranker_.GetCorruptRow();
      }
    }
    return std::nullopt;
  }

 private:
  // Removes queries from the front of `queries`, and returns them.
  std::span<ScanQuery> TakeBatch(std::span<ScanQuery>& queries) {
    size_t count = 0;
    for (batch_probe_count_ = 0;
         count < std::min(queries.size(), kMaxBatchQueryCount) &&
         batch_probe_count_ < kMaxBatchProbeCount;
         ++count) {
      batch_probe_count_ += queries[count].list_ids.size();
    }
    if (survivors_.size() < count) survivors_.resize(count);
    return std::exchange(queries, queries.subspan(count)).first(count);
  }

  void ScanBatch(std::span<ScanQuery> queries) {
    const bool is_sorted =
        queries.size() > 1 &&
        batch_probe_count_ >=
            kMinSortedProbesPerList * segments_.GetModel().GetListCount();
    seed_probes_.clear();
    probes_.clear();
    for (uint32_t index = 0; index < queries.size(); ++index) {
      const std::span<const ListId> list_ids = queries[index].list_ids;
      const size_t seed_count = CountSeedLists(queries[index]);
      for (size_t i = 0; i < list_ids.size(); ++i) {
        (i < seed_count ? seed_probes_ : probes_)
            .push_back({list_ids[i], index});
      }
    }
    if (is_sorted) std::ranges::sort(probes_, {}, &Probe::list_id);
    pipeline_.ScanProbes(seed_probes_, queries, survivors_);
    pipeline_.ScanProbes(probes_, queries, survivors_);
    for (size_t index = 0; index < queries.size(); ++index) {
      while (survivors_[index].GetSize() > 0) {
        reranker_.RerankLowestRows(survivors_[index], queries[index]);
      }
    }
  }

  size_t CountSeedLists(const ScanQuery& query) {
    if (std::isfinite(query.result->GetThreshold())) return 0;
    size_t count = 0;
    for (size_t row_count = 0;
         count < query.list_ids.size() &&
         row_count < kSeedRowsPerResult * query.result->GetK();
         ++count) {
      row_count += segments_.FindRuns(query.list_ids[count], runs_);
    }
    return count;
  }

  // Reads each list once for all queries that probe it.
  void ScanBatchExactly(std::span<ScanQuery> queries) {
    probes_.clear();
    for (uint32_t index = 0; index < queries.size(); ++index) {
      for (const ListId list_id : queries[index].list_ids) {
        probes_.push_back({list_id, index});
      }
    }
    if (queries.size() > 1) std::ranges::sort(probes_, {}, &Probe::list_id);
    for (size_t i = 0; i < probes_.size();) {
      const ListId list_id = probes_[i].list_id;
      const size_t row_count = segments_.FindRuns(list_id, runs_);
      list_queries_.clear();
      for (; i < probes_.size() && probes_[i].list_id == list_id; ++i) {
        list_queries_.push_back(&queries[probes_[i].query_index]);
        queries[probes_[i].query_index].scanned_row_count += row_count;
      }
      ScanExactly(runs_, list_queries_, reranker_);
    }
  }

  ScannedSegments segments_;
  Reranker reranker_{segments_};
  ProbePipeline pipeline_{segments_, reranker_};

  // The current batch.
  size_t batch_probe_count_ = 0;
  std::vector<SurvivorBuffer> survivors_;  // By query; empty between batches.
  std::vector<Probe> seed_probes_;
  std::vector<Probe> probes_;
  std::vector<ListRun> runs_;
  std::vector<const ScanQuery*> list_queries_;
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
