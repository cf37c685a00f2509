# A few rows in emptied lists ended a search for one hit

**Found by** an independent test of recall after deletes.

**How it showed.** Of 1,010,000 × 24 rows under `cosine`, one of 40 categories was deleted. Default searches for that category had a recall@1
of 0.78 to 0.91 in four of seven cases, while recall@10 was 0.97 or more. Nearly every miss had stopped after the 24 lists that the category had filled.

**Cause.** Those lists kept a few hundred rows of other categories. The nearest one was as near as an ordinary hit, so the estimate for `k` = 1
was satisfied. The 32 sampled rows were far, but the [check for absent rows](bug-emptied-lists-mislead-probe-rule.md) examined only their lists.

**Wrong guesses.** The loss remained without the cutoff. Widening until 32 rows are found changed nothing, since the lists had more.
Counting a list as emptied if its mean row would be nearer than the sample's last seemed to work, but that build also had the fix below. Alone, it left
recall@1 at 0.74 to 0.82 for the worst category in three runs, so it was removed.

**Fix.** Where rows may be absent, an unfiltered search for fewer than 32 hits also doubles its lists while the estimate for the sample expects over 15%
of it elsewhere. Near copies of the query are exempt, and so is `dot`, which showed no loss.

Recall@1 of 150 queries per category, with six categories deleted. The constant was chosen on this dataset.

| Limit | Category 1 | 2 | 4 | 5 | Lists of ordinary queries, `k` = 1 and 10 |
|---|---|---|---|---|---|
| None | 0.867 | 0.920 | 0.993 | 0.827 | 26.3, 26.2 |
| 35% | 0.940 | 1.000 | 1.000 | 0.880 | The same |
| 25% | 0.987 | 1.000 | 1.000 | 0.927 | The same |
| **15%** | 0.993 | 1.000 | 1.000 | 0.993 | The same |

**Test.** `ProbeRuleTest.ContinuesIfOneNearHitLiesAmongDistantRows`.
