#include "coordinator/recall/audit_schedule.h"

#include <algorithm>
#include <chrono>

#include "coordinator/recall/reference_search.h"

namespace sivf {
namespace {

// With k = 1 and the default target, one miss makes a class suspect, and one
// full sample without a miss clears it.
constexpr double kLatestMissWeight = 1.0 / kReservoirCapacity;

constexpr double kLatestWorkWeight = 0.125;

// Of the audits of a turn's classes that are not suspect.
constexpr Duration kMaxTurnDuration = 1s;

// An idle node accumulates the budget of this period.
constexpr Duration kMaxCreditDuration = 2s;

constexpr double kMaxSuspectShare = 0.8;

// An exact search costs more than the rest of an audit.
constexpr size_t kAuditsPerVerification = 16;
constexpr size_t kVerifiedAuditCountAfterLoss = 64;
constexpr double kLatestReferenceWeight = 1.0 / 32;
constexpr double kLossyMissShare = 0.1;

// A few searches must still pay for enough audits to reveal a change of their
// queries within a minute.
constexpr double kMinBusyThreadCount = 0.5;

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

bool AuditSchedule::NeedsVerification(uint32_t class_index) const {
  const References& references = references_[class_index];
  return references.audit_count < references.verified_audit_end ||
         references.audit_count % kAuditsPerVerification == 0;
}

void AuditSchedule::RecordReference(uint32_t class_index,
                                    double reference_miss) {
  References& references = references_[class_index];
  if (NeedsVerification(class_index)) {
    references.mean_miss +=
        kLatestReferenceWeight * (reference_miss - references.mean_miss);
  }
  ++references.audit_count;
  if (reference_miss > kMaxReferenceMiss) {
    references.verified_audit_end =
        references.audit_count + kVerifiedAuditCountAfterLoss;
  }
}

bool AuditSchedule::AreCodesLossy(uint32_t class_index,
                                  double permitted_miss) const {
  return references_[class_index].mean_miss > kLossyMissShare * permitted_miss;
}

void AuditSchedule::RecordSearchWork(Duration work) {
  const double seconds = std::chrono::duration<double>(work).count();
  mean_search_seconds_ += kLatestWorkWeight * (seconds - mean_search_seconds_);
}

double AuditSchedule::ComputeIdleCostFactor(double queries_per_second,
                                            double thread_count) const {
  const double busy_thread_count = queries_per_second * mean_search_seconds_;
  return std::max(
      1.0, thread_count / std::max(busy_thread_count, kMinBusyThreadCount));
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
