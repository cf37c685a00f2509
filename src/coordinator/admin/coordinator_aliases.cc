// The Coordinator's methods for aliases. An alias is a collection without rows
// whose settings name another collection. See journal/aliases.md.

#include <algorithm>
#include <optional>
#include <utility>

#include "cluster/catalog.h"
#include "coordinator/coordinator.h"
#include "coordinator/request_checks.h"

namespace sivf {
namespace {

absl::Status MakeUnknownAliasError(const std::string& alias) {
  return absl::NotFoundError(
      absl::StrFormat("alias '%s' does not exist", alias));
}

absl::Status MakeOutdatedSessionError(const std::string& alias) {
  return absl::AlreadyExistsError(absl::StrFormat(
      "session_id does not belong to the current '%s'; open a new session",
      alias));
}

const std::string& GetTarget(const Snapshot& alias_snapshot) {
  return alias_snapshot.manifest->settings().alias_target();
}

absl::Status MakeDroppedTargetError(const std::string& alias,
                                    const Snapshot& alias_snapshot) {
  return absl::NotFoundError(
      absl::StrFormat("alias '%s' names collection '%s', which was dropped; "
                      "set the alias again",
                      alias, GetTarget(alias_snapshot)));
}

absl::StatusOr<std::optional<EntryHandle>> ParseAliasSession(
    const std::optional<std::string>& session_id) {
  if (!session_id.has_value()) return std::nullopt;
  if (const auto session = EntryHandle::Parse(*session_id)) return session;
  return absl::InvalidArgumentError(
      "session_id is malformed, expected a result of POST "
      "/v1/aliases/{alias}/sessions");
}

}  // namespace

Service::Result<Snapshot> Coordinator::ReadAlias(const std::string& alias,
                                                 MonotonicTime deadline) {
  while (true) {
    const absl::StatusOr<CollectionPointer> entry =
        co_await registry_.ResolveName(alias, deadline);
    if (absl::IsNotFound(entry.status())) {
      co_return MakeUnknownAliasError(alias);
    }
    SIVF_CO_RETURN_IF_ERROR(entry.status());
    Collection& collection = **entry;
    absl::StatusOr<Snapshot> snapshot =
        co_await collection.GetFreshSnapshot(deadline);
    if (collection.IsClosed() ||
        collection.GetLatestSnapshot().manifest->is_dropped()) {
      continue;
    }
    if (!snapshot.ok()) {
      co_return absl::UnavailableError(absl::StrFormat(
          "cannot confirm that this node has all changes of alias '%s': %s",
          alias, GetMessage(snapshot.status())));
    }
    if (!collection.IsAlias()) co_return MakeUnknownAliasError(alias);
    co_return snapshot;
  }
}

CollectionId Coordinator::FindAliasTargetId(
    const proto::CollectionSettings& settings) const {
  if (settings.alias_target_id() != 0) return settings.alias_target_id();
  // Release 0.4.0 stored only the name, which one collection had at the
  // upgrade.
  for (const auto& [id, entry] : directory_.GetView()->collections) {
    if (entry.name() == settings.alias_target() && !entry.is_aliased_by_id() &&
        entry.initial_settings().alias_target().empty()) {
      return id;
    }
  }
  return 0;
}

Service::Result<CollectionId> Coordinator::ResolveAliasTargetId(
    const Snapshot& alias_snapshot, MonotonicTime deadline) {
  const proto::CollectionSettings& settings =
      alias_snapshot.manifest->settings();
  if (settings.alias_target_id() == 0) {
    const absl::Status lookup =
        (co_await registry_.ResolveName(settings.alias_target(), deadline))
            .status();
    if (!absl::IsNotFound(lookup)) SIVF_CO_RETURN_IF_ERROR(lookup);
  }
  co_return FindAliasTargetId(settings);
}

Service::Result<Coordinator::CollectionPointer> Coordinator::FollowAlias(
    const std::string& name, MonotonicTime deadline) {
  std::optional<CollectionId> dropped_id;
  while (true) {
    SIVF_CO_ASSIGN_OR_RETURN(const CollectionPointer entry,
                             co_await registry_.ResolveName(name, deadline));
    if (!entry->IsAlias()) co_return entry;
    const absl::StatusOr<Snapshot> snapshot =
        co_await ReadAlias(name, deadline);
    if (absl::IsNotFound(snapshot.status())) continue;
    SIVF_CO_RETURN_IF_ERROR(snapshot.status());
    SIVF_CO_ASSIGN_OR_RETURN(
        const CollectionId target_id,
        co_await ResolveAliasTargetId(*snapshot, deadline));
    if (dropped_id == target_id)
      co_return MakeDroppedTargetError(name, *snapshot);
    if (target_id != 0) {
      absl::StatusOr<CollectionPointer> target =
          co_await registry_.ResolveId(target_id, deadline);
      if (target.ok() ? !(*target)->GetLatestSnapshot().manifest->is_dropped()
                      : !absl::IsNotFound(target.status())) {
        co_return target;
      }
    }
    // The alias may have been switched before that drop.
    dropped_id = target_id;
  }
}

Task<absl::Status> Coordinator::DropNamedCollection(
    std::string name, std::optional<CollectionId> expected_id) {
  const MonotonicTime deadline = GetRequestDeadline();
  absl::Status status =
      co_await registry_.DropByName(name, expected_id, deadline);
  if (!absl::IsNotFound(status)) co_return status;
  // DropByName has refreshed the catalog.
  if (std::ranges::any_of(registry_.GetCollections(), [&](const auto& entry) {
        return entry.second->IsAlias() && entry.second->GetName() == name;
      })) {
    const absl::StatusOr<CollectionPointer> target =
        co_await FollowAlias(name, deadline);
    if (!target.ok()) {
      status = target.status();
    } else if (expected_id.value_or((*target)->GetId()) == (*target)->GetId()) {
      status = co_await registry_.DropByName((*target)->GetName(),
                                             (*target)->GetId(), deadline);
    }
  }
  if (!absl::IsNotFound(status) || !expected_id.has_value()) co_return status;
  co_return co_await AnswerUnmatchedDrop(name, *expected_id, status, deadline);
}

Task<absl::Status> Coordinator::AnswerUnmatchedDrop(const std::string& name,
                                                    CollectionId id,
                                                    absl::Status not_found,
                                                    MonotonicTime deadline) {
  const auto& collections = registry_.GetCollections();
  if (const auto found = collections.find(id); found != collections.end()) {
    const CollectionPointer collection = found->second;
    const absl::Status freshness =
        (co_await collection->GetFreshSnapshot(deadline)).status();
    if (!collection->IsClosed() &&
        !collection->GetLatestSnapshot().manifest->is_dropped()) {
      co_return freshness.ok() ? MakeOutdatedSessionError(name)
                               : absl::UnavailableError(freshness.message());
    }
    // Completes the interrupted drop.
    const absl::Status lookup =
        (co_await registry_.ResolveName(collection->GetName(), deadline))
            .status();
    if (!absl::IsNotFound(lookup)) SIVF_CO_RETURN_IF_ERROR(lookup);
  }
  SIVF_CO_RETURN_IF_ERROR(
      co_await directory_.GetCatalog().WaitUntilDropsAreDurable(deadline));
  co_return not_found;
}

std::optional<CollectionId> Coordinator::FindFormerCollectionId(
    const Collection& collection, proto::AliasUse alias_use,
    const std::optional<WriteIdentity>& identity) {
  if (alias_use == proto::ALIAS_NONE || !identity.has_value()) {
    return std::nullopt;
  }
  const auto session = EntryHandle::Parse(identity->session_id);
  if (!session.has_value() || session->collection_id == collection.GetId()) {
    return std::nullopt;
  }
  return session->collection_id;
}

Service::Result<LogIndex> Coordinator::AnswerFormerSession(
    CollectionId former_id, proto::Command command, WriteIdentity identity,
    MonotonicTime deadline) {
  const absl::Status dropped_error = absl::AlreadyExistsError(
      "session_id belongs to a collection that no longer exists; open a new "
      "session");
  const absl::StatusOr<CollectionPointer> former =
      co_await registry_.ResolveId(former_id, deadline);
  if (absl::IsNotFound(former.status())) co_return dropped_error;
  SIVF_CO_RETURN_IF_ERROR(former.status());
  command.set_alias_use(proto::ALIAS_FORMER);
  const absl::StatusOr<LogIndex> index = co_await ProposeInSession(
      **former, std::move(command), std::move(identity), deadline);
  if (absl::IsNotFound(index.status())) co_return dropped_error;
  co_return index;
}

Service::Result<std::string> Coordinator::OpenAliasSession(std::string alias) {
  const MonotonicTime deadline = GetRequestDeadline();
  const absl::StatusOr<Snapshot> snapshot = co_await ReadAlias(alias, deadline);
  if (absl::IsNotFound(snapshot.status())) {
    co_return co_await OpenCreationSession(std::move(alias));
  }
  SIVF_CO_RETURN_IF_ERROR(snapshot.status());
  SIVF_CO_ASSIGN_OR_RETURN(
      const CollectionPointer collection,
      co_await registry_.ResolveId(snapshot->collection_id, deadline));
  proto::Command command;
  command.mutable_open_session();
  SIVF_CO_ASSIGN_OR_RETURN(const LogIndex index,
                           co_await collection->Propose(command, deadline));
  co_return EntryHandle{collection->GetId(), index}.Format();
}

Service::Result<AliasDescription> Coordinator::SetAlias(
    AliasDescription alias, std::optional<std::string> session_id) {
  const MonotonicTime deadline = GetRequestDeadline();
  SIVF_CO_ASSIGN_OR_RETURN(const std::optional<EntryHandle> session,
                           ParseAliasSession(session_id));
  SIVF_CO_RETURN_IF_ERROR(co_await registry_.RefreshCatalog(deadline));
  SIVF_CO_ASSIGN_OR_RETURN(
      const CollectionPointer target,
      co_await registry_.ResolveName(alias.collection_name, deadline));
  if (target->IsAlias()) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("collection '%s' is an alias, expected a collection",
                        alias.collection_name));
  }
  CollectionId alias_id = session.has_value() ? session->collection_id : 0;
  if (alias_id == 0) {
    proto::CollectionSettings settings;
    settings.set_dimension(1);
    settings.set_alias_target(alias.collection_name);
    settings.set_alias_target_id(target->GetId());
    std::optional<uint64_t> creation_id;
    if (session.has_value()) creation_id = session->index;
    const std::string no_restore_token;
    bool is_new = false;
    SIVF_CO_ASSIGN_OR_RETURN(
        const proto::CatalogEntry entry,
        co_await AddCatalogEntry(alias.alias, settings, creation_id,
                                 no_restore_token, deadline, is_new));
    if (entry.initial_settings().alias_target().empty()) {
      co_return absl::AlreadyExistsError(
          absl::StrFormat("'%s' exists as a collection", alias.alias));
    }
    alias_id = entry.collection_id();
    if (is_new) co_await WaitForNewLog(alias_id, deadline);
    if (creation_id.has_value()) {
      if (entry.creation_id() == creation_id &&
          entry.initial_settings().alias_target() == alias.collection_name) {
        co_return alias;
      }
      co_return MakeOutdatedSessionError(alias.alias);
    }
  }
  const absl::StatusOr<CollectionPointer> log =
      co_await registry_.ResolveId(alias_id, deadline);
  if (log.ok() ? !(*log)->IsAlias() || (*log)->GetName() != alias.alias
               : absl::IsNotFound(log.status())) {
    co_return MakeOutdatedSessionError(alias.alias);
  }
  SIVF_CO_RETURN_IF_ERROR(log.status());
  proto::Command command;
  command.mutable_update_settings()->set_alias_target(alias.collection_name);
  command.mutable_update_settings()->set_alias_target_id(target->GetId());
  if (session.has_value()) {
    command.set_session_id(session->index);
    command.set_sequence_number(1);
    // A second use of the session with another collection must not succeed.
    command.set_nonce(target->GetId());
  }
  SIVF_CO_RETURN_IF_ERROR(
      (co_await (*log)->Propose(command, deadline)).status());
  co_return alias;
}

