// An in-memory index on the codec, for its tests and benchmark.

#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "codec/code_scan.h"
#include "codec/list_encoder.h"
#include "kernels/top_k.h"

namespace sivf {

class TestIndex {
 public:
  // Evenly spaced `rows`, which must outlive the index, are the centroids. The
  // codec is trained on `sample`.
  TestIndex(Metric metric, MatrixView rows, size_t list_count,
            MatrixView sample)
      : metric_(metric), rows_(rows), centroids_{.dimension = rows.dimension} {
    for (size_t i = 0; i < list_count; ++i) {
      centroids_.AppendRow(i, rows.GetRow(i * rows.GetRowCount() / list_count));
    }
    codec_ = Codec::Train(metric, GetCentroids(), sample, AssignLists(sample),
                          nullptr);
    std::vector<RowBatch> members(list_count, {.dimension = rows.dimension});
    for (RowId id = 0; const ListId list_id : AssignLists(rows)) {
      members[list_id].AppendRow(id, rows.GetRow(id));
      ++id;
    }
    for (ListId list_id = 0; list_id < list_count; ++list_id) {
      if (members[list_id].ids.empty()) continue;
      const EncodedList list =
          EncodeList(*codec_, list_id, members[list_id].GetVectors());
      codes.emplace_back(list.bytes.begin(), list.bytes.end());
      ArrangeListCodes(*codec_, codes.back());
      lists.push_back(
          {codes.back().data(), list_id, static_cast<uint32_t>(ids.size())});
      for (const uint32_t index : list.row_order) {
        ids.push_back(members[list_id].ids[index]);
      }
    }
  }

  TestIndex(Metric metric, MatrixView rows, size_t list_count)
      : TestIndex(metric, rows, list_count, rows) {}

  const Codec& GetCodec() const { return *codec_; }
  MatrixView GetCentroids() const { return centroids_.GetVectors(); }

  // Offers the rows of `scanned_lists`, and returns how many it has read.
  size_t ScanLists(std::span<const float> query,
                   std::span<const ScannedList> scanned_lists, TopK& result,
                   const ScanMargins& margins = {}) {
    query_.Prepare(*codec_, query);
    scan.Start(query_, margins, result.GetK(), scanned_lists);
    size_t read_count = 0;
    for (;;) {
      const auto batch = scan.TakeCandidates(result.GetThreshold());
      if (batch.empty()) return read_count;
      read_count += batch.size();
      for (const CodeCandidate& candidate : batch) {
        const RowId id = ids[candidate.position];
        const double distance =
            ComputeDistance(metric_, query, rows_.GetRow(id));
        result.Offer({candidate.ComputeKey(distance), distance, id});
      }
    }
  }

  // Returns the share of the results that are as near as the true k-th row.
  double MeasureRecall(MatrixView queries, size_t k,
                       const ScanMargins& margins = {}) {
    k = std::min(k, ids.size());
    size_t hit_count = 0;
    for (size_t i = 0; i < queries.GetRowCount(); ++i) {
      std::vector<double> distances;
      for (size_t row = 0; row < ids.size(); ++row) {
        distances.push_back(
            ComputeDistance(metric_, queries.GetRow(i), rows_.GetRow(row)));
      }
      std::ranges::nth_element(distances, distances.begin() + (k - 1));
      TopK result(k);
      ScanLists(queries.GetRow(i), lists, result, margins);
      for (const Candidate& hit : result.GetCandidates()) {
        hit_count += hit.distance <= distances[k - 1] ? 1 : 0;
      }
    }
    return static_cast<double>(hit_count) / (k * queries.GetRowCount());
  }

  std::vector<AlignedVector<char>> codes;  // By element of `lists`.
  std::vector<ScannedList> lists;
  std::vector<RowId> ids;  // By position.
  CodeScan scan;

 private:
  std::vector<ListId> AssignLists(MatrixView rows) const {
    const Metric metric = metric_ == Metric::kDot ? Metric::kL2 : metric_;
    std::vector<ListId> list_ids;
    std::vector<double> distances(centroids_.ids.size());
    for (size_t row = 0; row < rows.GetRowCount(); ++row) {
      for (size_t i = 0; i < distances.size(); ++i) {
        distances[i] =
            ComputeDistance(metric, rows.GetRow(row), GetCentroids().GetRow(i));
      }
      list_ids.push_back(std::ranges::min_element(distances) -
                         distances.begin());
    }
    return list_ids;
  }

  Metric metric_;
  MatrixView rows_;
  RowBatch centroids_;
  std::shared_ptr<const Codec> codec_;
  PreparedQuery query_;
};

}  // namespace sivf
