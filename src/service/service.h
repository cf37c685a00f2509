// The operations of the public API, independent of the wire protocol.

#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "attributes/filter.h"
#include "base/status.h"
#include "base/task.h"
#include "base/types.h"
#include "kernels/matrix.h"
#include "service/metrics.h"
#include "sivf/cluster.pb.h"
#include "sivf/manifest.pb.h"

namespace sivf {

inline constexpr size_t kMaxDimension = 4096;
inline constexpr size_t kMaxK = 10'000;
inline constexpr size_t kMaxRecallK = 1000;
inline constexpr size_t kMaxRowsPerRequest = 10'000;
inline constexpr size_t kMaxQueriesPerRequest = 1024;
// Limits queries times k in a request that includes attributes.
inline constexpr size_t kMaxHitsWithAttributes = 102'400;
// The same with `group_by` or `search_after`, which search for more hits.
inline constexpr size_t kMaxSelectedHitCount = kMaxHitsWithAttributes / 4;
inline constexpr size_t kMaxBodyBytes = size_t{64} << 20;
inline constexpr Duration kMaxSearchTimeout = 60s;
inline constexpr size_t kMaxListCount = size_t{1} << 20;
inline constexpr size_t kMinSegmentRows = 1000;
inline constexpr size_t kMaxSegmentRows = 100'000'000;
inline constexpr Duration kDefaultBackupTimeout = 2min;
inline constexpr Duration kMaxBackupTimeout = 1h;
inline constexpr Duration kMaxUploadTimeout = 1h;

// The vectors of a request as the client sent them, possibly of unequal sizes.
struct RequestVectors {
  std::vector<float> values;    // Vector after vector.
  std::vector<uint32_t> sizes;  // The number of components of each.
  // The request's name for a vector in error messages. "#" stands for its
  // index, as in "rows[#].vector".
  std::string field_name;
  // Of upserted rows, not yet checked against the schema; see
  // attributes/record.h.
  std::vector<std::string> attribute_records;
};

// An update, or a delete by filter. See proto::RowEdit.
struct EditRequest {
  std::vector<RowId> ids;
  std::optional<FilterExpression> filter;
  std::vector<std::string> patches;  // Not yet checked against the schema.
};

struct SearchOptions {
  friend auto operator<=>(const SearchOptions&, const SearchOptions&) = default;

  uint32_t k = 10;
  uint32_t probe_count = 0;  // 0 lets the probe rule decide.
  Duration timeout = 1s;
  bool allow_partial = false;
  bool force_per_segment_routing = false;
  bool is_exact = false;
  bool includes_attributes = false;
  // Such a search is no lasting load, so it causes no extra copies of shards.
  bool is_calibration = false;
  // Runs on the low-priority threads of all nodes, and is no lasting load.
  bool is_background = false;
  // For measurements of recall: `probe_count` lists only yield a threshold,
  // under which all lists are then scanned with wide margins.
  bool is_reference = false;
  // For measurements of recall: the most rows that any query holds out, and a
  // replacement for the snapshot's effort levels.
  uint32_t max_held_out_count = 0;
  std::optional<uint32_t> trial_level;
  uint32_t typical_probe_count = 0;  // Unless 0, replaces the calibrated one.
  // With `is_calibration`: the ListPruning, or none if the margin is 0. The
  // margin also sets the bounds of a reference or an explicit `probe_count`.
  float trial_list_margin = 0;
  float trial_cutoff_increase = 0;
  // A serialized proto::Filter, or empty. The service sets it from the
  // request's `filter`.
  std::string compiled_filter;
  size_t filter_clause_count = 0;  // Of `compiled_filter`.
  // TailSnapshot::EstimateElementsPerRow of `compiled_filter`.
  size_t filter_element_count = 0;
  // TailSnapshot::EstimateRowsPerMatch of `compiled_filter`, or 0 if unknown.
  size_t tail_rows_per_match = 0;
  // The other fields are for the rounds of a HitSelection.
  // The SearchClass::GetIndex of its request.
  std::optional<uint32_t> request_class_index;
  // With `allow_partial`: the segments get only a part of the time.
  bool may_have_later_rounds = false;
  // With `allow_partial`: they are not asked, and count as missing. Ascending.
  std::vector<SegmentId> excluded_segment_ids;
  // Limits the records of `includes_attributes` to this scalar attribute.
  std::optional<std::string> only_attribute_name;
};

struct Hit {
  friend bool operator==(const Hit&, const Hit&) = default;

