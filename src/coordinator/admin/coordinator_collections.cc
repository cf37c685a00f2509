// The Coordinator's methods for collections and the cluster.

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "absl/strings/str_join.h"
#include "cluster/zone_map.h"
#include "coordinator/admin/quarantine_description.h"
#include "coordinator/coordinator.h"
#include "coordinator/fresh_read.h"
#include "coordinator/request_checks.h"
#include "coordinator/snapshot_reads.h"
#include "metadata/failed_copy_tracker.h"
#include "metadata/manifest.h"
#include "quarantine/quarantine_monitor.h"
#include "service/absent_alias_target.h"

namespace sivf {
namespace {

// Bounds the delay that the check for a deleted collection adds to a refusal.
constexpr Duration kDeletionCheckTimeout = 200ms;

// Bound how long a creation waits for all log replicas to join, and for the
// exclusion of one that has not, which takes 3 to 4 s.
constexpr Duration kNewReplicaTimeout = 2s;
constexpr Duration kExclusionTimeout = 4500ms;

// Returns the names of the attributes that lack an equal one in the other
// schema.
std::string ListDifferentAttributes(const proto::CollectionSettings& first,
                                    const proto::CollectionSettings& second) {
  std::map<std::string, std::vector<int>> types_by_name;
  for (const auto* settings : {&first, &second}) {
    for (const proto::AttributeField& field : settings->attributes()) {
      types_by_name[field.name()].push_back(field.type());
    }
  }
  std::vector<std::string> names;
  for (const auto& [name, types] : types_by_name) {
    if (types.size() == 1 || types[0] != types[1]) names.push_back(name);
  }
  return absl::StrJoin(names, ", ");
}

// Returns the names of the settings, which equal those of the API.
std::string ListDifferentSettings(const proto::CollectionSettings& first,
                                  const proto::CollectionSettings& second) {
  const auto& descriptor = *proto::CollectionSettings::descriptor();
  std::string names;
  for (int i = 0; i < descriptor.field_count(); ++i) {
    const auto* field = descriptor.field(i);
    if (!google::protobuf::util::MessageDifferencer().CompareWithFields(
            first, second, {field}, {field})) {
      names += (names.empty() ? "" : ", ") + field->name();
      if (field->number() ==
          proto::CollectionSettings::kAttributesFieldNumber) {
        names += " (" + ListDifferentAttributes(first, second) + ")";
      }
    }
  }
  return names;
}

void AddSegmentHealth(
    const proto::Manifest& manifest, const ClusterView& view,
    const std::map<SegmentId, std::vector<NodeId>>& failed_holders,
    CollectionHealth& health) {
  std::set<NodeId> awaited_node_ids;
  std::set<std::string_view> fingerprints;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    ++health.segment_count;
    health.segment_row_count +=
        segment.row_count() - segment.deleted_row_count();
    fingerprints.insert(segment.fingerprint());
    const auto failed = failed_holders.find(segment.segment_id());
    const auto has_copy = [&](const NodeId& id) {
      return view.IsLive(id) && (failed == failed_holders.end() ||
                                 std::ranges::count(failed->second, id) == 0);
    };
    if (std::ranges::count_if(segment.node_ids(), has_copy) <
        manifest.settings().replication_factor()) {
      ++health.under_replicated_segment_count;
    }
    if (std::ranges::any_of(segment.node_ids(), [&](const NodeId& id) {
          return view.IsLive(id);
        })) {
      continue;
    }
    health.unavailable_segment_ids.push_back(segment.segment_id());
    awaited_node_ids.insert(segment.node_ids().begin(),
                            segment.node_ids().end());
  }
  health.fingerprint_count = fingerprints.size();
  health.awaited_node_ids.assign(awaited_node_ids.begin(),
                                 awaited_node_ids.end());
}

// Adds a warning if the collection's copies have yet to move to other zones.
void AddZoneWarning(const proto::Manifest& manifest,
                    const CollectionHealth& health, const ZoneMap& worker_zones,
                    const ZoneMap& log_zones,
                    std::vector<std::string>& warnings) {
  const auto segment_count =
      std::ranges::count_if(manifest.segments(), [&](const auto& segment) {
        const auto& holders = segment.node_ids();
        return holders.size() > 1 &&
               worker_zones.CountZones({holders.begin(), holders.end()}) == 1;
      });
  const size_t log_zone_count = log_zones.CountZones(health.log_node_ids);
  if (segment_count == 0 && log_zone_count == health.log_node_ids.size())
    return;
  warnings.push_back(absl::StrFormat(
      "collection '%s' may not survive the loss of one zone: %d segments have "
      "all copies in one zone, and its log replicas are in %d zones",
      health.name, segment_count, log_zone_count));
}

// Exempts an update that its session answers, such as the retry of an applied
// one, since the cluster may have shrunk meanwhile.
Task<absl::Status> CheckUpdatedReplicationFactor(
    Collection& collection, const SettingsUpdate& update,
    const ClusterDirectory& directory, MonotonicTime deadline) {
  const absl::Status status = CheckReplicationFactor(
      update.replication_factor.value_or(0), *directory.GetView());
  if (status.ok() || !update.identity) co_return status;
  const auto session = EntryHandle::Parse(update.identity->session_id);
  if (!session || session->collection_id != collection.GetId())
    co_return status;
  const bool is_answered = co_await collection.IsAnsweredBySession(
      session->index, update.identity->sequence_number, deadline);
  co_return is_answered ? absl::OkStatus() : status;
}

// Returns the formatted ID of the alias `name`, or else an empty string.
std::string FindAliasId(const CollectionRegistry& registry,
                        const std::string& name) {
  for (const auto& [id, collection] : registry.GetCollections()) {
    if (collection->IsAlias() && collection->GetName() == name)
      return FormatCollectionId(id);
  }
  return "";
}

}  // namespace

