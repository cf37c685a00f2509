#include "coordinator/selection/hit_selection.h"

#include <algorithm>
#include <optional>

#include "attributes/filter.h"
#include "probing/effort.h"
#include "rpc/rpc.h"
#include "rpc/serialization.h"

namespace sivf {
namespace {

// The recall target holds for the mean over all `k` ranks, and the last ranks
// fall short of it. A selection may consist of last ranks only, so it uses just
// this fraction of a round's hits.
constexpr size_t kUsedHitDivisor = 2;

// The factor from the request's `k` to that of the first round, and between
// rounds.
constexpr uint32_t kRoundGrowthFactor = 4;

// Bounds the filter of a round: a full page after as many earlier groups.
constexpr size_t kMaxGroupCount = 2 * kMaxK;

std::pair<double, RowId> GetRank(const Hit& hit) {
  return {hit.distance, hit.id};
}

uint32_t IncreaseK(uint32_t k) {
  return std::min<uint32_t>(k * kRoundGrowthFactor, kMaxK);
}

}  // namespace

std::vector<SegmentId> UniteSegmentIds(std::vector<SegmentId> left,
                                       std::span<const SegmentId> right) {
  left.insert(left.end(), right.begin(), right.end());
  std::ranges::sort(left);
  left.erase(std::ranges::unique(left).begin(), left.end());
  return left;
}

uint32_t GetSelectionMask(const HitOptions& options) {
  return (options.row_id.has_value() ? kIdSelection : 0) |
         (options.group_by.has_value() ? kGroupSelection : 0) |
         (options.search_after.has_value() ? kCursorSelection : 0) |
         (options.max_distance.has_value() ? kDistanceSelection : 0);
}

bool SkipsHits(const HitOptions& options) {
  return options.group_by.has_value() || options.search_after.has_value();
}

std::string SelectRequestedAttributes(const HitOptions& options,
                                      std::string record) {
  if (!options.attribute_names.has_value()) return record;
  return SelectAttributes(record, *options.attribute_names);
}

HitSelection::HitSelection(const SearchOptions& options,
                           const HitOptions& hit_options)
    : options_(options),
      hit_options_(hit_options),
      round_k_(SkipsHits(hit_options) ? IncreaseK(options.k) : options.k) {
  if (hit_options.excluded_group_key.has_value()) {
    group_keys_.insert(*hit_options.excluded_group_key);
  }
}

Task<absl::StatusOr<SearchResult>> HitSelection::RunRounds(
    RoundFunction run_round) {
  while (!is_complete_) {
    SIVF_CO_ASSIGN_OR_RETURN(SearchOptions options, PlanRound());
    SIVF_CO_ASSIGN_OR_RETURN(SearchResult result,
                             co_await run_round(std::move(options)));
    SIVF_CO_RETURN_IF_ERROR(AddRound(std::move(result)));
  }
  co_return TakeResult();
}

absl::StatusOr<SearchOptions> HitSelection::PlanRound() const {
  SearchOptions options = options_;
  options.k = round_k_;
  if (const uint32_t mask = GetSelectionMask(hit_options_); mask != 0) {
    const SearchClass request_class{
        .bucket = FindBucket(options_.k),
        .has_filter = !options_.compiled_filter.empty(),
        .selection_mask = mask};
    options.request_class_index =
        result_.class_index.value_or(request_class.GetIndex());
  }
  if (!hit_options_.group_by.has_value()) return options;
  if (!std::exchange(options.includes_attributes, true)) {
    options.only_attribute_name = hit_options_.group_by;
  }
  if (group_keys_.empty()) return options;
  proto::Filter filter;
  filter.set_kind(proto::Filter::AND);
  *filter.add_operands() =
      MakeExclusionFilter(*hit_options_.group_by, group_keys_);
  if (!options.compiled_filter.empty()) {
    SIVF_ASSIGN_OR_RETURN(*filter.add_operands(),
                          ParseMessage<proto::Filter>(options.compiled_filter));
  }
  SIVF_ASSIGN_OR_RETURN(options.compiled_filter, SerializeMessage(filter));
  options.filter_clause_count = CountClauses(filter);
  return options;
}

bool HitSelection::RecordGroup(RowId id, std::string_view attribute_record) {
  const std::optional<Attribute> group =
      hit_options_.group_by.has_value()
          ? FindAttribute(attribute_record, *hit_options_.group_by)
          : std::nullopt;
  return group.has_value() ? group_keys_.emplace(group->key).second
                           : ungrouped_ids_.insert(id).second;
}

void HitSelection::DescribeRound(SearchResult round) {
  if (!std::exchange(is_first_round_, false)) {
    round.stats.scanned_row_count += result_.stats.scanned_row_count;
    round.stats.routing_count += result_.stats.routing_count;
    // The first round decides the type of the query.
    round.class_index = result_.class_index;
    round.stats.is_recall_unaudited = result_.stats.is_recall_unaudited;
    round.missing_segment_ids = UniteSegmentIds(
        std::move(round.missing_segment_ids), result_.missing_segment_ids);
  }
  result_ = std::move(round);
}

absl::Status HitSelection::AddRound(SearchResult result) {
  const std::vector<Hit> hits = std::exchange(result.hits, {});
  const std::vector<std::string> records =
      std::exchange(result.attribute_records, {});
  is_complete_ = !SkipsHits(hit_options_) || hits.size() < round_k_;
  const size_t used_count = is_complete_ || round_k_ == kMaxK
                                ? hits.size()
                                : hits.size() / kUsedHitDivisor;
  const size_t previous_group_count = group_keys_.size();
  for (size_t i = 0; i < used_count; ++i) {
    if (hit_options_.max_distance.has_value() &&
        hits[i].distance > *hit_options_.max_distance) {
      is_complete_ = true;
      break;
    }
    const std::string_view record = GetAttributeRecord(records, i);
    if (RecordGroup(hits[i].id, record) &&
        (!hit_options_.search_after.has_value() ||
         GetRank(hits[i]) > GetRank(*hit_options_.search_after))) {
      selected_.emplace_back(hits[i], record);
    }
  }
  DescribeRound(std::move(result));
  is_complete_ = is_complete_ || selected_.size() >= options_.k;
  if (!is_complete_ && round_k_ == kMaxK &&
      (group_keys_.size() == previous_group_count ||
       group_keys_.size() > kMaxGroupCount)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "search_after and k reach beyond the %d nearest hits; narrow the "
        "search with a filter",
        kMaxK));
  }
  round_k_ = IncreaseK(round_k_);
  return absl::OkStatus();
}

SearchResult HitSelection::TakeResult() {
  // A later round may find a row that an earlier one missed.
  std::ranges::sort(selected_, {},
                    [](const auto& entry) { return GetRank(entry.first); });
  selected_.resize(std::min<size_t>(selected_.size(), options_.k));
  for (auto& [hit, record] : selected_) {
    result_.hits.push_back(hit);
    if (!options_.includes_attributes) continue;
    result_.attribute_records.push_back(
        SelectRequestedAttributes(hit_options_, std::move(record)));
  }
  return std::move(result_);
}

}  // namespace sivf
