// Test support: clients that record their history in a simulation, and the
// check of that history.
//
// Each writer owns kRowsPerWriter IDs and performs one write at a time. A row's
// vector encodes its ID and the number of the write that stored it, so a read
// of all rows must equal, for each writer, the state after a prefix of its
// writes. Most versions of a row also have attributes, which filters select by.

#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "attributes/test_support.h"
#include "base/async.h"
#include "node/simulated_files.h"
#include "node/simulated_nodes.h"

namespace sivf {

class SimulatedClients {
 public:
  static constexpr const char* kName = "rows";
  static constexpr size_t kDimension = 2;
  static constexpr size_t kWriterCount = 3;
  static constexpr RowId kRowsPerWriter = 12;

  // The number of the write that stored each live row.
  using RowVersions = std::map<RowId, size_t>;

  struct Counts {
    size_t write_count = 0;
    size_t import_count = 0;
    size_t read_count = 0;
    size_t partial_read_count = 0;
    size_t audited_partial_read_count = 0;
    size_t job_count = 0;
    size_t backup_count = 0;
    // Those that took longer than nodes retain other snapshots.
    size_t long_backup_count = 0;
  };

  SimulatedClients(SimulatedNodes& nodes, Counts& counts)
      : nodes_(nodes), loop_(nodes.GetLoop()), counts_(counts) {}

  // Without an operator, only the controller schedules maintenance.
  void StartClients(bool has_operator) {
    for (size_t writer = 0; writer < kWriterCount; ++writer) {
      StartClient(RunWriter(writer));
      StartClient(RunReader());
    }
    if (has_operator) StartClient(RunOperator());
    StartClient(RunBackups());
  }

  static AttributeSchema GetSchema() {
    return MakeSchema({{"name", "keyword"}, {"version", "integer"}});
  }

  // Each client ends once its current write or job has a definite outcome.
  void StopClients() { is_stopping_ = true; }
  bool HaveClientsEnded() const { return running_client_count_ == 0; }

  // Records a search for all rows, or for those whose attribute "version" is at
  // least `min_version`. Yields whether it was complete.
  Task<bool> SearchAllRows(size_t node_index, SearchOptions options,
                           std::optional<int64_t> min_version = std::nullopt) {
    options.k = 2 * kWriterCount * kRowsPerWriter;
    std::optional<FilterExpression> filter;
    if (min_version.has_value()) {
      filter = MakeComparison("version", FilterOperator::kGte, *min_version);
    }
    Read read{.start_time = loop_.GetTime(), .min_version = min_version};
    const auto results = co_await CallNode<std::vector<SearchResult>>(
        node_index, [options, filter](Service& service, MonotonicTime now) {
          const std::vector<float> origin(kDimension);
          return service.Search(
              kName,
              {MakeRequestVectors({origin, kDimension}), options, now, filter});
        });
    if (!results.ok()) co_return false;
    const SearchResult& result = results->front();
    for (size_t i = 0; const Hit& hit : result.hits) {
      const auto id = static_cast<double>(hit.id);
      AddRow(read, hit.id, std::sqrt(hit.distance - (id * id)));
      if (!options.includes_attributes) continue;
      EXPECT_EQ(result.attribute_records.at(i++),
                MakeRowRecord(hit.id, read.rows[hit.id]));
    }
    read.is_partial = !result.missing_segment_ids.empty();
    EXPECT_TRUE(options.allow_partial || !read.is_partial);
    if (read.is_partial && options.probe_count == kMaxListCount) {
      read.missing_rows = FindRows(node_index, result.missing_segment_ids);
      counts_.audited_partial_read_count += read.missing_rows ? 1 : 0;
    }
    if (!read.is_partial && !filter.has_value()) {
      RecordSnapshot(result.snapshot_version, read.rows);
    }
    RecordRead(read);
    co_return !read.is_partial;
  }

  void CheckHistory() const {
    for (const Read& read : reads_) {
      for (size_t writer = 0; writer < kWriterCount; ++writer) {
        ASSERT_TRUE(IsExplained(read, writer))
            << "no state of writer " << writer << " explains the read from "
            << read.start_time.time_since_epoch().count() << " to "
            << read.end_time.time_since_epoch().count() << " of "
            << testing::PrintToString(read.rows);
      }
    }
  }

 private:
  static constexpr Duration kClientTimeout = 1500ms;
  // Enough changes to make the controller fold them into delete bitmaps.
  static constexpr RowId kBulkDeleteRowCount = 1000;

  using RowSet = std::set<std::pair<const RowId, size_t>>;