Coordinator::Coordinator(const NodeContext& context,
                         ClusterDirectory& directory,
                         CollectionRegistry& registry, ModelSource& models,
                         SnapshotRowSource& snapshot_rows,
                         CheckFiles check_files, CheckFiles check_parts,
                         CoordinatorOptions options)
    : context_(context),
      directory_(directory),
      registry_(registry),
      snapshot_rows_(snapshot_rows),
      check_files_(std::move(check_files)),
      check_parts_(std::move(check_parts)),
      check_local_etcd_(std::move(options.check_local_etcd)),
      check_etcd_members_(std::move(options.check_etcd_members)),
      get_budget_(options.max_get_bytes, "gets in progress"),
      upsert_budget_(options.max_upsert_bytes, "upserts in progress"),
      tail_budget_(context.loop, directory, registry, options.max_tail_bytes),
      filtered_reads_(context.loop, options.target_latency),
      fanout_(context, metrics_),
      tail_fanout_(context, directory, registry, metrics_.fanout,
                   options.min_tail_part_bytes),
      predictors_(options.queries_per_repetition),
      search_context_{context.loop,
                      context.query_executor,
                      context.background_executor,
                      fanout_,
                      tail_fanout_,
                      models,
                      metrics_,
                      predictors_,
                      Semaphore(context.loop, options.max_extra_list_count),
                      options.seeds_thresholds,
                      options.predicts_thresholds,
                      StepDispatcher(options.runs_steps_inline)},
      batcher_(search_context_, options.max_batch_delay,
               options.target_latency),
      recall_sampler_(context, search_context_),
      recall_step_work_(options.recall_step_work) {
  Spawn(context.loop, MonitorDiskSpace());
  ServeCopyChecks();
}

Service::Result<CollectionDescription> Coordinator::CreateCollection(
    std::string name, proto::CollectionSettings settings) {
  return AddCollection(std::move(name), std::move(settings), std::nullopt);
}

