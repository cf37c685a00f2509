# Deleted neighbors lowered the recall from a million rows

**Found by** a model-run test of the speed changes. Release 0.4.0 has it too.

**Symptom.** Of 1,020,000 rows with 128 components of real text embeddings, the nearest 400 of each of 200 queries were deleted. The default recall@10 and recall@50 fell to 0.87 until audits reacted after 15 to 27 s.
With 990,000 rows, they were 0.953 and 0.967.

**Cause.** From a million rows, an unaudited search has [no further levels for removed rows](effort-levels.md), and has the cutoff and the narrow margins at once. All three assume that its hits are as near as those of stored rows.
The first guess was that the levels alone explain the loss. They recover at most 0.02.

**Options.** Each applies only after a round in which the workers have [reported four removed neighbors](removed-neighbors.md). One collection, no audit had changed a level:

| Further levels | Tolerance of a further round | First round repeated | Recall@10 | Recall@50 | Lists at `k` = 50 |
|---|---|---|---|---|---|
| 0 | the level's | no | 0.873 | 0.875 | 102 |
| 3 | the level's | no | 0.896 | 0.886 | 114 |
| 3 | the level's | without the cutoff | 0.920 | 0.892 | 116 |
| 3 | none | no | 0.914 | 0.912 | 169 |
| 3 | none | without the cutoff | 0.956 | 0.943 | 170 |
| **3** | **none** | **also with the default margins** | **0.971** | **0.963** | **168** |
| 6 | the level's | also with the default margins | 0.983 | 0.956 | 214 |
| 6 | none | without the cutoff | 0.967 | 0.958 | 240 |
| 9 | the level's | without the cutoff | 0.972 | 0.965 | 317 |

**Fix.** The bold row, for an ordinary query of an unaudited class. It needs no new constant: these are the levels and margins that a smaller collection has in its first round.
The first case then had 0.973 and 0.965. With 1,500,000 rows and the nearest 900 deleted, the recall rose from 0.81 to 0.967 and 0.958. The results with 990,000 rows are unchanged.

**Cost.** Such a query has a further round, which repeats the first one, and about 1.7 times the lists. Under uniform deletes or replacements of about 8% of the rows, that affects most queries until their class is audited.

**Test.** `ProbeRuleTest.RemovedNeighborsWidenAnUnauditedQueryOfALargeCollection`.

**What remains.**

- Workers report nothing once compaction has dropped a list's worth of rows, or with supplied or restored centroids. After such a compaction, the first case still had 0.881 and 0.862.
  Headroom without a report would give every query a second round. Reports in those collections would close the gap, but add reads of removed rows to all of their scans, which was not measured.
- An audited class has no headroom at any size.
- A collection with a limit of lists had 0.92 at 17M rows before the fix, and was not measured again.
