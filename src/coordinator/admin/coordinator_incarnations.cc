// The Coordinator's methods that bind a request to one incarnation of a
// collection's name. See journal/request-incarnation.md.

#include <optional>
#include <utility>

#include "coordinator/coordinator.h"
#include "coordinator/request_checks.h"

namespace sivf {
namespace {

// Returns whether validation, admission or the state machine refused a write.
bool IsRefusal(const absl::Status& error) {
  return absl::IsInvalidArgument(error) || absl::IsNotFound(error) ||
         absl::IsResourceExhausted(error);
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

Task<absl::Status> Coordinator::DropSessionCollection(std::string name,
                                                      std::string session_id) {
  const std::optional<EntryHandle> session = EntryHandle::Parse(session_id);
  if (!session.has_value()) {
    co_return absl::InvalidArgumentError(
        "session_id is malformed, expected a result of POST /sessions");
  }
  const MonotonicTime deadline = GetRequestDeadline();
  SIVF_CO_RETURN_IF_ERROR(co_await registry_.RefreshCatalog(deadline));
  SIVF_CO_ASSIGN_OR_RETURN(const CollectionPointer collection,
                           co_await registry_.ResolveName(name, deadline));
  if (collection->GetId() != session->collection_id) {
    co_return absl::NotFoundError(absl::StrFormat(
        "session_id belongs to another collection than the one that is named "
        "'%s' now",
        name));
  }
  co_return co_await registry_.DropCollection(collection, deadline);
}

}  // namespace sivf
