# Deep searches miss the target on sparse rows that mix two topics

**Found by** an independent model-run test of the recall fixes, in the first run of its own dataset. `0695b4c` has it too.

**Symptom.** On 60,000 sparse rows under `cosine`, a filter of 3% gets 0.922 at a target of 0.95, and 0.941 at 0.99. An unfiltered top 200 gets 0.955 at 0.99. All lists give 1.000.

**Cause, inferred.** The margin is fitted at `k` = 50 without a filter, where hits lie in the query's own topic. Deeper hits lie in the far lists of the second topic, and the
check of the estimate looks only at the last scanned lists.

**State.** Open; no fix was attempted yet.

**Test.** `tests/known_bugs/search/filtered_search_misses_target_on_two_topic_rows.py`.
