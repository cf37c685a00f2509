#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>

#include "base/status.h"
#include "metadata/collection_registry.h"

namespace sivf {

// Refuses upserts while the tails of all collections occupy too much memory.
// Every node holds every tail, so the coordinator's memory stands for that of
// the others. Use it on the event loop.
class TailBudget {
 public:
  // Requires that the loop has not run since `registry` was constructed.
  TailBudget(EventLoop& loop, const ClusterDirectory& directory,
             CollectionRegistry& registry, uint64_t limit_bytes);

  // Returns ResourceExhausted if the total has reached the limit and
  // `collection` holds half of the limit, or if the total has reached twice the
  // limit and `collection` holds an equal share of the limit.
  //
  // Only memory that is freed without a further request counts, so a refusal
  // ends by itself. If `collection` has auto_compaction off, the tails of all
  // such collections count too.
  //
  // If `collection` awaits its first training, the other such tails have a
  // limit of their own: from the limit, this submits the first trainings of the
  // largest ones, and from twice the limit, it returns ResourceExhausted
  // unless `collection` stays below an equal share with `added_bytes`.
  absl::Status AdmitUpsert(Collection& collection, uint64_t added_bytes);

 private:
  absl::Status CheckFlushableTails(Collection& collection) const;
  absl::Status LimitUntrainedTails(const Collection& target,
                                   uint64_t added_bytes);
  Task<> SubmitTrainingsUntilAdmitted(CollectionId collection_id);
  void SubmitFirstTraining(const std::shared_ptr<Collection>& collection);

  EventLoop& loop_;
  const ClusterDirectory& directory_;
  const CollectionRegistry& registry_;
  const uint64_t limit_bytes_;
  // The deadlines of the recent calls of SubmitFirstTraining.
  std::map<CollectionId, MonotonicTime> submission_deadlines_;
  std::set<CollectionId> refused_ids_;  // In SubmitTrainingsUntilAdmitted.
};

}  // namespace sivf
