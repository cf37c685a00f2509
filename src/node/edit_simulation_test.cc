// Updates and writes by filter under random faults, beside imports, restores
// and maintenance. One client writes, and compares each read with its model.
// SIVF_FIRST_SEED=<seed> SIVF_SEED_COUNT=1 replays a seed.

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/strings/str_cat.h"
#include "attributes/patch.h"
#include "attributes/test_support.h"
#include "node/simulated_caller.h"
#include "node/simulated_faults.h"
#include "simulation/seed_range.h"

namespace sivf {
namespace {

constexpr uint64_t kDefaultSeedCount = 100;
constexpr uint64_t kRestoreSeedCount = 60;
constexpr uint64_t kLongImportSeedCount = 200;
constexpr int kFaultCount = 8;
constexpr const char* kName = SimulatedDeployment::kCollectionName;
constexpr size_t kDimension = 2;
constexpr RowId kRowCount = 30;
constexpr size_t kValueCount = 5;

// An update by filter changes the attribute that it selects by, so an edit that
// is applied twice or out of order gives other rows.
using Colors = std::map<RowId, std::optional<int64_t>>;

std::string MakeColorRecord(std::optional<int64_t> color) {
  return color.has_value() ? MakeRecord({{"color", *color}}) : "";
}

std::string MakeColorPatch(std::optional<int64_t> color) {
  std::string patch = MakeColorRecord(color);
  if (patch.empty()) SIVF_CHECK(AppendAttributeRemoval("color", patch).ok());
  return patch;
}

FilterExpression MakeColorFilter(int64_t color) {
  return MakeComparison("color", FilterOperator::kEq, color);
}

RowBatch MakeRows(const Colors& colors) {
  RowBatch rows{kDimension};
  for (const auto& [id, color] : colors) {
    rows.AppendRow(id, std::vector{static_cast<float>(id), 1.0F},
                   MakeColorRecord(color));
  }
  return rows;
}

void AddRow(RowId id, std::string_view record, Colors& colors) {
  std::optional<int64_t> color;
  if (const auto attribute = FindAttribute(record, "color")) {
    color = std::get<int64_t>(attribute->DecodeValue());
  }
  EXPECT_TRUE(colors.emplace(id, color).second) << "duplicate " << id;
}

NodeOptions MakeOptions(uint64_t seed, bool has_long_imports) {
  NodeOptions options;
  options.controller.repair_delay = 3s;
  options.worker.scrub_period = 5s;
  if (seed % 2 == 1) {
    // A few dozen writes cause checkpoints and trimming.
    options.log = {.retained_bytes = 2000,
                   .max_retained_bytes = 50'000,
                   .batch_bytes = 1000,
                   .checkpoint_chunk_bytes = 1000,
                   .file_bytes = 4000};
  }
  if (seed % 4 == 3 || has_long_imports) {
    options.controller.state_limits.set_max_change_count(512);
  }
  return options;
}

class EditRun {
 public:
  // If `has_long_imports`, imports outlast the edit history, and half of them
  // read their rows only at the upload.
  EditRun(uint64_t seed, SimulationCoverage& coverage,
          bool has_long_imports = false)
      : seed_(seed),
        has_long_imports_(has_long_imports),
        nodes_(seed, 3 + (seed % 3), MakeOptions(seed, has_long_imports),
               coverage) {}

  // Destroys the clients' tasks before the clients.
  ~EditRun() { nodes_.GetLoop().Terminate(); }

  void Run(bool is_restored = false) {
    proto::CollectionSettings settings;
    settings.set_dimension(kDimension);
    *settings.mutable_attributes() = MakeSchema({{"color", "integer"}});
    settings.set_list_count(4);
    settings.set_segment_rows(8);
    settings.set_auto_compaction(true);
    nodes_.CreateCollection(settings);
    if (is_restored) StartRestoring();
    caller_.StartClient(RunWriter());
    caller_.StartClient(RunOperator());
    faults_.RunFaults(kFaultCount);
    caller_.StopClients();
    faults_.RestartAllNodes();
    nodes_.WaitUntilAllAreReady();
    nodes_.WaitUntil("the last scan succeeds",
                     [&] { return nodes_.RunTask(CheckScan()); });
  }

