#include "coordinator/admin/node_assignments.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>
#include <vector>

#include "base/async.h"
#include "coordinator/request_checks.h"
#include "metadata/manifest.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

constexpr size_t kMaxConcurrentCollectionCount = 64;

// A node that has just stopped keeps its lease for seconds.
constexpr Duration kFileCountTimeout = 2s;

bool IsEmpty(const NodeAssignments& assignments) {
  return assignments.segment_count + assignments.log_count == 0;
}

uint64_t CountFiles(const proto::Manifest& manifest, const NodeId& node_id) {
  uint64_t file_count = 0;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    file_count += IsHolder(segment, node_id) ? 1 : 0;
  }
  for (const proto::Job& job : manifest.jobs()) {
    for (const proto::ImportRecordFile& file : job.import_record().files()) {
      file_count += std::ranges::count(file.node_ids(), node_id);
    }
  }
  return file_count;
}

Task<absl::Status> IgnoreErrorIfDropped(const Collection& collection,
                                        Task<absl::Status> task) {
  const absl::Status status = co_await task;
  const bool is_dropped = collection.IsClosed() ||
                          collection.GetLatestSnapshot().manifest->is_dropped();
  co_return is_dropped ? absl::OkStatus() : status;
}

Task<absl::Status> VisitCollections(
    EventLoop& loop, const CollectionList& collections,
    std::function<Task<absl::Status>(Collection&)> visit) {
  co_return co_await RunConcurrently(
      loop, collections.size(), kMaxConcurrentCollectionCount,
      [&](size_t index) {
        Collection& collection = *collections[index];
        return IgnoreErrorIfDropped(collection, visit(collection));
      });
}

Task<absl::Status> RefreshSnapshot(Collection& collection,
                                   MonotonicTime deadline) {
  co_return (co_await collection.GetFreshSnapshot(deadline)).status();
}

// The controller reads the node states again before its next commit or
// replacement of a log replica, and the log rejects one that it prepared
// earlier.
Task<absl::Status> FenceCommits(Collection& collection,
                                MonotonicTime deadline) {
  proto::Command command;
  command.mutable_report_restart();
  co_return (co_await collection.Propose(command, deadline)).status();
}

Task<absl::StatusOr<proto::CountUnpublishedFilesResponse>> RequestFileCount(
    const NodeContext& context, const Collection& collection, NodeId node_id,
    MonotonicTime deadline) {
  proto::CountUnpublishedFilesRequest request;
  request.mutable_scope()->set_collection_id(collection.GetId());
  request.mutable_scope()->set_min_index(collection.GetLatestSnapshot().index);
  request.mutable_scope()->set_is_read_only(true);
  co_return co_await context.GetRpc().Call(
      node_id, kCountUnpublishedFiles, request,
      std::min(deadline, context.loop.GetTime() + kFileCountTimeout));
}

void AddBlockingJobs(const Collection& collection,
                     absl::FunctionRef<bool(const proto::Job&)> is_blocking,
                     NodeAssignments& assignments) {
  for (const proto::Job& job :
       collection.GetLatestSnapshot().manifest->jobs()) {
    if (!is_blocking(job)) continue;
    assignments.blocking_job_ids.push_back(
        EntryHandle{collection.GetId(), job.job_id()}.Format());
  }
}

bool IsOpenBackup(const proto::Job& job) {
  return job.state() == proto::Job::DOWNLOADING;
}

// A backup reads from the holders that its snapshot names, whatever has moved
// since. Counts the node's segments that no remaining node could serve to one.
// Only a holder knows, since a restart can lose its pins. If the node does not
// report them, each backup counts as one.
Task<absl::Status> AddPinnedSegments(const NodeContext& context,
                                     const ClusterView& view,
                                     const Collection& collection,
                                     NodeAssignments& assignments,
                                     MonotonicTime deadline) {
  const NodeId& node_id = assignments.intent.node_id();
  const uint64_t backup_count = std::ranges::count_if(
      collection.GetLatestSnapshot().manifest->jobs(), IsOpenBackup);
  if (backup_count == 0) co_return absl::OkStatus();
  const auto response =
      co_await RequestFileCount(context, collection, node_id, deadline);
  if (!response.ok()) {
    assignments.segment_count += backup_count;
    AddBlockingJobs(collection, IsOpenBackup, assignments);
    co_return absl::OkStatus();
  }
  std::set<std::pair<LogIndex, SegmentId>> needed_segments;
  for (const auto& pinned : response->pinned_segments()) {
    needed_segments.emplace(pinned.job_id(), pinned.segment_id());
  }
  if (needed_segments.empty()) co_return absl::OkStatus();
  std::vector<Task<absl::StatusOr<proto::CountUnpublishedFilesResponse>>> calls;
  for (const auto& [other_id, member] : view.members) {
    if (other_id != node_id && member.is_live && member.AcceptsSegments()) {
      calls.push_back(
          RequestFileCount(context, collection, other_id, deadline));
    }
  }
  for (const auto& other :
       co_await WaitForAll(context.loop, std::move(calls))) {
    if (!other.ok()) continue;
    for (const auto& pinned : other->pinned_segments()) {
      needed_segments.erase({pinned.job_id(), pinned.segment_id()});
    }
  }
  assignments.segment_count += needed_segments.size();
  AddBlockingJobs(
      collection,
      [&](const proto::Job& job) {
        const auto needed = needed_segments.lower_bound({job.job_id(), 0});
        return needed != needed_segments.end() && needed->first == job.job_id();
      },
      assignments);
  co_return absl::OkStatus();
}