  struct Write {
    MonotonicTime start_time;
    MonotonicTime end_time = MonotonicTime::max();
    RowVersions rows;  // The writer's rows afterwards.
  };

  struct Read {
    MonotonicTime start_time;
    MonotonicTime end_time;
    bool is_partial = false;
    std::optional<int64_t> min_version;
    RowVersions rows;
    // Of a partial read of all lists: the rows of the segments that it names.
    std::optional<RowSet> missing_rows;
  };

  template <typename T>
  using Request = std::function<Service::Result<T>(Service&, MonotonicTime)>;

  static Service::Result<bool> YieldTrueIfOk(Task<absl::Status> task) {
    SIVF_CO_RETURN_IF_ERROR(co_await task);
    co_return true;
  }

  static bool HasAttributes(size_t version) { return version % 3 != 0; }

  static std::string MakeRowRecord(RowId id, size_t version) {
    if (!HasAttributes(version)) return "";
    return MakeRecord({{"name", std::to_string(id)},
                       {"version", static_cast<int64_t>(version)}});
  }

  static RowVersions SelectMatches(const Read& read, RowVersions rows) {
    std::erase_if(rows, [&](const auto& row) {
      return read.min_version.has_value() &&
             (!HasAttributes(row.second) ||
              std::cmp_less(row.second, *read.min_version));
    });
    return rows;
  }

  static void AddRow(Read& read, RowId id, double version) {
    EXPECT_EQ(version, std::floor(version)) << "row " << id;
    EXPECT_TRUE(read.rows.emplace(id, version).second) << "duplicate " << id;
  }

  static void AddRows(Read& read, const RowBatch& rows) {
    for (size_t i = 0; i < rows.ids.size(); ++i) {
      AddRow(read, rows.ids[i], rows.GetVectors().GetRow(i)[1]);
      EXPECT_EQ(GetAttributeRecord(rows.attribute_records, i),
                MakeRowRecord(rows.ids[i], read.rows[rows.ids[i]]));
    }
  }

  void RecordSnapshot(LogIndex version, const RowVersions& rows) {
    EXPECT_EQ(snapshots_.emplace(version, rows).first->second, rows)
        << "results differ at snapshot " << version;
  }

  void RecordRead(Read read) {
    ++(read.is_partial ? counts_.partial_read_count : counts_.read_count);
    read.end_time = loop_.GetTime();
    reads_.push_back(std::move(read));
  }

  std::optional<RowSet> FindRows(size_t node_index,
                                 const std::vector<SegmentId>& segment_ids) {
    if (!nodes_.IsRunning(node_index)) return std::nullopt;
    RowSet found;
    for (const SegmentId segment_id : segment_ids) {
      const auto rows = FindStoredRows(nodes_, node_index, segment_id);
      if (!rows.has_value()) return std::nullopt;
      for (size_t i = 0; i < rows->ids.size(); ++i) {
        found.emplace(rows->ids[i], rows->GetVectors().GetRow(i)[1]);
      }
    }
    return found;
  }

  // Returns whether `read` may see `seen` of a writer whose rows are `state`.
  static bool IsConsistent(const Read& read, const RowVersions& seen,
                           const RowVersions& state) {
    if (!read.is_partial) return state == seen;
    return std::ranges::includes(state, seen) &&
           std::ranges::all_of(state, [&](const auto& row) {
             return seen.contains(row.first) || !read.missing_rows ||
                    read.missing_rows->contains(row);
           });
  }

  bool IsExplained(const Read& read, size_t writer) const {
    const RowVersions seen(
        read.rows.lower_bound(writer * kRowsPerWriter),
        read.rows.lower_bound((writer + 1) * kRowsPerWriter));
    const std::vector<Write>& writes = writes_[writer];
    for (size_t i = 0; i < writes.size(); ++i) {
      const bool is_outdated =
          i + 1 < writes.size() && writes[i + 1].end_time < read.start_time;
      if (is_outdated || writes[i].start_time > read.end_time) continue;
      if (IsConsistent(read, seen, SelectMatches(read, writes[i].rows))) {
        return true;
      }
    }
    return false;
  }

  void StartClient(Task<> client) {
    ++running_client_count_;
    Spawn(loop_, std::move(client), [this] { --running_client_count_; });
  }

  size_t ChooseNode() {
    return nodes_.GetRandom().GenerateIndex(nodes_.GetNodeCount());
  }

  Task<> SleepUpTo(Duration maximum) {
    return SleepFor(loop_, nodes_.GetRandom().GenerateDuration({1ms, maximum}));
  }

