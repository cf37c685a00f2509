# One valid filter blocked event loops and query threads

**Found by** model-run tests of limits, edits and unusual input.

**Symptom.** A delete by an `or` of 1,000 tags blocked every node's event loop for up to 13 s, and again at each restart. Two counts on arrays made other collections' searches fail for up to 46 s.
A `/scan` with a selective `not` took 3 to 4 s of CPU time per page, and none was refused.

**Causes.**

- Each clause searched each array element, so a row cost their product. The estimates counted only the clauses.
- A write by filter ran on the loop if the tail had at most 4,096 rows.
- Counts and scans evaluated the whole tail, or a whole segment, in one step, and had no admission. A search's step had at least one whole list.
- A scan chose its plan by an upper bound on the matches, which for a `not` is all rows.

**Fix.** [The cost of a filter](filter-cost.md) has the design and the measurements. Every write by filter is applied off the loop.

**What remains.** Reads of a collection wait while a write by filter passes over its tail, in time linear in the tail's attributes. The coordinator learns the arrays' lengths only from the tail; without one, admission relies on measured durations and on the workers' own estimates.

**Tests.** `CostlyFilterTest` and `WriteByFilterTest`. `RandomFilterTest` now includes filters of 500 comparisons.
