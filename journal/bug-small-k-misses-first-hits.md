# Default searches missed the recall target at a small `k`, and long rows under `dot`

**Found by** independent model-run tests of search and of plain use on Fashion-MNIST.

**How it showed.** Against a target of 0.95, recall@1 was 0.74 with eight views of each item. Under `dot` it was 0.81 with 20 rows of norm 5 among unit
vectors, and 0.83 with 20 images scaled by 1.2.

**Cause.** The probe margin was calibrated only for `k` = 50, where the permitted 5% of misses can be the best hits. Calibration also held out
near duplicates, which can be the missed rows. A scan cannot notice these misses: the scanned lists look ordinary.

**Fix.** Calibration fits a margin for twelve values of `k`, with and without the near duplicates. Its truth now names each neighbor's list, so it
replays the rule without scanning (`src/probing/trial_replay.h`). A margin above 3.5 also sets a least number of lists, and 14 means all
of them, so some margin suffices however wrong the network is. The new margins only raise the old one. A calibration without them is repeated once all nodes are upgraded.

A few rows that are promoted after the calibration did not cause another one (recall@1 0.72). Each `dot` segment now records the 256-norm of its rows' norms,
and the collection is calibrated again when the sum of the powers has grown by a quarter. A maximum would miss further rows of the same norm.

Recall and scanned share of 1,000 queries, in one run each, when there were six values of `k`:

| Data | Before, `k` = 1 | `k` = 10 | After, `k` = 1 | `k` = 10 |
|---|---|---|---|---|
| 8 views, 60,000 × 128 | 0.740 (24%) | 0.895 (31%) | 0.997 (78%) | 0.972 (60%) |
| 20 views | 0.895 (36%) | 0.937 (45%) | 0.989 (71%) | 0.970 (59%) |
| 20 rows of norm 5, 50,000 × 64 | 0.812 (21%) | 0.884 (42%) | 0.988 (45%) | 0.983 (73%) |
| 20 promoted images | 0.830 (13%) | 0.908 (15%) | 0.985 (42%) | 0.976 (42%) |
| 5 views, 400,000 × 64 | | | 0.989 (26%) | 0.969 (10%) |
| 60 rows of norm 3, 400,000 × 48 | | | 0.980 (36%) | 0.984 (61%) |
| Control: unit rows, 50,000 × 64 | 1.000 (12%) | 1.000 (6.6%) | 1.000 (13%) | 1.000 (7.2%) |
| Control: Gaussian, 60,000 × 16 | 0.987 (14%) | 0.978 (19%) | 0.991 (15%) | 0.979 (19%) |
| Control: Fashion-MNIST, `l2` | 0.999 (4.4%) | 0.999 (5.5%) | 0.999 (4.4%) | 0.999 (5.5%) |

**What failed.** An earlier attempt ran real searches for each `k`, and made calibration too slow under ASan. A truth of 1,050 rows for every query
doubled the CPU time of two simulations that calibrate often (57 s against 27 s). With a deep truth for a part of the queries, and none in few dimensions, they take 1.3 times as long.

**What remains.** Long rows cost far more lists than hold them; always scanning just their lists was not tried. One row that was much longer than all others
hid later, shorter promotions from the trigger ([fixed since](bug-long-row-hides-promotions.md)). Until the last node is upgraded, a small `k` has the old recall.

**Tests.** `tests/test_recall_at_any_k.py` (0.72 to 0.82 without the fix), and `CalibrationPolicyTest.RecalibratesWhenASegmentAddsLongRows`.
