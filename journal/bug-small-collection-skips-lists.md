# A collection that deletes had made small did not scan every list

**Found by** an independent model-run test of search (`small_collection_skips_lists_after_deletes.py`).

**How it showed.** With 1,950 of 2,500 rows left, searches scanned half of the lists, and a fifth of them missed a neighbor.

**Cause.** The limit of 2,000 rows was compared with the stored rows, which include deleted ones.

**Fix.** `MayHaveFewLiveRows` compares it with a lower bound of the live rows: the unmarked rows, less one per change that no bitmap
has absorbed, plus the tail. Charging the changes to each segment is far too low after a bulk delete in many segments, and
charging them once is far too low after many flushed inserts, so both bounds must be within the limit. An early search is repeated if
the answer differs at the fresh snapshot.

**Test.** `test_collection_scans_every_list_once_deletes_leave_few_rows`.

**Cost.** A larger collection also scans every list while its unabsorbed changes outnumber nearly all of its rows.

Its test failed once, because the only query of its control needed all 50 lists with that run's random centroids. The test now sends 100
queries: one must skip a list at 2,001 rows, and none may at 2,000.
