#include "worker/read/load_counter.h"

#include <algorithm>
#include <iterator>
#include <span>
#include <utility>

#include "worker/tasks/wire_rows.h"

namespace sivf {
namespace {

// Estimates of CPU time. A returned candidate stands for the rows that were
// refined and reranked to find it.
constexpr Duration kWorkPerQuery = 10us;
constexpr Duration kWorkPerScannedRow = 1ns;
constexpr Duration kWorkPerCandidate = 2us;

}  // namespace

void LoadCounter::RecordScan(const proto::ShardMap& shard_map,
                             const proto::ScanQueries& request,
                             const proto::ScanResults& results) {
  if (request.is_calibration() || request.is_background()) return;
  ++scan_count_;
  if (shard_map.boundaries().empty() ||
      shard_map.fingerprint() != request.fingerprint()) {
    return;
  }
  std::span<const ListId> list_ids = ViewBytesAs<ListId>(request.list_ids());
  for (int query = 0; query < request.list_counts_size(); ++query) {
    const uint32_t list_count = request.list_counts(query);
    if (list_count == 0) continue;
    // Charging one list in rotation costs one lookup per query.
    const ListId list_id = list_ids[query_count_++ % list_count];
    list_ids = list_ids.subspan(list_count);
    work_by_first_list_[*std::prev(
        std::ranges::upper_bound(shard_map.boundaries(), list_id))] +=
        kWorkPerQuery + kWorkPerScannedRow * results.scanned_row_counts(query) +
        kWorkPerCandidate * results.candidate_counts(query);
  }
}

proto::ShardLoads LoadCounter::TakeLoads(MonotonicTime now) {
  // The minimum keeps a few scans from appearing as a high load.
  const double seconds =
      std::max<Duration>(1s, now - std::exchange(start_time_, now)) / 1.0s;
  proto::ShardLoads loads;
  for (const auto& [list_begin, work] :
       std::exchange(work_by_first_list_, {})) {
    proto::ShardLoads::Shard& shard = *loads.add_shards();
    shard.set_list_begin(list_begin);
    shard.set_core_count(static_cast<double>(work / 1.0s / seconds));
  }
  return loads;
}

}  // namespace sivf
