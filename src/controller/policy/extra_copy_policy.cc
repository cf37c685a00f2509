#include "controller/policy/extra_copy_policy.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "controller/policy/shards.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// A worker is overloaded above this multiple of the workers' mean load. Replica
// choice alone gives a fast machine 1.3, and a copy delays searches.
constexpr double kOverloadFactor = 1.4;

// The mean load counts as at least this many cores, so that light traffic moves
// no data.
constexpr double kMinMeanLoad = 0.01;

// A shard gains a copy while each has over the first multiple of the mean load
// of a regular copy, and loses one if the others stay below the second.
constexpr double kAdditionFactor = 1.5;
constexpr double kRemovalFactor = 1.1;

// A worker's extra copies take at most this share of the mean bytes per worker,
// or are one shard. That also bounds their memory.
constexpr double kMaxExtraByteShare = 0.25;

// A search waits for its slowest worker, so only a few may copy at a time.
constexpr size_t kWorkersPerCopy = 20;
constexpr size_t kMinCopiesPerMove = 2;

// A destination needs this multiple of the shard's size in free disk space.
constexpr uint64_t kFreeDiskFactor = 4;

// The loads of one interval, updated for each planned copy.
class LoadModel {
 public:
  struct Shard {
    const PlacementGroup* group = nullptr;
    ListId list_begin = 0;
    NodeIds holders;
    uint64_t byte_count = 0;
    double load = 0;
    std::map<NodeId, double> holder_loads;
  };

  LoadModel(const proto::Manifest& manifest, const WorkerLoads& loads,
            const ZoneMap& zones)
      : manifest_(manifest),
        zones_(zones),
        layout_(manifest),
        replication_factor_(manifest.settings().replication_factor()) {
    for (const auto& [node_id, report] : loads) {
      workers_[node_id].available_disk_bytes = report.available_disk_bytes();
    }
    for (size_t i = 0; i < layout_.GetShards().size(); ++i) AddShard(i);
    double total_load = 0;
    for (const auto& [node_id, report] : loads) {
      for (const proto::ShardLoads::Shard& entry : report.shards()) {
        const auto shard = std::ranges::lower_bound(shards_, entry.list_begin(),
                                                    {}, &Shard::list_begin);
        if (shard == shards_.end() || shard->list_begin != entry.list_begin()) {
          continue;
        }
        shard->load += entry.core_count();
        shard->holder_loads[node_id] = entry.core_count();
        workers_[node_id].load += entry.core_count();
        total_load += entry.core_count();
      }
    }
    mean_worker_load_ = std::max(kMinMeanLoad, total_load / workers_.size());
    mean_copy_load_ = mean_worker_load_ * workers_.size() /
                      (shards_.size() * replication_factor_);
  }

  std::vector<Shard>& GetShards() { return shards_; }

  // Returns the number of holders that `shard` keeps.
  size_t CountNeededHolders(const Shard& shard) const {
    return std::max<size_t>(
        replication_factor_,
        std::ceil(shard.load / (kRemovalFactor * mean_copy_load_)));
  }

  // A missing report means an unknown load, and possibly a lost copy.
  bool CanChangeHolders(const Shard& shard) const {
    return shard.holders.size() >= replication_factor_ &&
           !IsSegmentLocked(manifest_, shard.group->GetAnchor().segment_id()) &&
           std::ranges::all_of(shard.holders, [&](const NodeId& node_id) {
             return workers_.contains(node_id);
           });
  }

  // Adds one copy of the shard with the highest load per copy that should have
  // another. Returns whether there is such a shard.
  bool AddCopy() {
    std::vector<Shard*> candidates;
    for (Shard& shard : shards_) {
      if (NeedsCopy(shard)) candidates.push_back(&shard);
    }
    std::ranges::sort(candidates, {}, [](const Shard* shard) {
      return -shard->load / shard->holders.size();
    });
    for (Shard* shard : candidates) {
      if (const std::optional<NodeId> node_id = ChooseDestination(*shard)) {
        AddHolder(*shard, *node_id);
        return true;
      }
    }
    return false;
  }

  // Repair moves the locked segments of a shard later.
  std::vector<SegmentMove> GetMoves() const {
    std::vector<SegmentMove> moves;
    for (const Shard& shard : shards_) {
      if (shard.holders == shard.group->GetHolders()) continue;
      for (const proto::SegmentInfo* segment : shard.group->segments) {
        if (IsSegmentLocked(manifest_, segment->segment_id())) continue;
        moves.push_back({segment->segment_id(), shard.holders});
      }
    }
    return moves;
  }

 private:
  struct WorkerState {
    double load = 0;
    uint64_t extra_byte_count = 0;
    uint64_t available_disk_bytes = 0;
    bool is_receiving = false;   // One shard per move keeps the move short.
    size_t sent_copy_count = 0;  // Planned copies of the shards that it holds.
  };

