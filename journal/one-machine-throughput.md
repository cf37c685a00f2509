# Throughput on one machine

## Problem

The baseline sustained 241 queries/s per server core in `scripts/benchmark`, at 2,500 µs of CPU per query. The goal is the
rate of in-process Faiss, which we took to be 2,072; on this machine it later measured 3,177 and 3,301.

## Experiments

One cluster of 4 nodes on 16 cores of an idle Zen 3 virtual machine (AVX2), 10M × 128, uniform mix, 2,000 writes/s. Switches
changed one setting between trials. 25,000 queries/s were offered, so the answered rate is the capacity, and the CPU time
includes refusals. Each row is a single 5 s trial; the first lasted 18 s, 3 of them under `perf`.

| Setting | Mean tail rows | Answered/s | CPU per query, µs | Gain by itself | Kept |
|---|---|---|---|---|---|
| No seed round (it required six workers) | 15,015 | 11,356 | 1,373 | | |
| Seed round | 23,397 | 16,822 | 891 | 48% | Yes |
| The same, repeated | 11,478 | 16,866 | 887 | | |
| Seed round, and HTTP threads pause 0.5 ms under load | 22,314 | 18,289 | 827 | 9% | Yes |
| Seed round, and one log batch and leader sync per 4 ms | 11,172 | 18,417 | 820 | 9% | The batches |
| Seed round, and 32 MiB instead of 2 MiB per scan closure | 8,163 | 16,151 | 932 | −4% | No |
| Seed round, and search batches always wait 8 ms | 12,552 | 16,616 | 887 | −1% | No |

- Without a threshold, each of the four workers refines and reranks its own top k.
- The HTTP pause was measured from 16 calls in progress. The code requires 32, to spare small closed-loop clients.
- Writes alone cost 1.7 cores, and 0.8 with group commit. Their median latency rises from 1.7 to 3.4 ms, so a few concurrent
  closed-loop writers lose throughput. A single sequential writer is not delayed. Pacing only the batches, as the code does,
  was measured only on a loaded machine: 1.1 cores, against 1.0 with paced syncs and 1.7 with neither.
- The two 9% gains were not shown to add up: at 45,000/s offered, the pause alone answered 17,387/s, and with group commit
  and an 8 ms batch delay 17,521/s.

## Wrong guesses

Small batches and too many closures were the first suspects. Neither matters at saturation, where batches grow by themselves.
A flush was suspected of causing failovers to unloaded segments; the counter stayed at 0 on the two nodes inspected.

## Result and remaining gaps

At commit `adde787`, three runs gave 770, 0 and 852 per core, against 241, 201 and 251 for the baseline. These gaps remained:

| Gap | Evidence |
|---|---|
| Recall margin | The calibration aims at 0.952. The check with 200 queries gave 0.949 to 0.962, and once made the figure 0. |
| Query threads | 71% of the cores at saturation, about 650 µs per query; the AVX2 code scan alone is 25%. The goal allows 483 µs in all. |
| Latency spikes | 3 s trials passed at 14,400 to 20,300/s, but 20 s trials only at 11,800 to 14,500/s, with 10.5 to 13 of 16 cores busy. See [maintenance spikes](maintenance-spikes.md#small-segments). |
| Rate search | After several failed confirmations it steps down by 15 or 20% and does not search upward again. Unchanged. |

At `02c50b9`, with projected codes, gRPC bursts and paced maintenance, three runs gave 978, 1,164 and 998, alternately with 203,
251 and 249 for the baseline (table below). The changes were not timed separately here. The CPU time
per query fell by 38%, from about 890 to 550 µs, but the rate rose by only 30%: the confirmed trials had 8.6 to 11 busy cores and a
p99 of 17 to 24 ms. So the last two gaps probably limit the figure now. We kept only the confirmed trials, so that is unproven.
The check with 200 queries took 41 to 45 s, and passed narrowly in the third run, with 0.9505 where 27,127 truth queries had 0.9548.

| Run | Version | Mix | Queries/s | Per server core | p50, ms | p99, ms | Recall | CPU per query, µs | Busy cores |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `02c50b9` | Uniform | 16,288 | 1,018 | 11.1 | 23.7 | 0.9559 | 574 | 9.3 |
| | | Zipf | 15,650 | **978** | 11.4 | 18.7 | 0.9530 | 586 | 9.2 |
| | Baseline | Uniform | 3,995 | 249 | 5.2 | 13.2 | 0.9671 | 2,687 | 10.7 |
| | | Zipf | 3,250 | **203** | 4.6 | 9.6 | 0.9679 | 2,919 | 9.5 |
| 2 | `02c50b9` | Uniform | 18,626 | **1,164** | 11.0 | 17.4 | 0.9561 | 515 | 9.6 |
| | | Zipf | 19,572 | 1,223 | 13.0 | 23.5 | 0.9559 | 564 | 11.0 |
| | Baseline | Uniform | 4,017 | **251** | 5.0 | 10.5 | 0.9598 | 2,588 | 10.4 |
| | | Zipf | 4,038 | 252 | 5.1 | 11.7 | 0.9630 | 2,588 | 10.4 |
| 3 | `02c50b9` | Uniform | 16,672 | 1,042 | 10.8 | 17.3 | 0.9507 | 529 | 8.8 |
| | | Zipf | 15,970 | **998** | 10.7 | 17.5 | 0.9505 | 538 | 8.6 |
| | Baseline | Uniform | 4,613 | 288 | 5.8 | 12.5 | 0.9653 | 2,458 | 11.3 |
| | | Zipf | 3,990 | **249** | 4.8 | 9.3 | 0.9649 | 2,574 | 10.3 |

## Why cores stayed idle

All further experiments had only 4 or 5 server cores of a Zen 5 virtual machine whose other cores had a load of 40 to 110.
Equal 3 s trials differed by 10% in CPU time. So these causes are shown on 4 cores, and only inferred for 16.

We sampled the cores with `perf` and counted each node's threads per 100 ms around the slowest windows. At 70% load and even
without writes, all nodes went to 100% for over half a second. Then one node's scan thread fell to 5% while the others
refused searches.

| Cause | Evidence | Change |
|---|---|---|
| Hedges amplify a slowdown. Each coordinator's burst of 200 is sized for 40 workers; on four, a hedge repeats a quarter of a round. | Trials of 7 s at 11,000/s with p99 of 80 ms or more: 12 of 16 with hedges, 0 of 8 without. With a burst of 20, 3 of 4 still failed. | Among fewer than eight workers, a hedge waits 16 times its work longer, up to 40 ms. |
| A slow worker is avoided for 2 s, which removes a quarter of the capacity. | The idle scan thread. With 200 ms and the old hedges, 2 of 2 trials still failed. | 200 ms among fewer than eight workers |
| `sivf up` gives each node its own session, and Linux applies thread priorities only within one. | Event loops waited for a core twice as long as they ran. Rate searches gave 10,399/s at 312 µs with a core per node, and 5,746/s on shared cores, where a query took 370 µs at 8,700/s. A disk stall lowered the second. | `scripts/benchmark` pins each node. |
| The rate search never stepped up after a failed confirmation. | An aborted confirmation takes 2 s, so one flush could fail three in a row, which cost 27%. | Confirmations bisect. |

After the first two changes, two trials of 20 s at that rate had p99 46 and 68 ms. One session for all nodes did not remove the
spikes. We also suspected the load generator's single thread below 25,000/s, but it took only 20 to 45 µs per query here. It now adds
threads by its measured CPU time, and each trial prints its send delay and busy cores.

Twice, searches timed out in a trial at or below the rate that short trials sustained. Two traces of 100 s did not reproduce that.

## Where the CPU time goes

A profile at 11,000/s without writes, with groups of 12 ms and 259 µs per query:

| Part | µs |
|---|---|
| Row and centroid codes | 82 |
| Refinement codes | 24 |
| Reranking | 24 |
| Other scan work, routing and merging | 62 |
| Event loops, outside the kernel | 27 |
| gRPC threads, outside the kernel | 5 |
| Kernel, over half of it switching threads | 35 |

Writes add 0.5 cores, and a flush about 0.7 for 2.5 s. A query makes 3.5 to 4 calls of the scan, which together read about 2,800 blocks,
refine 1,450 rows and rerank 250. A batch costs about 3 ms whatever its size.

| Change | Effect by itself | Kept |
|---|---|---|
| Seed round instead of a predicted threshold | Scan threads 258 → 216 µs; with batches of 290, 288 → 209. The prediction read 4,250 blocks. | Below six workers |
| A batch waits for its whole burst; it was cut after 3.75 ms | 293 → 271 µs, for batches of 290 instead of about 64 | Yes, with groups of 10 ms |
| Writes in groups of 10 instead of 2 ms | 0.8 → 0.5 cores; write p99 8 → 14 ms | In `scripts/benchmark` |
| Prefetch a reranked row's delete bit and Bloom filter word | −2.1 ± 0.5% under writes, −1.1 ± 0.8% without | Yes |
| Four bits per ID in that filter instead of two | Not measured; false positives took 40% of the lookups' time | Yes |
| Write fetched files in units of 2 MiB | Rows in huge pages 1.28 → 2.58 GB per node. Reranking fell from 0.44 to 0.38 of the time of the codes, in one profile each. | Yes |
| Seed with all shards of one worker's contiguous range, and always ask a shard's first holder | 333 → 325 µs; 358 if the load may override the holder, and 375 with free choice | No: it gives up load balancing |
| Seed with the groups of the two nearest lists | +5.3 ± 1.1% | No |
| Sort the whole batch by nearest list | +0.8 ± 0.9% | No |
| Four times the work per time slice and per thread | +0.3 ± 0.9% | No |
| Route and merge in chunks of 64 queries instead of 16 | +0.1 ± 1.0% | No |
| No straggler splitting; no read-ahead after a slow rerank; twice the prefetch distance for codes | +1.2, −0.1 and +0.2, each ± 1.0 to 1.3% | No |

Rows with a standard error switched the setting every 150 ms, in random order, within one trial. The first two rows and the
seeding by worker are medians of three alternating 3 s trials. That method had shown gains of 8% for sorting and 7% for longer slices, with predicted thresholds. We believed them
until the finer method found none with a seed round. Our guess is that neighbors in a batch of 160 share too few blocks.

## Result on four cores

`scripts/benchmark --server-cores 4 --duration 20` with all these changes, under a load of 80 to 110 on the other cores:

| Run | Per core, uniform and Zipf | CPU per query, µs | Busy cores | p99, ms |
|---|---|---|---|---|
| 1 | **1,975**, 2,365 | 374, 302 | 3.0, 2.9 | 65, 62 |
| 2 | 2,262, **2,015** | 336, 360 | 3.0, 2.9 | 68, 68 |
| 3 | 2,444, **2,290** | 315, 326 | 3.1, 3.0 | 76, 62 |

One earlier run, with 15 s trials of the uniform mix, gave 1,525 at 496 µs. The runs did not alternate, and the scan also
became faster meanwhile. A quarter of the cores is still idle: with one core per node, any slowdown at a higher rate exceeds 80 ms. In
the third run, the 200 exact searches had a recall of 0.948, where the [new estimate](load-generator.md#recall-of-a-mix) is 0.9526.

## Result on sixteen cores

Three runs of `scripts/benchmark --duration 20` at `047d6b2` alternated with the baseline on an idle machine
([every run](earlier-benchmarks.md#results)). They did not alternate with `02c50b9`, which ran on another machine of that size.

| | `02c50b9` | `047d6b2` |
|---|---|---|
| Per core, slower mix | 978, 1,164, **998** | **1,423**, 1,596, 1,352 |
| The baseline in the same runs | 203, 251, **249** | 250, 201, **225** |
| CPU per query, µs | 515–586 | 413–525 |
| The baseline's | 2,458–2,919 | 2,425–2,772 |
| Busy cores | 8.6–11.0 | 10.6–12.1 |
| p50, ms | 11–13 | 24–34 |
| p99, ms | 17–24 | 60–75 |

- The median rose by 43%. The median CPU time per query fell by 15%, and the rest is higher utilization. The cost is over twice the
  p50. The changes were not timed separately on 16 cores.
- The rate search now ends at the latency limit. In runs 1 and 3, Zipf trials at 4% and 2.5% above the reported rate had a p99 of
  120 ms, with only 11.5 and 12.3 busy cores. Their send delay had a p99 of at most 6 ms, so the load generator was not the limit.
- On four cores we attributed the idle quarter to having one core per node. With four per node, as much is idle. The cause is unknown.
- The goal of 3,301 allows 303 µs per query with no idle time, so utilization alone cannot reach it.
- In run 3, the slowest, the virtual cores waited 100 s in total for the host's, against under 2 s in the other two.
- We recorded only the model name, AMD EPYC. Zen 3 is inferred from the baseline's CPU times.
