#pragma once

#include <cstddef>
#include <type_traits>
#include <utility>

#include "base/async.h"
#include "controller/pacing.h"
#include "controller/term.h"

namespace sivf {

// Calls `plan`, which visits `item_count` segments or parts and uses no state
// of the event loop. Runs it on another thread if it would stall the loop.
template <typename Function>
Task<std::invoke_result_t<Function>> RunPlanning(const Term& term,
                                                 size_t item_count,
                                                 Function plan) {
  if (std::cmp_less_equal(item_count, kMaxInlinePlanningSegmentCount))
    co_return plan();
  co_return co_await RunOn(term.GetLoop(), term.GetContext().executor,
                           std::move(plan));
}

}  // namespace sivf
