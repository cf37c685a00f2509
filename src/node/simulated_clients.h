// Test support: clients that write, import, compact, train, back up and read
// the main collection, and record a SimulatedHistory. A row's vector encodes
// its ID and the number of the write that stored it.

#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <numeric>
#include <optional>
#include <string>
#include <vector>

#include "attributes/test_support.h"
#include "node/simulated_caller.h"
#include "node/simulated_files.h"
#include "node/simulated_history.h"

namespace sivf {

class SimulatedClients {
 public:
  static constexpr size_t kDimension = 2;
  // Enough changes to make the controller fold them into delete bitmaps.
  static constexpr RowId kBulkDeleteRowCount = 1000;

  SimulatedClients(SimulatedDeployment& nodes, SimulatedCaller& caller)
      : nodes_(nodes),
        caller_(caller),
        loop_(nodes.GetLoop()),
        random_(nodes.GetRandom()) {}

  static AttributeSchema GetSchema() {
    return MakeSchema({{"name", "keyword"}, {"version", "integer"}});
  }

  // An operator requests jobs until `operator_end_time`. Afterwards only the
  // controller schedules maintenance, so segments last.
  void StartClients(MonotonicTime operator_end_time) {
    for (size_t writer = 0; writer < kWriterCount; ++writer) {
      caller_.StartClient(RunWriter(writer));
      caller_.StartClient(RunReader());
    }
    caller_.StartClient(RunOperator(operator_end_time));
    caller_.StartClient(RunBackups());
  }

  // Records a search for all rows, or for those whose attribute "version" is at
  // least `min_version`. Yields whether it was complete.
  Task<bool> SearchAllRows(size_t machine, SearchOptions options,
                           std::optional<int64_t> min_version = std::nullopt) {
    options.k = 2 * kRowCount;
    std::optional<FilterExpression> filter;
    if (min_version.has_value()) {
      filter = MakeComparison("version", FilterOperator::kGte, *min_version);
    }
    Read read{.start_time = loop_.GetTime(), .min_version = min_version};
    const auto results = co_await caller_.CallNode<std::vector<SearchResult>>(
        machine, [options, filter](Service& service, MonotonicTime now) {
          const std::vector<float> origin(kDimension);
          return service.Search(
              kName,
              {MakeRequestVectors({origin, kDimension}), options, now, filter});
        });
    if (!CheckReadStatus(results.status())) co_return false;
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
      read.missing_rows = FindRows(machine, result.missing_segment_ids);
      if (read.missing_rows) nodes_.CountCoverage("audited partial reads");
    }
    if (!read.is_partial && !filter.has_value()) {
      history_.AddSnapshot(result.snapshot_version, read.rows);
    }
    RecordRead(read);
    co_return !read.is_partial;
  }

  void CheckHistory() const { history_.CheckReads(); }

 private:
  using Read = SimulatedHistory::Read;
  using Write = SimulatedHistory::Write;

  static constexpr const char* kName = SimulatedDeployment::kCollectionName;
  static constexpr size_t kWriterCount = SimulatedHistory::kWriterCount;
  static constexpr RowId kRowsPerWriter = SimulatedHistory::kRowsPerWriter;
  static constexpr RowId kRowCount = kWriterCount * kRowsPerWriter;
  static constexpr size_t kMaxRacingImportCount = 3;  // Per writer.

  static std::string MakeRowRecord(RowId id, size_t version) {
    if (!SimulatedHistory::HasAttributes(version)) return "";
    return MakeRecord({{"name", std::to_string(id)},
                       {"version", static_cast<int64_t>(version)}});
  }

  static RowBatch MakeRows(const Write& write) {
    RowBatch rows{kDimension};
    for (const RowId id : write.ids) {
      rows.AppendRow(id,
                     std::vector{static_cast<float>(id),
                                 static_cast<float>(write.version)},
                     MakeRowRecord(id, write.version));
    }
    return rows;
  }

  // Returns status.ok(). A node that has not caught up must not answer
  // NotFound.
  static bool CheckReadStatus(const absl::Status& status) {
    EXPECT_TRUE(status.ok() || SimulatedCaller::IsRetryable(status))
        << "a valid read was refused: " << status;
    return status.ok();
  }

