# Scan margins in the effort levels

## Problem

The [new index](codec.md) prunes fine lists, rows and reads by estimated bounds, each with a margin. Their defaults must be safe for any query, which costs work
that most queries do not need. An earlier implementation, which is not in the repository, calibrated narrow margins and got a recall of 0.42 to 0.79 on near duplicates.

## Design

A level fixes the margins too, so calibration and audits need no further search, field or statistic. They travel per query, since a batch mixes classes, and they
only widen from round to round, so that no key grows. `probing/effort.cc` has the values.

| Option | Verdict |
|---|---|
| Calibrate each margin separately, as the prototype does | Not built. It multiplies the trials, audits could not follow it, and the optimum is flat (below). |
| Narrow margins only for audited classes | Built first. A class needed 30 to 50 s for its audits, also after each retraining, and until then paid for the calibrated loss in lists without its gain. It remains below a million rows, and for unusual queries. |
| **Ordinary queries of large collections use them at once** | Chosen. With that rule forced on at every size above 50,000 rows, 21 recall tests and 9 reproductions of earlier recall bugs passed, once each. |
| The default margins for central queries | They lost over 5% of the hits even at a list margin of 1.5, and the calibration fell back to exact search. At 3, the levels are those of the former index. |
| The default margins for an explicit `nprobe` at any `k` | Recall@1 in all lists was 0.970 on 20 views per item. With wide margins up to `k` = 25, it is 1.000. |

Collections of at most 50,000 rows always get wide margins, since their scan is cheap. Filters and `dot` never get narrow ones.

## The optimum is flat

`embedding`, 400,000 × 768, 632 lists, four nodes, 1,000 unseen queries, `k` = 50. Each line is one run with the ordinary class's knobs forced. The machine's load average was about
100, so the CPU time is only indicative; the counts are exact, apart from mispredicted thresholds.

| Level | Loss of the cutoff | List, row, refinement | Recall | Lists | Row codes | Refinements | Reads | Query threads, µs |
|---|---|---|---|---|---|---|---|---|
| 4 | None | 1, 1, 1 | 0.957 | 78 | 45,300 | 2,070 | 162 | 574 |
| 6 | None | 1, 1, 1 | 0.969 | 110 | 59,600 | 2,370 | 170 | 785 |
| 6 | None | 1, 0.85, 0.7 | 0.966 | 110 | 59,800 | 1,890 | 154 | 766 |
| 8 | None | 0.9, 0.85, 0.7 | 0.966 | 145 | 58,800 | 2,060 | 168 | 768 |
| 10 | None | 0.85, 0.85, 0.7 | 0.963 | 182 | 55,100 | 2,080 | 173 | 817 |
| 6 | 0.5% | 1, 0.85, 0.7 | 0.961 | 110 | 41,400 | 1,670 | 153 | 714 |
| 8 | 1% | 1, 0.85, 0.7 | 0.965 | 145 | 42,400 | 1,730 | 158 | 715 |
| 8 | 2% | 1, 0.85, 0.7 | 0.957 | 145 | 33,000 | 1,520 | 150 | 655 |
| 10 | 2% | 1, 0.85, 0.7 | 0.965 | 182 | 39,100 | 1,620 | 150 | 709 |
| 8 | 2% | 1.3, 1, 0.7 | 0.966 | 145 | 38,600 | 1,910 | 140 | 712 |

At equal recall, the coordinator's cutoff saves 30% of the row codes, and needs a third more lists: about 7% of the time here.
A narrower list margin gains nothing, so it stays 1. No other split of the miss gained over 8%.

Larger lists favor the cutoff. `catalog`, 2M × 128, 1,024 lists, with row and refinement margins of 0.85 and 0.7:

| Level | Loss of the cutoff | List margin | Recall | Lists | Row codes | Query threads, µs |
|---|---|---|---|---|---|---|
| 4 | None | 1 | 0.957 | 28 | 42,700 | 388 |
| 6 | None | 1 | 0.970 | 34 | 49,400 | 458 |
| 6 | None | 0.8 | 0.961 | 34 | 28,600 | 340 |
| 6 | 0.5% | 1 | 0.965 | 34 | 28,000 | 332 |
| 6 | 1% | 1 | 0.962 | 34 | 25,500 | 338 |
| 8 | 1% | 1 | 0.973 | 42 | 29,700 | 407 |
| 8 | 2% | 1 | 0.968 | 42 | 27,100 | 353 |

Between losses of 0.5% and 2%, the cost at equal recall is the same on both datasets. But filtered, unusual and unaudited searches share the calibrated level without having a cutoff.
So the cutoff's share of the accepted miss fell from 0.4 to 0.2: one calibration of `embedding` each gave 196 and 155 lists, and filtered searches scanned 360 and 288.

- **Wrong guess:** that shared lists would be nearly free once fine lists prune. Ranking, the network and the fine codes cost about 2 µs per list.
- **Not repeating the first round** when the rule adds a second, as it does for 11 to 15% of these queries, saves 3 to 4% and loses 0.1% of the hits. But at 3M rows under writes, there were 45 further rounds per
  100 queries. So the repetition now requires a last key above 1.3 times the cutoff; here its mean was 1.1. Queries of a deleted category then got 0.974 and 0.984 instead of 0.995.

## What remains of the overshoot

With the share of 0.4, the calibrated level 10 scanned 182 lists and 43,500 row codes for a recall of 0.970, in 810 µs. A constant `nprobe` of 70 reaches 0.952 with 37,000 codes in 460 µs, so the ratio is 1.2 in
codes and 1.75 in time. The difference is recall: three standard errors, the reserve, the sixth of the queries with the most lists, and whole levels, each of which is 16% of the lists.
Lowering any of these would trade recall for speed.

On real image patches, stored rows need 6 lists, and a class that is not audited scanned 81, for a recall of 0.9996. The network expects hits in 200 to 350 lists for a fifth of those queries,
and level 0 becomes 12 or 16 until the audits. Discounting the estimate by the late hits that were not found would help there, but changes what unlike queries get
before their audits, so it was not tried.

## Filters

A narrow filter left most fine lists without a match, and expanding them took a quarter of the time. A list with at most one match in 32 rows now tests its fine lists against the mask first.
CPU time relative to unfiltered searches that had no cutoff yet, on the same 400,000 rows with an independent integer attribute; means of two passes of 200 queries on a loaded machine:

| Matches | 200,000 | 40,000 | 4,000 | 800 | 80 |
|---|---|---|---|---|---|
| Batches of 50, before, two runs | 1.4, 1.3 | 1.7, 1.5 | 2.3, 1.5 | 1.8, 1.0 | 0.8, 0.5 |
| Batches of 50, after | 1.5 | 1.7 | 1.6 | 1.2 | 0.6 |
| Single queries, after | 1.5 | 1.6 | 1.7 | 1.3 | 0.9 |

The second run before the change had a far slower unfiltered pass, so the gain is not resolved by these ratios; at 800 matches, the time fell from 1,600 and 1,400 to 1,100 µs.
The aims of 1.5, and of 1 below 1,000 matches, are missed. A filtered search first scans the lists of a fourfold `k`, even if all matches would cost less, since the coordinator has no count of them.