  void AddShard(size_t index) {
    const PlacementGroup& group = layout_.GetShards()[index];
    Shard shard{&group, layout_.GetBoundaries()[index], group.GetHolders()};
    for (const proto::SegmentInfo* segment : group.segments) {
      shard.byte_count += segment->file().byte_count();
    }
    max_extra_byte_count_ += kMaxExtraByteShare * shard.byte_count *
                             replication_factor_ / workers_.size();
    for (size_t i = replication_factor_; i < shard.holders.size(); ++i) {
      const auto worker = workers_.find(shard.holders[i]);
      if (worker != workers_.end()) {
        worker->second.extra_byte_count += shard.byte_count;
      }
    }
    shards_.push_back(std::move(shard));
  }

  double GetMaxHolderLoad(const Shard& shard) const {
    double load = 0;
    for (const NodeId& node_id : shard.holders) {
      load = std::max(load, workers_.at(node_id).load);
    }
    return load;
  }

  double GetMeanHolderLoad(const Shard& shard) const {
    double load = 0;
    for (const NodeId& node_id : shard.holders)
      load += workers_.at(node_id).load;
    return load / shard.holders.size();
  }

  // The holders share the sending of each copy, and are overloaded. So each
  // sends at most one copy's worth of bytes per move.
  bool CanSendCopy(const Shard& shard) const {
    const NodeIds sources = shard.group->GetHolders();
    return std::ranges::all_of(sources, [&](const NodeId& node_id) {
      return workers_.at(node_id).sent_copy_count < sources.size();
    });
  }

  // Replica choice can even out the holders, so their mean load decides.
  bool NeedsCopy(const Shard& shard) const {
    return shard.load >
               kAdditionFactor * mean_copy_load_ * shard.holders.size() &&
           CanChangeHolders(shard) && CanSendCopy(shard) &&
           GetMeanHolderLoad(shard) > kOverloadFactor * mean_worker_load_;
  }

  // Returns the least loaded worker that has space, unless the copy would give
  // it more load than the holders have. Prefers a zone without a holder.
  std::optional<NodeId> ChooseDestination(const Shard& shard) const {
    std::optional<NodeId> destination;
    std::pair<bool, double> best_rank;
    const double max_load =
        GetMaxHolderLoad(shard) - (shard.load / (shard.holders.size() + 1));
    for (const auto& [node_id, worker] : workers_) {
      const bool has_space =
          worker.available_disk_bytes >= kFreeDiskFactor * shard.byte_count &&
          (worker.extra_byte_count == 0 ||
           worker.extra_byte_count + shard.byte_count <= max_extra_byte_count_);
      if (!has_space || worker.is_receiving || worker.load >= max_load ||
          ContainsNode(shard.holders, node_id)) {
        continue;
      }
      const std::pair rank(zones_.CountNodesInZone(node_id, shard.holders) > 0,
                           worker.load);
      if (!destination.has_value() || rank < best_rank) {
        destination = node_id;
        best_rank = rank;
      }
    }
    return destination;
  }

  // Assumes that the new holder takes an equal share from the others.
  void AddHolder(Shard& shard, const NodeId& node_id) {
    shard.holders.push_back(node_id);
    const double share = 1.0 / shard.holders.size();
    for (auto& [holder_id, load] : shard.holder_loads) {
      workers_.at(holder_id).load -= share * load;
      load -= share * load;
    }
    shard.holder_loads[node_id] += share * shard.load;
    workers_.at(node_id).load += share * shard.load;
    workers_.at(node_id).is_receiving = true;
    for (const NodeId& source_id : shard.group->GetHolders()) {
      ++workers_.at(source_id).sent_copy_count;
    }
  }

  const proto::Manifest& manifest_;
  const ZoneMap& zones_;
  const ShardLayout layout_;
  const size_t replication_factor_;
  std::vector<Shard> shards_;
  std::map<NodeId, WorkerState> workers_;
  double mean_worker_load_ = 0;
  double mean_copy_load_ = 0;
  double max_extra_byte_count_ = 0;
};

}  // namespace

std::vector<SegmentMove> ExtraCopyPolicy::PlanMoves(
    const proto::Manifest& manifest, const WorkerLoads& loads,
    MonotonicTime now, const ZoneMap& zones) {
  if (loads.empty() || ShardLayout(manifest).GetShards().empty()) return {};
  LoadModel model(manifest, loads, zones);
  std::map<ListId, MonotonicTime> previous_times =
      std::exchange(surplus_start_times_, {});
  bool has_removal = false;
  for (LoadModel::Shard& shard : model.GetShards()) {
    const size_t needed_count = model.CountNeededHolders(shard);
    if (needed_count >= shard.holders.size()) continue;
    const MonotonicTime start_time =
        previous_times.try_emplace(shard.list_begin, now).first->second;
    if (now - start_time >= kRemovalDelay && model.CanChangeHolders(shard)) {
      shard.holders = zones.OrderByZone(shard.holders);
      shard.holders.resize(needed_count);
      has_removal = true;
    } else {
      surplus_start_times_[shard.list_begin] = start_time;
    }
  }
  if (has_removal) return model.GetMoves();

  const size_t max_copy_count =
      std::max(kMinCopiesPerMove, loads.size() / kWorkersPerCopy);
  size_t copy_count = 0;
  while (copy_count < max_copy_count && model.AddCopy()) ++copy_count;
  const bool is_imbalanced = copy_count > 0;
  if (!std::exchange(was_imbalanced_, is_imbalanced)) return {};
  return model.GetMoves();
}

}  // namespace sivf
