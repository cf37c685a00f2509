#include "routing/kmeans.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "kernels/approximate_index.h"
#include "kernels/exact_search.h"
#include "routing/centroid_index.h"
#include "routing/clustering.h"
#include "routing/list_order.h"

namespace sivf {
namespace {

// journal/kmeans.md has the measurements behind these constants.

// The fan-out of the initial tree: one block of the screen.
constexpr size_t kBranchCount = kScreenBlockRows;
constexpr size_t kRefinementIterations = 16;
// A centroid moves this multiple of the way to its mean, which halves the
// iterations that a given quality needs. Convergence requires less than 2.
constexpr double kOverRelaxation = 1.8;
// The rows of this many consecutive lists share their candidate centroids: the
// kNeighborCount nearest of each of these lists.
constexpr size_t kGroupLists = 16;
constexpr size_t kNeighborCount = 96;
// A list with under 1 / this of the mean row count is moved to a large list.
constexpr size_t kSmallListDivisor = 4;
// Small lists are moved, and candidates chosen, once in this many iterations.
constexpr size_t kIterationsPerRound = 4;
static_assert(kRefinementIterations % kIterationsPerRound == 0);
// In a mini-batch step, earlier rows count this much, because older centroids
// assigned them.
constexpr double kEarlierRowWeight = 0.4;

// Initializes by a tree of small k-means problems, then runs Lloyd iterations
// in which a row considers only the centroids around its current one.
class Trainer {
 public:
  Trainer(Metric metric, MatrixView sample, size_t list_count, uint64_t seed,
          Executor& executor)
      : metric_(metric),
        sample_(sample),
        list_count_(list_count),
        seed_(seed),
        executor_(executor),
        clustering_(metric, sample, executor),
        encoded_sample_(metric, sample),
        all_rows_(ListAllRows(sample.GetRowCount())),
        list_ids_(sample.GetRowCount()),
        centroids_(list_count * sample.dimension),
        candidates_((list_count + kGroupLists - 1) / kGroupLists) {}

  // Sets the `values` and `row_counts` of `output`.
  void Train(TrainedCentroids& output) && {
    InitializeLists(all_rows_, 0, list_count_);
    for (size_t remaining = kRefinementIterations;; --remaining) {
      const ClusterPartition lists(all_rows_, list_ids_, list_count_);
      const bool is_plain_step =
          remaining == kRefinementIterations || remaining == 0;
      ParallelFor(executor_, list_count_, [&](size_t list) {
        MoveCentroid(lists.GetRows(list),
                     is_plain_step ? 0 : kOverRelaxation - 1,
                     GetCentroid(list));
      });
      if (remaining == 0) break;
      if (remaining % kIterationsPerRound == 0) {
        RepairSmallLists(lists);
        ChooseCandidates();
      }
      ReassignRows(lists);
    }
    output.values = std::move(centroids_);
    output.row_counts.assign(list_count_, 1);
    for (const ListId list : list_ids_) ++output.row_counts[list];
  }

 private:
  MatrixView GetCentroids() const { return {centroids_, sample_.dimension}; }

  std::span<float> GetCentroid(size_t list) {
    return {&centroids_[list * sample_.dimension], sample_.dimension};
  }

  // Like Clustering::AssignRows, which it calls only for the rows that need
  // codes relative to the center of these `centroids`.
  std::vector<uint32_t> AssignRows(RowIndexes rows,
                                   MatrixView centroids) const {
    std::vector<uint32_t> nearest(rows.size());
    const std::vector<uint32_t> positions =
        ApproximateIndex(metric_, centroids, encoded_sample_.GetCenter())
            .FindNearRows(encoded_sample_, rows, nearest.data());
    if (positions.empty()) return nearest;
    std::vector<uint32_t> undecided_rows;
    for (const uint32_t position : positions) {
      undecided_rows.push_back(rows[position]);
    }
    for (size_t i = 0; const uint32_t cluster :
                       clustering_.AssignRows(undecided_rows, centroids)) {
      nearest[positions[i++]] = cluster;
    }
    return nearest;
  }

