#include "coordinator/admission/tail_budget.h"

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "base/logging.h"

namespace sivf {
namespace {

// Only a write compacts a tail, so its removed rows must not by themselves
// cause refusals.
constexpr uint64_t kRemovedBytesDivisor = 4;

// More first trainings at once would only wait for the workers' build slots.
constexpr size_t kMaxEarlyTrainingCount = 8;

// Also the least interval between two submissions for one collection.
constexpr Duration kSubmissionTimeout = 5s;
constexpr Duration kSubmissionInterval = 1s;

// Returns whether the tail will be flushed without any further request.
bool IsFlushExpected(const Snapshot& snapshot) {
  const proto::Manifest& manifest = *snapshot.manifest;
  if (snapshot.tail.GetRowCount() == 0) return false;
  return (manifest.settings().auto_compaction() &&
          !manifest.current_fingerprint().empty()) ||
         std::ranges::any_of(manifest.jobs(), [](const proto::Job& job) {
           return job.kind() == proto::Job::COMPACT &&
                  job.state() == proto::Job::RUNNING;
         });
}

bool HasAutoCompaction(const Collection& collection) {
  return collection.GetLatestSnapshot().manifest->settings().auto_compaction();
}

bool AwaitsFirstTraining(const Collection& collection) {
  return HasAutoCompaction(collection) &&
         collection.GetLatestSnapshot().manifest->current_fingerprint().empty();
}

size_t CountLiveWorkers(const ClusterDirectory& directory) {
  const auto view = directory.GetView();
  if (view == nullptr) return 0;
  return std::ranges::count_if(view->members, [](const auto& entry) {
    return entry.second.is_live && entry.second.AcceptsSegments();
  });
}

uint64_t GetStoredTailBytes(const Collection& collection) {
  return collection.GetLatestSnapshot().tail.GetStoredByteCount();
}

// Returns the fewest of `collections` without which the tails of the others
// store less than `limit_bytes`, the largest first.
std::vector<std::shared_ptr<Collection>> SelectExcessTails(
    std::vector<std::shared_ptr<Collection>> collections,
    uint64_t limit_bytes) {
  uint64_t total_bytes = 0;
  for (const auto& collection : collections)
    total_bytes += GetStoredTailBytes(*collection);
  if (total_bytes < limit_bytes) return {};
  // The ID breaks ties, so that all nodes select the same collections.
  std::ranges::sort(
      collections, std::ranges::greater(), [](const auto& collection) {
        return std::pair(GetStoredTailBytes(*collection), collection->GetId());
      });
  size_t count = 0;
  while (count < collections.size() && total_bytes >= limit_bytes) {
    total_bytes -= GetStoredTailBytes(*collections[count++]);
  }
  collections.resize(count);
  return collections;
}

// A later upsert repeats a proposal that has failed.
Task<> ProposeOnce(std::shared_ptr<Collection> collection,
                   proto::Command command, MonotonicTime deadline) {
  (co_await collection->Propose(command, deadline)).IgnoreError();
}

absl::Status MakeRefusal(uint64_t total_bytes, uint64_t max_bytes) {
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the tails occupy %d bytes of this node's memory and their limit is %d; "
      "retry after compaction, or raise --memory-budget-mib",
      total_bytes, max_bytes));
}

// Returns the tail memory of `owner` that counts for an upsert into `target`.
uint64_t CountTailBytes(Collection& owner, const Collection& target) {
  const uint64_t byte_count = owner.EstimateTailBytes();
  const Snapshot& snapshot = owner.GetLatestSnapshot();
  const bool counts_stored_rows =
      IsFlushExpected(snapshot) ||
      (!HasAutoCompaction(owner) && !HasAutoCompaction(target));
  return counts_stored_rows ? byte_count
                            : byte_count - snapshot.tail.GetStoredByteCount();
}

}  // namespace

TailBudget::TailBudget(EventLoop& loop, const ClusterDirectory& directory,
                       CollectionRegistry& registry, uint64_t limit_bytes)
    : loop_(loop),
      directory_(directory),
      registry_(registry),
      limit_bytes_(limit_bytes) {
  registry.AddListener(
      {.on_open = [limit_bytes](const std::shared_ptr<Collection>& collection) {
        collection->SetMaxRemovedTailBytes(limit_bytes / kRemovedBytesDivisor);
      }});
}

absl::Status TailBudget::AdmitUpsert(Collection& collection,
                                     uint64_t added_bytes) {
  if (AwaitsFirstTraining(collection)) {
    const absl::Status status = LimitUntrainedTails(collection, added_bytes);
    if (!status.ok()) {
      if (refused_ids_.insert(collection.GetId()).second) {
        Spawn(loop_, SubmitTrainingsUntilAdmitted(collection.GetId()));
      }
      return status;
    }
  }
  return CheckFlushableTails(collection);
}