Service::Result<proto::CatalogEntry> Coordinator::AddCatalogEntry(
    const std::string& name, const proto::CollectionSettings& settings,
    std::optional<uint64_t> creation_id, const std::string& restore_token,
    MonotonicTime deadline, bool& is_new) {
  SIVF_CO_RETURN_IF_ERROR(co_await registry_.RefreshCatalog(deadline));
  // Completes an interrupted deletion, which would otherwise occupy the name.
  const absl::Status lookup =
      (co_await registry_.ResolveName(name, deadline)).status();
  is_new = absl::IsNotFound(lookup);
  if (!is_new) SIVF_CO_RETURN_IF_ERROR(lookup);
  const Catalog::CreationPlanner plan = [&](const ClusterView& view) {
    absl::StatusOr<proto::CatalogEntry> planned =
        PlanCollection(name, settings, view);
    if (planned.ok()) {
      planned->set_restore_token(restore_token);
      planned->set_starts_restoring(!restore_token.empty());
      planned->set_has_restore_record(!restore_token.empty());
      planned->set_is_aliased_by_id(true);
    }
    return planned;
  };
  // A repeated request succeeds although the cluster may have shrunk since.
  if (is_new) SIVF_CO_RETURN_IF_ERROR(plan(*directory_.GetView()).status());
  proto::CatalogEntry requested;
  requested.set_name(name);
  FillDefaultSettings(*requested.mutable_initial_settings() = settings);
  co_return co_await directory_.GetCatalog().CreateCollection(
      requested, deadline, creation_id, plan);
}

// A replica that has not yet joined a new log counts as a lost disk, so one
// real loss would stop the log. Two replicas suffice to serve the log.
Task<> Coordinator::WaitForNewLog(CollectionId collection_id,
                                  MonotonicTime deadline) {
  const auto collection = co_await registry_.ResolveId(collection_id, deadline);
  if (!collection.ok()) co_return;
  ReplicatedLog& log = (*collection)->GetLog();
  const MonotonicTime start_time = context_.loop.GetTime();
  absl::Status status = co_await log.WaitUntilReplicasRecover(
      std::min(deadline, start_time + kNewReplicaTimeout));
  if (!status.ok()) {
    status = co_await log.WaitUntilSuspensionsEnd(
        std::min(deadline, start_time + kExclusionTimeout));
  }
  status.IgnoreError();
}

Service::Result<CollectionDescription> Coordinator::AddCollection(
    std::string name, proto::CollectionSettings settings,
    std::optional<uint64_t> creation_id, std::string restore_token) {
  const MonotonicTime deadline = GetRequestDeadline();
  bool is_new = false;
  SIVF_CO_ASSIGN_OR_RETURN(
      const proto::CatalogEntry entry,
      co_await AddCatalogEntry(name, settings, creation_id, restore_token,
                               deadline, is_new));
  proto::CollectionSettings initial_settings = entry.initial_settings();
  if (!initial_settings.alias_target().empty()) {
    const auto target = co_await FollowAlias(name, deadline);
    // An alias whose collection was dropped still occupies its name.
    if (absl::IsNotFound(target.status())) {
      co_return absl::AlreadyExistsError(
          absl::StrFormat("'%s' exists as an alias", name));
    }
    SIVF_CO_RETURN_IF_ERROR(target.status());
    const std::shared_ptr<const ClusterView> view = directory_.GetView();
    const auto found = view->collections.find((*target)->GetId());
    if (found != view->collections.end()) {
      initial_settings = found->second.initial_settings();
    }
  }
  SIVF_CO_ASSIGN_OR_RETURN(CollectionDescription description,
                           co_await DescribeChangedCollection(name));
  if (is_new) co_await WaitForNewLog(entry.collection_id(), deadline);

  using google::protobuf::util::MessageDifferencer;
  proto::CollectionSettings expected = settings;
  FillDefaultSettings(expected);
  if (!MessageDifferencer::Equals(expected, initial_settings) &&
      !MessageDifferencer::Equals(expected, description.settings)) {
    co_return absl::AlreadyExistsError(absl::StrFormat(
        "collection '%s' exists with other settings: %s; GET shows their "
        "values",
        name, ListDifferentSettings(expected, description.settings)));
  }
  co_return description;
}

Service::Result<CollectionDescription> Coordinator::DescribeCollection(
    std::string name) {
  const MonotonicTime deadline = GetRequestDeadline();
  std::vector<NodeId> log_node_ids;
  MeasuredRecall recall;
  std::string collection_name;
  SIVF_CO_ASSIGN_OR_RETURN(
      CollectionDescription description,
      co_await CallWithCollection(
          name, deadline, [&](const CollectionPointer& collection) {
            return ReadFreshSnapshot(
                fanout_, *collection, deadline,
                [&](const ReadScope& scope) {
                  collection_name = collection->GetName();
                  log_node_ids =
                      collection->GetLog().GetStatus().replica_node_ids;
                  recall = recall_sampler_.GetMeasuredRecall(scope.snapshot);
                  return DescribeSnapshot(search_context_, scope);
                },
                ReadKind::kMetadata);
          }));
  description.name = std::move(collection_name);
  // These follow from the rows, so they must not distinguish two settings.
  for (proto::AttributeField& field :
       *description.settings.mutable_attributes()) {
    field.clear_max_added_bytes();
  }
  description.log_node_ids = std::move(log_node_ids);
  description.recall = recall;
  co_return description;
}