 private:
  struct Import {
    std::string job_id;
    Colors uploaded_rows;
    Colors rows;  // With the writes since the job's creation.
    // Of those of `uploaded_rows` that a delete by filter has matched. They
    // rank before it, so they still replace the stored rows.
    std::set<RowId> matched_ids;
    bool is_committed = false;
    bool rows_precede_job = true;
    bool has_spilled_edits = false;
  };

  struct Backup {
    Colors uploaded_rows;
    Colors rows;  // With the writes since the first restore began.
  };

  int64_t ChooseColor() {
    return static_cast<int64_t>(random_.GenerateIndex(kValueCount));
  }

  Colors ChooseRows(size_t max_count) {
    Colors colors;
    for (size_t i = random_.GenerateIndex(max_count) + 1; i > 0; --i) {
      std::optional<int64_t>& color = colors[random_.GenerateIndex(kRowCount)];
      if (random_.GenerateBool(0.9)) color = ChooseColor();
    }
    return colors;
  }

  std::vector<Colors*> ListModels() {
    std::vector<Colors*> models = {&rows_};
    if (import_.has_value()) models.push_back(&import_->rows);
    for (Backup& backup : backups_) models.push_back(&backup.rows);
    return models;
  }

  WriteIdentity CreateIdentity() { return {session_id_, ++write_count_}; }

  Task<> SendEdit(EditRequest edit, std::string_view coverage_name) {
    const WriteIdentity identity = CreateIdentity();
    co_await caller_.CallUntilSuccess<LogIndex>(
        [edit, identity](Service& service, MonotonicTime) {
          return service.EditRows(kName, edit, identity);
        });
    nodes_.CountCoverage(coverage_name);
  }

  Task<> UpsertOrDeleteRows() {
    const bool is_delete = random_.GenerateBool(0.15);
    const Colors colors = ChooseRows(6);
    const RowBatch rows = MakeRows(colors);
    const WriteIdentity identity = CreateIdentity();
    co_await caller_.WriteRows(rows, is_delete, identity);
    for (const auto& [id, color] : colors) {
      for (Colors* model : ListModels()) model->erase(id);
      if (import_.has_value()) import_->matched_ids.erase(id);
      if (!is_delete) rows_[id] = color;
    }
  }

  Task<> UpdateByIds() {
    EditRequest edit;
    for (const auto& [id, color] : ChooseRows(6)) {
      edit.ids.push_back(id);
      edit.patches.push_back(MakeColorPatch(color));
      for (Colors* model : ListModels()) {
        if (model->contains(id)) (*model)[id] = color;
      }
    }
    return SendEdit(std::move(edit), "updates by ID");
  }

  Task<> UpdateByFilter() {
    const int64_t old_color = ChooseColor();
    const int64_t new_color = ChooseColor();
    for (Colors* model : ListModels()) {
      for (auto& [id, color] : *model) {
        if (color == old_color) color = new_color;
      }
    }
    return SendEdit({.filter = MakeColorFilter(old_color),
                     .patches = {MakeColorPatch(new_color)}},
                    "updates by filter");
  }

  Task<> DeleteByFilter() {
    const int64_t color = ChooseColor();
    const auto is_match = [&](const auto& row) { return row.second == color; };
    if (import_.has_value()) {
      std::erase_if(import_->rows, [&](const auto& row) {
        if (is_match(row)) import_->matched_ids.insert(row.first);
        const auto stored = rows_.find(row.first);
        return is_match(row) || (stored != rows_.end() && is_match(*stored));
      });
    }
    std::erase_if(rows_, is_match);
    for (Backup& backup : backups_) std::erase_if(backup.rows, is_match);
    return SendEdit({.filter = MakeColorFilter(color)},
                    import_.has_value() ? "deletes by filter during an import"
                                        : "deletes by filter");
  }

  Task<> SendJobRequest(std::function<Task<absl::Status>(Service&)> send) {
    (co_await caller_.CallCluster<bool>([send](Service& service,
                                               MonotonicTime) {
      return SimulatedCaller::YieldTrueIfOk(send(service));
    })).IgnoreError();
  }

