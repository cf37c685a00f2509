# Load generator

## Problem

`sivf bench` must offer over 15,000 searches/s per core in an open loop, while 2,000 writes/s change
the right answers, and still tell a wrong answer from a merely concurrent one. Later, several
processes must share one run without talking to each other.

All figures are from a 32-core Zen 5 virtual machine that other builds were using (load average 10
to 32). Each is a single run.

## Knowing the right answer under writes

| Option | Outcome |
|---|---|
| Random IDs, with a table of each ID's history | Not built. Two concurrent writes to one ID have no defined order, so the checker must track sets of possible values, and a second process needs the first one's table. |
| Read the rows back after the run | Not built. It trusts the system under test, and says nothing about the moment of a search. |
| **A numbered plan that writes no ID twice** | Chosen. |

Write number n is a pure function of n. Deletes and upserts walk an affine permutation of the loaded
IDs, which is invertible, so any ID maps back to its only write and has at most two vectors. The only
state is two timestamps per write of this process. Processes take turns by blocks of ten, and a later
run finds where the plan stopped from `row_count` and a few `get` calls.

The cost: an inserted row is never deleted or replaced, so the benchmark does not exercise removal
from the tail. With uniformly chosen IDs that would be about 1% of the deletes after a minute on 10M
rows (an estimate). A process also cannot prove anything about another process's writes.

Recall is evaluated between trials, from the recorded answers, so the truth costs nothing during a
measurement. A row whose write was concurrent is always expected, which can only understate recall.
It counts IDs, not hits within the true 50th distance: the latter would report a high recall against
the truth file of a smaller dataset.

Seen to work: against a model cluster in virtual time, lost deletes and lost upserts are reported,
and reordered correct writes are not. Against real nodes, a wrong `--seed` gave 97 wrong answers and
exit status 1. Two processes on one collection, and a run with one node paused for 4 s (p99 8.2 ms
at 2,000/s), gave none.

## Truth

Rows take 1,067 ns each to generate with SSE4.2, 602 ns with AVX2 and 224 ns with AVX-512, with equal
bits. Brute force for 1,000 queries on 4 threads, generation included:

| Dataset | Time | IDs shared with the NumPy truth | At the same rank |
|---|---|---|---|
| 1M × 128 | 0.5 s | 100,000 of 100,000 | 99,996 |
| 10M × 128 | 3.0 s | 100,000 | 99,994 |
| 1M × 768 | 2.6 s | 100,000 | 99,994 |

It uses the engine's exact search kernel, so this comparison, and a unit test against plain float64,
are what make it independent. The comparison afterwards asks the cluster for `precision: "exact"`
instead, because only the cluster knows the outcome of every write. That is much slower: 16 to 23 s
for 400 queries on 1M rows and 4 cores.

200 queries per mix [miss recall 0.95 by chance](calibration.md) in one run of six, so we tried 1,000.
On 2M rows and 16 loaded cores, both mixes then took 69 s and 290 s of the nodes' CPU time, which
extrapolates to at least 90 s at 10M rows. Sending 100 at a time instead of 8, so that workers can
screen them together, still took 203 s of CPU time. The default stays at 200, and `--exact-queries`
raises it.

## Cost per request: the wrong guess

The first version sent every overdue arrival in one burst. It missed the target, and JSON parsing was
the suspect. The profile was flat instead, with 53% in the kernel. The cause was feedback: a burst
finds no idle connection, so each request opens one, which delays the loop, which enlarges the next
burst. Yielding to the replies after 16 sends fixed it. (The same change stopped sending searches
that are already past their deadline, which no sustained run has.)

One load core, 4 nodes, 20,000 rows, no writes:

| Offered | Unbounded burst | At most 16 |
|---|---|---|
| 15,000/s | p50 188 ms, 63 µs of CPU each | p99 2.9 ms, 50 µs |
| 18,000/s | p50 504 ms, 62 µs | p99 2.9 ms, 46 µs |
| 25,000/s | No answer in time | p99 4.1 ms, 37 µs |

At low rates the CPU per query looks high (450 µs at 830/s), because it includes the writes and a
wake-up per event. Distances are recomputed for 7% of the answers, since regenerating 50 rows takes
11 µs.

## Client policy

`ClusterClient` stays with the endpoint that last answered and retries until its deadline, which suits
a command but would put all load on one node and multiply an overload. `BalancedClient` chooses the
endpoint with the fewest outstanding requests, hedges after 30 ms, and gives hedges and retries after
429 a budget of 10%. A dead node fails fastest, so it is also avoided for 250 ms after a failure. In
simulation, a paused node of four receives under 1% of the calls and none takes over 40 ms. The 30 ms
are not tuned; a delay that follows the observed latency is untried.

## Finding the rate

A trial stops once 1.1% of its planned searches are slow, because it can no longer pass. So overload
trials take 1 to 2 s, and each failed short trial can be repeated: in the first run, 3 of 8 repeats
passed. Short trials overestimate. In that run (1M rows, 4 server cores shared with other work) they
passed at 1,957/s, and the first confirmation to pass was at 853/s. Interference and the growing tail
were not separated. The steps down grow (5%, 10%, 15%, …) to bound the run time, so a noisy machine
gave a coarse, low figure; further confirmations now bisect the last step, or step up. A limit of seven confirmations was removed after it reported 0 on one
server core that could sustain about 180/s.

The first run against real nodes had no successful write, because the generator assumed a numeric
session ID. The searches alone looked excellent. The figure was 0 only because a trial also requires
write p99 < 1 s.

## Recall of a mix

The recall of one query has a standard deviation of about 0.085, so 200 exact searches give a standard error of 0.006. The
calibration leaves a margin of about 0.005, and one run in six reported 0 by chance.

| Option | Judgment |
|---|---|
| Fail only two standard errors below 0.95 | Would accept a recall of 0.94 |
| 10,000 exact searches | About 20 minutes per mix at 10M rows |
| Only the truth queries | They say nothing about the Zipf mix, whose noise moves its queries away from the rows |
| **10,000 wide searches, whose own loss 200 exact searches measure** | Standard error about 0.001, in little more time than the exact searches |

We expected a search of 16 times the lists with `k` = 100 to be exact in practice. It found 0.9968 and 0.9982 of the exact
hits, which is half of the margin. So that loss is subtracted, and `k` is 200.

On 300M rows, eight load processes each ran eight exact searches at once, and two had not finished after five minutes. We did
not reproduce that. Each of those searches should take 20 s, while a snapshot is retained for 5 s and a flush repeats a search. The
processes now share both the queries and the concurrency of eight, and start no exact search after 120 s.
