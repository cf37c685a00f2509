// A correct model of the benchmark's collection.

#pragma once

#include <map>
#include <span>
#include <vector>

#include "bench/messages.h"
#include "bench/write_plan.h"
#include "datasets/synthetic_dataset.h"
#include "kernels/test_support.h"

namespace sivf {

class ModelCollection {
 public:
  ModelCollection(const SyntheticDataset& dataset, uint64_t row_count)
      : dataset_(dataset) {
    for (RowId id = 0; id < row_count; ++id) {
      rows_[id] = dataset.GenerateRow(id);
    }
  }

  std::map<RowId, std::vector<float>>& GetRows() { return rows_; }

  void ApplyWrite(PlannedWrite write) {
    if (write.kind == WriteKind::kDelete) {
      rows_.erase(write.id);
    } else {
      const RowVersion version = {.id = write.id, .is_written = true};
      rows_[write.id] = dataset_.GenerateRow(version.GetDatasetId());
    }
  }

  Answer Search(std::span<const float> query, size_t k = kHitCount) const {
    RowBatch batch = {.dimension = dataset_.GetDimension()};
    for (const auto& [id, vector] : rows_) batch.AppendRow(id, vector);
    Answer answer;
    for (const Candidate& row :
         SearchByBruteForce(Metric::kL2, query, batch, k)) {
      answer.hits.push_back({row.id, row.distance});
    }
    return answer;
  }

 private:
  const SyntheticDataset& dataset_;
  std::map<RowId, std::vector<float>> rows_;
};

}  // namespace sivf
