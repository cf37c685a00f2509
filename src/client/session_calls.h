// Administrative calls whose attempts apply once, because they carry a session.

#pragma once

#include <boost/json/object.hpp>
#include <boost/json/value.hpp>
#include <string>

#include "client/cluster_client.h"

namespace sivf {

// Posts `body` to `path`, and yields the `session_id`.
Task<absl::StatusOr<std::string>> OpenSession(ClusterClient& client,
                                              std::string path,
                                              boost::json::object body,
                                              MonotonicTime deadline,
                                              CallOptions options = {});

// Creates the collection at `collection_path` unless it exists, and yields its
// description. No attempt creates it again after a later drop.
Task<absl::StatusOr<boost::json::value>> CreateCollectionOnce(
    ClusterClient& client, std::string collection_path,
    boost::json::object settings, MonotonicTime deadline,
    CallOptions options = {});

// Posts `body` to the collection's `action`, such as "train", and yields the
// response with the one job that all attempts start.
Task<absl::StatusOr<boost::json::value>> StartJobOnce(
    ClusterClient& client, std::string collection_path, std::string action,
    boost::json::object body, MonotonicTime deadline);

// Drops the collection or alias at `collection_path`, and none that is created
// later.
Task<absl::Status> DropCollectionOnce(ClusterClient& client,
                                      std::string collection_path,
                                      MonotonicTime deadline);

}  // namespace sivf
