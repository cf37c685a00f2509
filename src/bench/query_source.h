#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <string_view>
#include <vector>

#include "bench/write_history.h"
#include "datasets/synthetic_dataset.h"

namespace sivf {

enum class QueryMix : uint8_t {
  kUniform,  // A new unstored row each time.
  kZipf,     // One of 100,000 unstored rows by Zipf(1.0), plus fresh noise.
  kCrowd,    // 30% are one of three such rows, and the others uniform.
};

// Returns "uniform", "zipf" or "crowd".
std::string_view GetMixName(QueryMix mix);

// The truth queries are the first rows from SyntheticDataset::kFirstQueryId.
inline constexpr size_t kTruthQueryCount = 1000;

// A query vector and what is needed to check its answer.
struct Query {
  std::vector<float> vector;
  // Whether to check the existence and the distance of each hit.
  bool verifies_hits = false;
  // Set for a truth query.
  std::optional<size_t> truth_index;
  // Set if `vector` is that of a stored, just written or just removed row.
  std::optional<RowVersion> probed_row;
  // The highest version that a write returned before the query was sent.
  LogIndex min_snapshot_version = 0;
};

// Draws the queries of one thread. Not thread-safe.
class QuerySource {
 public:
  // Retains both references.
  QuerySource(const SyntheticDataset& dataset, const WriteHistory& history,
              uint64_t random_seed);

  // Returns a query of `mix` whose hits are verified.
  Query DrawMixQuery(QueryMix mix);

  // Returns a truth query (1%), a probe (1%), or else a query of `mix`, of
  // which a sample has its hits verified.
  Query DrawLoadQuery(QueryMix mix);

 private:
  RowVersion DrawProbedRow(const WriteHistory::Progress& progress);
  RowVersion DrawStoredRow();

  const SyntheticDataset& dataset_;
  const WriteHistory& history_;
  std::mt19937_64 random_;
  std::discrete_distribution<uint32_t> anchor_ranks_;
  size_t next_truth_index_;
};

}  // namespace sivf
