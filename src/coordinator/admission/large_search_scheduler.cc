#include "coordinator/admission/large_search_scheduler.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "coordinator/admission/admission_controller.h"
#include "coordinator/fanout/scan_cost.h"

namespace sivf {
namespace {

using Seconds = std::chrono::duration<double>;

// The largest legal request leaves room for those of other collections.
constexpr uint64_t kHardLimitBytes = 12 * kMaxSearchBytes;
constexpr uint64_t kHardLimitAttributeBytes =
    (kMaxHitsWithAttributes * kMaxAttributeRecordBytes) + kMaxSearchBytes;

// So many searches overlap their serial phases, if together they take at most
// this multiple of the target latency.
constexpr size_t kPipelinedSearchCount = 4;
constexpr int kPipelinedLatencyFactor = 4;

// Running searches take at most this fraction of the timeout, because reads are
// hedged after a quarter of it.
constexpr int kRunningTimeDivisor = 8;

// So many collections may each run one search regardless of its duration, so
// that an unavailable collection does not block the others.
constexpr size_t kIndependentFlowCount = 3;

// A search waits only if it is predicted to leave this fraction of its timeout
// unused, and stops waiting when the second fraction remains.
constexpr double kSpareTimeoutShare = 0.4;
constexpr int kMinRemainingTimeDivisor = 4;

// Without a measurement, searches start as if at this slowdown, and none is
// refused for its predicted duration.
constexpr double kAssumedSlowdown = 4;
// A greater slowdown stems from latency, which fewer searches do not reduce.
// Each worker's node may also coordinate as many searches as this one.
constexpr double kMaxCongestionSlowdown = 32;
constexpr double kMaxCongestionSlowdownPerWorker = 4;
constexpr Duration kMeasurementLifetime = 10s;
constexpr double kAveragedSampleCount = 8;
// Limits the effect of one stall on the average.
constexpr double kMaxSampleRatio = 4;

size_t GetAttributeQuotaIndex(const SearchCost& cost) {
  if (cost.attribute_byte_count <= kMaxSearchBytes / 16) return 0;
  return cost.attribute_byte_count <= kMaxSearchBytes / 2 ? 1 : 2;
}

}  // namespace

std::optional<MonotonicTime> LargeSearchScheduler::AddSearch(
    SearchId id, const Search& search, MonotonicTime now) {
  if (!bytes_.HasRoom(search.collection_id, search.cost.byte_count,
                      kMaxSearchBytes, kHardLimitBytes)) {
    return std::nullopt;
  }
  bytes_.AddUsage(search.collection_id, search.cost.byte_count);
  const Entry& entry = entries_[id] = {search};
  SizeClass& size_class = size_classes_[search.cost.GetSizeClass()];
  size_class.AdvanceTime(now);
  Flow& flow = size_class.flows[search.collection_id];
  flow.waiting_ids.insert(id);
  flow.waiting_work += search.cost.work;
  while (TryStartSearch(size_class, now)) continue;
  if (!entry.start_time.has_value() &&
      !MayWait(size_class, flow, search, now)) {
    RemoveSearch(id, /*is_complete=*/false, now);
    return std::nullopt;
  }
  return search.deadline - (search.timeout / kMinRemainingTimeDivisor);
}

void LargeSearchScheduler::RemoveSearch(SearchId id, bool is_complete,
                                        MonotonicTime now) {
  const Entry entry = entries_.extract(id).mapped();
  const Search& search = entry.search;
  bytes_.RemoveUsage(search.collection_id, search.cost.byte_count);
  SizeClass& size_class = size_classes_.at(search.cost.GetSizeClass());
  size_class.AdvanceTime(now);
  Flow& flow = size_class.flows.at(search.collection_id);
  if (entry.start_time.has_value()) {
    if (is_complete || size_class.IndicatesOverload(entry, now)) {
      size_class.RecordDuration(entry, now);
    }
    size_class.running_work -= search.cost.work;
    --size_class.running_count;
    if (--flow.running_count == 0) --size_class.running_flow_count;
  } else {
    flow.waiting_ids.erase(id);
    flow.waiting_work -= search.cost.work;
  }
  if (flow.running_count == 0 && flow.waiting_ids.empty()) {
    size_class.flows.erase(search.collection_id);
  }
  if (entry.start_time.has_value() && search.cost.attribute_byte_count > 0) {
    attribute_bytes_[GetAttributeQuotaIndex(search.cost)].RemoveUsage(
        search.collection_id, search.cost.attribute_byte_count);
    // Searches of any class may wait for that memory. The shortest start first.
    for (auto& [class_index, waiting_class] : size_classes_) {
      waiting_class.AdvanceTime(now);
      while (TryStartSearch(waiting_class, now)) continue;
    }
  }
  while (TryStartSearch(size_class, now)) continue;
}

std::vector<LargeSearchScheduler::SearchId>
LargeSearchScheduler::TakeStartedSearches() {
  return std::exchange(started_ids_, {});
}

void LargeSearchScheduler::SizeClass::AdvanceTime(MonotonicTime now) {
  const Seconds elapsed = now - std::exchange(update_time, now);
  work_integral =
      running_count == 0
          ? 0
          : work_integral + (Seconds(running_work).count() * elapsed.count());
  if (now - measurement_time > kMeasurementLifetime) slowdown.reset();
}

// Many nodes together can overload the workers so far that no search completes.
// Without a measurement, they would continue to.
bool LargeSearchScheduler::SizeClass::IndicatesOverload(
    const Entry& entry, MonotonicTime now) const {
  const Search& search = entry.search;
  return search.worker_count > kMaxFewWorkerCount &&
         search.deadline - now < search.timeout / kMinRemainingTimeDivisor &&
         measurement_time < entry.start_time;
}

// A search lasts the slowdown times the mean running work during it.
void LargeSearchScheduler::SizeClass::RecordDuration(const Entry& entry,
                                                     MonotonicTime now) {
  const double seconds = Seconds(now - *entry.start_time).count();
  const double integral = work_integral - entry.start_work_integral;
  if (integral <= 0) return;
  const double sample = seconds * seconds / integral;
  const double previous = slowdown.value_or(sample);
  slowdown =
      previous + ((std::min(sample, kMaxSampleRatio * previous) - previous) /
                  kAveragedSampleCount);
  measurement_time = now;
}

bool LargeSearchScheduler::MayStart(const SizeClass& size_class,
                                    const Flow& flow,
                                    const Search& search) const {
  if (search.cost.attribute_byte_count > 0 &&
      !attribute_bytes_[GetAttributeQuotaIndex(search.cost)].HasRoom(
          search.collection_id, search.cost.attribute_byte_count,
          kMaxSearchBytes, kHardLimitAttributeBytes)) {
    return false;
  }
  if (flow.running_count == 0 &&
      size_class.running_flow_count < kIndependentFlowCount) {
    return true;
  }
  const Seconds duration =
      (size_class.running_work + search.cost.work) *
      std::min(size_class.slowdown.value_or(kAssumedSlowdown),
               std::max(kMaxCongestionSlowdown,
                        kMaxCongestionSlowdownPerWorker *
                            static_cast<double>(search.worker_count)));
  const int latency_factor = size_class.running_count < kPipelinedSearchCount
                                 ? kPipelinedLatencyFactor
                                 : 1;
  return duration <= std::min(search.timeout / kRunningTimeDivisor,
                              latency_factor * target_latency_);
}

bool LargeSearchScheduler::MayWait(const SizeClass& size_class,
                                   const Flow& flow, const Search& search,
                                   MonotonicTime now) const {
  if (!size_class.slowdown.has_value()) return true;
  // On average, half of the running work is done.
  Duration work = size_class.running_work / 2;
  for (const auto& [collection_id, other_flow] : size_class.flows) {
    work += std::min(other_flow.waiting_work, flow.waiting_work);
  }
  const Seconds duration = work * *size_class.slowdown;
  // As with small searches, only a few dozen may exceed the target latency.
  if (flow.waiting_ids.size() * size_class.flows.size() >
          AdmissionController::kMinLimit &&
      duration > 2 * target_latency_) {
    return false;
  }
  return duration + (kSpareTimeoutShare * search.timeout) <=
         search.deadline - now;
}

bool LargeSearchScheduler::TryStartSearch(SizeClass& size_class,
                                          MonotonicTime now) {
  auto& flows = size_class.flows;
  auto next = flows.upper_bound(size_class.last_started_id);
  for (size_t remaining = flows.size(); remaining > 0; --remaining) {
    if (next == flows.end()) next = flows.begin();
    auto& [collection_id, flow] = *next++;
    if (flow.waiting_ids.empty()) continue;
    const SearchId id = *flow.waiting_ids.begin();
    Entry& entry = entries_.at(id);
    if (!MayStart(size_class, flow, entry.search)) continue;
    flow.waiting_ids.erase(id);
    flow.waiting_work -= entry.search.cost.work;
    if (flow.running_count++ == 0) ++size_class.running_flow_count;
    ++size_class.running_count;
    size_class.running_work += entry.search.cost.work;
    size_class.last_started_id = collection_id;
    if (entry.search.cost.attribute_byte_count > 0) {
      attribute_bytes_[GetAttributeQuotaIndex(entry.search.cost)].AddUsage(
          collection_id, entry.search.cost.attribute_byte_count);
    }
    entry.start_time = now;
    entry.start_work_integral = size_class.work_integral;
    started_ids_.push_back(id);
    return true;
  }
  return false;
}

}  // namespace sivf
