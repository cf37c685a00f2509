// The Coordinator's methods that bind a request to one incarnation of a
// collection's name. See journal/request-incarnation.md.

#include <optional>
#include <utility>

#include "cluster/catalog.h"
#include "coordinator/content_digest.h"
#include "coordinator/coordinator.h"
#include "coordinator/request_checks.h"

namespace sivf {
namespace {

// Returns whether validation, admission or the state machine refused a write.
bool IsRefusal(const absl::Status& error) {
  return absl::IsInvalidArgument(error) || absl::IsNotFound(error) ||
         absl::IsResourceExhausted(error);
}

// Yields the formatted ID once the log confirms that `collection` exists.
Service::Result<CollectionIdentity> ConfirmCollectionId(
    Collection& collection, MonotonicTime deadline) {
  SIVF_CO_ASSIGN_OR_RETURN(const Snapshot snapshot,
                           co_await collection.GetFreshSnapshot(deadline));
  if (snapshot.manifest->is_dropped()) {
    co_return absl::NotFoundError(
        absl::StrFormat("collection '%s' was dropped", collection.GetName()));
  }
  co_return CollectionIdentity{FormatCollectionId(collection.GetId()),
                               snapshot.manifest->settings()};
}

}  // namespace

absl::Status Coordinator::CheckRebinding(const Collection& deleted,
                                         CallKind kind,
                                         MonotonicTime start_time,
                                         const absl::Status& error) {
  if (kind == CallKind::kWrite && !IsRefusal(error)) {
    return absl::UnavailableError(absl::StrFormat(
        "collection '%s' was dropped; the write may have been applied to it "
        "before",
        deleted.GetName()));
  }
  if (deleted.WasLiveAt(start_time)) {
    return absl::NotFoundError(absl::StrFormat(
        "collection '%s' was dropped during the request", deleted.GetName()));
  }
  return absl::OkStatus();
}

Service::Result<CollectionDescription> Coordinator::DescribeChangedCollection(
    std::string name) {
  auto description = co_await DescribeCollection(std::move(name));
  if (description.ok()) co_return description;
  co_return absl::UnavailableError(absl::StrFormat(
      "the request was applied, but the collection cannot be described: %s",
      GetMessage(description.status())));
}

Service::Result<CollectionIdentity> Coordinator::GetCollectionId(
    std::string name) {
  const MonotonicTime deadline = GetRequestDeadline();
  co_return co_await CallWithCollection(
      name, deadline, [&](const CollectionPointer& collection) {
        return ConfirmCollectionId(*collection, deadline);
      });
}

// The handle of a creation session has no collection_id, and its index is the
// creation_id of the name's placeholder.
Service::Result<std::string> Coordinator::OpenCreationSession(
    std::string name) {
  const MonotonicTime deadline = GetRequestDeadline();
  SIVF_CO_RETURN_IF_ERROR(co_await registry_.RefreshCatalog(deadline));
  // Completes an interrupted deletion, which would otherwise occupy the name.
  const absl::Status lookup =
      (co_await registry_.ResolveName(name, deadline)).status();
  if (!absl::IsNotFound(lookup)) SIVF_CO_RETURN_IF_ERROR(lookup);
  SIVF_CO_ASSIGN_OR_RETURN(
      const uint64_t creation_id,
      co_await directory_.GetCatalog().PrepareCreation(name, deadline));
  co_return EntryHandle{.index = creation_id}.Format();
}

Service::Result<CollectionDescription> Coordinator::CreateSessionCollection(
    std::string name, proto::CollectionSettings settings,
    std::string session_id) {
  return CreateRestoreTarget(std::move(name), std::move(settings),
                             std::move(session_id), /*restore_token=*/"");
}

Service::Result<CollectionDescription> Coordinator::CreateRestoreTarget(
    std::string name, proto::CollectionSettings settings,
    std::string session_id, std::string restore_token) {
  const std::optional<EntryHandle> session = EntryHandle::Parse(session_id);
  if (!session.has_value() || session->collection_id != 0) {
    co_return absl::InvalidArgumentError(
        "session_id is malformed, expected a result of POST /sessions with "
        "for_creation");
  }
  co_return co_await AddCollection(std::move(name), std::move(settings),
                                   session->index, std::move(restore_token));
}

Task<absl::StatusOr<LogIndex>> Coordinator::ProposeInSession(
    Collection& collection, proto::Command command, WriteIdentity identity,
    MonotonicTime deadline) {
  const auto session = EntryHandle::Parse(identity.session_id);
  if (!session.has_value() || session->collection_id != collection.GetId()) {
    // This node may have missed a drop, after which the session is valid.
    SIVF_CO_RETURN_IF_ERROR(
        (co_await collection.GetFreshSnapshot(deadline)).status());
    co_return absl::InvalidArgumentError(absl::StrFormat(
        "session_id is not a session of collection '%s'; open a new session",
        collection.GetName()));
  }
  if (command.has_write_rows()) {
    SetWriteIdentity(session->index, identity, *command.mutable_write_rows());
    SIVF_CO_ASSIGN_OR_RETURN(const LogIndex index,
                             co_await collection.Propose(command, deadline));
    co_return collection.GetEffectiveWriteIndex(index);
  }
  if (identity.nonce == 0) {
    command.set_content_digest(ComputeContentDigest(command));
  }
  command.set_session_id(session->index);
  command.set_sequence_number(identity.sequence_number);
  command.set_nonce(identity.nonce);
  if (!command.has_submit_job()) {
    co_return co_await collection.Propose(command, deadline);
  }
  proto::Job& submitted = *command.mutable_submit_job()->mutable_job();
  submitted.set_session_id(session->index);
  submitted.set_sequence_number(identity.sequence_number);
  SIVF_CO_RETURN_IF_ERROR(
      (co_await collection.Propose(command, deadline)).status());
  const absl::StatusOr<Snapshot> snapshot =
      co_await collection.GetFreshSnapshot(deadline);
  if (!snapshot.ok()) {
    co_return absl::UnavailableError(
        absl::StrFormat("the job was submitted, but its ID is unknown: %s",
                        GetMessage(snapshot.status())));
  }
  for (const proto::Job& job : snapshot->manifest->jobs()) {
    if (job.session_id() == session->index &&
        job.sequence_number() == identity.sequence_number) {
      co_return job.job_id();
    }
  }
  co_return absl::UnknownError(absl::StrFormat(
      "sequence_number %d was applied, but it submitted no job or the job has "
      "expired",
      identity.sequence_number));
}

Task<absl::Status> Coordinator::DropSessionCollection(std::string name,
                                                      std::string session_id) {
  const std::optional<EntryHandle> session = EntryHandle::Parse(session_id);
  if (!session.has_value()) {
    co_return absl::InvalidArgumentError(
        "session_id is malformed, expected a result of POST /sessions");
  }
  co_return co_await DropNamedCollection(std::move(name),
                                         session->collection_id);
}

}  // namespace sivf
