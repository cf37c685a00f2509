// Builds and searches segments in memory, for tests.

#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <numeric>
#include <string>
#include <utility>
#include <vector>

#include "base/thread_pool.h"
#include "kernels/test_support.h"
#include "segment/build/segment_writer.h"
#include "segment/scan/segment_scan.h"
#include "simulation/memory_file_system.h"

namespace sivf {

using ModelPointer = std::shared_ptr<const RoutingModel>;
using SegmentPointer = std::shared_ptr<const Segment>;
using Results = std::vector<std::vector<Candidate>>;

// Returns rows with the IDs 0, 1, 2 and so on.
inline RowBatch GenerateBatch(Distribution distribution, size_t row_count,
                              size_t dimension, uint64_t seed) {
  RowBatch rows = {dimension, std::vector<RowId>(row_count),
                   GenerateTestRows(distribution, row_count, dimension, seed)};
  std::iota(rows.ids.begin(), rows.ids.end(), 0);
  return rows;
}

// Returns a model whose centroids are the first rows.
inline ModelPointer MakeModel(Metric metric, const RowBatch& rows,
                              size_t list_count) {
  return RoutingModel::Create(metric, rows.GetVectors().GetRows(0, list_count))
      .value();
}

struct SegmentFile {
  std::string bytes;
  SegmentSummary summary;
};

inline SegmentFile WriteSegmentFile(const RoutingModel& model,
                                    const RowBatch& rows,
                                    std::span<const ListId> list_ids = {},
                                    size_t thread_count = 1) {
  MemoryFileSystem file_system;
  ThreadPool pool("writer", thread_count);
  const std::unique_ptr<File> file =
      file_system.OpenFile("segment", FileSystem::OpenMode::kCreate).value();
  const SegmentSummary summary =
      WriteSegment(model, rows, list_ids, pool, *file).value();
  return {ReadWholeFile(file_system, "segment").value(), summary};
}

inline absl::StatusOr<SegmentPointer> OpenSegment(std::string_view bytes,
                                                  ModelPointer model,
                                                  uint32_t checksum_seed = 0) {
  MemoryFileSystem file_system;
  SIVF_ASSIGN_OR_RETURN(
      const std::unique_ptr<File> file,
      file_system.OpenFile("segment", FileSystem::OpenMode::kCreate));
  SIVF_RETURN_IF_ERROR(file->WriteAt(0, bytes));
  return Segment::Open(*file, std::move(model), checksum_seed);
}

// Stores row i in segment i % `segment_count`.
inline std::vector<SegmentPointer> BuildSegments(const ModelPointer& model,
                                                 const RowBatch& rows,
                                                 size_t segment_count) {
  std::vector<SegmentPointer> segments;
  for (size_t first = 0; first < segment_count; ++first) {
    RowBatch part = {.dimension = rows.dimension};
    for (size_t i = first; i < rows.ids.size(); i += segment_count) {
      part.AppendRow(rows.ids[i], rows.GetVectors().GetRow(i));
    }
    segments.push_back(
        OpenSegment(WriteSegmentFile(*model, part).bytes, model).value());
  }
  return segments;
}

// Returns the share of results that are no farther than the last expected one.
inline double ComputeRecall(const Results& actual, const Results& expected) {
  double hit_count = 0;
  for (size_t i = 0; i < expected.size(); ++i) {
    SIVF_CHECK(actual[i].size() == expected[i].size());
    for (const Candidate& candidate : actual[i]) {
      hit_count += candidate.distance <= expected[i].back().distance ? 1 : 0;
    }
  }
  return hit_count / (expected.size() * expected.front().size());
}

// Returns whether a segment stores the candidate in the list that it names.
inline bool IsInList(std::span<const SegmentPointer> segments,
                     const Candidate& candidate) {
  return std::ranges::any_of(segments, [&](const SegmentPointer& segment) {
    const auto position = segment->FindRow(candidate.id).value();
    return position.has_value() && segment->GetDirectory().FindListId(
                                       *position) == candidate.list_index;
  });
}

// A search through ScanSegments, by default of all lists in one call. It checks
// and clears the candidates' list indexes, which brute force does not set.
struct TestSearch : RowFilter {
  bool IsLive(size_t segment_index, RowPosition position,
              RowId id) const override {
    SIVF_CHECK(call_segments[segment_index]->GetRowId(position).value() == id);
    return is_live(id);
  }

  absl::StatusOr<Results> Run(std::span<const SegmentPointer> segments,
                              MatrixView vectors) {
    const RoutingModel& model = segments.front()->GetModel();
    const size_t list_count = std::min(probe_count, model.GetListCount());
    const std::vector<ListId> list_ids = model.SelectLists(vectors, list_count);
    std::vector<TopK> tops(vectors.GetRowCount(), TopK(k));
    for (size_t i = 0; i < max_keys.size(); ++i) tops[i] = TopK(k, max_keys[i]);
    std::vector<ScanQuery> queries;
    for (size_t i = 0; i < tops.size(); ++i) {
      queries.push_back(
          {vectors.GetRow(i),
           std::span(list_ids).subspan(i * list_count, list_count), &tops[i]});
      queries.back().margins = margins;
    }
    const std::span<const SegmentPointer> all_segments = segments;
    while (!segments.empty()) {
      call_segments.clear();
      for (; !segments.empty() && call_segments.size() < segments_per_call;
           segments = segments.subspan(1)) {
        call_segments.push_back(segments.front().get());
      }
      for (std::span<ScanQuery> rest = queries; !rest.empty();) {
        const size_t count = std::min(queries_per_call, rest.size());
        SIVF_RETURN_IF_ERROR(ScanSegments(call_segments, *this, {precision},
                                          rest.first(count),
                                          corrupt_segment_index));
        rest = rest.subspan(count);
      }
    }
    scanned_row_count = queries.front().scanned_row_count;
    read_row_count = queries.front().read_row_count;
    Results results;
    for (TopK& top : tops) {
      results.push_back(std::move(top).TakeSorted());
      for (Candidate& candidate : results.back()) {
        SIVF_CHECK(IsInList(all_segments, candidate));
        candidate.list_index = Candidate::kUnknownList;
      }
    }
    return results;
  }

  size_t k = 50;
  Precision precision = Precision::kQuantized;
  size_t probe_count = SIZE_MAX;
  ScanMargins margins;
  std::vector<double> max_keys;  // By query, or empty.
  size_t queries_per_call = SIZE_MAX;
  size_t segments_per_call = SIZE_MAX;
  std::function<bool(RowId)> is_live = [](RowId) { return true; };

  // Set by Run.
  std::vector<const Segment*> call_segments;
  size_t corrupt_segment_index = SIZE_MAX;
  uint64_t scanned_row_count = 0;  // Of the first query.
  uint64_t read_row_count = 0;     // Likewise.
};

// Returns the recall of a quantized scan of all lists.
inline double MeasureRecall(std::span<const SegmentPointer> segments,
                            const RowBatch& queries, size_t k,
                            const ScanMargins& margins = {}) {
  TestSearch search;
  search.margins = margins;
  search.k = k;
  const Results actual = search.Run(segments, queries.GetVectors()).value();
  search.precision = Precision::kExact;
  return ComputeRecall(actual,
                       search.Run(segments, queries.GetVectors()).value());
}

}  // namespace sivf
