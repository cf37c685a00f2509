# A partial result omitted rows of segments that it did not name

**Found by** two independent model-run tests, of search and of recorded histories
(`partial_result_omits_rows_of_live_segments.py`, `partial_result_omits_unnamed_segments.py`).

**How it showed.** With both holders of 1 of 20 segments down, 48 of 50 filtered searches with `allow_partial` had no hit.
Each named only that segment.

**Cause.** `QueryPlan::FinishRound` ended a search after the first round that lacked a segment. That round had also waited
until the deadline, so no time was left for the widening or for the probe rule's further rounds.

**Fix.** With `allow_partial`, a plan continues after such a round. When a round has used half of the remaining time, each
waiting query is forked. The fork ends the round with the responses so far, and runs the later rounds without asking the
unanswered groups. The round itself waits on, and forks again if more groups answer. The result is the first complete one, or else
the one that lacks the fewest segments. A round that starts after the deadline sends nothing and names its segments, so a plan
that runs out of time names all that it still needed.

**Rejected.** Abandoning the unanswered groups at half of the timeout is simpler. But a search whose workers need 60% of the
timeout would then return nothing, where it was complete before. Merging late responses into the continued plan would make a
complete result depend on timing.

**Tests.** `SeededSearchTest.PartialSearchRunsItsLaterRoundsOnTheOtherSegments`, the case "missing segment of a partial search"
of `QueryPlanTest`, and `PartialSearchIsCompleteIfHoldersAnswerLate` for the rejected design.

**Cost.** None for a round that answers within half of the remaining time. A slower one with `allow_partial` copies its plans, and
may scan its later rounds twice. No format or protocol changes.
