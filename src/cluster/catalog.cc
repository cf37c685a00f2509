#include "cluster/catalog.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/str_join.h"
#include "base/logging.h"
#include "cluster/record_file.h"
#include "cluster/tombstone_cleaner.h"
#include "rpc/serialization.h"

namespace sivf {
namespace {

constexpr Method<proto::Ping, proto::Ping> kSynchronizeCopy{{150}};
constexpr Method<proto::Ping, proto::CatalogFile> kGetCopy{{151}};

// An operator creates it in the data directory to skip one CatalogReview.
constexpr std::string_view kTrustFileName = "trust-catalog";

// Bounds the delay that a failed node adds.
constexpr Duration kSynchronizationTimeout = 1s;
// Three intervals between lease renewals.
constexpr Duration kMaxRenewalGap = 1500ms;
constexpr Duration kFileRetryDelay = 1s;
constexpr Duration kFileCheckInterval = 1s;
// The second applies once each peer was polled twice.
constexpr Duration kInitialPollInterval = 20ms;
constexpr Duration kPollInterval = 200ms;
constexpr size_t kMinCopyCount = 2;

// The revision of an empty store, which no key has.
constexpr int64_t kInitialStoreRevision = 1;

absl::Status MakeUnconfirmedError(const std::string& node_ids) {
  return absl::UnavailableError(absl::StrFormat(
      "etcd's catalog may lack collections that %s would restore; start those "
      "nodes, or run `sivf node remove` for those that are gone",
      node_ids.empty() ? "other nodes" : node_ids));
}

StoreMirror::Write MakePlaceholderWrite(const std::string& name) {
  proto::CatalogEntry placeholder;
  placeholder.set_name(name);
  placeholder.set_is_dropped(true);
  return {MakeClusterKey(KeyKind::kName, name),
          SerializeMessage(placeholder).value()};
}

}  // namespace

Catalog::Catalog(const NodeContext& context, StoreMirror& mirror,
                 std::function<bool(const ClusterView&)> claim_node_id,
                 std::function<void(ClusterView)> publish_view)
    : context_(context),
      loop_(context.loop),
      mirror_(mirror),
      claim_node_id_(std::move(claim_node_id)),
      publish_view_(std::move(publish_view)),
      completeness_(MakeUnconfirmedError("")),
      changed_(loop_) {
  context.GetRpc().Serve(kSynchronizeCopy,
                         [this](auto, MonotonicTime deadline) {
                           return SynchronizeCopy(deadline);
                         });
  context.GetRpc().Serve(kGetCopy,
                         [this](auto, MonotonicTime) { return GetCopy(); });
  Spawn(loop_, LoadAndSaveFile());
  Spawn(loop_, RepairStore());
  Spawn(loop_, RunTombstoneCleaner(context, mirror));
}

Task<absl::Status> Catalog::Refresh(MonotonicTime deadline) {
  while (!has_view_) {
    if (!co_await changed_.WaitUntil(deadline)) {
      co_return absl::DeadlineExceededError(
          "this process has not yet claimed its node ID and compared its copy "
          "of the catalog with etcd");
    }
  }
  co_return co_await mirror_.Refresh(deadline);
}

Task<absl::Status> Catalog::RefreshName(std::string name,
                                        MonotonicTime deadline) {
  const std::string key = MakeClusterKey(KeyKind::kName, name);
  const absl::StatusOr<std::optional<KeyValue>> stored =
      co_await context_.store.ReadKey(
          key, std::min(deadline, loop_.GetTime() + kStoreTimeout));
  if (stored.ok() && has_view_) {
    const KeyValue* mirrored = mirror_.FindKey(key);
    if (mirrored == nullptr ? !stored->has_value() : *stored == *mirrored) {
      co_return absl::OkStatus();
    }
  }
  co_return co_await Refresh(deadline);
}

void Catalog::ExpireCompleteness() {
  ++expiry_count_;
  gap_start_time_ = loop_.GetTime();
  if (completeness_.ok()) completeness_ = MakeUnconfirmedError("");
}

void Catalog::ExpireCompletenessAfterRenewalGap() {
  if (loop_.GetTime() > gap_start_time_ + kMaxRenewalGap) ExpireCompleteness();
}

void Catalog::HandleLeaseRenewal(const absl::Status& status) {
  if (!status.ok()) ExpireCompleteness();
  ExpireCompletenessAfterRenewalGap();
  gap_start_time_ = loop_.GetTime();
}

Task<absl::Status> Catalog::ConfirmCompleteness(MonotonicTime deadline) {
  // After a pause, a request may precede the next renewal.
  ExpireCompletenessAfterRenewalGap();
  while (!completeness_.ok()) {
    if (!std::exchange(is_confirming_, true))
      Spawn(loop_, AttemptConfirmation());
    if (!co_await changed_.WaitUntil(deadline)) break;
  }
  co_return completeness_;
}

Task<absl::StatusOr<proto::CatalogEntry>> Catalog::CreateCollection(
    proto::CatalogEntry entry, MonotonicTime deadline,
    std::optional<int64_t> placeholder_revision, CreationPlanner plan) {
  entry.set_is_dropped(false);
  // The key's revision before a write that may have applied.
  std::optional<int64_t> replaced_revision;
  while (true) {
    SIVF_CO_RETURN_IF_ERROR(co_await Refresh(deadline));
    if (const auto* existing = view_.FindCollection(entry.name())) {
      entry = *existing;
      co_await WaitForTwoCopies(deadline);
      co_return entry;
    }
    const std::string key = MakeClusterKey(KeyKind::kName, entry.name());
    const int64_t revision = GetKeyRevision(key);
    if (replaced_revision.value_or(revision) != revision) {
      co_return absl::UnavailableError(absl::StrFormat(
          "collection '%s' may have been created and dropped during this "
          "request",
          entry.name()));
    }
    if (placeholder_revision.value_or(revision) != revision) {
      co_return absl::InvalidArgumentError(absl::StrFormat(
          "collection '%s' was dropped after session_id was opened, or the "
          "session has expired; open a new session",
          entry.name()));
    }
    if (revision == 0) {
      // A key is absent again after a drop, but never repeats a revision. So
      // only this harmless write, not the entry's, can apply after a long
      // delay.
      co_await mirror_.AttemptWrite(MakePlaceholderWrite(entry.name()),
                                    deadline);
      continue;
    }
    if (plan) {
      SIVF_CO_ASSIGN_OR_RETURN(entry, plan(view_));
    }
    // No counter in the store or in a file would survive their rollback. The
    // start is neither 0, the value of an unset field, nor about to overflow.
    if (next_collection_id_ == 0) {
      next_collection_id_ = (loop_.GenerateRandomBits() >> 1) + 1;
    }
    entry.set_collection_id(next_collection_id_++);
    const StoreMirror::Write write{
        .key = key,
        .value = SerializeMessage(entry).value(),
        .compared_prefix = MakeClusterKey(KeyKind::kIntent, "")};
    const bool is_refused = co_await mirror_.AttemptWrite(write, deadline);
    if (!is_refused) replaced_revision = revision;
  }
}

Task<absl::StatusOr<int64_t>> Catalog::PrepareCreation(std::string name,
                                                       MonotonicTime deadline) {
  const StoreMirror::Write write = MakePlaceholderWrite(name);
  while (true) {
    SIVF_CO_RETURN_IF_ERROR(co_await Refresh(deadline));
    if (view_.FindCollection(name) != nullptr) co_return kInitialStoreRevision;
    const KeyValue* stored = mirror_.FindKey(write.key);
    if (stored != nullptr && stored->value == write.value) {
      co_return stored->revision;
    }
    co_await mirror_.AttemptWrite(write, deadline);
  }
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
    intent.set_version(known.version() + 1);
    const StoreMirror::Write write{
        .key = key,
        .value = SerializeMessage(intent).value(),
        .compared_prefix = MakeClusterKey(KeyKind::kIntent, "")};
    const bool is_refused = co_await mirror_.AttemptWrite(write, deadline);
    if (!is_refused) replaced_revision = revision;
  }
  co_await WaitForTwoCopies(deadline);
  co_return absl::OkStatus();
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
    co_await mirror_.AttemptWrite({key, SerializeMessage(tombstone).value()},
                                  deadline);
  }
  co_await WaitForTwoCopies(deadline);
  co_return absl::OkStatus();
}

