// Divides the budget of audits among the classes of search. Performs no I/O and
// reads no clock. See docs/recall.md.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/types.h"
#include "coordinator/recall/query_reservoir.h"
#include "probing/effort.h"

namespace sivf {

// How many queries of each class a turn of one collection audits. A class whose
// recent audits miss too much is *suspect*, and gets all of its sample. The
// others get fewer while the budget is short, so that turns stay frequent. Not
// thread-safe.
class AuditSchedule {
 public:
  bool IsSuspect(uint32_t class_index) const;

  // Returns at least 1. `class_count` classes have queries in this turn.
  size_t GetQueryCount(uint32_t class_index, size_t class_count) const;

  // `relative_miss` is a multiple of the permitted miss.
  void RecordMiss(uint32_t class_index, double relative_miss);

  // The audits of a turn's classes that were not suspect took `duration`.
  void RecordTurn(size_t audit_count, Duration duration);

  // Returns whether an exact search must verify the reference of the class's
  // next audit. That holds for a sample, and for many audits after a loss.
  bool NeedsVerification(uint32_t class_index) const;
  // `reference_miss` is what the verification has found, or else 0.
  void RecordReference(uint32_t class_index, double reference_miss);

  // Returns whether the latest verifications have found a loss that is a
  // substantial part of `permitted_miss`.
  bool AreCodesLossy(uint32_t class_index, double permitted_miss) const;

  // An audit has repeated a user's search, at a CPU time of `work`.
  void RecordSearchWork(Duration work);

  // Returns the factor by which audits are charged more, so that their budget
  // is a share of the CPU time of `queries_per_second` searches instead of that
  // of `thread_count` threads.
  double ComputeIdleCostFactor(double queries_per_second,
                               double thread_count) const;

 private:
  struct References {
    size_t audit_count = 0;
    size_t verified_audit_end = 0;  // All audits below it are verified.
    double mean_miss = 0;           // Of the latest verified ones.
  };

  double mean_search_seconds_ = 0;
  std::array<References, SearchClass::kCount> references_{};
  std::array<double, SearchClass::kCount> mean_relative_misses_{};
  size_t turn_query_count_ =
      2 * kReservoirCapacity;  // Without suspect classes.
};

// The CPU time of one node's audits. Those of suspect classes do not wait for
// the others, but leave them a part. Not thread-safe.
class AuditBudget {
 public:
  explicit AuditBudget(MonotonicTime now)
      : start_time_(now), suspect_start_time_(now) {}

  // Returns when the next audit may start.
  MonotonicTime GetStartTime(bool is_suspect) const;

  // An audit that ended at `now` has used the whole budget of `duration`.
  void ChargeAudit(bool is_suspect, Duration duration, MonotonicTime now);

 private:
  MonotonicTime start_time_;
  MonotonicTime suspect_start_time_;
};

}  // namespace sivf
