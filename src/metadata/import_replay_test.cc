#include "metadata/import_replay.h"

#include <string>
#include <string_view>
#include <vector>

#include "attributes/test_support.h"
#include "base/test_support.h"
#include "simulation/random.h"

namespace sivf {
namespace {

constexpr LogIndex kJobId = 10;
constexpr RowId kRowCount = 8;

proto::Job MakeJob(LogIndex job_id = kJobId) {
  proto::Job job;
  job.set_job_id(job_id);
  job.set_rank_index(kJobId);
  job.mutable_import_record();
  return job;
}

proto::Filter MakeEquality(const std::string& field, int64_t value) {
  const AttributeSchema schema = MakeSchema({{field, "integer"}});
  return CompileFilter(schema,
                       MakeComparison(field, FilterOperator::kEq, value))
      .value();
}

proto::RowEdit MakeUpdate(RowId id, const AttributeMap& attributes) {
  proto::RowEdit edit;
  edit.add_ids(id);
  edit.add_patches(MakeRecord(attributes));
  return edit;
}

// Deletes the matches if `attributes` is empty.
proto::RowEdit MakeFilterEdit(const proto::Filter& filter,
                              const AttributeMap& attributes = {}) {
  proto::RowEdit edit;
  *edit.mutable_filter() = filter;
  if (!attributes.empty()) edit.add_patches(MakeRecord(attributes));
  return edit;
}

// The edits have consecutive log indexes after kJobId.
EditSnapshot MakeSnapshot(const std::vector<proto::RowEdit>& edits) {
  EditHistory history;
  LogIndex index = kJobId;
  for (const proto::RowEdit& edit : edits) history.RecordEdit(edit, ++index);
  return history.GetSnapshot();
}

proto::Rows MakePart(RowId id, std::string_view record) {
  proto::Rows part;
  part.add_ids(id);
  SetAttributeRecord(*part.mutable_attribute_records(), 0, record);
  return part;
}

// Checks the row 1 with the value `a`.
absl::Status CheckRow(int64_t a, const std::vector<proto::RowEdit>& edits,
                      const proto::Job& job = MakeJob()) {
  return CheckEditsAreReplayable(job, MakeSnapshot(edits),
                                 MakePart(1, MakeRecord({{"a", a}})));
}

TEST(ImportReplayTest, RefusesOnlyARowThatMayMatchThroughALaterUpdate) {
  const proto::RowEdit deletion = MakeFilterEdit(MakeEquality("a", 0));
  const proto::RowEdit to_zero = MakeUpdate(1, {{"a", int64_t{0}}});
  const proto::RowEdit to_five = MakeUpdate(1, {{"a", int64_t{5}}});
  EXPECT_THAT(CheckRow(0, {deletion, to_zero}),
              IsError(absl::StatusCode::kAlreadyExists,
                      "'a', and an update has then set the value that row 1"));
  EXPECT_OK(CheckRow(5, {deletion, to_zero, to_five}));
  EXPECT_OK(CheckRow(0, {deletion, to_five}));
  EXPECT_OK(CheckRow(0, {to_zero, deletion}));
  EXPECT_OK(CheckRow(0, {to_five, deletion, to_zero}));
  EXPECT_OK(CheckRow(0, {deletion, MakeUpdate(2, {{"a", int64_t{0}}})}));
}

TEST(ImportReplayTest, IgnoresTheEditsThatTheRowsCannotContain) {
  const std::vector edits = {MakeFilterEdit(MakeEquality("a", 0)),
                             MakeUpdate(2, {{"b", int64_t{0}}}),
                             MakeUpdate(1, {{"a", int64_t{0}}})};
  proto::Job job = MakeJob(kJobId + 2);
  job.set_rows_precede_job(true);
  EXPECT_OK(CheckRow(0, edits, job));
  job.set_job_id(kJobId + 4);
  EXPECT_FALSE(CheckRow(0, edits, job).ok());
  job.set_restore_token("backup");
  EXPECT_FALSE(CheckRow(0, edits, job).ok());
  job.set_rows_precede_job(false);
  EXPECT_OK(CheckRow(0, edits, job));
}

class EditGenerator {
 public:
  explicit EditGenerator(uint64_t seed) : random_(seed) {}

  std::vector<proto::RowEdit> GenerateEdits() {
    std::vector<proto::RowEdit> edits(2 + random_.GenerateIndex(5));
    for (proto::RowEdit& edit : edits) {
      AttributeMap patch = {{GenerateField(), GenerateValue()}};
      if (random_.GenerateBool()) patch[GenerateField()] = GenerateValue();
      if (random_.GenerateBool()) {
        edit = MakeUpdate(random_.GenerateIndex(kRowCount), patch);
        continue;
      }
      if (random_.GenerateBool(0.3)) patch.clear();
      edit = MakeFilterEdit(GenerateFilter(), patch);
    }
    return edits;
  }