  // A request that times out still waits in a paused node, as in a socket.
  template <typename T>
  Service::Result<T> CallNode(size_t node_index, Request<T> request) {
    if (!nodes_.IsRunning(node_index)) co_return absl::UnavailableError("down");
    const Promise<absl::StatusOr<T>> response(loop_);
    EventLoop& node_loop = nodes_.GetContext(node_index).loop;
    node_loop.Post([&node_loop, &service = nodes_.GetService(node_index),
                    request, response] {
      Spawn(node_loop, request(service, node_loop.GetTime()),
            [response](absl::StatusOr<T> result) {
              response.Resolve(std::move(result));
            });
    });
    co_return co_await response.WaitUntil(
        loop_.GetTime() + kClientTimeout,
        absl::DeadlineExceededError("client"));
  }

  // Repeats `request` on random nodes until the outcome is not retryable.
  template <typename T>
  Service::Result<T> CallCluster(Request<T> request) {
    while (true) {
      absl::StatusOr<T> result = co_await CallNode(ChooseNode(), request);
      if (result.ok() || absl::IsInvalidArgument(result.status()) ||
          absl::IsNotFound(result.status())) {
        co_return result;
      }
      co_await SleepUpTo(100ms);
    }
  }

  // Yields whether the job succeeded.
  Task<bool> WaitForJob(std::string job_id) {
    while (true) {
      const auto job = co_await CallCluster<JobDescription>(
          [job_id](Service& service, MonotonicTime) {
            return service.DescribeJob(job_id, 1s);
          });
      EXPECT_EQ(job.status(), absl::OkStatus());
      if (!job.ok() || job->state == "failed") co_return false;
      if (job->state == "succeeded") co_return true;
    }
  }

  Task<bool> ImportRows(RowBatch rows) {
    const std::string job_id =
        *co_await CallCluster<std::string>([](Service& service, MonotonicTime) {
          return service.StartImport(kName);
        });
    (co_await CallCluster<bool>([=](Service& service, MonotonicTime) {
      return YieldTrueIfOk(service.AddImportPart({job_id, 0, false, rows}));
    })).IgnoreError();
    (co_await CallCluster<bool>([=](Service& service, MonotonicTime) {
      return YieldTrueIfOk(
          service.CommitImport(job_id, {.part_count = 1, .segment_rows = 3}));
    })).IgnoreError();
    co_return co_await WaitForJob(job_id);
  }

  Task<> RunWriter(size_t writer) {
    Random& random = nodes_.GetRandom();
    std::vector<Write>& writes = writes_[writer];
    const std::string session_id =
        *co_await CallCluster<std::string>([](Service& service, MonotonicTime) {
          return service.CreateSession(kName);
        });
    for (size_t version = 1; !is_stopping_; ++version) {
      const bool is_delete = random.GenerateBool(0.35);
      const bool is_import = !is_delete && random.GenerateBool(0.1);
      Write write{.start_time = loop_.GetTime(), .rows = writes.back().rows};
      RowBatch rows{kDimension};
      for (size_t i = random.GenerateIndex(is_import ? 8 : 3) + 1; i > 0; --i) {
        const RowId id =
            (writer * kRowsPerWriter) + random.GenerateIndex(kRowsPerWriter);
        rows.AppendRow(
            id,
            std::vector{static_cast<float>(id), static_cast<float>(version)},
            MakeRowRecord(id, version));
        write.rows[id] = version;
        if (is_delete) write.rows.erase(id);
      }
      if (is_delete && random.GenerateBool(0.03)) {
        for (RowId i = 0; i < kBulkDeleteRowCount; ++i) {
          rows.ids.push_back((kWriterCount * kRowsPerWriter) + i);
        }
      }
      writes.push_back(write);

      if (is_import && !co_await ImportRows(rows)) {
        writes.pop_back();
        continue;
      }
      if (!is_import) {
        const WriteIdentity identity{session_id, version};
        const auto index = co_await CallCluster<LogIndex>(
            [=](Service& service, MonotonicTime) {
              return is_delete
                         ? service.DeleteRows(kName, rows.ids, identity)
                         : service.UpsertRows(kName, rows.ids,
                                              MakeRequestRows(rows), identity);
            });
        EXPECT_EQ(index.status(), absl::OkStatus());
      }
      writes.back().end_time = loop_.GetTime();
      ++(is_import ? counts_.import_count : counts_.write_count);
      // A read that starts right after an acknowledgment is the strictest test.
      co_await SleepFor(loop_, 1ns);
      co_await SearchAllRows(ChooseNode(), {.timeout = 200ms});
      co_await SleepUpTo(400ms);
    }
  }

