#include "metadata/import_replay.h"

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "attributes/patch.h"
#include "attributes/record.h"
#include "attributes/record_matcher.h"
#include "metadata/import_edits.h"

namespace sivf {
namespace {

using NameSet = absl::flat_hash_set<std::string_view>;

// One imported row, while a growing prefix of the edits is replayed on it. If
// the row was read after that prefix, the replay must leave it unchanged.
class RowReplay {
 public:
  // `record` must outlive this. If `omits_edits`, the replay lacks the first
  // edits, and so its result is unknown.
  RowReplay(std::string_view record, bool omits_edits) : original_(record) {
    if (!omits_edits) replayed_ = record;
  }

  // `tested_fields` are those of the earlier filters.
  void ReplayUpdate(std::string_view patch, const NameSet& tested_fields) {
    CompareValues(patch, tested_fields, /*is_certain=*/true);
    PatchRow(patch);
  }

  // Deletes a match if `patch` is absent.
  void ReplayFilter(const RecordMatcher& matcher,
                    std::optional<std::string_view> patch,
                    const NameSet& tested_fields) {
    CompareValues(patch.value_or(""), tested_fields, /*is_certain=*/false);
    if (!replayed_.has_value() || !matcher.Matches({*replayed_})) return;
    if (patch.has_value()) return PatchRow(*patch);
    replayed_.reset();
  }

  // Returns a field that a filter may have tested with a later value, if the
  // row may have been read after this prefix, and the replay has changed it.
  std::optional<std::string_view> FindConflict() const {
    if (!outdated_fields_.empty() || replayed_ == original_) return {};
    return later_field_;
  }

 private:
  // Unless `is_certain`, the source may not have applied `patch` to this row.
  void CompareValues(std::string_view patch, const NameSet& tested_fields,
                     bool is_certain) {
    std::string_view rest = patch;
    while (const std::optional<Attribute> attribute = TakeAttribute(rest)) {
      const std::string_view change =
          patch.substr(0, patch.size() - rest.size());
      patch = rest;
      if (!PatchedRecord{original_}.IsChangedBy(change)) {
        outdated_fields_.erase(attribute->name);
        if (tested_fields.contains(attribute->name)) {
          later_field_ = attribute->name;
        }
      } else if (is_certain) {
        outdated_fields_.insert(attribute->name);
      }
    }
  }

  void PatchRow(std::string_view patch) {
    if (!replayed_.has_value()) return;
    if (auto patched = ApplyPatch(*replayed_, patch)) {
      replayed_ = std::move(patched);
    }
  }