  RowId id = 0;
  double distance = 0;
};

// The parameters of a search that select among the nearest rows.
struct HitOptions {
  friend bool operator==(const HitOptions&, const HitOptions&) = default;

  // The row whose vector replaces the queries. It and its group are no hits.
  std::optional<RowId> row_id;
  // Only the best hit of each value of this attribute counts.
  std::optional<std::string> group_by;
  std::optional<Hit> search_after;  // Applies after `group_by`.
  std::optional<double> max_distance;
  // Limits the attributes of a search with `includes_attributes`.
  std::optional<std::vector<std::string>> attribute_names;
  // The key of the group of `row_id`, if any. The service sets it.
  std::optional<std::string> excluded_group_key;
};

struct SearchRequest {
  MonotonicTime GetDeadline() const { return arrival_time + options.timeout; }

  RequestVectors queries;
  SearchOptions options;
  MonotonicTime arrival_time;  // The timeout counts from here.
  std::optional<FilterExpression> filter;
  // The client is about to send further searches for the same batch.
  bool has_successor = false;
  HitOptions hit_options;
};

struct SearchStats {
  uint32_t probe_count = 0;
  uint32_t routing_count = 0;
  uint32_t segment_count = 0;
  uint32_t worker_count = 0;
  uint64_t scanned_row_count = 0;
  uint64_t tail_row_count = 0;
  bool is_recall_unaudited = false;
};

struct SearchResult {
  std::vector<Hit> hits;                       // Ordered by (distance, ID).
  std::vector<SegmentId> missing_segment_ids;  // Empty iff complete.
  LogIndex snapshot_version = 0;
  bool is_routing_shared = true;
  SearchStats stats;
  std::vector<std::string> attribute_records;  // Per hit, if requested.
  // SearchClass::GetIndex, for a search of segments without a probe count.
  std::optional<uint32_t> class_index;
  // The missing segments, and those that were requested together with them but
  // hold none of this query's lists. In any order, and may repeat.
  std::vector<SegmentId> unanswered_segment_ids;
  CollectionId collection_id = 0;  // Of the collection that answered.
};

// Returns the segments named by the status of a refused read, if any.
std::vector<SegmentId> GetMissingSegmentIds(const absl::Status& status);

// Returns the error `status` with `segment_ids` attached.
absl::Status AttachMissingSegmentIds(absl::Status status,
                                     const std::vector<SegmentId>& segment_ids);

// Returns the form in which the API shows `collection_id`.
std::string FormatCollectionId(CollectionId collection_id);

struct StoredRows : RowBatch {
  CollectionId collection_id = 0;
};

struct RowCount {
  uint64_t row_count = 0;
  LogIndex snapshot_version = 0;
  CollectionId collection_id = 0;
};

struct ScanRequest {
  std::optional<FilterExpression> filter;
  std::optional<RowId> after_id;
  uint32_t limit = 100;  // From 1 to kMaxRowsPerRequest.
  bool includes_vectors = false;
};

struct ScanPage {
  RowBatch rows;  // By ascending ID. Has no values unless they were requested.
  std::optional<RowId> next_after_id;  // Absent if no further row matches.
  LogIndex snapshot_version = 0;
  CollectionId collection_id = 0;
};

struct AliasDescription {
  std::string alias;
  std::string collection_name;
};

// Makes retries of a write idempotent.
struct WriteIdentity {
  std::string session_id;
  uint64_t sequence_number = 0;
  // Unless 0, distinguishes a retry from another write with the same number.
  uint64_t nonce = 0;