  // Divides `rows` among `list_count` lists, which do not outnumber them.
  void InitializeLists(RowIndexes rows, size_t first_list, size_t list_count) {
    const size_t branch_count = std::min(list_count, kBranchCount);
    const std::vector<float> centers =
        clustering_.FitCentroids(rows, branch_count, seed_ + first_list);
    const std::vector<uint32_t> branches =
        AssignRows(rows, {centers, sample_.dimension});
    if (branch_count == list_count) {
      std::ranges::copy(centers, GetCentroid(first_list).data());
      for (size_t i = 0; i < rows.size(); ++i) {
        list_ids_[rows[i]] = first_list + branches[i];
      }
      return;
    }
    const ClusterPartition partition(rows, branches, branch_count);
    const auto count_lists = [&](size_t row_offset) {
      return row_offset * list_count / rows.size();
    };
    // Each subtree gets lists in proportion to its rows, which balances them. A
    // branch too small for one list joins the next.
    std::vector<size_t> offsets = {0};
    for (const size_t offset : partition.offsets) {
      if (count_lists(offset) > count_lists(offsets.back())) {
        offsets.push_back(offset);
      }
    }
    // Equal rows all choose one branch.
    if (offsets.size() == 2) offsets = {0, rows.size() / 2, rows.size()};
    ParallelFor(executor_, offsets.size() - 1, [&](size_t i) {
      InitializeLists(RowIndexes(partition.sorted_rows)
                          .subspan(offsets[i], offsets[i + 1] - offsets[i]),
                      first_list + count_lists(offsets[i]),
                      count_lists(offsets[i + 1]) - count_lists(offsets[i]));
    });
  }

  // Moves `centroid` to the mean of `rows`, and by `overshoot` times that step
  // beyond it, unless the result would overflow or be zero under kCosine.
  void MoveCentroid(RowIndexes rows, double overshoot,
                    std::span<float> centroid) const {
    std::vector<float> target(centroid.begin(), centroid.end());
    clustering_.UpdateCentroid(rows, centroid);
    for (size_t i = 0; i < target.size(); ++i) {
      const double mean = centroid[i];
      target[i] = static_cast<float>(mean + overshoot * (mean - target[i]));
    }
    if (ValidateVector(metric_, target).ok()) {
      std::ranges::copy(target, centroid.begin());
    }
  }

  // Uses the centroids of empty and small lists to split the largest lists.
  void RepairSmallLists(const ClusterPartition& lists) {
    const auto get_size = [&](size_t list) {
      return lists.GetRows(list).size();
    };
    std::vector<ListId> by_size = ListAllRows(list_count_);
    std::ranges::sort(by_size, {}, [&](ListId list) {
      return std::pair(get_size(list), list);
    });
    size_t small_rank = 0;
    for (size_t rank = list_count_ - 1; rank > small_rank; --rank) {
      const ListId small = by_size[small_rank];
      const ListId large = by_size[rank];
      if (get_size(small) * kSmallListDivisor * list_count_ >=
              all_rows_.size() ||
          get_size(large) < 2 * (get_size(small) + 1)) {
        return;
      }
      const std::vector<float> values =
          clustering_.FitCentroids(lists.GetRows(large), 2, seed_ + small);
      const MatrixView halves = {values, sample_.dimension};
      // A list of equal rows cannot be split.
      if (ComputeDistance(metric_, halves.GetRow(0), halves.GetRow(1)) == 0) {
        continue;
      }
      std::ranges::copy(halves.GetRow(0), GetCentroid(large).begin());
      std::ranges::copy(halves.GetRow(1), GetCentroid(small).begin());
      ++small_rank;
    }
  }

  // Calls `body(first list, list count, candidates)` for each group.
  template <typename Body>
  void VisitGroups(const Body& body) {
    ParallelFor(executor_, candidates_.size(), [&](size_t group) {
      const size_t first = group * kGroupLists;
      body(first, std::min(kGroupLists, list_count_ - first),
           candidates_[group]);
    });
  }

  void ChooseCandidates() {
    const ExactIndex index(metric_, GetCentroids());
    VisitGroups(
        [&](size_t first, size_t count, std::vector<ListId>& candidates) {
          std::vector<ListId> neighbors =
              index.FindNearestRows(GetCentroids().GetRows(first, count),
                                    std::min(kNeighborCount, list_count_));
          std::ranges::sort(neighbors);
          candidates.assign(neighbors.begin(),
                            std::ranges::unique(neighbors).begin());
        });
  }

  void ReassignRows(const ClusterPartition& lists) {
    VisitGroups([&](size_t first, size_t count,
                    const std::vector<ListId>& candidates) {
      const std::vector<float> values = GatherRows(GetCentroids(), candidates);
      const RowIndexes rows = lists.GetRows(first, count);
      const std::vector<uint32_t> nearest =
          AssignRows(rows, {values, sample_.dimension});
      for (size_t i = 0; i < rows.size(); ++i) {
        list_ids_[rows[i]] = candidates[nearest[i]];
      }
    });
  }

