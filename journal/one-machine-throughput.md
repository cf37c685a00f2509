# Throughput on one machine

## Problem

The baseline sustained 241 queries/s per server core in `scripts/benchmark`, at 2,500 µs of CPU per query. The goal is the
rate of in-process Faiss, which we took to be 2,072; on this machine it later measured 3,177.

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
251 and 249 for the baseline ([every run](../docs/benchmarks.md#results)). The changes were not timed separately here. The CPU time
per query fell by 38%, from about 890 to 550 µs, but the rate rose by only 30%: the confirmed trials had 8.6 to 11 busy cores and a
p99 of 17 to 24 ms. So the last two gaps probably limit the figure now. We kept only the confirmed trials, so that is unproven.
The check with 200 queries took 41 to 45 s, and passed narrowly in the third run, with 0.9505 where 27,127 truth queries had 0.9548.