void Catalog::MarkLogStarted(CollectionId collection_id) {
  if (!copy_.MarkLogStarted(collection_id)) return;
  ++change_count_;
  changed_.NotifyAll();
}

Task<> Catalog::LoadAndSaveFile() {
  const Path path = context_.data_directory / "catalog";
  proto::CatalogFile saved;
  absl::Status status = co_await AccessFile(path, [&] {
    const Path trust_path = context_.data_directory / kTrustFileName;
    is_file_trusted_ = context_.file_system.GetFileVersion(trust_path).ok() &&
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
    }
  }
  review_.emplace(context_.node_id, saved);
  mirror_.Start([this] { UpdateView(); });
  while (review_.has_value()) co_await changed_.WaitUntil(MonotonicTime::max());
  Spawn(loop_, WatchFile(path));
  for (status = absl::OkStatus();;) {
    while (written_change_count_ == change_count_) {
      if (!co_await changed_.WaitUntil(status.ok()
                                           ? MonotonicTime::max()
                                           : loop_.GetTime() + kFileRetryDelay))
        break;
    }
    const uint64_t change_count = change_count_;
    proto::CatalogFile file = copy_.ToProto();
    if (std::exchange(is_file_lost_, false) || !status.ok() ||
        SerializeMessage(file).value() != SerializeMessage(saved).value()) {
      const bool was_ok = status.ok();
      status = co_await AccessFile(path, [&] {
        return WriteRecordFile(context_.file_system, path, file);
      });
      if (was_ok && !status.ok()) {
        LogWarning("cannot save the catalog, retrying: %s", status.message());
      }
      saved = std::move(file);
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
    is_file_lost_ = true;
    ++change_count_;
    changed_.NotifyAll();
  }
}

bool Catalog::ReviewFile(const StoredCluster& stored) {
  const absl::StatusOr<proto::CatalogFile> accepted =
      is_file_trusted_ ? review_->GetFile() : review_->Evaluate(stored);
  if (accepted.ok()) {
    copy_ = CatalogCopy(*accepted);
    review_.reset();
    return true;
  }
  for (const auto& [node_id, member] : stored.view.members) {
    context_.transport.SetAddress(node_id, member.registration.rpc_address());
  }
  const absl::Status previous_status =
      std::exchange(review_status_, accepted.status());
  if (previous_status.ok()) {
    ++loss_count_;
    Spawn(loop_, PollPeers());
  }
  if (previous_status != review_status_) {
    LogWarning(
        "this node waits because %s. If %s comes from another cluster or from "
        "a clone, use an empty directory. If etcd has lost data, start the "
        "other nodes, or restart this one with an empty file %s in it",
        review_status_.message(), context_.data_directory.string(),
        kTrustFileName);
  }
  return false;
}

Task<> Catalog::PollPeers() {
  const size_t first_index = loop_.GenerateRandomBits() >> 1;
  Duration interval = kInitialPollInterval;
  for (size_t poll_count = 0;; ++poll_count) {
    co_await SleepFor(loop_, interval);
    if (!review_.has_value()) co_return;
    const std::vector<NodeId> peer_ids =
        review_->ListPeerIds(ParseStoredCluster(mirror_.GetEntries()));
    if (poll_count >= 2 * peer_ids.size()) interval = kPollInterval;
    if (peer_ids.empty()) continue;
    const NodeId& peer_id =
        peer_ids[(first_index + poll_count) % peer_ids.size()];
    Spawn(loop_,
          context_.GetRpc().Call(peer_id, kGetCopy, {},
                                 loop_.GetTime() + kSynchronizationTimeout),
          [this, peer_id](const auto& copy) {
            if (!copy.ok() || !review_.has_value()) return;
            review_->AddPeerCopy(peer_id, *copy);
            UpdateView();
          });
  }
}

Task<absl::StatusOr<proto::CatalogFile>> Catalog::GetCopy() const {
  if (!review_.has_value() && merged_revision_ == 0) {
    co_return absl::UnavailableError("the catalog file is not loaded yet");
  }
  proto::CatalogFile copy = review_ ? review_->GetFile() : copy_.ToProto();
  copy.clear_members();
  for (const NodeId& node_id : awaited_node_ids_) {
    copy.add_members()->set_node_id(node_id);
  }
  co_return copy;
}

void Catalog::UpdateView() {
  StoredCluster stored = ParseStoredCluster(mirror_.GetEntries());
  if (!std::exchange(has_read_store_, true) &&
      !stored.view.members.contains(context_.node_id)) {
    awaits_initial_completeness_ = true;
    Spawn(loop_, ConfirmCompleteness(MonotonicTime::max()),
          [this](const absl::Status& /*status*/) {
            awaits_initial_completeness_ = false;
          });
  }
  if (!claim_node_id_(stored.view)) return;
  if (review_.has_value() && !ReviewFile(stored)) return;
  repairs_ = copy_.Merge(stored);
  if (!repairs_.empty() && (is_store_current_ || merged_revision_ == 0)) {
    LogError(
        "etcd has lost part of the catalog; restoring %d keys from this node's "
        "copy",
        repairs_.size());
  }
  is_store_current_ = repairs_.empty();
  const NodeId& node_id = context_.node_id;
  if (!is_store_current_ || mirror_.GetRevision() < merged_revision_ ||
      (copy_.HasMember(node_id) && !stored.view.members.contains(node_id))) {
    ++loss_count_;
    completeness_ = MakeUnconfirmedError("");
    const proto::CatalogFile file = copy_.ToProto();
    for (const auto& member : file.members()) {
      awaited_node_ids_.insert(member.node_id());
    }
  }
  std::erase_if(awaited_node_ids_,
                [&](const NodeId& id) { return stored.view.IsLive(id); });
  merged_revision_ = mirror_.GetRevision();
  view_ = std::move(stored.view);
  copy_.CompleteView(view_);
  ++change_count_;
  has_view_ |= is_store_current_;
  changed_.NotifyAll();
  if (has_view_) publish_view_(view_);
}

Task<> Catalog::RepairStore() {
  CollectionId recorded_log_id = 0;
  while (true) {
    if (is_store_current_ || merged_revision_ == 0) {
      recorded_log_id = 0;
      co_await changed_.WaitUntil(MonotonicTime::max());
    } else if (repairs_.empty()) {
      (co_await mirror_.Refresh(MonotonicTime::max())).IgnoreError();
      UpdateView();
    } else if (const CollectionId log_id = repairs_.front().started_log_id;
               log_id != 0 && log_id != recorded_log_id) {
      // An empty record claims no epoch. The next leader fills it in.
      const absl::StatusOr<int64_t> revision =
          co_await context_.store.CompareAndSwap(
              MakeLogRecordKey(log_id), /*expected_revision=*/0, "",
              /*lease_id=*/0, loop_.GetTime() + kStoreTimeout);
      if (revision.ok() || absl::IsAborted(revision.status())) {
        recorded_log_id = log_id;
      } else {
        co_await SleepFor(loop_, kStoreRetryDelay);
      }
    } else {
      StoreMirror::Write write = std::move(repairs_.front().write);
      repairs_.pop_front();
      co_await mirror_.AttemptWrite(std::move(write), MonotonicTime::max());
    }
  }
}

Task<absl::StatusOr<proto::Ping>> Catalog::SynchronizeCopy(
    MonotonicTime deadline) {
  SIVF_CO_RETURN_IF_ERROR(co_await Refresh(deadline));
  const uint64_t change_count = change_count_;
  while (!is_store_current_ || written_change_count_ < change_count) {
    if (!co_await changed_.WaitUntil(deadline)) {
      co_return absl::DeadlineExceededError(
          "still restoring or saving the catalog");
    }
  }
  co_return proto::Ping();
}

Task<Catalog::NodeIdSet> Catalog::SynchronizeNodes(std::vector<NodeId> node_ids,
                                                   size_t sufficient_count,
                                                   MonotonicTime deadline) {
  struct Round {
    Notifier call_ended;
    NodeIdSet succeeded_ids;
    size_t pending_count = 0;
  };
  const auto round = std::make_shared<Round>(Round{Notifier(loop_)});
  deadline = std::min(deadline, loop_.GetTime() + kSynchronizationTimeout);
  for (const NodeId& node_id : node_ids) {
    const Member& member = view_.members.at(node_id);
    if (!member.registration.keeps_catalog_copy()) {
      if (member.is_live) round->succeeded_ids.insert(node_id);
      continue;
    }
    ++round->pending_count;
    Spawn(loop_,
          context_.GetRpc().Call(node_id, kSynchronizeCopy, {}, deadline),
          [round, node_id](const auto& response) {
            if (response.ok()) round->succeeded_ids.insert(node_id);
            --round->pending_count;
            round->call_ended.NotifyAll();
          });
  }
  while (round->pending_count > 0 &&
         round->succeeded_ids.size() < sufficient_count) {
    co_await round->call_ended.WaitUntil(MonotonicTime::max());
  }
  co_return round->succeeded_ids;
}

Task<> Catalog::WaitForTwoCopies(MonotonicTime deadline) {
  // Every other node saves the change as soon as its watch reports it.
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, member] : view_.members) {
    if (member.is_live && node_ids.size() <= kMinCopyCount)
      node_ids.push_back(node_id);
  }
  co_await SynchronizeNodes(std::move(node_ids), kMinCopyCount, deadline);
}