 private:
  std::string GenerateField() {
    return {static_cast<char>('a' + random_.GenerateIndex(3))};
  }

  int64_t GenerateValue() { return random_.GenerateBool() ? 1 : 0; }

  proto::Filter GenerateFilter() {
    const std::string field = GenerateField();
    if (random_.GenerateBool(0.6)) return MakeEquality(field, GenerateValue());
    proto::Filter filter;
    filter.set_kind(
        static_cast<proto::Filter::Kind>(1 + random_.GenerateIndex(3)));
    *filter.add_operands() = MakeEquality(field, GenerateValue());
    *filter.add_operands() = GenerateFilter();
    return filter;
  }

  Random random_;
};

// The bits of `id` are the values of the attributes a, b and c.
RowBatch MakeRow(RowId id) {
  RowBatch rows{.dimension = 1};
  const auto bits = static_cast<int64_t>(id);
  rows.AppendRow(
      id, std::vector{1.0F},
      MakeRecord(
          {{"a", bits & 1}, {"b", (bits >> 1) & 1}, {"c", (bits >> 2) & 1}}));
  return rows;
}

struct ReplayCounts {
  uint64_t accepted_count = 0;
  uint64_t refused_count = 0;
  uint64_t wrong_count = 0;
};

// Returns a job whose record has the first `count` of `edits`, one per file.
proto::Job MakeSpilledJob(const EditSnapshot& edits, size_t count) {
  proto::Job job = MakeJob();
  proto::ImportRecord& record = *job.mutable_import_record();
  for (const LoggedEdit& logged : edits.GetEditsAfter(kJobId).first(count)) {
    record.set_spilled_edit_index(logged.index);
    *record.mutable_edit_summary() =
        ExtendEditSummary(record.edit_summary(), {&logged, 1});
  }
  return job;
}

TEST(ImportReplayTest, SpilledEditsRefuseRowsOnlyAfterAnUpdateOfATestedField) {
  const std::vector edits = {MakeFilterEdit(MakeEquality("a", 0)),
                             MakeUpdate(1, {{"b", int64_t{0}}}),
                             MakeUpdate(2, {{"a", int64_t{0}}})};
  EXPECT_OK(CheckRow(0, edits, MakeSpilledJob(MakeSnapshot(edits), 2)));
  proto::Job job = MakeSpilledJob(MakeSnapshot(edits), 3);
  EXPECT_THAT(CheckRow(0, edits, job),
              IsError(absl::StatusCode::kAlreadyExists, "the attribute 'a'"));
  job.set_job_id(kJobId + 2);
  job.set_rows_precede_job(true);
  EXPECT_OK(CheckRow(0, edits, job));
}

// Reads each row after each prefix of `edits`, and replays all of them on it.
void CheckReplays(std::vector<proto::RowEdit> edits, ReplayCounts& counts) {
  const EditSnapshot all = MakeSnapshot(edits);
  const size_t edit_count = edits.size();
  for (; !edits.empty(); edits.pop_back()) {
    const EditSnapshot prefix = MakeSnapshot(edits);
    for (RowId id = 0; id < kRowCount; ++id) {
      const RowBatch read = prefix.ApplyEdits(kJobId, MakeRow(id));
      if (read.ids.empty()) continue;
      const bool is_right =
          all.ApplyEdits(kJobId, read).attribute_records ==
          all.ApplyEdits(kJobId, MakeRow(id)).attribute_records;
      const proto::Rows part = MakePart(id, read.attribute_records[0]);
      const bool is_accepted =
          CheckEditsAreReplayable(MakeJob(), all, part).ok();
      ASSERT_TRUE(is_right || !is_accepted)
          << "id=" << id << " prefix_size=" << edits.size();
      for (size_t count = 1; !is_accepted && count <= edit_count; ++count) {
        ASSERT_FALSE(
            CheckEditsAreReplayable(MakeSpilledJob(all, count), all, part).ok())
            << "id=" << id << " spilled_count=" << count;
      }
      ++(is_accepted ? counts.accepted_count : counts.refused_count);
      counts.wrong_count += is_right ? 0 : 1;
    }
  }
}

TEST(ImportReplayTest, AcceptedRowHasTheSourcesResultWheneverItWasRead) {
  ReplayCounts counts;
  for (uint64_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    CheckReplays(EditGenerator(seed).GenerateEdits(), counts);
  }
  EXPECT_GT(counts.wrong_count, 100);
  EXPECT_GT(counts.accepted_count, 2 * counts.refused_count);
}

}  // namespace
}  // namespace sivf
