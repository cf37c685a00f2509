#include "worker/tasks/run_access.h"

#include <algorithm>
#include <utility>

#include "attributes/record.h"
#include "worker/files/part_file.h"

namespace sivf {
namespace {

IndexRange FindListPositions(const RowRun::SortedFile& file,
                             const proto::ListRange& lists) {
  const auto find_position = [&](ListId list_id) -> uint64_t {
    return std::ranges::lower_bound(file.list_ids, list_id) -
           file.list_ids.begin();
  };
  return {find_position(lists.begin()),
          find_position(std::max(lists.begin(), lists.end()))};
}

// Appends the rows at `positions` that no join has dropped.
absl::Status AppendFileRows(const FileStore& store, const RowRun& run,
                            const RowRun::SortedFile& sorted,
                            IndexRange positions, RowChunk& chunk) {
  SIVF_ASSIGN_OR_RETURN(const auto file, store.OpenFile(sorted.file));
  SIVF_ASSIGN_OR_RETURN(
      const PartFile part,
      PartFile::Open(*file, sorted.list_ids.size(), chunk.rows.dimension,
                     GetChecksumSeed(sorted.file)));
  const auto is_dropped = [&](uint64_t position) {
    return !run.is_dropped.empty() &&
           run.is_dropped[sorted.sequence_numbers[position]];
  };
  for (uint64_t begin = positions.begin; begin < positions.end;) {
    uint64_t end = begin;
    for (; end < positions.end && !is_dropped(end); ++end) {
      chunk.list_ids.push_back(sorted.list_ids[end]);
    }
    if (end > begin) {
      SIVF_RETURN_IF_ERROR(part.ReadRows({begin, end}, chunk.rows));
    }
    begin = end + 1;
  }
  return absl::OkStatus();
}

// Adds the positions of `run` to `chunk.positions`, and appends the rows at
// those that `request` selects.
absl::Status AppendRunRows(const FileStore& store, const RowRun& run,
                           const proto::ReadRowsRequest& request,
                           RowChunk& chunk) {
  const proto::RowSelection& selection = request.selection();
  for (const RowRun::SortedFile& file : run.files) {
    const IndexRange in_file = FindListPositions(file, request.lists());
    const uint64_t offset = chunk.positions.end;
    chunk.positions.end += in_file.GetSize();
    const uint64_t begin = std::max(offset, selection.begin());
    const uint64_t end = std::min(chunk.positions.end, selection.end());
    if (selection.columns() == proto::RowSelection::NONE || begin >= end) {
      continue;
    }
    SIVF_RETURN_IF_ERROR(AppendFileRows(
        store, run, file,
        {in_file.begin + (begin - offset), in_file.begin + (end - offset)},
        chunk));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<std::shared_ptr<RowRun>>> FindRuns(
    const TaskContext& task, const proto::RunSet& run_set) {
  std::vector<std::shared_ptr<RowRun>> runs;
  for (const uint64_t run_id : run_set.run_ids()) {
    const auto entry = task.context.runs.find(run_id);
    if (entry == task.context.runs.end() ||
        entry->second->owner_id != task.scope.owner_id()) {
      return absl::AbortedError(absl::StrFormat(
          "node %s has no run %016x of owner_id %d", task.context.node.node_id,
          run_id, task.scope.owner_id()));
    }
    runs.push_back(entry->second);
  }
  return runs;
}

Task<absl::StatusOr<RowChunk>> ReadRunRows(
    const TaskContext& task, const proto::ReadRowsRequest& request) {
  const proto::RowSelection& selection = request.selection();
  const size_t dimension = task.settings.dimension();
  const uint64_t limit = GetMaxStratumCount(selection.columns(), dimension);
  if (selection.columns() == proto::RowSelection::IDS ||
      selection.stratum_count() != selection.end() - selection.begin() ||
      selection.stratum_count() > limit) {
    co_return absl::InvalidArgumentError(absl::StrFormat(
        "the selection has %d of the positions [%d, %d) of runs, expected all "
        "of at most %d, with all columns or none",
        selection.stratum_count(), selection.begin(), selection.end(), limit));
  }
  SIVF_CO_ASSIGN_OR_RETURN(const auto runs, FindRuns(task, request.runs()));
  FileStore& store = task.context.store;
  RowChunk chunk{.rows = {.dimension = dimension}};
  int run_index = 0;
  const absl::Status status = co_await store.RunOnDisk([&] {
    for (; std::cmp_less(run_index, runs.size()); ++run_index) {
      SIVF_RETURN_IF_ERROR(
          AppendRunRows(store, *runs[run_index], request, chunk));
    }
    return absl::OkStatus();
  });
  if (!status.ok()) {
    if (!IsProcessLimitError(status)) {
      task.context.runs.erase(request.runs().run_ids(run_index));
    }
    co_return absl::AbortedError(
        absl::StrFormat("node %s cannot read a run: %s",
                        task.context.node.node_id, GetMessage(status)));
  }
  chunk.row_count = selection.columns() == proto::RowSelection::NONE
                        ? chunk.positions.end
                        : chunk.rows.ids.size();
  co_return chunk;
}

}  // namespace sivf
