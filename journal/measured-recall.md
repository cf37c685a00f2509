# Measuring the recall of real searches

## Problem

Calibration searches with stored rows. On a catalog of re-listed items, `/recall` reported 0.999 while unseen queries had 0.30, and nothing
in the cluster could notice. Any rule that is fitted on stored rows has this risk.

## Choosing the sample

A check costs many times its query, so the budget, not a fixed rate, decides how often one runs. That easily biases the sample.

| Option | Outcome |
|---|---|
| Check a query if the credit covers its cost | Omits the expensive queries, which tend to have the lowest recall. Not built. |
| A reservoir over the whole wait for credit | Unbiased, but workers retain a snapshot for only 5 seconds. Not built. |
| Charge afterwards; sample from the first second after the debt is repaid | We expected no bias. With every fourth query 10 times as expensive, those had **7%** of the weight instead of 25%: an expensive query repays the debt, so the next one is cheap. |
| **The same, after a random delay of about an eighth of the wait** | Within 4 points of 25% for independent, periodic, batched and phased traffic (`SampleSelectorTest`). |

A sample's weight is the number of queries since the previous one, which is known before the sample is drawn. So a busy node counts
more than an idle one, although both may take one sample per second.

## Cost

`catalog` with 500,000 rows on three nodes of one query thread, 25 seconds per rate, on a loaded machine:

| Queries/s | Query threads | Background threads | Share | Checks | Measured recall (samples) | `sivf bench` recall |
|---|---|---|---|---|---|---|
| 8,000 | 22,809 ms | 69 ms | 0.3% | 72 | 0.975 (88) | 0.964 |
| 1,000 | 5,700 ms | 63 ms | 1.1% | 72 | 0.970 (190) | 0.962 |

The limit of one sample per node and second applied in both. The checks' messages on the event loops were not measured separately. An earlier
run measured 0.964 (117) against 0.959. All three are above the benchmark's value. A check on the codes cannot find a row that the codes discard, which may explain
a part; we did not separate that from sampling error.

## Where the estimate lives

In the manifest, it would be a log entry every few seconds. The controller instead sends it to each node in the call that takes the
node's samples. A new controller starts without samples, which delays a correction but loses nothing that cannot be measured again.

## The policy

Tested in a closed loop of 100,000 samples, with a miss that is proportional to the factor's power of −0.5, −1 or −2, or a step function,
for `k` of 1 and 50 (`RecallPolicyTest`).

- The variance includes one unseen sample of the greatest deviation. Otherwise a few equal samples would have a standard error of 0.
- A decrease uses the root of the measured ratio, so that it keeps the target under the square.
- A step function has no factor inside the dead band. With 4 times the samples after each reversed decrease, the factor changed 11 and 13
  times. With 50,000 samples after a reversal, it changes at most 10 times, and the mean miss stays below the allowed one.
- A new calibration keeps the factor. Resetting it would return a recall that is known to be low, for as long as the samples take; a factor
  that is too high costs only work, and decays.
