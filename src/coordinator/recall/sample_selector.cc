#include "coordinator/recall/sample_selector.h"

#include <algorithm>
#include <utility>

namespace sivf {

void SampleSelector::AddCredit(Duration credit) {
  credit_ = std::min(credit_ + credit, kMaxCredit);
}

bool SampleSelector::ShouldOpenWindow(uint64_t random_bits) const {
  // The mean delay is about this fraction of the requests since the last
  // window.
  constexpr uint64_t kDelayDivisor = 8;
  return state_ == State::kIdle && credit_ >= Duration::zero() &&
         random_bits % (1 + (request_count_ / kDelayDivisor)) == 0;
}

void SampleSelector::OpenWindow() {
  state_ = State::kSelecting;
  window_query_count_ = 0;
}

std::optional<size_t> SampleSelector::OfferQueries(size_t query_count,
                                                   uint64_t random_bits) {
  ++request_count_;
  query_count_ += query_count;
  if (state_ != State::kSelecting) return std::nullopt;
  window_query_count_ += query_count;
  const uint64_t index = random_bits % window_query_count_;
  return index < query_count ? std::optional(index) : std::nullopt;
}

uint64_t SampleSelector::CloseWindow() {
  state_ = State::kChecking;
  request_count_ = 0;
  return std::exchange(query_count_, 0);
}

void SampleSelector::FinishCheck(Duration work, uint64_t random_bits) {
  state_ = State::kIdle;
  credit_ -= work + Duration(random_bits % (work.count() + 1));
}

}  // namespace sivf