  // Creates an import, commits it, or awaits it. Other writes come in between.
  Task<> AdvanceImport() {
    if (!import_.has_value()) {
      const Colors colors = ChooseRows(20);
      const bool rows_precede_job =
          !has_long_imports_ || random_.GenerateBool();
      const std::string job_id = co_await caller_.CallUntilSuccess<std::string>(
          [rows_precede_job](Service& service, MonotonicTime) {
            return service.StartConditionalImport(
                kName, {.rows_precede_job = rows_precede_job});
          });
      import_ = {.job_id = job_id,
                 .uploaded_rows = colors,
                 .rows = colors,
                 .rows_precede_job = rows_precede_job};
      co_return;
    }
    Import& import = *import_;
    const std::string job_id = import.job_id;
    if (std::exchange(import.is_committed, true)) {
      if (co_await caller_.WaitForJob(job_id)) {
        rows_ = GetPublishedRows();
        for (Backup& backup : backups_) {
          std::erase_if(backup.rows, [&](const auto& row) {
            return import.uploaded_rows.contains(row.first);
          });
          nodes_.CountCoverage("imports during a restore");
        }
        nodes_.CountCoverage("imports");
        nodes_.CountCoverage("imports with spilled edits",
                             import.has_spilled_edits);
        nodes_.CountCoverage("imports of later rows", !import.rows_precede_job);
      }
      import_.reset();
      co_return;
    }
    import.has_spilled_edits = std::ranges::any_of(
        nodes_.GetManifest(0).jobs(), [&](const proto::Job& job) {
          return job.import_record().spilled_edit_index() != 0 &&
                 job_id.ends_with(absl::StrCat("-", job.job_id()));
        });
    if (import.rows_precede_job) {
      co_return co_await UploadAndCommit(job_id, import.uploaded_rows);
    }
    // The source has received the writes since the job's creation.
    import.uploaded_rows = import.rows;
    import.matched_ids.clear();
    co_await UploadOrCancel(job_id, import.uploaded_rows);
  }

  Task<> UploadOrCancel(std::string job_id, Colors rows) {
    const ImportPart part{job_id, 0, false, MakeRows(rows)};
    const absl::Status status = (co_await caller_.CallNode<bool>(
                                     nodes_.ChooseMachine(),
                                     [part](Service& service, MonotonicTime) {
                                       return SimulatedCaller::YieldTrueIfOk(
                                           service.AddImportPart(part));
                                     }))
                                    .status();
    nodes_.CountCoverage("refused parts", absl::IsAlreadyExists(status));
    co_await SendJobRequest([job_id, status](Service& service) {
      return status.ok() ? service.CommitImport(job_id, {.part_count = 1})
                         : service.CancelJob(job_id);
    });
  }

  Task<> UploadAndCommit(std::string job_id, Colors rows) {
    const ImportPart part{job_id, 0, false, MakeRows(rows)};
    co_await SendJobRequest(
        [part](Service& service) { return service.AddImportPart(part); });
    co_await SendJobRequest([job_id](Service& service) {
      return service.CommitImport(job_id, {.part_count = 1});
    });
  }

  static ImportConditions MakeRestoreConditions(size_t backup_index) {
    return {.restore_token = std::to_string(backup_index),
            .idle_timeout_ms = 2000};
  }

  // The first job precedes all writes and faults, and is left to expire.
  void StartRestoring() {
    for (int i = 0; i < 2; ++i) {
      const Colors colors = ChooseRows(3 * kRowCount);
      backups_.push_back({colors, colors});
    }
    ASSERT_OK(nodes_.Call(0, &Service::StartConditionalImport, kName,
                          MakeRestoreConditions(0)));
    caller_.StartClient(RunRestores());
  }

  // While a job of the same backup is open, this waits for its expiry.
  Task<std::string> SubmitRestore(size_t backup_index) {
    return caller_.CallUntilSuccess<std::string>(
        [backup_index](Service& service, MonotonicTime) {
          return service.StartConditionalImport(
              kName, MakeRestoreConditions(backup_index));
        });
  }

  Task<> FailRestore(bool is_cancelled) {
    const std::string job_id =
        co_await SubmitRestore(random_.GenerateIndex(backups_.size()));
    if (is_cancelled) {
      co_await SendJobRequest(
          [job_id](Service& service) { return service.CancelJob(job_id); });
    }
    EXPECT_FALSE(co_await caller_.WaitForJob(job_id));
    nodes_.CountCoverage(is_cancelled ? "cancelled restores"
                                      : "expired restores");
  }

