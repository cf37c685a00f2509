#include "controller/steps/task_input.h"

#include <algorithm>
#include <unordered_map>
#include <utility>

namespace sivf {
namespace {

void AddLocalNode(const NodeId& node_id, TaskInput& input) {
  if (!ContainsNode(input.local_node_ids, node_id)) {
    input.local_node_ids.push_back(node_id);
  }
}

}  // namespace

TaskInput MakeTailInput(LogIndex max_index, uint64_t row_count) {
  TaskInput input{.row_count = row_count};
  input.sources.emplace_back().set_tail_max_index(max_index);
  return input;
}

TaskInput MakeSegmentInput(const Segments& segments) {
  TaskInput input{.row_count = CountUnmarkedRows(segments)};
  for (const proto::SegmentInfo& segment : segments) {
    input.sources.emplace_back().set_segment_id(segment.segment_id());
    for (const NodeId& holder : segment.node_ids()) AddLocalNode(holder, input);
  }
  return input;
}

TaskInput MakeListRangeInput(std::shared_ptr<const Segments> segments,
                             ListId begin, ListId end, uint64_t row_count) {
  TaskInput input{.row_count = row_count, .list_segments = std::move(segments)};
  input.lists.set_begin(begin);
  input.lists.set_end(end);
  return input;
}

void AppendSources(
    const TaskInput& input,
    google::protobuf::RepeatedPtrField<proto::RowSource>& sources) {
  sources.Add(input.sources.begin(), input.sources.end());
  if (input.list_segments == nullptr) return;
  for (const proto::SegmentInfo& segment : *input.list_segments) {
    if (segment.list_begin() < input.lists.end() &&
        input.lists.begin() < segment.list_end()) {
      proto::RowSource& source = *sources.Add();
      source.set_segment_id(segment.segment_id());
      *source.mutable_lists() = input.lists;
    }
  }
}

std::vector<TaskInput> SplitImportParts(const ImportParts& parts,
                                        uint64_t max_row_count) {
  std::vector<TaskInput> inputs;
  for (const proto::ImportPartInfo& part : parts) {
    for (uint64_t row_begin = 0; row_begin < part.row_count();) {
      if (inputs.empty() || inputs.back().row_count == max_row_count) {
        inputs.emplace_back();
      }
      TaskInput& input = inputs.back();
      const uint64_t row_count = std::min(part.row_count() - row_begin,
                                          max_row_count - input.row_count);
      auto& range = *input.sources.emplace_back().mutable_part_range();
      *range.mutable_part() = part;
      range.set_row_begin(row_begin);
      row_begin += row_count;
      range.set_row_end(row_begin);
      input.row_count += row_count;
      AddLocalNode(part.node_id(), input);
    }
  }
  return inputs;
}

std::vector<TaskInput> MakeInputPerPart(const ImportParts& parts) {
  std::vector<TaskInput> inputs;
  for (const proto::ImportPartInfo& part : parts) {
    if (part.row_count() == 0) continue;
    TaskInput& input = inputs.emplace_back();
    input.row_count = part.row_count();
    input.local_node_ids = GetPartHolders(part);
    auto& range = *input.sources.emplace_back().mutable_part_range();
    *range.mutable_part() = part;
    range.set_row_end(part.row_count());
  }
  return inputs;
}

std::vector<TaskInput> GroupByHolder(std::vector<TaskInput> inputs,
                                     const NodeIds& workers,
                                     uint64_t max_row_count) {
  struct Load {
    uint64_t row_count = 0;
    size_t group_index = SIZE_MAX;  // Of its last group.
  };
  std::unordered_map<NodeId, Load> loads;
  for (const NodeId& node_id : workers) loads.try_emplace(node_id);
  std::vector<TaskInput> groups;
  for (TaskInput& input : inputs) {
    NodeIds& holders = input.local_node_ids;
    std::erase_if(holders,
                  [&](const NodeId& id) { return !loads.contains(id); });
    const NodeId& node_id = *std::ranges::min_element(
        holders.empty() ? workers : holders, {},
        [&](const NodeId& id) { return loads[id].row_count; });
    Load& load = loads[node_id];
    if (load.group_index == SIZE_MAX ||
        groups[load.group_index].row_count + input.row_count > max_row_count) {
      load.group_index = groups.size();
      groups.push_back({.local_node_ids = {node_id}});
    }
    TaskInput& group = groups[load.group_index];
    for (proto::RowSource& source : input.sources) {
      group.sources.push_back(std::move(source));
    }
    group.row_count += input.row_count;
    load.row_count += input.row_count;
  }
  return groups;
}

}  // namespace sivf