Service::Result<AliasDescription> Coordinator::GetAlias(std::string alias) {
  SIVF_CO_ASSIGN_OR_RETURN(const Snapshot snapshot,
                           co_await ReadAlias(alias, GetRequestDeadline()));
  co_return AliasDescription{std::move(alias), GetTarget(snapshot)};
}

Task<absl::Status> Coordinator::DeleteAlias(
    std::string alias, std::optional<std::string> session_id) {
  SIVF_CO_ASSIGN_OR_RETURN(const std::optional<EntryHandle> session,
                           ParseAliasSession(session_id));
  std::optional<CollectionId> alias_id;
  if (session.has_value()) alias_id = session->collection_id;
  const absl::Status status = co_await registry_.DropByName(
      alias, alias_id, GetRequestDeadline(), /*is_alias=*/true);
  co_return absl::IsNotFound(status) ? MakeUnknownAliasError(alias) : status;
}

Service::Result<std::vector<AliasDescription>> Coordinator::ListAliases() {
  const MonotonicTime deadline = GetRequestDeadline();
  SIVF_CO_RETURN_IF_ERROR(co_await registry_.RefreshCatalog(deadline));
  SIVF_CO_RETURN_IF_ERROR(
      co_await directory_.GetCatalog().ConfirmCompleteness(deadline));
  std::vector<std::string> names;
  for (const auto& [id, collection] : registry_.GetCollections()) {
    if (collection->IsAlias()) names.push_back(collection->GetName());
  }
  std::ranges::sort(names);
  std::vector<AliasDescription> aliases;
  for (const std::string& name : names) {
    const absl::StatusOr<Snapshot> snapshot =
        co_await ReadAlias(name, deadline);
    if (absl::IsNotFound(snapshot.status())) continue;
    SIVF_CO_RETURN_IF_ERROR(snapshot.status());
    aliases.push_back({name, GetTarget(*snapshot)});
  }
  co_return aliases;
}

}  // namespace sivf
