# A partial page omits rows of segments that answered

**Found by** model-run tests of the index and of updates, independently.

**Symptom.** With both holders of 1 of 20 segments down, 9 of 10 pages of a search with `allow_partial` and `search_after` were empty, which a client takes for the last page.
`group_by` omitted a third of the groups. A search by the `id` of an available row got 503.

**Cause.** A round waits for a missing segment until its deadline, so `HitSelection` declared any partial round the last one, although that had only 4 × `k` rows.
The lookup of an ID required every segment whose range of IDs contains it.

**Fix.**

- With `allow_partial`, a round that may have a successor waits for half of the remaining time. The later rounds of all queries of the request skip the segments that did not answer, and name those that they would have read. A selection without time for its next round is refused.
- An ID has one live row in a snapshot, so a lookup ends once all its IDs are found. That also applies to `get`.

Skipping only the named segments was rejected. Each round scans more lists, would find a further segment of the same holders, and would halve the time again.

The first version halved the whole first round's deadline. A model-run test of it showed that a slow read index or tail scan was then refused at half of the timeout, with no segment missing.
Now only the segments' share is halved, counted from the pinning of the snapshot (`PartialPageWaitsForTheLogUntilItsDeadline`).

**Cost.** Such a search names a segment that takes more than about half of `timeout_ms`; before, the segment had nearly all of it. Other searches are unchanged.

**Test.** `tests/test_partial_selection.py`. The five original reproductions pass.
