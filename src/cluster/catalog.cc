#include "cluster/catalog.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/strings/ascii.h"
#include "base/logging.h"
#include "cluster/record_file.h"
#include "cluster/tombstone_cleaner.h"
#include "rpc/serialization.h"

namespace sivf {
namespace {

constexpr Duration kFileRetryDelay = 1s;
constexpr Duration kFileCheckInterval = 1s;

// Below the IDs of every process.
constexpr uint64_t kUnassignedCreationId = 1;

}  // namespace

Catalog::Catalog(const NodeContext& context, StoreMirror& mirror,
                 std::function<ClaimState(const ClusterView&)> claim_node_id,
                 std::function<void(ClusterView)> publish_view)
    : context_(context),
      loop_(context.loop),
      mirror_(mirror),
      claim_node_id_(std::move(claim_node_id)),
      publish_view_(std::move(publish_view)),
      completeness_(MakeUnconfirmedError("")),
      changed_(loop_) {
  context.GetRpc().Serve(kSynchronizeCopy,
                         [this](auto request, MonotonicTime deadline) {
                           return SynchronizeCopy(std::move(request), deadline);
                         });
  context.GetRpc().Serve(kGetCopy,
                         [this](auto, MonotonicTime) { return GetCopy(); });
  Spawn(loop_, LoadAndSaveFile());
  Spawn(loop_, RepairStore());
  Spawn(loop_, MaintainVoters());
  Spawn(loop_, RunTombstoneCleaner(context, mirror));
}

Task<absl::Status> Catalog::Refresh(MonotonicTime deadline) {
  while (true) {
    if (has_view_) SIVF_CO_RETURN_IF_ERROR(co_await mirror_.Refresh(deadline));
    // That read may have started a review, during which the view is stale.
    if (has_view_) co_return absl::OkStatus();
    if (!co_await changed_.WaitUntil(deadline)) {
      SIVF_CO_RETURN_IF_ERROR(CheckAdmission());
      co_return absl::DeadlineExceededError(
          "this process has not yet claimed its node ID and compared its copy "
          "of the catalog with etcd");
    }
  }
}

Task<absl::Status> Catalog::RefreshName(std::string name,
                                        MonotonicTime deadline) {
  const std::string key = MakeClusterKey(KeyKind::kName, name);
  const absl::StatusOr<std::optional<KeyValue>> stored =
      co_await context_.store.ReadKey(
          key, std::min(deadline, loop_.GetTime() + kStoreTimeout),
          ReadMode::kTransaction);
  if (stored.ok() && has_view_) {
    const KeyValue* mirrored = mirror_.FindKey(key);
    if (mirrored == nullptr ? !stored->has_value() : *stored == *mirrored) {
      co_return absl::OkStatus();
    }
  }
  co_return co_await Refresh(deadline);
}

Task<absl::StatusOr<proto::CatalogEntry>> Catalog::CreateCollection(
    proto::CatalogEntry entry, MonotonicTime deadline,
    std::optional<uint64_t> creation_id, CreationPlanner plan) {
  entry.set_is_dropped(false);
  // The creation_id of a write that may have applied.
  std::optional<uint64_t> written_id;
  CollectionId id = 0;
  // Whether each write that claimed `id` was refused.
  bool is_id_unused = false;
  while (true) {
    SIVF_CO_RETURN_IF_ERROR(co_await Refresh(deadline));
    const proto::CatalogEntry* existing = view_.FindCollection(entry.name());
    proto::CatalogEntry placeholder = FindOpenPlaceholder(entry.name());
    const bool is_claimed = absl::c_linear_search(
        (existing != nullptr ? *existing : placeholder).claimed_ids(), id);
    if (view_.dropped_ids.Contains(id)) id = 0;
    // A proxy may have repeated the write, and relayed only the second result.
    if (std::exchange(is_id_unused, false) && !is_claimed && id != 0) {
      collection_ids_.ReleaseId(std::exchange(id, 0));
    }
    if (existing != nullptr) {
      entry = *existing;
      // A log starts only after its entry is saved.
      if (written_id.has_value() ||
          !copy_.IsLogStarted(entry.collection_id())) {
        proto::CatalogFile change;
        *change.add_collections() = entry;
        SIVF_CO_RETURN_IF_ERROR(co_await WaitForCopies(
            std::move(change), GetWriteQuorumSize, deadline));
      }
      co_return entry;
    }
    const uint64_t open_id = placeholder.creation_id();
    if (written_id.value_or(open_id) != open_id) {
      co_return absl::UnavailableError(absl::StrFormat(
          "collection '%s' may have been created and dropped during this "
          "request",
          entry.name()));
    }
    if (creation_id.value_or(open_id) != open_id) {
      co_return absl::InvalidArgumentError(absl::StrFormat(
          "collection '%s' was dropped after session_id was opened, or the "
          "session has expired; open a new session",
          entry.name()));
    }
    if (!CheckLiveNodeCount().ok()) {
      SIVF_CO_RETURN_IF_ERROR(co_await WaitForLiveNodes(deadline));
      continue;
    }
    if (plan) {
      SIVF_CO_ASSIGN_OR_RETURN(entry, plan(view_));
    }
    if (!is_claimed) {
      // A key is absent again after a drop, but never repeats a revision. So
      // only this harmless write, not the entry's, can apply after a long
      // delay.
      const bool is_new_id = id == 0;
      if (is_new_id) id = collection_ids_.AllocateId();
      placeholder.add_claimed_ids(id);
      const bool is_refused =
          co_await AttemptPlaceholderWrite(std::move(placeholder), deadline);
      is_id_unused = is_new_id && is_refused;
      continue;
    }
    entry.set_collection_id(id);
    entry.set_creation_id(open_id);
    *entry.mutable_claimed_ids() = placeholder.claimed_ids();
    entry.clear_initial_directory_ids();
    for (const NodeId& node_id : entry.initial_log_node_ids()) {
      const auto member = view_.members.find(node_id);
      entry.add_initial_directory_ids(
          member == view_.members.end()
              ? 0
              : member->second.registration.directory_id());
    }
    const StoreMirror::Write write{
        .key = MakeClusterKey(KeyKind::kName, entry.name()),
        .value = SerializeMessage(entry).value(),
        .compared_prefix = MakeClusterKey(KeyKind::kIntent, "")};
    const bool is_refused = co_await mirror_.AttemptWrite(write, deadline);
    if (!is_refused) written_id = open_id;
  }
}

Task<absl::StatusOr<uint64_t>> Catalog::PrepareCreation(
    std::string name, MonotonicTime deadline) {
  while (true) {
    SIVF_CO_RETURN_IF_ERROR(co_await Refresh(deadline));
    if (view_.FindCollection(name) != nullptr) co_return kUnassignedCreationId;
    proto::CatalogEntry placeholder = FindOpenPlaceholder(name);
    if (placeholder.creation_id() != 0) co_return placeholder.creation_id();
    co_await AttemptPlaceholderWrite(std::move(placeholder), deadline);
  }
}

proto::CatalogEntry Catalog::FindOpenPlaceholder(
    const std::string& name) const {
  if (const KeyValue* stored =
          mirror_.FindKey(MakeClusterKey(KeyKind::kName, name))) {
    const auto entry = ParseMessage<proto::CatalogEntry>(stored->value);
    if (entry.ok() && entry->collection_id() == 0 &&
        !view_.dropped_ids.Contains(entry->creation_id())) {
      return *entry;
    }
  }
  proto::CatalogEntry placeholder;
  placeholder.set_name(name);
  placeholder.set_is_dropped(true);
  return placeholder;
}

Task<bool> Catalog::AttemptPlaceholderWrite(proto::CatalogEntry placeholder,
                                            MonotonicTime deadline) {
  const bool is_new = placeholder.creation_id() == 0;
  if (is_new) placeholder.set_creation_id(creation_ids_.AllocateId());
  const StoreMirror::Write write{
      MakeClusterKey(KeyKind::kName, placeholder.name()),
      SerializeMessage(placeholder).value()};
  const bool is_refused = co_await mirror_.AttemptWrite(write, deadline);
  if (is_new && is_refused) creation_ids_.ReleaseId(placeholder.creation_id());
  co_return is_refused;
}

int64_t Catalog::GetKeyRevision(const std::string& key) const {
  const KeyValue* stored = mirror_.FindKey(key);
  return stored != nullptr ? stored->revision : 0;
}

Task<absl::Status> Catalog::SetIntent(proto::NodeIntent intent,
                                      MonotonicTime deadline,
                                      IntentCheck check) {
  const std::string key = MakeClusterKey(KeyKind::kIntent, intent.node_id());
  const uint64_t session_version = intent.version();
  // The key's revision before a write that may have applied.
  std::optional<int64_t> replaced_revision;
  while (true) {
    SIVF_CO_RETURN_IF_ERROR(co_await Refresh(deadline));
    const proto::NodeIntent known = copy_.GetIntent(intent.node_id());
    if (known.state() == intent.state()) break;
    const int64_t revision = GetKeyRevision(key);
    if (replaced_revision.value_or(revision) != revision) {
      co_return absl::UnavailableError(absl::StrFormat(
          "another request changed the state of node %s during this one",
          intent.node_id()));
    }
    if (!intent.session_id().empty() && known.version() != session_version &&
        known.session_id() != intent.session_id()) {
      co_return absl::InvalidArgumentError(absl::StrFormat(
          "a later request has set the state of node %s to '%s'",
          intent.node_id(),
          absl::AsciiStrToLower(proto::NodeIntent::State_Name(known.state()))));
    }
    if (check) SIVF_CO_RETURN_IF_ERROR(check(view_));
    if (!CheckLiveNodeCount().ok()) {
      SIVF_CO_RETURN_IF_ERROR(co_await WaitForLiveNodes(deadline));
      continue;
    }
    // Release 0.1.0 resets the version, but a node that is down may still have
    // an earlier one. The key's revision exceeds that.
    intent.set_version((known.version() == 0 ? static_cast<uint64_t>(revision)
                                             : known.version()) +
                       1);
    intent.set_store_revision(mirror_.GetRevision());
    const StoreMirror::Write write{
        .key = key,
        .value = SerializeMessage(intent).value(),
        .compared_prefix = MakeClusterKey(KeyKind::kIntent, "")};
    const bool is_refused = co_await mirror_.AttemptWrite(write, deadline);
    if (!is_refused) replaced_revision = revision;
  }
  proto::CatalogFile change;
  *change.add_intents() = copy_.GetIntent(intent.node_id());
  // No request has ever changed the node's state.
  if (change.intents(0).node_id().empty()) co_return absl::OkStatus();
  co_return co_await WaitForCopies(std::move(change), GetWriteQuorumSize,
                                   deadline);
}

Task<absl::Status> Catalog::MarkCollectionDropped(CollectionId collection_id,
                                                  MonotonicTime deadline) {
  const std::string key =
      MakeClusterKey(KeyKind::kCollection, std::to_string(collection_id));
  while (true) {
    SIVF_CO_RETURN_IF_ERROR(co_await Refresh(deadline));
    if (view_.dropped_ids.Contains(collection_id)) break;
    const auto known = view_.collections.find(collection_id);
    if (known == view_.collections.end()) {
      co_return absl::NotFoundError(absl::StrFormat(
          "collection %d is not in the catalog", collection_id));
    }
    proto::CatalogEntry tombstone = known->second;
    tombstone.set_is_dropped(true);
    // After a rollback of the store, two attempts may both have succeeded.
    tombstone.clear_claimed_ids();
    for (const CollectionId id : known->second.claimed_ids()) {
      if (!view_.collections.contains(id)) tombstone.add_claimed_ids(id);
    }
    co_await mirror_.AttemptWrite({key, SerializeMessage(tombstone).value()},
                                  deadline);
  }
  DroppedIds drop;
  drop.Add(collection_id);
  proto::CatalogFile change;
  *change.mutable_dropped_ids() = drop.ToProto();
  // No file may count the drop as forgotten.
  change.mutable_dropped_ids()->mutable_ranges(0)->set_generation(
      std::numeric_limits<uint64_t>::max());
  co_return co_await WaitForCopies(std::move(change), GetWriteQuorumSize,
                                   deadline);
}

Task<absl::Status> Catalog::WaitUntilDropsAreDurable(MonotonicTime deadline) {
  proto::CatalogFile change;
  *change.mutable_dropped_ids() = view_.dropped_ids.ToProto();
  if (change.dropped_ids().ranges().empty()) co_return absl::OkStatus();
  co_return co_await WaitForCopies(std::move(change), GetWriteQuorumSize,
                                   deadline);
}

Task<absl::Status> Catalog::MarkCollectionRecovered(CollectionId collection_id,
                                                    MonotonicTime deadline) {
  std::optional<uint64_t> initial_count;
  while (true) {
    SIVF_CO_RETURN_IF_ERROR(co_await Refresh(deadline));
    const auto known = view_.collections.find(collection_id);
    if (known == view_.collections.end()) co_return absl::OkStatus();
    proto::CatalogEntry entry = known->second;
    if (!initial_count.has_value()) initial_count = entry.recovery_count();
    if (entry.recovery_count() > *initial_count) {
      proto::CatalogFile change;
      *change.add_collections() = std::move(entry);
      // Most nodes may be gone.
      const CopyCountRule get_required_count =
          [this](const auto& node_ids) -> size_t {
        return std::ranges::count(node_ids, context_.node_id);
      };
      co_return co_await WaitForCopies(std::move(change), get_required_count,
                                       deadline);
    }
    entry.set_recovery_count(*initial_count + 1);
    const StoreMirror::Write write{MakeClusterKey(KeyKind::kName, entry.name()),
                                   SerializeMessage(entry).value()};
    co_await mirror_.AttemptWrite(write, deadline);
  }
}

void Catalog::MarkLogStarted(CollectionId collection_id) {
  if (!copy_.MarkLogStarted(collection_id)) return;
  ++change_count_;
  changed_.NotifyAll();
}

Task<> Catalog::WaitUntilFileIsSaved() {
  const uint64_t change_count = change_count_;
  while (written_change_count_ < change_count ||
         (!save_status_.ok() && !absl::IsResourceExhausted(save_status_))) {
    co_await changed_.WaitUntil(MonotonicTime::max());
  }
}

Task<> Catalog::LoadAndSaveFile() {
  const Path path = context_.data_directory / "catalog";
  proto::CatalogFile saved;
  bool is_file_trusted = false;
  const absl::Status status = co_await AccessFile(path, [&] {
    const Path trust_path = context_.data_directory / kTrustFileName;
    is_file_trusted = context_.file_system.GetFileVersion(trust_path).ok() &&
                      context_.file_system.RemovePath(trust_path).ok();
    return ReadRecordFile(context_.file_system, path, saved);
  });
  if (!status.ok() && !absl::IsNotFound(status)) {
    LogWarning("replacing this node's copy of the catalog: %s",
               status.message());
  }
  for (const auto& member : saved.members()) {
    if (member.node_id() == context_.node_id) {
      saved_generation_ = member.generation();
      accepted_incarnation_id_ = member.incarnation_id();
    }
  }
  // An older release saved only accepted copies.
  if (saved.directory_id() != 0) {
    accepted_incarnation_id_ = saved.accepted_incarnation_id();
  }
  directory_id_ = saved.directory_id() != 0 ? saved.directory_id()
                                            : loop_.GenerateRandomBits() | 1;
  copy_ = CatalogCopy(saved);
  revocable_drop_ids_ = DroppedIds(saved.dropped_ids());
  saved_file_ = std::move(saved);
  StartReview(is_file_trusted);
  mirror_.Start([this] { UpdateView(); });
  while (change_count_ == 0) co_await changed_.WaitUntil(MonotonicTime::max());
  Spawn(loop_, WatchFile(path));
  while (true) {
    const MonotonicTime retry_time = save_status_.ok()
                                         ? MonotonicTime::max()
                                         : loop_.GetTime() + kFileRetryDelay;
    while (written_change_count_ == change_count_) {
      if (!co_await changed_.WaitUntil(retry_time)) break;
    }
    const uint64_t change_count = change_count_;
    proto::CatalogFile file = copy_.ToProto();
    file.set_directory_id(directory_id_);
    file.set_accepted_incarnation_id(accepted_incarnation_id_);
    if (!save_status_.ok() || SerializeMessage(file).value() !=
                                  SerializeMessage(saved_file_).value()) {
      const bool was_ok = save_status_.ok();
      save_status_ = co_await AccessFile(path, [&] {
        return WriteRecordFile(context_.file_system, path, file);
      });
      if (save_status_.ok()) {
        saved_file_ = std::move(file);
      } else if (was_ok) {
        LogWarning("cannot save the catalog, retrying: %s",
                   save_status_.message());
      }
    }
    written_change_count_ = change_count;
    changed_.NotifyAll();
  }
}

Task<absl::Status> Catalog::AccessFile(Path path,
                                       std::function<absl::Status()> access) {
  file_version_.reset();
  SIVF_CO_ASSIGN_OR_RETURN(
      file_version_,
      co_await RunOn(loop_, context_.disk_executor,
                     [&]() -> absl::StatusOr<FileVersion> {
                       SIVF_RETURN_IF_ERROR(access());
                       return context_.file_system.GetFileVersion(path);
                     }));
  co_return absl::OkStatus();
}

Task<> Catalog::WatchFile(Path path) {
  while (true) {
    co_await SleepFor(loop_, kFileCheckInterval);
    const std::optional<FileVersion> expected = file_version_;
    if (!expected.has_value()) continue;
    const auto version = co_await RunOn(loop_, context_.disk_executor, [&] {
      return context_.file_system.GetFileVersion(path);
    });
    if (file_version_ != expected || (version.ok() && *version == expected))
      continue;
    LogError("%s was removed or changed; saving it again", path.string());
    saved_file_.Clear();
    ++change_count_;
    changed_.NotifyAll();
  }
}

}  // namespace sivf