Service::Result<CollectionDescription> Coordinator::UpdateCollection(
    std::string name, SettingsUpdate update) {
  const MonotonicTime deadline = GetRequestDeadline();
  proto::Command command;
  proto::UpdateSettings& settings = *command.mutable_update_settings();
  if (update.auto_compaction) {
    settings.set_auto_compaction(*update.auto_compaction);
  }
  settings.set_abandons_restore(update.abandons_restore);
  *settings.mutable_added_attributes() = update.added_attributes;
  if (update.layout) settings.set_layout(*update.layout);
  if (update.target_recall) settings.set_target_recall(*update.target_recall);
  absl::Status status = absl::AbortedError("the request has timed out");
  while (absl::IsAborted(status) && context_.loop.GetTime() < deadline) {
    if (update.replication_factor) {
      SIVF_CO_ASSIGN_OR_RETURN(const CollectionPointer collection,
                               co_await FollowAlias(name, deadline));
      // A drain that the next read misses fences the log afterwards. Either
      // that rejects this command, or the drain sees the new factor.
      const LogIndex restart_index =
          collection->GetLatestSnapshot().manifest->restart_index();
      SIVF_CO_RETURN_IF_ERROR(co_await registry_.RefreshCatalog(deadline));
      SIVF_CO_RETURN_IF_ERROR(co_await CheckUpdatedReplicationFactor(
          *collection, update, directory_, deadline));
      settings.set_replication_factor(*update.replication_factor);
      settings.set_restart_index(restart_index);
    }
    status =
        (co_await CreateEntryHandle(name, command, update.identity)).status();
  }
  if (absl::IsAborted(status))
    co_return absl::UnavailableError(status.message());
  SIVF_CO_RETURN_IF_ERROR(status);
  co_return co_await DescribeChangedCollection(name);
}

Task<absl::Status> Coordinator::DropCollection(std::string name) {
  return DropNamedCollection(std::move(name), std::nullopt);
}

Service::Result<std::vector<std::string>> Coordinator::ListCollections() {
  const MonotonicTime deadline = GetRequestDeadline();
  SIVF_CO_RETURN_IF_ERROR(co_await registry_.RefreshCatalog(deadline));
  SIVF_CO_RETURN_IF_ERROR(
      co_await directory_.GetCatalog().ConfirmCompleteness(deadline));
  std::vector<std::string> names;
  for (const auto& [id, collection] : registry_.GetCollections()) {
    if (!collection->IsAlias()) names.push_back(collection->GetName());
  }
  std::ranges::sort(names);
  co_return names;
}

bool Coordinator::HasMemberDirectory(uint64_t directory_id) {
  const std::shared_ptr<const ClusterView> view = directory_.GetView();
  if (view == nullptr) return false;
  const auto has_directory = [&](const auto& entry) {
    return entry.second.registration.directory_id() == directory_id;
  };
  // It is this node's, unless several nodes advertise one load balancer.
  const auto own = view->members.find(context_.node_id);
  return (own != view->members.end() && has_directory(*own)) ||
         std::ranges::any_of(view->members, has_directory);
}