  static void AddRow(Read& read, RowId id, double version) {
    EXPECT_LT(id, kRowCount);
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

  void RecordRead(Read read) {
    nodes_.CountCoverage(read.is_partial ? "partial reads" : "complete reads");
    read.end_time = loop_.GetTime();
    history_.AddRead(std::move(read));
  }

  std::optional<SimulatedHistory::RowSet> FindRows(
      size_t machine, const std::vector<SegmentId>& segment_ids) {
    Collection* collection = nodes_.FindCollection(machine);
    if (collection == nullptr) return std::nullopt;
    SimulatedHistory::RowSet found;
    for (const SegmentId segment_id : segment_ids) {
      const auto rows = FindStoredRows(nodes_, *collection, segment_id);
      if (!rows.has_value()) return std::nullopt;
      for (size_t i = 0; i < rows->ids.size(); ++i) {
        found.emplace(rows->ids[i], rows->GetVectors().GetRow(i)[1]);
      }
    }
    return found;
  }

  // A read that starts right after an acknowledgment is the strictest test.
  Task<> AcknowledgeWrite(Write& write) {
    write.end_time = loop_.GetTime();
    nodes_.CountCoverage(write.is_import ? "imports" : "writes");
    co_await SleepFor(loop_, 1ns);
    co_await SearchAllRows(nodes_.ChooseMachine(), {.timeout = 200ms});
  }

  // Counts the later writes of an import's IDs that preceded its commit.
  void CountRaces(size_t writer, const Write& import) {
    for (const Write& write : history_.GetWrites(writer)) {
      if (write.version > import.version &&
          write.end_time < import.start_time &&
          std::ranges::find_first_of(write.ids, import.ids) !=
              write.ids.end()) {
        nodes_.CountCoverage(write.is_import   ? "imports during an import"
                             : write.is_delete ? "deletes during an import"
                                               : "upserts during an import");
      }
    }
  }

  // A job that has ended refuses the request, but it still exists.
  Task<> SendJobRequest(std::function<Task<absl::Status>(Service&)> send) {
    const auto result = co_await caller_.CallCluster<bool>(
        [send](Service& service, MonotonicTime) {
          return SimulatedCaller::YieldTrueIfOk(send(service));
        });
    EXPECT_FALSE(absl::IsNotFound(result.status()))
        << "a valid request was refused: " << result.status();
  }

  // Sleeps up to `max_delay` before each of the two remaining requests.
  Task<> FinishImport(size_t writer, Write& write, std::string job_id,
                      Duration max_delay) {
    ++import_counts_[writer];
    co_await caller_.SleepUpTo(max_delay);
    const ImportPart part{job_id, 0, false, MakeRows(write)};
    co_await SendJobRequest(
        [part](Service& service) { return service.AddImportPart(part); });
    co_await caller_.SleepUpTo(max_delay);
    write.start_time = loop_.GetTime();
    co_await SendJobRequest([job_id](Service& service) {
      return service.CommitImport(job_id, {.part_count = 1, .segment_rows = 3});
    });
    if (co_await caller_.WaitForJob(job_id)) {
      CountRaces(writer, write);
      co_await AcknowledgeWrite(write);
    } else {
      write.start_time = MonotonicTime::max();
      nodes_.CountCoverage("failed imports");
    }
    --import_counts_[writer];
  }

  // Yields once the job exists if the import races, or else once it has ended.
  Task<> ImportRows(size_t writer, Write& write) {
    const std::string job_id = co_await caller_.CallUntilSuccess<std::string>(
        [](Service& service, MonotonicTime) {
          return service.StartImport(kName);
        });
    if (random_.GenerateBool() &&
        import_counts_[writer] < kMaxRacingImportCount &&
        !IsFaultOmitted("racing_imports")) {
      caller_.StartClient(FinishImport(writer, write, job_id, 1500ms));
    } else {
      co_await FinishImport(writer, write, job_id, 1ms);
    }
  }

  Task<> RunWriter(size_t writer) {
    const std::string session_id = co_await caller_.OpenSession();
    while (!caller_.IsStopping()) {
      Write& write = history_.AddWrite(writer);
      write.is_delete = random_.GenerateBool(0.35);
      write.is_import = !write.is_delete && random_.GenerateBool(0.1);
      write.ids.resize(random_.GenerateIndex(write.is_import ? 8 : 3) + 1);
      for (RowId& id : write.ids) {
        id = (writer * kRowsPerWriter) + random_.GenerateIndex(kRowsPerWriter);
      }
      if (write.is_import) {
        co_await ImportRows(writer, write);
      } else {
        RowBatch rows = MakeRows(write);
        if (write.is_delete && random_.GenerateBool(0.03)) {
          for (RowId i = 0; i < kBulkDeleteRowCount; ++i) {
            rows.ids.push_back(kRowCount + i);
          }
        }
        write.start_time = loop_.GetTime();
        const WriteIdentity identity{session_id, write.version};
        co_await caller_.WriteRows(rows, write.is_delete, identity);
        co_await AcknowledgeWrite(write);
      }
      co_await caller_.SleepUpTo(400ms);
    }
  }

  Task<> GetAllRows(size_t machine) {
    Read read{.start_time = loop_.GetTime()};
    const auto rows = co_await caller_.CallNode<StoredRows>(
        machine, [](Service& service, MonotonicTime) {
          std::vector<RowId> ids(kRowCount);
          std::iota(ids.begin(), ids.end(), 0);
          return service.GetRows(kName, ids);
        });
    if (!CheckReadStatus(rows.status())) co_return;
    AddRows(read, *rows);
    RecordRead(read);
  }

  // Reads slowly, so that maintenance and faults happen between the parts.
  // Limits its retries, since restarts may have removed every pin.
  Task<bool> ReadBackupParts(const BackupDescription& backup, Read& read) {
    constexpr int kMaxFailureCount = 20;
    int failure_count = 0;
    for (uint32_t index = 0; index < backup.part_node_ids.size();) {
      co_await caller_.SleepUpTo(2s);
      const auto rows = co_await caller_.CallNode<RowBatch>(
          nodes_.ChooseMachine(), [=](Service& service, MonotonicTime) {
            return service.ReadBackupPart(backup.job_id, index,
                                          /*has_centroids=*/false);
          });
      if (rows.ok()) {
        AddRows(read, *rows);
        ++index;
      } else if (caller_.IsStopping() || ++failure_count == kMaxFailureCount) {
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
    while (!caller_.IsStopping()) {
      co_await caller_.SleepUpTo(2s);
      Read read{.start_time = loop_.GetTime()};
      const auto backup = co_await caller_.CallUntilSuccess<BackupDescription>(
          [options](Service& service, MonotonicTime) {
            return service.StartBackup(kName, options);
          });
      read.end_time = loop_.GetTime();
      // The job of a failed backup must expire.
      if (!co_await ReadBackupParts(backup, read)) continue;
      history_.AddSnapshot(backup.snapshot_version, read.rows);
      EXPECT_EQ(read.rows.size(), backup.row_count);
      history_.AddRead(read);
      nodes_.CountCoverage("backups");
      // Nodes retain other snapshots for a shorter time.
      if (loop_.GetTime() - read.end_time >
          2 * Collection::kSnapshotRetention) {
        nodes_.CountCoverage("long backups");
      }
      (co_await caller_.CallCluster<bool>([=](Service& service, MonotonicTime) {
        return SimulatedCaller::YieldTrueIfOk(service.CancelJob(backup.job_id));
      })).IgnoreError();
    }
  }

  Task<> RunReader() {
    while (!caller_.IsStopping()) {
      if (random_.GenerateBool(0.2)) {
        co_await GetAllRows(nodes_.ChooseMachine());
      } else {
        std::optional<int64_t> min_version;
        if (random_.GenerateBool(0.4)) {
          min_version = random_.GenerateIndex(history_.GetWrites(0).size() + 1);
        }
        const SearchOptions options{
            .probe_count = random_.GenerateBool() ? 1 : uint32_t{kMaxListCount},
            .timeout = 300ms,
            .allow_partial = random_.GenerateBool(),
            .force_per_segment_routing = random_.GenerateBool(),
            .is_exact = random_.GenerateBool(),
            .includes_attributes = random_.GenerateBool()};
        co_await SearchAllRows(nodes_.ChooseMachine(), options, min_version);
      }
      co_await caller_.SleepUpTo(500ms);
    }
  }

  // Requests flushes, merges and training.
  Task<> RunOperator(MonotonicTime end_time) {
    while (!caller_.IsStopping() && loop_.GetTime() < end_time) {
      const uint64_t choice = random_.GenerateIndex(5);
      const std::string job_id = co_await caller_.CallUntilSuccess<std::string>(
          [choice](Service& service, MonotonicTime) {
            return choice == 0 ? service.StartTraining(kName, 3)
                               : service.StartCompaction(kName, choice == 1);
          });
      if (co_await caller_.WaitForJob(job_id)) nodes_.CountCoverage("jobs");
      co_await caller_.SleepUpTo(1s);
    }
  }

  SimulatedDeployment& nodes_;
  SimulatedCaller& caller_;
  EventLoop& loop_;
  Random& random_;
  SimulatedHistory history_;
  std::array<size_t, kWriterCount> import_counts_{};  // Of those in progress.
};

}  // namespace sivf
