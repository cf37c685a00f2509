#include "datasets/synthetic_dataset.h"

#include "base/quoted_text.h"
#include "datasets/catalog.h"
#include "datasets/embedding.h"

namespace sivf {

void SyntheticDataset::GenerateRow(RowId id, std::span<float> output) const {
  SIVF_CHECK(output.size() == dimension_);
  ComputeRow(id, output);
}

std::vector<float> SyntheticDataset::GenerateRow(RowId id) const {
  std::vector<float> row(dimension_);
  ComputeRow(id, row);
  return row;
}

RowBatch SyntheticDataset::GenerateRows(RowId first_id,
                                        size_t row_count) const {
  RowBatch rows{.dimension = dimension_,
                .ids = std::vector<RowId>(row_count),
                .values = std::vector<float>(row_count * dimension_)};
  for (size_t i = 0; i < row_count; ++i) {
    rows.ids[i] = first_id + i;
    ComputeRow(rows.ids[i],
               std::span(rows.values).subspan(i * dimension_, dimension_));
  }
  return rows;
}

absl::StatusOr<std::unique_ptr<const SyntheticDataset>> CreateDataset(
    const DatasetSettings& settings) {
  const auto get_dimension = [&](size_t default_dimension) {
    return settings.dimension == 0 ? default_dimension : settings.dimension;
  };
  if (settings.name == "catalog") {
    return std::make_unique<CatalogDataset>(
        get_dimension(CatalogDataset::kDefaultDimension), settings.seed);
  }
  if (settings.name != "embedding") {
    return absl::InvalidArgumentError(
        absl::StrFormat("the dataset is %s, expected catalog or embedding",
                        QuoteText(settings.name)));
  }
  const size_t dimension = get_dimension(EmbeddingDataset::kDefaultDimension);
  if (!EmbeddingDataset::IsSupportedDimension(dimension)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the dimension of the dataset embedding is %d, expected a multiple of "
        "%d up to %d",
        dimension, EmbeddingDataset::kBlockSize,
        EmbeddingDataset::kMaxDimension));
  }
  return std::make_unique<EmbeddingDataset>(dimension, settings.seed);
}

}  // namespace sivf
