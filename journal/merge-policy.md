# Merge policy

## Problem

Every flush adds a segment that every query visits. Merging reduces the segment count but rewrites and replicates rows.
Both must stay bounded for flushes of any size, from a few rows every 30 s to 30,000 rows every 3 s.

## Policy

Segments of more than half of `segment_rows` are final. The others are sorted by size, and the longest prefix whose total
is at least F times its largest member is merged, or the prefix that fills a segment. Fixed size classes were rejected on
paper: flush sizes near a class boundary split over two classes. Segments below 1,000 rows count as 1,000.

Simulated with `SimulateFlushes` in `compaction_policy_test.cc`: 2,000 flushes whose sizes vary by 20%, `segment_rows`
500,000, no deletes. Each cell is rows written per flushed row (the flush included) / most non-final segments at a time.

| F | 10 rows per flush | 1,000 | 4,000 | 30,000 |
|---|---|---|---|---|
| 2 | 62.1 / 5 | 6.4 / 9 | 5.2 / 8 | 3.3 / 5 |
| 3 | 32.8 / 7 | 5.4 / 12 | 4.4 / 10 | 2.9 / 6 |
| **4** | 21.9 / 9 | 4.6 / 14 | 3.8 / 11 | 2.9 / 8 |
| 8 | 10.6 / 14 | 3.7 / 22 | 2.9 / 18 | 2.0 / 11 |
| 16 | 6.1 / 23 | 2.9 / 34 | 2.9 / 25 | 2.0 / 18 |

F = 4 is a judgement between the two costs; the cost of a segment to a query was not measured here. The first column
looks bad but is 220 rows per 30 s. It is the price of the 1,000-row floor, which removes three tiers of tiny segments.

On four local nodes, 700,000 rows written at 10,000/s never occupied more than 7 segments, and the tail never exceeded
32,000 rows when sampled once a second. That run included the first training, a retraining and a killed controller.

## Full compaction

Rewriting everything gives the fewest segments, but rewrites a whole collection to absorb one flush. Packing whole
segments into bins never merges segments of 60%. So segments that are 90% full stay unless they have deleted rows, and
the others are grouped until the group's equal outputs are 90% full. Ten segments of 60% become seven rather than six.

The first version closed a group as soon as it reached 90%. On a real cluster, 600 segments of 1,000 rows then became
450,000 + 150,000 rows, and 1M rows would have made three segments. A group now stays open while the next input fits.