  // Commits the restores of one or both backups. Any of them may also fail
  // through a fault, or be cancelled while it runs.
  Task<> CommitRestores() {
    std::map<size_t, std::string> job_ids;
    const size_t first_index = random_.GenerateIndex(backups_.size());
    for (size_t offset = 0; offset <= seed_ % 2; ++offset) {
      const size_t index = (first_index + offset) % backups_.size();
      const std::string job_id = co_await SubmitRestore(index);
      job_ids[index] = job_id;
    }
    has_committed_restore_ = true;
    for (const auto& [index, job_id] : job_ids) {
      co_await UploadAndCommit(job_id, backups_[index].uploaded_rows);
      if (random_.GenerateBool(0.7)) continue;
      co_await SendJobRequest(
          [id = job_id](Service& service) { return service.CancelJob(id); });
    }
    std::vector<size_t> published_indexes;
    for (const auto& [index, job_id] : job_ids) {
      if (co_await caller_.WaitForJob(job_id)) {
        published_indexes.push_back(index);
      }
    }
    has_committed_restore_ = false;
    if (published_indexes.empty()) co_return;
    EXPECT_EQ(published_indexes.size(), 1);
    nodes_.CountCoverage(job_ids.size() > 1 ? "competing restores"
                                            : "single restores");
    rows_.merge(backups_[published_indexes.front()].rows);
    backups_.clear();
  }

  Task<> RunRestores() {
    // Any six consecutive seeds have each combination with CommitRestores.
    const uint64_t failure_kind = seed_ / 2 % 3;
    if (failure_kind > 0) co_await FailRestore(failure_kind == 1);
    while (!backups_.empty()) {
      if (random_.GenerateBool(0.3)) {
        co_await FailRestore(random_.GenerateBool());
      } else {
        co_await CommitRestores();
      }
    }
  }

  bool MayBePublished() const {
    return import_.has_value() && import_->is_committed;
  }

  Colors GetPublishedRows() const {
    if (!import_.has_value()) return rows_;
    Colors rows = import_->rows;
    rows.insert(rows_.begin(), rows_.end());
    for (const RowId id : import_->matched_ids) rows.erase(id);
    return rows;
  }

  void CheckRows(const Colors& actual, std::optional<int64_t> color) {
    const auto select_matches = [&](Colors rows) {
      std::erase_if(rows, [&](const auto& row) {
        return color.has_value() && row.second != color;
      });
      return rows;
    };
    if (!backups_.empty()) {
      EXPECT_TRUE(has_committed_restore_) << "a restoring collection was read";
      return;
    }
    nodes_.CountCoverage("reads");
    if (MayBePublished() && actual == select_matches(GetPublishedRows()))
      return;
    EXPECT_EQ(actual, select_matches(rows_)) << "after write " << write_count_;
  }

  // Yields whether the scan succeeded.
  Task<bool> CheckScan() {
    const auto page = co_await caller_.CallNode<ScanPage>(
        nodes_.ChooseMachine(), [](Service& service, MonotonicTime) {
          return service.ScanRows(kName, {});
        });
    if (!page.ok()) co_return false;
    Colors actual;
    for (size_t i = 0; i < page->rows.ids.size(); ++i) {
      AddRow(page->rows.ids[i],
             GetAttributeRecord(page->rows.attribute_records, i), actual);
    }
    CheckRows(actual, std::nullopt);
    co_return true;
  }

  // Without attributes and a filter, a search may begin on an older snapshot.
  Task<> CheckSearch(std::optional<int64_t> color) {
    std::optional<FilterExpression> filter;
    if (color.has_value()) filter = MakeColorFilter(*color);
    const SearchOptions options{.k = kRowCount,
                                .timeout = 300ms,
                                .includes_attributes = color.has_value()};
    const auto results = co_await caller_.CallNode<std::vector<SearchResult>>(
        nodes_.ChooseMachine(),
        [options, filter](Service& service, MonotonicTime now) {
          const std::vector<float> origin(kDimension);
          return service.Search(
              kName,
              {MakeRequestVectors({origin, kDimension}), options, now, filter});
        });
    if (!results.ok() || (!color.has_value() && MayBePublished())) co_return;
    Colors actual;
    for (size_t i = 0; const Hit& hit : results->front().hits) {
      if (color.has_value()) {
        AddRow(hit.id, results->front().attribute_records.at(i++), actual);
      } else {
        actual[hit.id] = rows_.contains(hit.id) ? rows_[hit.id] : std::nullopt;
      }
    }
    CheckRows(actual, color);
  }

