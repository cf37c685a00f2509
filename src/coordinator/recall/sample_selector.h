#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/types.h"

namespace sivf {

// Decides which of one collection's queries are checked, within a budget of CPU
// time. Performs no I/O and reads no clock. Not thread-safe.
//
// While the budget has credit, a window opens, and one of its queries is drawn
// uniformly. That sample stands for all queries since the previous window. Its
// check is charged afterwards, so neither the choice of a query nor its weight
// depends on its cost. See journal/measured-recall.md.
class SampleSelector {
 public:
  // The checks may use this share of the estimated work of the searches. The
  // rest of the promised 2% covers errors of the estimates.
  static constexpr double kWorkShare = 0.01;
  static constexpr Duration kMaxCredit = 200ms;

  // Add the share of a query's work only after it was offered.
  void AddCredit(Duration credit);

  // Call it before each OfferQueries. An expensive query is the most likely to
  // repay the debt, so a window opens a random number of requests later.
  bool ShouldOpenWindow(uint64_t random_bits) const;
  void OpenWindow();

  // Returns the index of the one among `query_count` > 0 new queries that
  // replaces the sample of the open window, if any.
  std::optional<size_t> OfferQueries(size_t query_count, uint64_t random_bits);

  // Returns the number of queries that the sample stands for.
  uint64_t CloseWindow();

  // Charges between one and two times `work`, so that the windows do not
  // synchronize with periodic traffic.
  void FinishCheck(Duration work, uint64_t random_bits);

 private:
  enum class State : uint8_t { kIdle, kSelecting, kChecking };

  State state_ = State::kIdle;
  Duration credit_{};
  // Both count from the end of the previous window.
  uint64_t request_count_ = 0;
  uint64_t query_count_ = 0;
  uint64_t window_query_count_ = 0;
};

}  // namespace sivf