  bool operator==(const WriteIdentity&) const = default;
};

struct SegmentDescription {
  SegmentId segment_id = 0;
  uint64_t row_count = 0;  // Live rows.
  std::string fingerprint;
  std::vector<NodeId> node_ids;
  // Every row belongs to a list in [list_begin, list_end).
  ListId list_begin = 0;
  ListId list_end = 0;
};

// The recall of a sample of the recent default searches on all nodes.
struct MeasuredRecall {
  double mean_recall = 0;  // Meaningful only with samples.
  uint64_t sample_count = 0;
  double miss_factor = 1;  // EffortLevels::ComputeMissFactor.
};

// What a collection's log alone confirms, without any segment.
struct CollectionIdentity {
  std::string collection_id;
  proto::CollectionSettings settings;
};

struct CollectionDescription {
  std::string name;
  proto::CollectionSettings settings;
  uint64_t row_count = 0;
  uint64_t tail_row_count = 0;
  LogIndex snapshot_version = 0;
  std::vector<NodeId> log_node_ids;  // The leader first.
  uint64_t max_list_row_count = 0;
  uint32_t default_probe_count = 0;  // 0 before the first model.
  uint32_t model_list_count = 0;     // Likewise.
  std::vector<SegmentDescription> segments;
  MeasuredRecall recall;
  bool is_restoring = false;  // As in the manifest.
  std::string restore_token;  // Of the backup that started that state, if any.
};

struct SettingsUpdate {
  std::optional<bool> auto_compaction;
  std::optional<uint32_t> replication_factor;
  std::optional<proto::Layout> layout;
  std::optional<double> target_recall;
  std::optional<WriteIdentity> identity;
  bool abandons_restore = false;
  AttributeSchema added_attributes;
};

// The preconditions of an import. A violated one yields AlreadyExists.
struct ImportConditions {
  // No upsert or delete precedes the job's rank. The job fails instead of
  // replacing a row of another import.
  bool requires_unwritten = false;
  // The collection has no rows. The job fails if an earlier import, or another
  // one with this condition or a `restore_token`, is published first.
  bool requires_empty = false;
  // Unless empty, identifies a backup, and the job fails as above. It ranks as
  // of the start of the collection's restoring state, and replaces a running
  // attempt with this token. Before that state, the collection has neither rows
  // nor a model.
  std::string restore_token;
  // If false, a restore yields InvalidArgument instead of starting that state.
  bool may_start_restoring = true;
  // Unless empty, an unpublished import whose superseding writes also supersede
  // this one.
  std::string rank_job_id;
  // The rows were read before this call; otherwise, before their part arrives.
  // See metadata/import_replay.h. A `rank_job_id` without this condition then
  // only holds the rank: it takes no parts, its cancellation fails this job,
  // and it succeeds when this one is published.
  bool rows_precede_job = false;
  // The job fails after this long without a part, a renewal or its commit. 0
  // selects an hour.
  uint32_t idle_timeout_ms = 0;
  // All attempts with it yield one job.
  std::optional<WriteIdentity> identity;

