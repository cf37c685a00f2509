// Segments of a synthetic dataset on disk, for benchmarks. Errors abort.

#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/thread_pool.h"
#include "bench/engine/benchmark_support.h"
#include "datasets/synthetic_dataset.h"
#include "routing/kmeans.h"

namespace sivf {

struct CatalogShape {
  size_t row_count = 0;
  size_t dimension = 0;
  size_t list_count = 0;
  size_t segment_count = 0;
  // Whether each segment holds a range of lists, rather than of rows.
  bool has_list_ranges = false;
  // Further segments, which span all lists with 1, 3, 9 and so on rows each.
  size_t flushed_segment_count = 0;
  std::string dataset_name = "catalog";
  bool has_trained_codec = false;
};

class CatalogSegments {
 public:
  // Reuses the files in `directory` if there are any.
  CatalogSegments(const CatalogShape& shape, const Path& directory)
      : dataset_(CreateDataset({shape.dataset_name, shape.dimension, kSeed})
                     .value()),
        model_(LoadOrBuildFiles(shape, directory)),
        segments_(model_, shape.segment_count + shape.flushed_segment_count,
                  directory) {}

  const RoutingModel& GetModel() const { return *model_; }
  const std::shared_ptr<const RoutingModel>& GetSharedModel() const {
    return model_;
  }
  std::span<const Segment* const> GetSegments() const {
    return segments_.GetSegments();
  }
  size_t GetResidentByteCount() const {
    return segments_.GetResidentByteCount();
  }

  RowBatch GenerateQueries(size_t count) const {
    return dataset_->GenerateRows(SyntheticDataset::kFirstQueryId, count);
  }

 private:
  static constexpr size_t kTrainingRowsPerList = 64;
  static constexpr size_t kBuildThreadCount = 4;
  static constexpr uint64_t kSeed = 2;

  std::shared_ptr<const RoutingModel> LoadOrBuildFiles(
      const CatalogShape& shape, const Path& directory) const {
    FileSystem& file_system = GetPosixFileSystem();
    SIVF_CHECK(file_system.CreateDirectories(directory).ok());
    if (!std::filesystem::exists(directory / "model"))
      BuildFiles(shape, directory);
    return RoutingModel::Parse(
               ReadWholeFile(file_system, directory / "model").value(),
               ReadWholeFile(file_system, directory / "fingerprint").value())
        .value();
  }

  void BuildFiles(const CatalogShape& shape, const Path& directory) const {
    ThreadPool pool("build", kBuildThreadCount);
    const RowBatch sample =
        dataset_->GenerateRows(0, kTrainingRowsPerList * shape.list_count);
    auto model = TrainRoutingModel(Metric::kL2, sample.GetVectors(),
                                   shape.list_count, kSeed, pool)
                     .value();
    if (shape.has_trained_codec) {
      model = RoutingModel::Parse(
                  model->SerializeWithTrainedCodec(sample.GetVectors(), pool),
                  model->GetFingerprint())
                  .value();
    }
    if (shape.has_list_ranges) {
      const RowBatch rows = dataset_->GenerateRows(0, shape.row_count);
      WriteListRanges(*model, rows.GetVectors(),
                      model->AssignLists(rows.GetVectors()),
                      shape.segment_count, pool, directory);
    } else {
      const size_t row_count = shape.row_count / shape.segment_count;
      for (size_t i = 0; i < shape.segment_count; ++i) {
        WriteNumberedSegment(*model,
                             dataset_->GenerateRows(i * row_count, row_count),
                             {}, pool, directory, i);
      }
    }
    for (size_t i = 0, row_count = shape.list_count;
         i < shape.flushed_segment_count; ++i, row_count *= 3) {
      WriteNumberedSegment(
          *model,
          dataset_->GenerateRows(shape.row_count + row_count, row_count), {},
          pool, directory, shape.segment_count + i);
    }
    WriteFile(directory / "fingerprint", model->GetFingerprint());
    WriteFile(directory / "model", model->Serialize());
  }

  const std::unique_ptr<const SyntheticDataset> dataset_;
  const std::shared_ptr<const RoutingModel> model_;
  const SegmentSet segments_;
};

}  // namespace sivf