absl::Status TailBudget::CheckFlushableTails(Collection& collection) const {
  const auto& collections = registry_.GetCollections();
  const uint64_t own_bytes = CountTailBytes(collection, collection);
  // A smaller tail may have to grow until its flush is due.
  const bool is_large = own_bytes >= limit_bytes_ / 2;
  if (!is_large && own_bytes * collections.size() < limit_bytes_) {
    return absl::OkStatus();
  }
  uint64_t total_bytes = 0;
  for (const auto& [id, open_collection] : collections) {
    total_bytes += CountTailBytes(*open_collection, collection);
  }
  const uint64_t max_bytes = is_large ? limit_bytes_ : 2 * limit_bytes_;
  if (total_bytes < max_bytes) return absl::OkStatus();
  return MakeRefusal(total_bytes, max_bytes);
}

// The tail of `target` is exempt, so a lone first load reaches its ordinary
// training. A model of too few rows for a `list_count` is never replaced, so
// the tails with that setting are trained only if they reach the limit by
// themselves. At twice the limit, one of the two groups has reached it, so a
// refusal ends unless the trainings fail. The tails that lack the workers for
// one therefore count only for each other.
absl::Status TailBudget::LimitUntrainedTails(const Collection& target,
                                             uint64_t added_bytes) {
  const size_t worker_count = CountLiveWorkers(directory_);
  const auto has_workers = [worker_count](const Collection& collection) {
    return collection.GetLatestSnapshot()
               .manifest->settings()
               .replication_factor() <= worker_count;
  };
  std::erase_if(submission_deadlines_,
                [now = loop_.GetTime()](const auto& entry) {
                  return entry.second <= now;
                });
  std::vector<std::shared_ptr<Collection>> with_list_count;
  std::vector<std::shared_ptr<Collection>> without_list_count;
  uint64_t total_bytes = 0;
  size_t training_count = 0;
  for (const auto& [id, collection] : registry_.GetCollections()) {
    const Snapshot& snapshot = collection->GetLatestSnapshot();
    if (id == target.GetId() || !AwaitsFirstTraining(*collection) ||
        snapshot.tail.GetRowCount() == 0 ||
        has_workers(*collection) != has_workers(target)) {
      continue;
    }
    total_bytes += GetStoredTailBytes(*collection);
    if (IsFlushExpected(snapshot) || submission_deadlines_.contains(id)) {
      ++training_count;
    } else if (snapshot.manifest->settings().list_count() == 0) {
      without_list_count.push_back(collection);
    } else {
      with_list_count.push_back(collection);
    }
  }
  for (auto* group : {&without_list_count, &with_list_count}) {
    for (const auto& collection :
         SelectExcessTails(std::move(*group), limit_bytes_)) {
      if (training_count++ < kMaxEarlyTrainingCount)
        SubmitFirstTraining(collection);
    }
  }
  const uint64_t share_bytes =
      limit_bytes_ / std::max<size_t>(registry_.GetCollections().size(), 1);
  if (total_bytes < 2 * limit_bytes_ ||
      GetStoredTailBytes(target) + added_bytes < share_bytes) {
    return absl::OkStatus();
  }
  return MakeRefusal(total_bytes, 2 * limit_bytes_);
}

// A backlog may need more rounds of trainings than a client has retries.
Task<> TailBudget::SubmitTrainingsUntilAdmitted(CollectionId collection_id) {
  while (true) {
    co_await SleepFor(loop_, kSubmissionInterval);
    const auto found = registry_.GetCollections().find(collection_id);
    if (found == registry_.GetCollections().end() ||
        !AwaitsFirstTraining(*found->second) ||
        LimitUntrainedTails(*found->second, /*added_bytes=*/limit_bytes_)
            .ok()) {
      break;
    }
  }
  refused_ids_.erase(collection_id);
}

void TailBudget::SubmitFirstTraining(
    const std::shared_ptr<Collection>& collection) {
  const MonotonicTime deadline = loop_.GetTime() + kSubmissionTimeout;
  submission_deadlines_[collection->GetId()] = deadline;
  LogInfo(
      "collection %s: training early, because the untrained tails exceed %d "
      "bytes",
      collection->GetName(), limit_bytes_);
  proto::Command command;
  command.mutable_submit_job()->mutable_job()->set_kind(proto::Job::COMPACT);
  command.mutable_submit_job()->set_may_use_reserved_slot(true);
  Spawn(loop_, ProposeOnce(collection, std::move(command), deadline));
}

}  // namespace sivf
