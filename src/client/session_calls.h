// Administrative calls whose attempts apply once, because they carry a session.

#pragma once

#include <boost/json/object.hpp>
#include <boost/json/value.hpp>
#include <string>

#include "client/cluster_client.h"

namespace sivf {

// Posts `body` to `path`, and yields an object with the `session_id`. It is
// empty if the node has an older release, which lacks this kind of session.
Task<absl::StatusOr<boost::json::object>> OpenSessionFields(
    ClusterClient& client, std::string path, boost::json::object body,
    MonotonicTime deadline, CallOptions options = {});

// Sends `request` with `body` and `session_fields`. If a node of an older
// release refuses the latter, clears them and repeats the call: later calls in
// the session would take that call's change for another client's.
Task<absl::StatusOr<boost::json::value>> CallInSession(
    ClusterClient& client, HttpRequest request, boost::json::object body,
    boost::json::object& session_fields, MonotonicTime deadline,
    CallOptions options = {});

// Creates the collection at `collection_path` unless it exists, and yields its
// description. No attempt creates it again after a later drop.
Task<absl::StatusOr<boost::json::value>> CreateCollectionOnce(
    ClusterClient& client, std::string collection_path,
    boost::json::object settings, MonotonicTime deadline,
    CallOptions options = {});

// Drops the collection at `collection_path`, and none that is created later.
// Passes over the endpoints whose release lacks the sessions of drops.
Task<absl::Status> DropCollectionOnce(ClusterClient& client,
                                      std::string collection_path,
                                      MonotonicTime deadline);

}  // namespace sivf