absl::StatusOr<ClusterDescription> Coordinator::DescribeCluster() {
  const std::shared_ptr<const ClusterView> view = directory_.GetView();
  if (view == nullptr) return MakeNoViewError();
  ClusterDescription cluster{context_.node_id, view->controller_node_id};
  for (const auto& [node_id, member] : view->members) {
    if (member.state == proto::NodeIntent::REMOVED && !member.is_live) continue;
    cluster.nodes.push_back(
        {member.registration, member.is_live, member.state});
    cluster.nodes.back().registration.set_zone(
        GetRegisteredZone(member.registration));
  }
  cluster.zone_warnings = ListZoneWarnings(*view);
  const ZoneMap worker_zones(*view, &Member::AcceptsSegments);
  const ZoneMap log_zones(*view, &Member::AcceptsLogs);
  const auto& collections = registry_.GetCollections();
  for (const auto& [id, collection] : collections) {
    const auto target = collections.find(
        collection->IsAlias()
            ? FindAliasTargetId(
                  collection->GetLatestSnapshot().manifest->settings())
            : id);
    const Collection& row_source =
        target == collections.end() ? *collection : *target->second;
    const Snapshot& snapshot = row_source.GetLatestSnapshot();
    const LogStatus log = collection->GetLog().GetStatus();
    absl::Status readiness = CheckCollectionReadiness(*collection);
    if (collection->IsAlias()) {
      readiness.Update(target == collections.end() ||
                               snapshot.manifest->is_dropped()
                           ? absl::UnavailableError(kAbsentAliasTargetReason)
                           : CheckCollectionReadiness(row_source));
    }
    cluster.collections.push_back(
        {.name = collection->GetName(),
         .log_node_ids = log.replica_node_ids,
         .excluded_log_node_id = log.excluded_node_id,
         .tail_row_count = snapshot.tail.GetRowCount(),
         .change_count = snapshot.changes.CountChanges(0),
         .waiting_reason = readiness.ok() ? log.waiting_reason
                                          : std::string(readiness.message()),
         .is_alias = collection->IsAlias()});
    cluster.collections.back().recall =
        recall_sampler_.GetMeasuredRecall(snapshot);
    for (const proto::Job& job : snapshot.manifest->jobs()) {
      if (job.is_restore_record()) continue;
      ++cluster.collections.back().job_counts[{job.kind(), job.state()}];
    }
    AddSegmentHealth(*snapshot.manifest, *view,
                     registry_.GetFailedCopies().GetFailedHolders(
                         row_source.GetId(), /*min_duration=*/{}),
                     cluster.collections.back());
    AddZoneWarning(*snapshot.manifest, cluster.collections.back(), worker_zones,
                   log_zones, cluster.zone_warnings);
  }
  cluster.available_disk_bytes = available_disk_bytes_;
  cluster.quarantine =
      DescribeQuarantine(registry_.GetQuarantine().GetEntries());
  cluster.relay_node_ids = registry_.GetLogService().GetRelayNodeIds();
  std::ranges::sort(cluster.collections, {}, &CollectionHealth::name);
  return cluster;
}

Task<bool> Coordinator::IsDeleted(Collection& collection,
                                  const absl::Status& error,
                                  MonotonicTime deadline) {
  // Only validation fails without having consulted the log.
  if (absl::IsInvalidArgument(error)) {
    (co_await collection.GetFreshSnapshot(
         std::min(deadline, context_.loop.GetTime() + kDeletionCheckTimeout)))
        .IgnoreError();
  }
  co_return collection.IsClosed() ||
      collection.GetLatestSnapshot().manifest->is_dropped();
}

Service::Result<std::string> Coordinator::CreateEntryHandle(
    std::string name, proto::Command command,
    std::optional<WriteIdentity> identity) {
  const MonotonicTime deadline = GetRequestDeadline();
  if (command.has_submit_job()) {
    command.mutable_submit_job()->set_may_use_reserved_slot(true);
  }
  EntryHandle handle;
  proto::AliasUse alias_use = proto::ALIAS_NONE;
  const auto propose = [&](const CollectionPointer& collection) {
    handle.collection_id = collection->GetId();
    if (command.has_submit_job()) {
      command.mutable_submit_job()->mutable_job()->set_alias(
          alias_use == proto::ALIAS_NONE ? "" : FindAliasId(registry_, name));
    }
    if (!identity.has_value()) return collection->Propose(command, deadline);
    if (const auto former_id =
            FindFormerCollectionId(*collection, alias_use, identity)) {
      handle.collection_id = *former_id;
      return AnswerFormerSession(*former_id, command, *identity, deadline);
    }
    command.set_alias_use(alias_use);
    return ProposeInSession(*collection, command, *identity, deadline);
  };
  SIVF_CO_ASSIGN_OR_RETURN(
      handle.index, co_await CallWithCollection(name, deadline, propose,
                                                CallKind::kWrite, &alias_use));
  co_return handle.Format();
}

}  // namespace sivf