  bool operator==(const ImportConditions&) const = default;
};

struct ImportOptions {
  // The number of parts, whose indexes are 0 to part_count - 1.
  uint32_t part_count = 0;
  // The number of centroid parts; 0 selects the collection's model.
  uint32_t centroid_part_count = 0;
  uint32_t list_count = 0;    // For training; 0 selects the collection's.
  uint32_t segment_rows = 0;  // 0 selects the collection's.
  // Unless 0, the centroids were trained on this many rows, and automatic
  // retraining may replace them.
  uint64_t trained_row_count = 0;
};

struct ImportPart {
  std::string job_id;
  uint32_t part_index = 0;
  bool has_centroids = false;  // If so, the IDs of `rows` are ignored.
  RowBatch rows;
};

struct JobDescription {
  std::string job_id;
  std::string collection_name;
  std::string kind;      // A proto::Job::Kind in lowercase.
  std::string state;     // A proto::Job::State in lowercase.
  std::string progress;  // The current step, for display.
  absl::Status error;    // Not OK iff the state is "failed".
  CollectionId collection_id = 0;
  std::string alias;  // Through which the job was submitted, if any.
};

struct BackupDescription {
  std::string job_id;
  LogIndex snapshot_version = 0;
  proto::CollectionSettings settings;
  uint64_t row_count = 0;  // Of all parts.
  // Per part, the holders of its first row; none if that is in the tail.
  std::vector<std::vector<NodeId>> part_node_ids;
  // Of the current model; both are 0 if there is none.
  uint64_t centroid_part_count = 0;
  uint64_t trained_row_count = 0;
};

struct NodeDescription {
  proto::NodeRegistration registration;
  bool is_live = false;
  proto::NodeIntent::State state = proto::NodeIntent::ACTIVE;
};

// A node's state, and what all collections still assign to it.
struct NodeAssignments {
  proto::NodeIntent intent;
  uint64_t segment_count = 0;
  uint64_t log_count = 0;
  // The jobs whose end the drain awaits, once the node has no other segments.
  std::vector<std::string> blocking_job_ids;
};

// What the answering node knows of a collection, without contacting others.
struct CollectionHealth {
  std::string name;
  std::vector<NodeId> log_node_ids;
  NodeId excluded_log_node_id;  // Empty if none is excluded.
  uint64_t segment_count = 0;
  uint64_t fingerprint_count = 0;
  uint64_t under_replicated_segment_count = 0;
  std::vector<SegmentId> unavailable_segment_ids;  // Without a live holder.
  std::vector<NodeId> awaited_node_ids;  // The holders of those segments.
  uint64_t tail_row_count = 0;
  uint64_t change_count = 0;   // In the change history.
  std::string waiting_reason;  // Empty if the node is ready for it.
  MeasuredRecall recall;
  uint64_t segment_row_count = 0;  // Without those in delete bitmaps.
  // Of the open and the recently finished jobs.
  std::map<std::pair<proto::Job::Kind, proto::Job::State>, uint64_t> job_counts;
  // An alias has its own log, and the rows and segments of its collection.
  bool is_alias = false;
};

// An entry of a node's quarantine; see quarantine/quarantine.h.
struct QuarantineDescription {
  std::string name;
  std::string collection_name;
  std::string cause;
  uint64_t byte_count = 0;
  bool has_log = false;
  std::string creation_time;  // RFC 3339.
  std::string expiry_time;    // Likewise, or empty if the entry never expires.
};

struct ClusterDescription {
  NodeId node_id;  // The answering node.
  NodeId controller_node_id;
  std::vector<NodeDescription> nodes;
  std::vector<CollectionHealth> collections;
  std::optional<uint64_t> available_disk_bytes;   // Of the answering node.
  std::vector<std::string> certificate_warnings;  // Likewise.
  std::map<NodeId, NodeId> relay_node_ids;        // Likewise; see LogService.
  // Why the loss of one zone could lose data or stop a collection.
  std::vector<std::string> zone_warnings;
  std::vector<QuarantineDescription> quarantine;  // Of the answering node.
};

// One restart of the log, or one removal of segments, by an earlier request.
struct EarlierLoss {
  std::optional<LogIndex> last_kept_version;
  std::vector<proto::SegmentInfo> discarded_segments;
};

// What a forced recovery gave up in one collection.
struct CollectionRecovery {
  std::string name;
  // Set if the log was restarted. Writes with a later version are lost.
  std::optional<LogIndex> last_kept_version;
  std::vector<proto::SegmentInfo> discarded_segments;
  absl::Status error;  // Not OK if the recovery is incomplete.
  std::vector<EarlierLoss> earlier_losses;  // The latest ones.
  // Of the writes to a restoring collection, in this or an earlier recovery.
  uint32_t lost_record_file_count = 0;
};

struct RecallRequest {
  RequestVectors queries;
  uint32_t query_count = 100;  // Of stored rows, if `queries` is empty.
  uint32_t k = 50;
  uint32_t probe_count = 0;  // 0 lets the probe rule decide.
};

struct RecallResult {
  uint32_t k = 0;
  uint32_t query_count = 0;
  uint32_t min_probe_count = 0;  // Other queries may probe more.
  double mean_recall = 0;
  double min_recall = 0;
  LogIndex snapshot_version = 0;
};

// Call and await every method on the node's event loop.
//
// The protocol layer checks syntax and the limits above; the service checks
// what depends on the collection. Errors have the codes InvalidArgument,
// NotFound, AlreadyExists, ResourceExhausted, Unavailable and DeadlineExceeded.
// After the last two a write may still take effect; after the others it does
// not.
class Service {
 public:
  template <typename T>
  using Result = Task<absl::StatusOr<T>>;