// A majority suffices. Unless the store is known to have lost data, so do all
// live nodes, or nodes that are gone for good would block the others.
Task<> Catalog::AttemptConfirmation() {
  (co_await Refresh(MonotonicTime::max())).IgnoreError();
  const uint64_t loss_count = loss_count_;
  const uint64_t expiry_count = expiry_count_;
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, member] : view_.members) {
    if (member.is_live || member.state != proto::NodeIntent::REMOVED) {
      node_ids.push_back(node_id);
    }
  }
  const size_t majority_count =
      std::max(kMinCopyCount, (node_ids.size() / 2) + 1);
  const size_t live_count = std::ranges::count_if(
      node_ids, [&](const NodeId& id) { return view_.IsLive(id); });
  const NodeIdSet confirmed_ids =
      co_await SynchronizeNodes(node_ids, majority_count, MonotonicTime::max());
  (co_await Refresh(MonotonicTime::max())).IgnoreError();
  std::erase_if(node_ids,
                [&](const NodeId& id) { return confirmed_ids.contains(id); });
  const bool have_all_live_confirmed =
      confirmed_ids.size() >= kMinCopyCount &&
      std::ranges::none_of(node_ids,
                           [&](const NodeId& id) { return view_.IsLive(id); });
  ExpireCompletenessAfterRenewalGap();
  if (loss_count == loss_count_ && expiry_count == expiry_count_ &&
      (confirmed_ids.size() >= majority_count ||
       (loss_count == 0 && have_all_live_confirmed))) {
    completeness_ = absl::OkStatus();
  } else {
    completeness_ = MakeUnconfirmedError(absl::StrJoin(node_ids, ", "));
    co_await SleepFor(loop_, kStoreRetryDelay);
    // Nodes that have registered again restore the store by themselves, so cut
    // links between them must not keep all of them unready.
    if (live_count >= majority_count) awaits_initial_completeness_ = false;
  }
  is_confirming_ = false;
  changed_.NotifyAll();
}

}  // namespace sivf