  const Metric metric_;
  const MatrixView sample_;
  const size_t list_count_;
  const uint64_t seed_;
  Executor& executor_;
  const Clustering clustering_;
  const EncodedQueries encoded_sample_;
  const std::vector<uint32_t> all_rows_;
  std::vector<ListId> list_ids_;  // Per sample row.
  std::vector<float> centroids_;
  std::vector<std::vector<ListId>> candidates_;  // Per group of lists.
};

}  // namespace

uint64_t ChooseSampleRowCount(uint64_t list_count, uint64_t row_count) {
  // Training time is proportional to the sample rows times the lists, so models
  // with many lists get fewer rows per list.
  constexpr uint64_t kMinRowsPerList = 64;
  constexpr uint64_t kMaxRowsPerList = 256;
  constexpr uint64_t kPreferredRowCount = uint64_t{1} << 18;
  return std::min(row_count,
                  std::clamp(kPreferredRowCount, list_count * kMinRowsPerList,
                             list_count * kMaxRowsPerList));
}

absl::StatusOr<TrainedCentroids> TrainCentroids(Metric metric,
                                                MatrixView sample,
                                                size_t list_count,
                                                uint64_t seed,
                                                Executor& executor) {
  SIVF_RETURN_IF_ERROR(ValidateRoutingVectors(metric, sample, "sample row"));
  if (list_count == 0) {
    return absl::InvalidArgumentError("list_count is 0, expected at least 1");
  }
  TrainedCentroids centroids = {metric, sample.dimension};
  Trainer(GetAssignmentMetric(metric), sample,
          std::min(list_count, sample.GetRowCount()), seed, executor)
      .Train(centroids);
  return centroids;
}

void RefineCentroids(MatrixView sample, Executor& executor,
                     TrainedCentroids& centroids) {
  const Metric metric = GetAssignmentMetric(centroids.metric);
  const size_t list_count = centroids.row_counts.size();
  const ClusterPartition lists(
      ListAllRows(sample.GetRowCount()),
      CentroidIndex(metric, centroids.GetVectors(), RoutingRule::kExact)
          .FindListsInParallel(sample, 1, executor),
      list_count);
  const Clustering clustering(metric, sample, executor);
  ParallelFor(executor, list_count, [&](size_t list) {
    const std::span centroid(&centroids.values[list * sample.dimension],
                             sample.dimension);
    std::vector<float> target(centroid.begin(), centroid.end());
    clustering.UpdateCentroid(lists.GetRows(list), target);
    const auto row_count = static_cast<double>(lists.GetRows(list).size());
    const double share =
        row_count /
        (row_count + kEarlierRowWeight * centroids.row_counts[list]);
    centroids.row_counts[list] += row_count;
    for (size_t i = 0; i < target.size(); ++i) {
      target[i] = static_cast<float>(
          std::lerp(double{centroid[i]}, double{target[i]}, share));
    }
    if (ValidateVector(metric, target).ok()) {
      std::ranges::copy(target, centroid.begin());
    }
  });
}

absl::StatusOr<std::shared_ptr<const RoutingModel>> CreateOrderedModel(
    TrainedCentroids centroids, ListDivision division, Executor& executor) {
  const Metric metric = centroids.metric;
  const std::vector<uint32_t> order = OrderByLocality(
      GetAssignmentMetric(metric), centroids.GetVectors(), executor);
  centroids.values = GatherRows(centroids.GetVectors(), order);
  std::vector<double> weights;
  for (const ListId list : order) weights.push_back(centroids.row_counts[list]);
  centroids.values = GatherRows(centroids.GetVectors(),
                                PartitionLists(metric, centroids.GetVectors(),
                                               weights, division, executor));
  return RoutingModel::Create(
      metric, centroids.GetVectors(),
      ChooseRoutingRule(metric, centroids.GetVectors()));
}

absl::StatusOr<std::shared_ptr<const RoutingModel>> TrainRoutingModel(
    Metric metric, MatrixView sample, size_t list_count, uint64_t seed,
    Executor& executor, ListDivision division) {
  SIVF_ASSIGN_OR_RETURN(
      TrainedCentroids centroids,
      TrainCentroids(metric, sample, list_count, seed, executor));
  return CreateOrderedModel(std::move(centroids), division, executor);
}

}  // namespace sivf
