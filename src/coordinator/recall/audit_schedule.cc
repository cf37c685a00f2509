#include "coordinator/recall/audit_schedule.h"

#include <algorithm>
#include <chrono>

namespace sivf {
namespace {

// With k = 1 and the default target, one miss makes a class suspect, and one
// full sample without a miss clears it.
constexpr double kLatestMissWeight = 1.0 / kReservoirCapacity;

// Of the audits of a turn's classes that are not suspect.
constexpr Duration kMaxTurnDuration = 1s;

// An idle node accumulates the budget of this period.
constexpr Duration kMaxCreditDuration = 2s;

constexpr double kMaxSuspectShare = 0.8;

void AdvanceStartTime(MonotonicTime& start_time, Duration duration,
                      MonotonicTime now) {
  start_time = std::max(start_time, now - kMaxCreditDuration) + duration;
}

}  // namespace

bool AuditSchedule::IsSuspect(uint32_t class_index) const {
  return mean_relative_misses_[class_index] > 1;
}

size_t AuditSchedule::GetQueryCount(uint32_t class_index,
                                    size_t class_count) const {
  if (IsSuspect(class_index)) return kReservoirCapacity;
  return std::clamp<size_t>(turn_query_count_ / class_count, 1,
                            kReservoirCapacity);
}

void AuditSchedule::RecordMiss(uint32_t class_index, double relative_miss) {
  double& mean = mean_relative_misses_[class_index];
  mean += kLatestMissWeight * (relative_miss - mean);
}

void AuditSchedule::RecordTurn(size_t audit_count, Duration duration) {
  turn_query_count_ = duration > kMaxTurnDuration
                          ? 1 + (audit_count * kMaxTurnDuration / duration)
                          : std::max(turn_query_count_, 2 * audit_count);
}

MonotonicTime AuditBudget::GetStartTime(bool is_suspect) const {
  return is_suspect ? suspect_start_time_ : start_time_;
}

void AuditBudget::ChargeAudit(bool is_suspect, Duration duration,
                              MonotonicTime now) {
  AdvanceStartTime(start_time_, duration, now);
  if (!is_suspect) return;
  AdvanceStartTime(
      suspect_start_time_,
      std::chrono::duration_cast<Duration>(duration / kMaxSuspectShare), now);
}

}  // namespace sivf