  Task<> SendWrite() {
    const uint64_t choice = random_.GenerateIndex(10);
    if (choice < 3) return UpsertOrDeleteRows();
    if (choice < 6) return UpdateByIds();
    if (choice < 8) return UpdateByFilter();
    // The effect of a delete depends on whether the import is published, and
    // its effect on that import on whether a restore is.
    if (choice == 8 && !MayBePublished() &&
        (backups_.empty() || !import_.has_value())) {
      return DeleteByFilter();
    }
    if (has_long_imports_ && import_.has_value() && random_.GenerateBool(0.6)) {
      return caller_.SleepUpTo(1s);
    }
    return AdvanceImport();
  }

  Task<> RunWriter() {
    session_id_ = co_await caller_.OpenSession();
    while (!caller_.IsStopping()) {
      co_await SendWrite();
      if (random_.GenerateBool()) continue;
      co_await CheckSearch(std::nullopt);
      co_await CheckSearch(ChooseColor());
      co_await CheckScan();
      co_await caller_.SleepUpTo(100ms);
    }
    while (import_.has_value()) co_await AdvanceImport();
  }

  // Requests flushes, merges and training.
  Task<> RunOperator() {
    while (!caller_.IsStopping()) {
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

  const uint64_t seed_;
  const bool has_long_imports_;
  SimulatedDeployment nodes_;
  Random& random_ = nodes_.GetRandom();
  SimulatedCaller caller_{nodes_};
  SimulatedFaults faults_{nodes_, {}};
  std::string session_id_;
  uint64_t write_count_ = 0;
  Colors rows_;
  std::optional<Import> import_;
  std::vector<Backup> backups_;  // Empty unless the collection is restoring.
  bool has_committed_restore_ = false;
};

// The parameter is the shard index.
using EditSimulationTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(, EditSimulationTest,
                         testing::Range(0, kSeedShardCount));

TEST_P(EditSimulationTest, ReadsEqualTheModelUnderRandomFaults) {
  SimulationCoverage coverage;
  const bool is_full_run = RunSeeds(
      kDefaultSeedCount, GetParam(), [&](uint64_t seed, bool is_verbose) {
        SetMinimumSeverity(is_verbose ? Severity::kInfo : Severity::kFatal);
        EditRun(seed, coverage).Run();
      });
  CheckCoverage(
      coverage, is_full_run,
      {"updates by ID", "updates by filter", "deletes by filter",
       "deletes by filter during an import", "imports", "jobs", "reads"});
}

TEST_P(EditSimulationTest, ImportsOutlastTheEditHistoryAndReadRowsLater) {
  SimulationCoverage coverage;
  const bool is_full_run = RunSeeds(
      kLongImportSeedCount, GetParam(), [&](uint64_t seed, bool is_verbose) {
        SetMinimumSeverity(is_verbose ? Severity::kInfo : Severity::kFatal);
        EditRun(seed, coverage, /*has_long_imports=*/true)
            .Run(/*is_restored=*/seed % 4 == 0);
      });
  CheckCoverage(coverage, is_full_run,
                {"imports with spilled edits", "imports of later rows",
                 "refused parts", "reads"});
}

TEST_P(EditSimulationTest, WritesWinOverRepeatedAndCompetingRestores) {
  SimulationCoverage coverage;
  const bool is_full_run = RunSeeds(
      kRestoreSeedCount, GetParam(), [&](uint64_t seed, bool is_verbose) {
        SetMinimumSeverity(is_verbose ? Severity::kInfo : Severity::kFatal);
        EditRun(seed, coverage).Run(/*is_restored=*/true);
      });
  CheckCoverage(coverage, is_full_run,
                {"cancelled restores", "expired restores", "single restores",
                 "competing restores", "imports during a restore", "reads"});
}

}  // namespace
}  // namespace sivf