  std::string_view original_;
  std::optional<std::string> replayed_;  // Absent if deleted or unknown.
  // Their values show that the row was not read after this prefix.
  NameSet outdated_fields_;
  // A field whose value an update has set after a filter tested it.
  std::optional<std::string_view> later_field_;
};

void AddFilterFields(const proto::Filter& filter, NameSet& fields) {
  if (filter.kind() == proto::Filter::COMPARISON) fields.insert(filter.field());
  for (const proto::Filter& operand : filter.operands()) {
    AddFilterFields(operand, fields);
  }
}

bool HasOneAttribute(std::string_view patch) {
  return TakeAttribute(patch).has_value() && patch.empty();
}

// A row that has the only new value keeps it, whether or not it matches. Any
// other update by filter follows the test of its own filter.
bool IsTestedBeforeUpdate(const proto::RowEdit& edit) {
  return IsDeleteByFilter(edit) || !HasOneAttribute(edit.patches(0));
}

absl::Status MakeConflictError(std::string_view field,
                               std::string_view update) {
  return absl::AlreadyExistsError(absl::StrFormat(
      "since the import was opened, a write by filter has tested the attribute "
      "'%s', and an update has then set %s matched; open a new import, read "
      "its "
      "source again, and meanwhile write by ids instead of such filters",
      field, update));
}

absl::Status CheckRow(RowId id, const RowReplay& row) {
  const std::optional<std::string_view> field = row.FindConflict();
  if (!field.has_value()) return absl::OkStatus();
  return MakeConflictError(
      *field,
      absl::StrFormat(
          "the value that row %d has, so it is unknown whether that row", id));
}

std::optional<std::string_view> FindUpdatedField(const proto::RowEdit& edit,
                                                 const NameSet& fields) {
  for (std::string_view patch : edit.patches()) {
    while (const std::optional<Attribute> attribute = TakeAttribute(patch)) {
      if (fields.contains(attribute->name)) return attribute->name;
    }
  }
  return std::nullopt;
}

using RowReplays = absl::flat_hash_map<RowId, RowReplay>;

// Adds the fields of the edit's filter to `tested_fields`.
absl::Status ReplayFilterEdit(const proto::RowEdit& edit,
                              NameSet& tested_fields, RowReplays& rows) {
  std::optional<std::string_view> patch;
  if (!IsDeleteByFilter(edit)) patch = edit.patches(0);
  if (IsTestedBeforeUpdate(edit)) AddFilterFields(edit.filter(), tested_fields);
  const RecordMatcher matcher(edit.filter());
  for (auto& [id, row] : rows) {
    row.ReplayFilter(matcher, patch, tested_fields);
    SIVF_RETURN_IF_ERROR(CheckRow(id, row));
  }
  AddFilterFields(edit.filter(), tested_fields);
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckEditsAreReplayable(const proto::Job& job,
                                     const EditSnapshot& edits,
                                     const proto::Rows& rows) {
  const LogIndex first_index = GetSpilledEditIndex(job);
  const LogIndex last_index =
      job.rows_precede_job() ? job.job_id() : UINT64_MAX;
  const bool rows_precede_rank =
      !job.restore_token().empty() && !job.rows_precede_job();
  if (!job.has_import_record() || rows_precede_rank) return absl::OkStatus();
  const proto::EditSummary& spilled = job.import_record().edit_summary();
  if (spilled.ambiguous_index() != 0 &&
      spilled.ambiguous_index() <= last_index) {
    return MakeConflictError(spilled.ambiguous_field(),
                             "that attribute, so it is unknown which rows");
  }
  if (first_index >= last_index ||
      (spilled.tested_fields().empty() &&
       edits.GetLoadAfter(first_index).filter_weight ==
           edits.GetLoadAfter(last_index).filter_weight)) {
    return absl::OkStatus();
  }
  RowReplays replays;
  for (int i = 0; i < rows.ids_size(); ++i) {
    replays.insert_or_assign(
        rows.ids(i),
        RowReplay(GetAttributeRecord(rows.attribute_records(), i),
                  /*omits_edits=*/first_index != GetRankIndex(job)));
  }
  NameSet tested_fields(spilled.tested_fields().begin(),
                        spilled.tested_fields().end());
  for (const LoggedEdit& logged : edits.GetEditsAfter(first_index)) {
    if (logged.index > last_index) break;
    const proto::RowEdit& edit = *logged.edit;
    if (edit.has_filter()) {
      SIVF_RETURN_IF_ERROR(ReplayFilterEdit(edit, tested_fields, replays));
    }
    for (int i = 0; i < edit.ids_size(); ++i) {
      const auto entry = replays.find(edit.ids(i));
      if (entry == replays.end()) continue;
      entry->second.ReplayUpdate(edit.patches(i), tested_fields);
      SIVF_RETURN_IF_ERROR(CheckRow(entry->first, entry->second));
    }
  }
  return absl::OkStatus();
}

proto::EditSummary ExtendEditSummary(proto::EditSummary summary,
                                     std::span<const LoggedEdit> edits) {
  NameSet fields(summary.tested_fields().begin(),
                 summary.tested_fields().end());
  for (const LoggedEdit& logged : edits) {
    if (summary.ambiguous_index() != 0) break;
    const proto::RowEdit& edit = *logged.edit;
    if (edit.has_filter() && IsTestedBeforeUpdate(edit)) {
      AddFilterFields(edit.filter(), fields);
    }
    if (const auto field = FindUpdatedField(edit, fields)) {
      summary.set_ambiguous_index(logged.index);
      summary.set_ambiguous_field(std::string(*field));
    }
    if (edit.has_filter()) AddFilterFields(edit.filter(), fields);
  }
  std::vector<std::string> names(fields.begin(), fields.end());
  std::ranges::sort(names);
  summary.mutable_tested_fields()->Assign(names.begin(), names.end());
  return summary;
}

}  // namespace sivf
