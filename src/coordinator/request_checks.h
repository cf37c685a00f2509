// The checks of a request that depend on the collection or the cluster.

#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "cluster/cluster_directory.h"
#include "service/service.h"
#include "sivf/cluster.pb.h"
#include "sivf/command.pb.h"

namespace sivf {

// The public ID of a session or job: its collection, and the log index that
// created it. An ID of a deleted collection is therefore never valid again.
struct EntryHandle {
  // Returns nothing unless `text` is a result of Format.
  static std::optional<EntryHandle> Parse(const std::string& text);
  std::string Format() const;

  CollectionId collection_id = 0;
  LogIndex index = 0;
};

void SetWriteIdentity(LogIndex session_index, const WriteIdentity& identity,
                      proto::WriteRows& write);

// Returns InvalidArgument, naming the vector, if one does not suit `settings`.
absl::Status CheckVectors(const proto::CollectionSettings& settings,
                          const RequestVectors& vectors);

// Sets `normalized` to the rows' `records` in normal form. Returns
// InvalidArgument if one does not suit `settings`; `field_name` names it, with
// "#" for its index.
absl::Status NormalizeAttributes(
    const proto::CollectionSettings& settings,
    const std::vector<std::string>& records, const std::string& field_name,
    size_t max_record_bytes,
    google::protobuf::RepeatedPtrField<std::string>& normalized);

// Returns InvalidArgument if the attributes of `row_count` rows could exceed
// the memory for a response of `max_row_count` rows. That needs large updates.
absl::Status CheckResponseAttributeBytes(
    const proto::CollectionSettings& settings, size_t row_count,
    size_t max_row_count);

// Returns InvalidArgument unless the cluster has enough workers.
absl::Status CheckReplicationFactor(uint32_t replication_factor,
                                    const ClusterView& view);

void FillDefaultSettings(proto::CollectionSettings& settings);

// Returns the catalog entry of a new collection: `settings` with the defaults
// filled in, and the log on the live nodes that hold the fewest logs.
absl::StatusOr<proto::CatalogEntry> PlanCollection(
    const std::string& name, proto::CollectionSettings settings,
    const ClusterView& view);

// The error of a node that has no ClusterView yet.
absl::Status MakeNoViewError();

}  // namespace sivf