  Task<> GetAllRows(size_t node_index) {
    Read read{.start_time = loop_.GetTime()};
    const auto rows = co_await CallNode<RowBatch>(
        node_index, [](Service& service, MonotonicTime) {
          std::vector<RowId> ids(kWriterCount * kRowsPerWriter);
          std::iota(ids.begin(), ids.end(), 0);
          return service.GetRows(kName, ids);
        });
    if (!rows.ok()) co_return;
    AddRows(read, *rows);
    RecordRead(read);
  }

  // Reads slowly, so that maintenance and faults happen between the parts.
  // Limits its retries, since restarts may have removed every pin.
  Task<bool> ReadBackupParts(const BackupDescription& backup, Read& read) {
    constexpr int kMaxFailureCount = 20;
    int failure_count = 0;
    for (uint32_t index = 0; index < backup.part_node_ids.size();) {
      co_await SleepUpTo(2s);
      const auto rows = co_await CallNode<RowBatch>(
          ChooseNode(), [=](Service& service, MonotonicTime) {
            return service.ReadBackupPart(backup.job_id, index,
                                          /*has_centroids=*/false);
          });
      if (rows.ok()) {
        AddRows(read, *rows);
        ++index;
      } else if (is_stopping_ || ++failure_count == kMaxFailureCount) {
        co_return false;
      }
    }
    co_return true;
  }

  // A backup is a read that takes place within the call that starts it.
  Task<> RunBackups() {
    proto::BackupOptions options;
    options.set_idle_timeout_ms(8000);
    options.set_part_rows(5);
    while (!is_stopping_) {
      co_await SleepUpTo(2s);
      Read read{.start_time = loop_.GetTime()};
      const BackupDescription backup = *co_await CallCluster<BackupDescription>(
          [options](Service& service, MonotonicTime) {
            return service.StartBackup(kName, options);
          });
      read.end_time = loop_.GetTime();
      // The job of a failed backup must expire.
      if (!co_await ReadBackupParts(backup, read)) continue;
      RecordSnapshot(backup.snapshot_version, read.rows);
      EXPECT_EQ(read.rows.size(), backup.row_count);
      reads_.push_back(read);
      ++counts_.backup_count;
      if (loop_.GetTime() - read.end_time >
          2 * Collection::kSnapshotRetention) {
        ++counts_.long_backup_count;
      }
      (co_await CallCluster<bool>([=](Service& service, MonotonicTime) {
        return YieldTrueIfOk(service.CancelJob(backup.job_id));
      })).IgnoreError();
    }
  }

  Task<> RunReader() {
    Random& random = nodes_.GetRandom();
    while (!is_stopping_) {
      if (random.GenerateBool(0.2)) {
        co_await GetAllRows(ChooseNode());
      } else {
        std::optional<int64_t> min_version;
        if (random.GenerateBool(0.4)) {
          min_version = random.GenerateIndex(writes_[0].size());
        }
        co_await SearchAllRows(
            ChooseNode(),
            {.probe_count = random.GenerateBool() ? 1 : uint32_t{kMaxListCount},
             .timeout = 300ms,
             .allow_partial = random.GenerateBool(),
             .force_per_segment_routing = random.GenerateBool(),
             .is_exact = random.GenerateBool(),
             .includes_attributes = random.GenerateBool()},
            min_version);
      }
      co_await SleepUpTo(500ms);
    }
  }

  // Requests flushes, merges and training.
  Task<> RunOperator() {
    while (!is_stopping_) {
      const uint64_t choice = nodes_.GetRandom().GenerateIndex(5);
      const std::string job_id = *co_await CallCluster<std::string>(
          [choice](Service& service, MonotonicTime) {
            return choice == 0 ? service.StartTraining(kName, 3)
                               : service.StartCompaction(kName, choice == 1);
          });
      if (co_await WaitForJob(job_id)) ++counts_.job_count;
      co_await SleepUpTo(1s);
    }
  }

  SimulatedNodes& nodes_;
  EventLoop& loop_;
  Counts& counts_;
  bool is_stopping_ = false;
  size_t running_client_count_ = 0;
  // Each writer's history starts with the empty state.
  std::vector<std::vector<Write>> writes_{kWriterCount, {Write{}}};
  std::vector<Read> reads_;
  std::map<LogIndex, RowVersions> snapshots_;
};

}  // namespace sivf