  virtual ~Service() = default;

  // A replication_factor or segment_rows of 0 selects the default.
  virtual Result<CollectionDescription> CreateCollection(
      std::string name, proto::CollectionSettings settings) = 0;
  // Calls of CreateSessionCollection with one result of OpenCreationSession
  // create at most one collection, and none after a later drop of `name`.
  virtual Result<std::string> OpenCreationSession(std::string name) = 0;
  virtual Result<CollectionDescription> CreateSessionCollection(
      std::string name, proto::CollectionSettings settings,
      std::string session_id) = 0;
  // The same. If this call creates the collection, its imports with
  // `restore_token` have the condition `requires_unwritten`.
  virtual Result<CollectionDescription> CreateRestoreTarget(
      std::string name, proto::CollectionSettings settings,
      std::string session_id, std::string restore_token) = 0;
  // Yields a value that no other collection, also of the same name, ever has.
  virtual Result<CollectionIdentity> GetCollectionId(std::string name) = 0;
  virtual Result<CollectionDescription> DescribeCollection(
      std::string name) = 0;
  virtual Result<CollectionDescription> UpdateCollection(
      std::string name, SettingsUpdate update) = 0;
  virtual Task<absl::Status> DropCollection(std::string name) = 0;
  // Yields NotFound unless `name` still names the collection of `session_id`,
  // so a delayed or repeated call never drops a later collection.
  virtual Task<absl::Status> DropSessionCollection(std::string name,
                                                   std::string session_id) = 0;
  virtual Result<std::vector<std::string>> ListCollections() = 0;

  // An alias replaces `name` in every method. Of all calls of SetAlias and
  // DeleteAlias with one result of OpenAliasSession, at most one takes effect.
  virtual Result<std::string> OpenAliasSession(std::string alias) = 0;
  virtual Result<AliasDescription> SetAlias(
      AliasDescription alias, std::optional<std::string> session_id) = 0;
  virtual Result<AliasDescription> GetAlias(std::string alias) = 0;
  virtual Task<absl::Status> DeleteAlias(
      std::string alias, std::optional<std::string> session_id) = 0;
  virtual Result<std::vector<AliasDescription>> ListAliases() = 0;

  virtual Result<std::string> CreateSession(std::string name) = 0;
  virtual Result<LogIndex> UpsertRows(
      std::string name, std::vector<RowId> ids, RequestVectors vectors,
      std::optional<WriteIdentity> identity) = 0;
  virtual Result<LogIndex> DeleteRows(
      std::string name, std::vector<RowId> ids,
      std::optional<WriteIdentity> identity) = 0;
  virtual Result<LogIndex> EditRows(std::string name, EditRequest edit,
                                    std::optional<WriteIdentity> identity) = 0;

  // Yields the rows that exist, in the order of `ids`.
  virtual Result<StoredRows> GetRows(std::string name,
                                     std::vector<RowId> ids) = 0;

  virtual Result<RowCount> CountRows(
      std::string name, std::optional<FilterExpression> filter) = 0;
  virtual Result<ScanPage> ScanRows(std::string name, ScanRequest request) = 0;

  // Yields one result per query, all of one snapshot.
  virtual Result<std::vector<SearchResult>> Search(std::string name,
                                                   SearchRequest request) = 0;