// Overlooks a part that the node has stored and the log has not recorded.
bool MayHaveFilesOnNode(const proto::Job& job, const NodeId& node_id) {
  const auto is_on_node = [&](const proto::ImportPartInfo& part) {
    return part.node_id() == node_id || part.copy_node_id() == node_id;
  };
  return HasUnpublishedFiles(job) &&
         (job.state() == proto::Job::RUNNING ||
          std::ranges::any_of(job.parts(), is_on_node) ||
          std::ranges::any_of(job.centroid_parts(), is_on_node));
}

// Only the node and the controller know these files. If the node does not
// report them, each transaction and job that may have one there counts as one.
Task<absl::Status> AddUnpublishedFiles(const NodeContext& context,
                                       Collection& collection,
                                       NodeAssignments& assignments,
                                       MonotonicTime deadline) {
  const auto manifest = collection.GetLatestSnapshot().manifest;
  const uint64_t owner_count =
      manifest->transactions_size() +
      std::ranges::count_if(manifest->jobs(), HasUnpublishedFiles);
  if (owner_count == 0) co_return absl::OkStatus();
  const NodeId& node_id = assignments.intent.node_id();
  const auto response =
      co_await RequestFileCount(context, collection, node_id, deadline);
  const uint64_t file_count =
      response.ok() ? response->file_count() : owner_count;
  if (file_count == 0) co_return absl::OkStatus();
  assignments.segment_count += file_count;
  const auto is_known_owner = [&](const proto::Job& job) {
    return MayHaveFilesOnNode(job, node_id);
  };
  if (manifest->transactions().empty() &&
      std::ranges::none_of(manifest->jobs(), is_known_owner)) {
    AddBlockingJobs(collection, HasUnpublishedFiles, assignments);
  } else {
    AddBlockingJobs(collection, is_known_owner, assignments);
  }
  co_return absl::OkStatus();
}

}  // namespace

CollectionList CopyCollections(const CollectionRegistry& registry) {
  CollectionList collections;
  for (const auto& [id, collection] : registry.GetCollections()) {
    collections.push_back(collection);
  }
  return collections;
}

Task<absl::Status> RefreshSnapshots(EventLoop& loop, CollectionList collections,
                                    MonotonicTime deadline) {
  co_return co_await VisitCollections(
      loop, collections, [&](Collection& collection) {
        return RefreshSnapshot(collection, deadline);
      });
}

Task<absl::Status> FenceCollections(EventLoop& loop, CollectionList collections,
                                    MonotonicTime deadline) {
  co_return co_await VisitCollections(
      loop, collections, [&](Collection& collection) {
        return FenceCommits(collection, deadline);
      });
}

NodeAssignments CountAssignments(const CollectionList& collections,
                                 const proto::NodeIntent& intent) {
  NodeAssignments assignments{.intent = intent};
  for (const std::shared_ptr<Collection>& collection : collections) {
    if (collection->IsClosed()) continue;
    assignments.segment_count +=
        CountFiles(*collection->GetLatestSnapshot().manifest, intent.node_id());
    const LogStatus log = collection->GetLog().GetStatus();
    assignments.log_count += std::max(
        std::ranges::count(log.replica_node_ids, intent.node_id()),
        std::ranges::count(log.next_replica_node_ids, intent.node_id()));
  }
  return assignments;
}

Task<absl::StatusOr<NodeAssignments>> CountRemainingAssignments(
    const NodeContext& context, ClusterDirectory& directory,
    CollectionList collections, proto::NodeIntent intent,
    MonotonicTime deadline) {
  EventLoop& loop = context.loop;
  SIVF_CO_RETURN_IF_ERROR(
      co_await RefreshSnapshots(loop, collections, deadline));
  NodeAssignments assignments = CountAssignments(collections, intent);
  // The commits replace a node that is down, or else the work is repeated.
  if (assignments.segment_count == 0 &&
      directory.GetView()->IsLive(intent.node_id())) {
    const auto view = directory.GetView();
    SIVF_CO_RETURN_IF_ERROR(co_await VisitCollections(
        loop, collections, [&](Collection& collection) {
          return AddPinnedSegments(context, *view, collection, assignments,
                                   deadline);
        }));
    SIVF_CO_RETURN_IF_ERROR(co_await VisitCollections(
        loop, collections, [&](Collection& collection) {
          return AddUnpublishedFiles(context, collection, assignments,
                                     deadline);
        }));
  }
  // A fence makes every open commit confirm its files, so it comes last.
  if (!IsEmpty(assignments)) co_return assignments;
  SIVF_CO_RETURN_IF_ERROR(
      co_await FenceCollections(loop, collections, deadline));
  co_return CountAssignments(collections, intent);
}

}  // namespace sivf
