# Searches by ID, by distance and by group stay below the target recall

**Found by** a model-run test of the index.

**Symptom.** On 120,000 × 64 photos of items, the recall stayed at 0.72 for searches by `id`, at 0.75 with `max_distance` and at 0.89 with `group_by`, for minutes.
`measured_recall` had no sample, or showed 0.97.

**Cause.** Only the first round of a search by vector was audited, as an ordinary top `k`. Its permitted 5% of misses can be exactly the few hits that the request returns.

**Fix.** [Audits judge the selected hits](selection-audits.md), in a class per combination of options.

| Recall of the original reproductions | Before, after minutes | After, in the first 15 s |
|---|---|---|
| `id` | 0.71 to 0.73 | 0.942, with a measured recall of 0.983 at the raised level |
| `max_distance` | 0.751 | 0.999 |
| `group_by` | 0.894 | 0.996 |

**Tests.** `tests/test_recall_of_selections.py`, which had 0.84 and 0.85 before and has 0.999 and 0.991 now. `MeasuredRecallTest.AuditsMeasureTheHitsThatTheOptionsSelect` and `RaisedLevelOfASelectionAppliesToAllOfItsRounds`.