  // These three yield a job ID. A `list_count` of 0 selects the collection's.
  virtual Result<std::string> StartCompaction(std::string name,
                                              bool is_full) = 0;
  virtual Result<std::string> StartTraining(std::string name,
                                            uint32_t list_count) = 0;
  virtual Result<std::string> StartImport(std::string name) = 0;

  // StartImport, if `conditions` hold.
  virtual Result<std::string> StartConditionalImport(
      std::string name, ImportConditions conditions) = 0;

  // Submits a compaction or training once per `identity`, and yields its ID.
  virtual Result<std::string> StartSessionJob(std::string name, proto::Job job,
                                              WriteIdentity identity) = 0;

  // Stages a part on a worker, preferably this node. Repeating an index
  // replaces the part. An import that receives no part for an hour fails.
  virtual Task<absl::Status> AddImportPart(ImportPart part) = 0;

  // Starts building segments from the parts. Of rows with equal IDs, the last
  // in part order wins. Idempotent.
  virtual Task<absl::Status> CommitImport(std::string job_id,
                                          ImportOptions options) = 0;

  // Pins a snapshot that includes every acknowledged write, until the job is
  // cancelled or expires.
  virtual Result<BackupDescription> StartBackup(
      std::string name, proto::BackupOptions options) = 0;

  // Yields a part of the snapshot's live rows, possibly empty, or of the
  // centroids of its current model. Every node yields the same.
  virtual Result<RowBatch> ReadBackupPart(std::string job_id,
                                          uint32_t part_index,
                                          bool has_centroids) = 0;

  // Sets a node's state. A node becomes DRAINING in place of REMOVED while it
  // has a segment or log replica, so callers repeat the call. Refuses to leave
  // a collection too few nodes.
  virtual Result<NodeAssignments> SetNodeState(proto::NodeIntent intent) = 0;

  // Yields a session_id for SetNodeState. Calls with it never replace a state
  // that a call without it has set since.
  virtual Result<std::string> OpenNodeSession(NodeId node_id) = 0;

  // Restarts the timeout after which a job that waits for its client expires.
  virtual Task<absl::Status> RenewJob(std::string job_id) = 0;

  // Lets a backup succeed unless it has finished, and releases its snapshot.
  virtual Task<absl::Status> CompleteBackup(std::string job_id) = 0;

  // Fails the job unless it has finished. A failed job publishes nothing more.
  virtual Task<absl::Status> CancelJob(std::string job_id) = 0;

  // Yields the job once it has finished, or as it is after `max_wait`.
  virtual Result<JobDescription> DescribeJob(std::string job_id,
                                             Duration max_wait) = 0;

  // Yields the unfinished and the recent jobs of the collection `name`, or of
  // all if it is empty, by collection name and then in submission order.
  virtual Result<std::vector<JobDescription>> ListJobs(std::string name) = 0;

  virtual absl::StatusOr<ClusterDescription> DescribeCluster() = 0;

  // Returns whether this node knows a member with that data directory.
  virtual bool HasMemberDirectory(uint64_t directory_id) = 0;

  // Makes every collection available again without the writes and segments that
  // only unreachable nodes have. For an operator who accepts that loss. Without
  // a majority of the voters, the operator must also confirm that those nodes
  // are stopped, since nothing can fence them.
  virtual Result<std::vector<CollectionRecovery>> RecoverCluster(
      bool are_nodes_stopped) = 0;

  // Compares searches with brute force, all on one snapshot.
  virtual Result<RecallResult> MeasureRecall(std::string name,
                                             RecallRequest request) = 0;

  // Returns OK once this node has caught up, or else what it waits for.
  virtual absl::Status CheckReadiness() = 0;

  // Like CheckReadiness, but also requires a quorum of etcd, without which a
  // stopped node cannot start again.
  virtual Task<absl::Status> CheckRestartSafety() = 0;

  virtual CoordinatorMetrics GetMetrics() = 0;
};

}  // namespace sivf
