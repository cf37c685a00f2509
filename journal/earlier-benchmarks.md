# Measurements of earlier releases

This was the manual's page of benchmarks at commit `dc660c7`, before the index of release 0.4.0. Its charts are in that commit's `docs/`. [The manual](../docs/benchmarks.md) has the current figures.

## Forty machines

Forty virtual machines with 4 AMD Zen 5 cores and 16 GiB ran all roles and etcd, and eight more generated the load. Their
traffic is tunneled through their own cores, with an idle round trip of 3 ms. Processors differ by up to a factor of 2, and
other tenants took 0.1 to 0.2 cores of the mean server.

```sh
scripts/deploy --insecure --run HOST HOSTS... -- --max-locked-mib 11000     # On each server
sivf bench --endpoint ... --rows 300000000 --list-count 65536 --truth FILE --skip-load --rate RATE --mix MIX \
    --duration 180 --process-count 8 --process-index $i --start-time TIME --json     # On each load machine
```

The collection has 300M × 128 rows, [loaded](#any-cluster) as 600 segments with 65,536 lists and two copies. At commit `13b6db4`
they were searchable after 261 s, training included, and in the list-range layout 136 s later. After all nodes were killed, each
served its 15M rows again within 2.6 to 4.6 s, with a partly warm page cache (`43bbb6b`).

### Searches under writes

**With the per-query [probe rule](../docs/recall.md#the-probe-rule), `54217a7` sustained 60,000 queries/s, less than release 0.1.0.** These
are single runs with 2,000 writes/s, on the same machines, at commit `54217a7` and at the release. No answer was wrong. A refused search
counts as infinitely slow. [The journal](probe-rule.md#speed-on-forty-machines) has the likely causes.

| Mix | Queries/s | Duration | Version | p50, ms | p99, ms | Refused |
|---|---|---|---|---|---|---|
| Zipf | 60,000 | 30 s | `54217a7` | 36.4 | **70.6** | |
| Zipf | 80,000 | 60 s | `54217a7` | 45.1 | 95.3 | 33 |
| | | | 0.1.0 | 24.8 | **54.0** | |
| Zipf | 100,000 | 60 s | `54217a7` | 70.6 | ∞ | 5.7% |
| | | | 0.1.0 | 32.3 | ∞ | 1.9% |
| Uniform | 100,000 | 30 s | `54217a7` | 73.2 | ∞ | 13.1% |
| | | | 0.1.0 | 32.6 | **76.1** | |

The recall of `54217a7` was 0.952 to 0.956 at 100,000 queries/s. All further figures for forty machines precede the probe rule.

**With a constant `nprobe`, the cluster sustained 100,000 queries/s with both mixes, at p99 53 to 60 ms.** Each row is one run of 180 s at that rate and at
commit `c980f82`, with 2,000 writes/s and a flush every 50 s. That commit calibrated `nprobe` 66, so a query probed 302,000 rows
and a tail of about 46,000. No answer was wrong.

| Run | Mix | p50, ms | p99, ms | Worst 5 s | Refused, of 18M | Write p99, ms | Truth recall | [Mix's recall](#checks) |
|---|---|---|---|---|---|---|---|---|
| 1 | Zipf | 30.7 | **59.9** | 77.7 | 0 | 49.6 | 0.958 | 0.955 |
| 2 | Uniform | 31.0 | **59.6** | 71.4 | 0 | 63.0 | 0.958 | |
| 3 | Zipf | 29.7 | **57.9** | 82.0 | 37 | 50.6 | 0.958 | |
| 4 | Uniform | 30.9 | **59.9** | 76.9 | 5 | 49.8 | 0.958 | |
| 5 | Zipf | 27.5 | **53.2** | 65.9 | 0 | 48.1 | 0.958 | |
| 6 | Uniform | 31.0 | **59.9** | 76.9 | 0 | 54.2 | 0.958 | 0.959 |

Run 1 also refilled an empty node. **Writes miss their p99 goal of 50 ms** in three of the six runs.

A query costs 0.5 ms in scans, routing and the tail, 0.16 ms in the event loop and gRPC, and about
0.3 ms in the tunnel. A node has 1.0 GB of anonymous memory and 8 to 10 GB of locked rows. **Latency is the limit, not CPU**:
a third of the CPU is idle, while the round waits about 14 ms for its slowest worker.

The rest of this section is from commit `ef3a250` unless stated. It has the same search path, but calibrated `nprobe` 58, which
left the Zipf mix at a recall of 0.948. There, 180 s at 110,000 queries/s had p99 59 ms with the uniform mix, and 63 ms with Zipf.

### Faults, overload and bursts

In three runs at 80,000 queries/s, the log leader was paused for 30 s, and 10 s later another node was killed. **Every 5-second
window stayed below 80 ms**, and no search was refused.

| Mix | Duration | Killed node | p99, ms | Worst 5 s | Slowest write |
|---|---|---|---|---|---|
| Zipf | 120 s | A relay of the log, for 60 s | 46.7 | 55.9 | 1.10 s |
| Uniform | 120 s | A log replica, for 60 s | 50.1 | 78.8 | 1.02 s |
| Zipf | 180 s | The relay, to the end | 45.8 | 64.3 | 1.04 s |

In the third run, the others rebuilt the lost node's 9 GB in 30 s, after the repair delay. The worst window meanwhile had 49.8 ms.

| Case | Goal | Result |
|---|---|---|
| 200,000 queries/s offered for 12 s, three times | 90,000/s in time | Met: 114,700, 112,200 and 105,700 within 80 ms. About 48,000 more came later, and the rest was refused. |
| 30% of 80,000 queries/s suddenly go to three products | p99 < 80 ms | Met in one run: the worst window had 53.7 ms. |
| 10,000 writes/s for 30 s, at 80,000 and at 20,000 queries/s | Write p99 < 50 ms | **Missed:** 84 and 58 ms. No request failed, and searches had p99 59 and 43 ms. |

A write takes about four round trips, which the tunnels lengthen under load.

### Alternatives

Single trials.

| Alternative | Setting | Result |
|---|---|---|
| HTTP/JSON instead of the gRPC stream | 10 s | p50 28 and p99 62 ms at 50,000 queries/s |
| TLS on all connections | 20 machines, 30M rows, `b3fcea0`, Zipf at 70,000 | p50 36 and p99 80–82 ms, against 32 and 54, for three of four load machines; the fourth was starved and had p99 300 ms. |
| A tail backlog of 2M rows | `43bbb6b`, 8 s | p50 35 and p99 88 ms at 2,000 queries/s; 62 and 96 ms at 25,000; 37,000 of 45,000 answered |
| Two fingerprints, so every worker routes | `43bbb6b`, 5 s without writes | p50 21 and p99 41 ms at 3,000 queries/s; no higher rate was tried |
| Row-range layout | 600 segments, `53df319`, 10 s | p50 25 and p99 52 ms at 6,000 queries/s. It answers at most 15,000 with the uniform mix and 14,400 with Zipf, at 7 ms of scan time per query. |
| Per-segment routing | The same, idle | 9–17 ms with 603 rankings, against 7–9 ms shared; equal hits |

### Other sizes

30M × 128 rows with 8,192 lists, at commit `24c8ca5`, had a truth recall of 0.951 to 0.955. These are single trials with 2,000
writes/s, so they only bracket the sustained rate:

| Machines | Highest rate that passed 10 s of Zipf | Its p99, ms | Share of linear scaling | p99 over 30 s, Zipf and uniform |
|---|---|---|---|---|
| 5 | 30,000 | 70 | | 111 and 75 at 30,000 |
| 10 | 57,000, the highest tried | 43 | 95% | 88 and 109 at 64,000 |
| 20 | 85,000 | 70 | 71% | 74 and 116 at 85,000 |
| 40 | 160,000, the highest tried | 70 | 67% | 57 and 59 at 135,000 |

On 40 machines, the first trial after the load failed at 120,000, with p99 104 ms. **The goal of 80% is missed** from 20 machines on.
A query asks more workers as the cluster grows, so its scan time rises from 0.28 to 0.32 ms, and its bytes from 3.6 to 8.7 kB.

50M × 768 rows with 16,384 lists on 40 machines, at commit `56c2f64`, before predicted thresholds, loaded in 226 s and were compacted in 116 s. `nprobe` was
46. The recall of the truth queries was 0.949 to 0.951 in these trials, so neither limit is clearly met:

| Queries/s | p50, uniform and Zipf, ms | p99 | Write p99 |
|---|---|---|---|
| 30,000 | 43, 38 | 85, 140 | 220, 383 |
| 42,000 | 47, 49 | 84, 84 | 61, 59 |

Two earlier trials at 15,000 followed a restart of all nodes: the first had 15% refusals, and the second p99 81 ms.

## One machine

```sh
scripts/benchmark
```

The script starts a cluster, loads it, runs `sivf bench` and removes the cluster. It pins the nodes
and etcd to one set of cores and the load generator to the others. If the server cores divide evenly,
each node gets its own. Searches and writes wait up to 10 ms to [share a packet](#load), which counts as
latency. The default run needs 18 GB of free disk in `.cache/`.

| Option | Default | Meaning |
|---|---|---|
| `--dataset` | `catalog` | Or `embedding`, which uses the default list count and segment size |
| `--mix` | both | Only `uniform` or `zipf` |
| `--rows` | 10,000,000 | Rows, loaded as 20 segments. The list count is the largest power of two up to their square root: 2,048 by default. |
| `--dimension` | 128, or 768 for `embedding` | Components per row |
| `--nodes` | 4 | Node processes |
| `--server-cores` | half of the cores | Cores for the nodes and etcd |
| `--duration` | 45 | Seconds of the trial that confirms a rate |
| `--port` | 7600 | First port of the cluster |

The last line describes the slower of the two query mixes:

```
sustained_qps=N qps_per_server_core=N recall=R p99_ms=T
```

`sustained_qps` is 0 if no rate met the latency limit, if recall was below 0.95, or if an answer was
wrong. Only a wrong answer or an error makes the exit status nonzero.

### Results

**On 768-d embeddings, release 0.3.0 sustains 79 (78–100) queries/s per server core; the target is 1,000.** These are three runs on an idle AMD EPYC
virtual machine with 32 cores and AVX2, at a recall of 0.961 to 0.964 and 5.8 to 6.4 ms of CPU time per query. No answer was wrong.
The first version of the [effort levels](../docs/recall.md#effort-levels) sustained 15 (14–19) in alternating runs; [its two causes](effort-levels.md) are changed since. The current version's sustained rate is not measured.

```sh
scripts/benchmark --dataset embedding --rows 3000000 --mix uniform --duration 15
```

**Commit `54217a7` sustains 1,166 queries/s per server core, 18% less than release 0.1.0.** These are the medians and ranges of three alternating
runs of `scripts/benchmark --duration 15` on an idle AMD EPYC virtual machine with 32 cores. No answer was wrong.

| Version | Per server core, slower mix | Recall | CPU per query, uniform, µs | CPU per query, Zipf, µs |
|---|---|---|---|---|
| `54217a7` | 1,166 (1,158–1,331) | 0.955 | 532 (517–540) | 486 (485–505) |
| 0.1.0 | 1,426 (1,278–1,439) | 0.958 | 480 (473–482) | 465 (441–488) |

The comparison with the baseline precedes the probe rule. It is `scripts/benchmark --duration 20` at commit `047d6b2`, alternately with the [baseline](#baseline), on an
otherwise idle AMD EPYC virtual machine with 32 cores and 126 GiB. Its generation was not recorded; the baseline's
CPU times match those on Zen 3, which has no AVX-512. The servers had 16 cores. A run took 4 to 6 minutes, and no
answer was wrong.

| Run | Version | Mix | Queries/s | Per server core | p50, ms | p99, ms | Recall | CPU per query, µs | Busy cores |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `047d6b2` | Uniform | 25,278 | 1,579 | 26.8 | 72.4 | 0.9537 | 465 | 11.8 |
| | | Zipf | 22,779 | **1,423** | 27.5 | 71.7 | 0.9546 | 468 | 10.7 |
| | Baseline | Uniform | 4,002 | **250** | 5.0 | 10.4 | 0.9655 | 2,591 | 10.4 |
| | | Zipf | 4,744 | 296 | 6.8 | 14.5 | 0.9641 | 2,521 | 12.0 |
| 2 | `047d6b2` | Uniform | 25,546 | **1,596** | 28.5 | 69.3 | 0.9537 | 473 | 12.1 |
| | | Zipf | 27,413 | 1,713 | 24.4 | 59.9 | 0.9550 | 413 | 11.3 |
| | Baseline | Uniform | 3,223 | **201** | 4.2 | 8.9 | 0.9646 | 2,772 | 8.9 |
| | | Zipf | 4,752 | 297 | 6.1 | 12.7 | 0.9597 | 2,425 | 11.5 |
| 3 | `047d6b2` | Uniform | 24,940 | 1,558 | 31.2 | 75.0 | 0.9566 | 427 | 10.6 |
| | | Zipf | 21,632 | **1,352** | 33.9 | 73.2 | 0.9540 | 525 | 11.4 |
| | Baseline | Uniform | 3,990 | 249 | 4.9 | 10.9 | 0.9631 | 2,586 | 10.3 |
| | | Zipf | 3,611 | **225** | 4.9 | 12.3 | 0.9641 | 2,695 | 9.7 |

The median of the slower mixes is **1,423 queries/s per server core, 6.3 times the baseline's 225**. Part of
the gain comes from lower recall: `nprobe` was 31 or 32, against 36. Part comes from the script, which pins each node
and groups gRPC requests for 10 ms; the baseline's nodes share their cores and get single HTTP requests. Latency is
about six times the baseline's, and in five of the six trials the worst 5-second window had a p99 of 82 to 91 ms.

**The target is missed.** It is the rate of [in-process Faiss](#one-core-against-faiss) called one query
at a time, and this is 43% of that rate on an idle Zen 3. Even with all 16 cores busy, the CPU time
per query would allow only about 2,100 per core. p99 reaches its limit while a quarter to a third of the cores are idle.
[The journal](one-machine-throughput.md#where-the-cpu-time-goes) has a profile.

## Any cluster

```sh
# Load one million rows and find the highest sustained rate.
sivf bench --endpoint http://host1:7400 --endpoint http://host2:7400

# Offer a fixed rate to the loaded rows, and print every trial as JSON.
sivf bench --endpoint http://host1:7400 --skip-load --rate 5000 --mix zipf --json
```

`sivf bench --help` lists all options. `--skip-load` needs the `--dataset`, `--rows`, `--dimension` and `--seed`
of the run that loaded the collection, and continues after that run's writes.

A load ends with a full compaction, which puts the rows into the serving layout. To load from many
machines into one import, create the job, and within an hour start one process per machine. Each
generates its share and uploads it to its first endpoint. Process 0 also runs the compaction.

```sh
dataset="--dataset embedding --rows 300000000 --list-count 65536 --truth-cache truth"
job=$(sivf bench --endpoint http://host1:7400 $dataset --start-load)

# On each of 40 machines, with $i from 0 to 39:
sivf bench --endpoint http://host$((i + 1)):7400 $dataset --load-job $job --process-count 40 --process-index $i
```

Up to 1,000 processes may share a load. With `--truth-cache`, each compares its rows with the truth queries as it generates them, and
writes the result to a file of 40 to 400 kB in that directory. Copy these files into one directory: a later run with it as
`--truth-cache` merges them into the exact truth, and names any that is missing.

To generate load on several machines, load the collection once. Then start one process per machine
with the same `--skip-load`, `--rate`, `--process-count` and `--start-time`, and each with its own
`--process-index`. Each sends and reports its share of both rates, and no two write the same ID.
`bench/merge_reports.py` merges their `--json` reports into exact overall quantiles. After a run of more than 64 processes, later
runs on the collection need at least as many, or they may miss its last writes and report right answers as wrong.

## Baseline

The baseline is the first complete version, commit `155902c968f84fee17cdff45b467c0995f620337`. Every
run had 10,000,000 rows of 128 components in 20 segments with 2,048 lists, and no wrong answer.

One run on separate machines used commit `d16def3`, which has the same search path. It had one load
machine and 4 servers of 4 cores and 16 GiB. These were AMD Zen 5 virtual machines whose traffic is
tunneled through their own cores, with a round trip of 3 to 4 ms.

```sh
sivf bench --endpoint ... --rows 10000000 --list-count 2048 --segment-rows 500000 --duration 30
```

| Mix | Queries/s | p50, ms | p99, ms |
|---|---|---|---|
| Uniform | 4,785 | 22.1 | 49.6 |
| Zipf | 5,363 | 25.9 | 54.8 |

The import took 50.6 s. Recall was 0.961 at `nprobe` 34.

## One core against Faiss

```sh
scripts/compare-faiss --plot faiss-128.svg
scripts/compare-faiss --rows 1000000 --dimension 768 --lists 4096 2048 8192 --sivf-lists 512 1024
scripts/compare-faiss --generator embedding --rows 500000 --dimension 768 --lists 2048 --sivf-lists 512 2048
scripts/compare-faiss --dataset DIRECTORY --lists 256 512 1024    # DIRECTORY/rows.npy and queries.npy
```

Both engines search in process with the same centroids for a list count, routing included. Every candidate
is tuned on 1,000 queries; the finalists are timed on 1,000 others, in interleaved rounds on one core. Rates
are queries per CPU second, interpolated to recall@50 = 0.95, as the median and range of 15 rounds.
`--codecs` narrows the sweep, and `--repeat` times the last finalists again.

The target is twice the best configuration of Faiss 1.16.1, which is usually 4-bit PQ fast scan after PCA, with
exact refinement. **On Zen 5 it is met at 128 dimensions and for single queries. It is missed for batches at 768
dimensions,** and batches of real data miss it too. **On an idle Zen 3, only single queries at 128 dimensions meet it.**

| Rows | Instructions | Queries per call | sivf | Best Faiss | Ratio | Its codec |
|---|---|---|---|---|---|---|
| 10M × 128 | AVX-512 | 1,000 | 12,683 (10,046–14,440) | 5,276 (4,049–6,233) | **2.40** | `PCAR48,PQ48x4fs` |
| | | 1 | 11,546 (8,914–13,024) | 2,554 (1,949–2,667) | **4.52** | `PCAR48,PQ48x4fs` |
| | AVX2 | 1,000 | 9,821 (7,810–11,956) | 3,916 (3,188–4,800) | **2.51** | `PCAR48,PQ48x4fs` |
| | | 1 | 9,771 (6,918–10,712) | 2,309 (2,028–2,695) | **4.23** | `PCAR48,PQ48x4fs` |
| 1M × 768 | AVX-512 | 1,000 | 11,583 (10,669–12,779) | 8,168 (6,629–8,841) | **1.42** | `PCAR32,PQ32x4fs` |
| | | 1 | 10,132 (8,493–11,600) | 3,732 (3,473–4,622) | **2.71** | `PCAR32,PQ32x4fs` |
| | AVX2 | 1,000 | 9,802 (7,340–11,315) | 6,589 (5,442–7,295) | **1.49** | `PCAR32,PQ32x4fs` |
| | | 1 | 9,433 (8,315–10,765) | 3,734 (2,917–4,031) | **2.53** | `PCAR32,PQ32x4fs` |
| Fashion-MNIST | AVX-512 | 1,000 | 32,058 (23,967–39,492) | 19,553 (15,416–24,536) | **1.64** | `PCAR128,PQ128x4fs` |
| | | 1 | 26,692 (21,160–31,225) | 12,671 (11,404–16,472) | **2.11** | `PCAR128,PQ128x4fs` |
| | AVX2 | 1,000 | 24,437 (16,080–28,863) | 15,235 (11,632–16,880) | **1.60** | `PCAR128,PQ128x4fs` |
| | | 1 | 20,833 (14,969–25,995) | 9,886 (8,190–11,731) | **2.11** | `PCAR128,PQ128x4fs` |
| MiniLM | AVX-512 | 1,000 | 15,588 (12,513–19,350) | 9,240 (7,228–11,349) | **1.69** | `PQ192x4fs` |
| | | 1 | 13,475 (10,658–16,663) | 5,443 (4,740–7,354) | **2.48** | `HNSW24` |
| | AVX2 | 1,000 | 11,566 (10,686–14,658) | 6,713 (5,383–7,649) | **1.72** | `PQ192x4fs` |
| | | 1 | 10,974 (10,261–13,444) | 5,087 (4,122–6,440) | **2.16** | `HNSW24` |

Commit `cf96b62` ran on a reserved core of a Zen 5 virtual machine whose other cores were busy, which may slow Faiss
more than sivf. The sweep covered the best codecs of a wider one. In the AVX2 rows, Faiss's BLAS also has AVX2
kernels. An earlier run's ratios were up to 14% lower, and 1.57 for single queries on Fashion-MNIST with AVX-512.

**The ratios depend on the machine.** Commit `0de0389` ran with AVX2 on an otherwise idle Zen 3 virtual machine. That sweep
covered 32, 48 and 64 PCA components. At 128 dimensions it had 8,192 and 32,768 lists for Faiss, and 8,192 for sivf.

| Rows, idle Zen 3 | Queries per call | sivf | Best Faiss | Ratio | Its codec |
|---|---|---|---|---|---|
| 10M × 128 | 1,000 | 7,667 (5,942–8,395) | 4,762 (4,113–4,866) | **1.61** | `PCAR64,PQ64x4fs` |
| | 1 | 7,200 (5,567–7,426) | 3,301 (2,808–3,427) | **2.18** | `PCAR64,PQ64x4fs` |
| 1M × 768 | 1,000 | 7,520 (6,758–7,827) | 7,291 (6,840–7,404) | **1.03** | `PCAR32,PQ32x4fs` |
| | 1 | 6,911 (6,316–7,311) | 5,608 (4,882–6,131) | **1.23** | `PCAR32,PQ32x4fs` |

`catalog` has a low intrinsic dimension, which gives sivf [narrow codes](../docs/file-formats.md#segment). The real
datasets above had plain ones: Fashion-MNIST is 60,000 × 784, and MiniLM is 114,230 × 384 embeddings from all-MiniLM-L6-v2.

`embedding` gets [wide codes](wide-projection.md), of 157 resident bytes per row. These are 7 rounds on a Zen 5 virtual machine
with a load above its core count, with AVX-512 and 2,048 lists. The sweep covered only five codecs of PCA and PQ.

| Rows | Queries per call | sivf | Best Faiss | Ratio | Its codec |
|---|---|---|---|---|---|
| `embedding`, 500,000 × 768 | 1,000 | 3,644 (3,085–3,912) | 2,901 (2,563–3,023) | **1.26** | `PCAR256,PQ128x4fs` |
| | 1 | 2,848 (2,411–3,208) | 1,157 (917–1,299) | **2.46** | `PCAR384,PQ192x4fs` |

Other indexes, from an earlier sweep on Zen 3, as 10M × 128 / 1M × 768. Build times exclude training and assigning lists, and
were measured while other indexes were built.

| Index | Single queries/s | Resident bytes per row | Build, CPU s | The float32 rows |
|---|---|---|---|---|
| sivf, that older version | 6,792 / 5,808 | 45.3 / 141 | 70 / 33 | May stay on disk |
| Faiss PCA and PQ; size and build with 64 components | 3,177 / 4,440 | 40 / 40 | 115 / 18 | Also in memory |
| Faiss RaBitQ | 1,535 / 1,094 | 60 / 112 | 137 / 55 | Also in memory |
| Faiss HNSW, 24 links | 1,400 / 1,577 | 708 / 3,268 | 7,200 / 1,200 | Included |
| Faiss SQ8 | 1,119 / 463 | 136 / 776 | 35 / 25 | Not needed |

### Stages and limits

CPU µs of a single query on Zen 5 with AVX-512, divided by the functions' shares in `perf`. The limit is the time to load the
stage's cache lines from memory, at the measured 3 ns per line in a stream, 4.75 in runs of three and 7 alone. Routing
reads from the L3 cache, at 55 GB/s.

| Stage | 10M × 128: work | µs | Limit | 1M × 768: work | µs | Limit |
|---|---|---|---|---|---|---|
| Routing and results | 8,192 centroids | 23 | 5 | 1,024 centroids | 24 | 14 |
| Query tables, list terms, centroid codes | 56 lists | 14 | 6 | 46 lists | 13 | 10 |
| Row codes | 1,400 blocks | 23 | 20 | 1,100 blocks | 19 | 16 |
| Refinement codes | 800 rows | 9 | 6 | 600 rows | 12 | 6 |
| Reranking, with checksums | 150 rows | 11 | 5 | 100 rows | 24 | 15 |
| Selection between the stages, and the rest | | 7 | | | 7 | |
| Total | | 87 | 42 | | 99 | 61 |

Twice Faiss's batched rate at 768 dimensions allows 61 µs, and sivf takes 86. A batch shares only the loads of routing.
The other stages need 47 µs for theirs, which overlap little with computation.

A node adds these stages, which together are a tenth of a query's CPU time on [one machine](#one-machine):

| Stage | µs | Estimated limit |
|---|---|---|
| [Merging](scan-loop.md) 105 candidates of 15 workers | 2.3 | 0.1, for 40 cache lines |
| [JSON](http-json-path.md): decoding a base64 query, encoding 50 hits | 1.7, 4.0 | 0.1, for 45 cache lines |
| The whole HTTP exchange | 27–31 | 15–17, the kernel's share |

| Further measurement, on Zen 5 | Result |
|---|---|
| Gain over the [baseline](#baseline) at 128 dimensions, batched / single | 1.8 / 2.6 with AVX-512, 3.8 / 3.5 with AVX2 |
| The same at 768 | 3.5 / 5.0 and 5.8 / 5.7 |
| One query on the 15 workers of a cluster, with cold caches: `worker_benchmark DIRECTORY` | 214 µs (196–278) with AVX-512, 250 (228–331) with AVX2 |
| Single query without routing: `segment_benchmark DIRECTORY 10000000 128 2048 20 33 lists` | 0.10 ms |
| The same in a memory cgroup of 1 GiB, for 0.45 GB of codes and 5.2 GB of rows | 1.9 to 2.2 ms |

In the gains, the baseline's recall is 0.002 higher at 128 dimensions and 0.004 at 768. Under the memory limit the disk reads
overlap, and nearly all the time is the kernel's work on the page cache. The journal has [the sweep](faiss-comparison.md)
and [the experiments](scan-loop.md).

## Routing, tail and import against Faiss

```sh
scripts/build && ninja -C build/release exact_search_benchmark
pip install -r bench/requirements.txt
export OPENBLAS_NUM_THREADS=1 GLIBC_TUNABLES=glibc.malloc.hugetlb=1 PYTHONPATH=tests
OPENBLAS_CORETYPE=SkylakeX python bench/compare_exact_search.py
OPENBLAS_CORETYPE=Haswell python bench/compare_exact_search.py --instruction-set avx2
```

The table has CPU times at dimension 128, as the range of three rounds, and the ratios of Faiss 1.16.1's
time to sivf's in the same round. Routing and the tail ran at commit `02fd41a` on one core of a heavily loaded Zen 5 machine.
Assignment and training ran at `3d67bf4` there with AVX-512, and at `0b28409` on Zen 3 with AVX2. The latter run alternated
with the [baseline](#baseline), and gave the gains, as ratios of the medians.

| Case | AVX-512 | Roofline | Ratio | AVX2 | Ratio | Gain over the baseline |
|---|---|---|---|---|---|---|
| Top 64 of 65,536 centroids, batch 64, µs per query | 41–52 | 12 | **4.7–10** | 74–84 | **3.4–5.0** | 1.8 |
| The same, batch 8 | 42–46 | 12 | 17–35 | 68–95 | 9–12 | 2.1 |
| The same, batch 1 | 77–90 | 50 | 21–31 | 100–116 | 12–13 | 1.9 |
| The same with evicted caches, batch 16 | 58–67 | 15 | | 81–99 | | |
| The same with evicted caches, batch 4 | 96–120 | 59 | | 107–142 | | |
| Assignment to 65,536 lists, µs per row | 12–15 | 6 | 9.3–13 | 30–49 | 5.4–7.6 | 3.4 |
| Tail of 2M rows, batch 256, µs per query | 617–711 | 180 | **7.6–8.5** | 1,276–1,741 | **3.9–6.2** | 2.1 |
| Tail of 60,000 rows with the threshold of 300M, evicted caches, batch 16 | 15–25 | 14 | | 37–77 | | |
| The same, batch 4 | 50–81 | 54 | | 83–94 | | |
| Training 2,048 lists on 524,288 rows, s | 4.0–4.9 | | 4.5–6.0 | 9.9–12.7 | 3.5–4.5 | 1.4 |
| `sivf import` of 2M rows with training, client and 3 nodes, s | 21–27 | 2 | **1.4–1.9** | 29–34 | **1.6–2.0** | |

The rooflines are estimates for AVX-512, from 5.2 to 6.3 billion `vpdpbusd` per second, 55 GB/s from the L3
cache and about 10 GB/s from that machine's contended memory. Routing and the tail meet their target of 4, except in one
round with AVX2.

**The import misses its target of 2.** Both of its figures are from commit `c311f27` on the Zen 5 machine, where Faiss had a core of
its own and sivf shared 14 saturated ones. Faiss builds `IVF2048,PQ64x4fs,RFlat` in memory. `sivf import` also transfers, stores
and syncs two copies and calibrates `nprobe`. [Half of its time](import-speed.md) is in the kernel, mostly for the first
touch of new pages.

Routing and tail times rely on the [projection filter](exact-screen-proof.md#the-projection-filter). There is
none under `dot` or for rows of high rank. Without it, batched routing took 72 to 118 µs, and assignment
30 to 51 µs.

## Steady state

```sh
pip install -r bench/requirements.txt
PYTHONPATH=tests python bench/measure_steady_state.py steady-state.svg   # Takes an hour.
```

Four nodes hold 1M × 128 rows and answer 100 queries/s under 2,000 writes/s: 40% inserts, 40% deletes and 20% replacements. The
hour inserts 2.9M rows, more than a day's 2M new rows of a catalog of 300M, and turns the collection over four times. Sizes
are sums over the nodes. One run of commit `b1b241d`, on a heavily loaded 32-core AMD EPYC machine:

| Mean (maximum) by quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Tail rows | 16,696 (32,288) | 16,348 (31,248) | 16,872 (31,484) | 16,538 (30,788) |
| Segments | 38 (48) | 39 (41) | 39 (40) | 39 (42) |
| Recorded changes | 99,608 (198,200) | 101,011 (200,040) | 100,721 (200,000) | 101,349 (200,660) |
| Log files, MiB | 92 (137) | 91 (131) | 93 (140) | 89 (126) |
| Segment files, MiB | 1,302 (2,261) | 1,339 (2,042) | 1,327 (1,799) | 1,325 (1,812) |
| Anonymous memory, MiB | 800 (948) | 823 (941) | 801 (892) | 785 (896) |
| Queries per second | 100 (101) | 100 (101) | 100 (101) | 100 (101) |
| Query thread µs per query | 592 (2,652) | 691 (2,806) | 610 (2,782) | 597 (2,484) |

The CPU time includes the searches of calibrations, which this write rate triggers about every two minutes.

## Cost of features

```sh
PYTHONPATH=tests python bench/measure_feature_cost.py
```

`sivf bench` offers 2,000 searches and 200 writes per second to 1M × 128 rows. Four nodes of one thread, the load generator and
each command share 3 cores of a loaded Zen 5 virtual machine. Cells are the median and range of three alternating trials of 10 s,
at commit `41ab2ce`. Each command is repeated throughout its trial, and the CPU time includes the nodes' work for it.

| Feature | CPU per query, µs | p50, ms | p99, ms |
|---|---|---|---|
| None | 648 (606 to 740) | 3.3 (3.1 to 4.4) | 11.7 (9.7 to 18.6) |
| Attributes | 669 (621 to 732) | 3.8 (3.2 to 4.9) | 15.1 (10.9 to 37.3) |
| TLS and API keys | 708 (651 to 777) | 3.6 (3.4 to 5.0) | 12.8 (12.4 to 20.8) |
| API keys, after a restart | 685 (622 to 704) | 3.5 (3.2 to 3.9) | 11.2 (11.1 to 15.4) |
| None, after a restart | 661 (629 to 685) | 3.5 (3.1 to 3.6) | 11.6 (10.8 to 15.5) |
| Metrics and dashboards | 638 (607 to 657) | 3.4 (3.0 to 3.7) | 10.6 (10.5 to 16.5) |
| `sivf backup` | 707 (705 to 732) | 15.1 (13.7 to 15.4) | 61.1 (59.0 to 64.6) |
| `sivf recall` | 1177 (1154 to 1183) | 15.1 (13.6 to 16.5) | 59.6 (44.4 to 62.1) |
| `sivf node drain` | 681 (676 to 746) | 3.5 (3.4 to 4.5) | 35.5 (19.6 to 49.8) |
| `sivf import` | 965 (947 to 975) | 8.3 (6.0 to 8.6) | 62.4 (51.3 to 62.7) |
| `sivf retrain` | 1158 (1137 to 1173) | 21.9 (20.6 to 24.3) | 177.8 (156.1 to 203.4) |

No request failed. Three attributes per row, API keys, TLS and the requests of one dashboard per node stay within the spread
of the trials, which is about 10%. **The commands do raise latency** on these few cores: p50 by up to 7 times, and p99 by up to 15.
In other runs, a retraining also caused refusals with 429, for up to 1.1% of the searches. The import is of 250,000 rows into another collection.

## Other operations

```sh
PYTHONPATH=tests taskset -c 0 python bench/time_operations.py --rows 2000000 --dimension 128
```

Milliseconds, as the median of three runs' medians. The client, etcd and 3 nodes shared **one core** of a Zen 5 virtual machine
whose other cores were saturated, so runs differed by up to a factor of 2, and 4 for exact and batched searches. Commit `c721f3f`
ran alternately with the [baseline](#baseline). Numbers in a name are rows per request. A restart kills all three nodes.

| Operation | 2M × 128 | Baseline | 250,000 × 768 | Baseline |
|---|---|---|---|---|
| `sivf up` | 459 | 322 | 309 | 337 |
| Import with training | 28,469 | 39,715 | 21,326 | 34,966 |
| Its CPU time | 24,020 | 35,720 | 18,630 | 31,240 |
| Shuffle into list ranges | 13,974 | – | 12,127 | – |
| GET of the collection | 0.9 | 1.0 | 0.6 | 0.7 |
| Search, k = 1 | 0.7 | 1.1 | 0.9 | 1.1 |
| Search, k = 10,000 | 6.3 | 11 | 16 | 28 |
| Exact search over all lists | 147 | 206 | 84 | 163 |
| Batch of 1,024 searches | 82 | 403 | 130 | 594 |
| Batch of 200 searches, exact | 2,788 | 39,850 | 3,334 | 28,950 |
| Get 1 | 0.7 | 0.7 | 0.7 | 1.7 |
| Get 100, numbers | 2.8 | 3.5 | 10 | 9.0 |
| Get 10,000, numbers | 267 | 278 | 1,815 | 1,527 |
| Get 10,000, base64 | 96 | – | 565 | – |
| Restart until the first answer, warm page cache | 427 | 282 | 327 | 345 |
| The same, cold page cache | 529 | 492 | 535 | 256 |
| Restart until `/readyz` succeeds, cold page cache | 1,982 | 501 | 1,074 | 307 |
| The searches after that | 1.7 | 21 | 2.1 | 24 |
| Upsert 1, base64 | 1.4 | 1.7 | 2.6 | 2.4 |
| Upsert 100, base64 | 3.1 | 3.4 | 8.3 | 8.1 |
| Upsert 10,000, base64 | 187 | 165 | 1,305 | 1,552 |
| Upsert 10,000, numbers | 253 | 256 | 1,578 | 1,502 |
| Delete 1 | 1.5 | 3.5 | 8.9 | 5.3 |
| Delete 10,000 | 9.1 | 9.3 | 12 | 9.1 |
| Compaction after these writes | 386 | 8.7 | 6,316 | 566 |
| Full compaction | 15,199 | 18,537 | 10,352 | 8,655 |
| Training | 24,615 | 24,143 | 15,881 | 18,145 |

Unlike the baseline, a node reads and verifies all its files before `/readyz` succeeds. The deletes and the compaction overlap the
automatic work that the upserts start.

**The compaction is slower because it does more work.** In the measured code, of release 0.1.0, a job ends with a drift check, and calibrates `nprobe`
once 5% of the rows are replaced, as in the smaller collection; the baseline ignored replaced rows. At 768 dimensions the job also
takes over an unfinished background flush, so it flushes 33,009 rows against the baseline's 8,781. The
[journal](operation-latency.md#compaction-after-writes) has the time of each phase.

### Resident memory

Anonymous memory of idle nodes 20 s after a restart, in bytes per 128-dimension row copy. The codes are 45.1 of them.

| Row copies per node | Measured | Baseline | Target |
|---|---|---|---|
| 1.3M, in the runs above | 56.0–56.3 | 62.3 | 48 |
| 3M, two restarts at commit `c311f27` | 49.6–49.9 | | 48 |
| 6.7M, two restarts at commit `3d63546` | 48.9–49.0 | | 48 |
| The same, 20 s after 10,000 searches | 49.2 | | 48 |

The last two rows are of 10M rows on 3 nodes, imported 1M at a time into 3,162 lists. Background merges had left 36 list-range segments,
and no full compaction ran. During those merges the figure was 66.

**All sizes miss the target**: beyond 45.1 bytes per copy, a process has about 15 MB at the smaller sizes and 25 MB at the largest.
Under 2,000 writes/s and 1,000 searches/s on 1M rows, a node had 90 to 180 MB besides its codes: recent
log entries, the tail, the change history, scratch memory, and freed pages that the allocator keeps for 10 s.

## Recall of default searches

```sh
scripts/build && scripts/test python    # The second creates .cache/venv.
python bench/make_embeddings.py DIRECTORY    # Optional; needs PyTorch and transformers. 15 minutes on 6 cores.
PYTHONPATH=tests .cache/venv/bin/python bench/measure_recall.py --real-directory DIRECTORY [PATTERN]
```

The recall suite starts three nodes with default settings, and compares searches through the HTTP API with float64 brute force.
A hit counts unless `k` rows are strictly nearer. No query is a stored row. Each case prints its mean recall with the standard
error, its scanned rows and their share of the rows that match its filter, and the share that the best constant `nprobe` needs for 0.95.
The suite fails if a case is below 0.95. `--list` names the cases, `PATTERN` selects them, and `--binary` measures another build.

Synthetic datasets have 100,000 rows. All but the pixels run under the three metrics; under `dot`, the rows are scaled to unequal norms.

| Dataset | Rows | Cases |
|---|---|---|
| `catalog`, `embedding` | From [`sivf generate`](../docs/cli.md) | `k` from 1 to 10,000; an independent filter of 2%; profiles, which are means of 20 rows |
| `text`, `text-768` | 200,000 all-MiniLM-L6-v2 and 100,000 all-mpnet-base-v2 embeddings of dictionary phrases | The same; `text-768` with `k` of 10 and 50 |
| `images` | 68,000 DINOv2-small embeddings of Fashion-MNIST | The same, and a filter on half of the classes |
| `*-relisted` | 60 near duplicates of each item: noisy copies of `catalog`, `embedding` or Fashion-MNIST's pixels, edited texts, or shifted images | Unseen items, and new copies of stored ones |
| `close-copies` | 40 copies of each `catalog` row, with noise of 0.2% of the rows' deviation | The same |
| `categories`, `deleted-categories` | Well-separated categories of 100 rows | Filters on categories and independent ones; queries of excluded and of deleted categories |
| `distant-new-categories`, `nearby-new-categories` | Clustered rows with 1% of noise, then four flushed categories of 75 rows | Queries of the old and of the new rows |
| `offset`, `duplicates`, `varying-norms` | Clustered rows, offset by 10,000, in 20 exact copies, or with norms over four orders of magnitude | `k` of 10 and 50 |

**Results.** All 245 cases reach 0.95 at commit `54217a7`, against 128 for release 0.1.0, in one run with 500 queries per case.
The scanned share and its ratio to the best constant `nprobe` are medians. These collections are below 250,000 rows, where
[the margin is generous](../docs/recall.md#the-probe-rule); at 10M rows, `catalog` gets 0.957 to 0.960. [The journal](recall-suite-54217a7.md) has every case.

| Searches | Cases | Lowest recall | Median recall | Scanned share | Times the constant's | Lowest recall of 0.1.0 |
|---|---|---|---|---|---|---|
| Top 50, `catalog` | 3 | 0.985 | 0.985 | 14% | 1.4 | 0.962 |
| Top 50, `embedding` | 3 | 0.965 | 0.970 | 26% | 1.2 | 0.961 |
| Top 50, real text and images | 9 | 0.977 | 0.989 | 27% | 2.0 | 0.962 |
| `k` = 1 and 10 | 27 | 0.973 | 0.991 | 18% | 2.2 | 0.940 |
| `k` = 200 to 10,000 | 36 | 0.979 | 0.992 | 54% | 1.7 | 0.549 |
| Unseen items among near duplicates | 38 | 0.964 | 0.993 | 16% | 2.4 | 0.219 |
| New copies of stored items | 48 | 0.964 | 0.996 | 11% | 4.3 | 0.514 |
| Independent filters | 21 | 0.985 | 0.998 | 93% | 2.0 | 0.279 |
| Category filters | 12 | 0.984 | 0.998 | 50% | 1.5 | 0.181 |
| Deleted categories | 3 | 0.976 | 0.978 | 68% | 1.1 | 0.065 |
| New categories | 6 | 0.967 | 0.996 | 44% | 3.1 | 0.672 |
| Profiles | 18 | 0.966 | 0.996 | 62% | 1.9 | 0.029 |
| Other top 10 and top 50 | 21 | 0.978 | 0.985 | 4% | 1.4 | 0.963 |

**Held-out set.** `--set held-out` selects 75 further cases, on model-written datasets and filters that the probe rule was not tuned on. They cover
two-dimensional, sparse, binary, integer and heavy-tailed rows, queries from another space, drift, mass deletes, correlated and compound filters,
supplied centroids, 3,000 to 1M rows, and other values of `target_recall`. In its one blind run, 73 cases reached their target, and two had 0.949. After a
correction of the rule, all 75 do. [The journal](recall-held-out.md) has both runs.

**Loss by quantization.** `--compare all-lists -k 1 10 50 200 1000 10000 --queries 300` probes every list, so that only the scan's bounds lose neighbors.
Each cell is the highest loss, in percent, among the dataset's metrics and query sets, with no filter other than the independent 2% and the excluded categories, in one run.
At `k` = 1, one query is 0.33; with 2,000 queries, the five datasets that were repeated lost at most 0.40. In process, `catalog` loses 0.65 at `k` = 50 with 1M rows, and 0.66 with 5M.

| Dataset | `k` = 1 | 10 | 50 | 200 | 1,000 | 10,000 |
|---|---|---|---|---|---|---|
| `catalog` | 0.00 | 0.30 | 0.25 | 0.21 | 0.16 | 0.25 |
| `catalog-relisted` | 0.00 | 0.03 | 0.03 | 0.04 | 0.03 | 0.03 |
| `embedding` | 0.00 | 0.10 | 0.03 | 0.06 | 0.04 | 0.04 |
| `embedding-relisted` | 0.33 | 0.17 | 0.07 | 0.04 | 0.04 | 0.03 |
| `pixels-relisted` | 0.67 | 0.40 | 0.09 | 0.01 | 0.01 | 0.00 |
| `close-copies` | 0.67 | 0.47 | 0.04 | 0.04 | 0.04 | 0.04 |
| `categories` | 0.33 | 0.17 | 0.19 | 0.16 | 0.15 | 0.13 |
| `deleted-categories` | 0.33 | 0.13 | 0.17 | 0.16 | 0.12 | 0.12 |
| `distant-new-categories` | 0.33 | 0.37 | 0.47 | 0.16 | 0.14 | 0.12 |
| `nearby-new-categories` | 0.67 | 0.23 | 0.52 | 0.16 | 0.04 | 0.03 |
| `offset` | 0.33 | 0.30 | 0.41 | 0.12 | 0.02 | 0.01 |
| `duplicates` | 0.00 | 0.00 | 0.01 | 0.02 | 0.01 | 0.01 |
| `varying-norms` | 1.00 | 0.27 | 0.23 | 0.06 | 0.02 | 0.02 |
| `text` | 0.33 | 0.13 | 0.15 | 0.13 | 0.09 | 0.06 |
| `text-768` | 0.33 | 0.10 | 0.06 | 0.04 | 0.04 | 0.05 |
| `text-relisted` | 0.00 | 0.10 | 0.10 | 0.06 | 0.06 | 0.07 |
| `images` | 0.33 | 0.03 | 0.03 | 0.02 | 0.02 | 0.01 |
| `images-relisted` | 0.33 | 0.40 | 0.03 | 0.02 | 0.02 | 0.01 |

## Up to 400 nodes

```sh
PYTHONPATH=tests .cache/venv/bin/python bench/measure_scaling.py    # After scripts/test; about 10 minutes.
```

The script runs single-thread nodes on one machine, each with 15 segments of 1,000 rows and 8 components. It fails unless
exact searches equal NumPy's, default searches have true distances and one routing, and a paused worker changes no
answer. *Load* is 2 searches and 10 writes per second through one node. *Pause* stops one worker for 10 s, during which
it is hedged around and loses its lease.

These are single runs on a 32-core virtual machine that other jobs saturated, at nice 10, recorded in commit `eb60983`.
Counts and CPU times are comparable. Latencies are mostly waits for a core, and so is every expired lease but the paused worker's.

| Nodes | 50 | 100 | 200 | 400 |
|---|---:|---:|---:|---:|
| Segments | 750 | 1,500 | 3,000 | 6,000 |
| Workers per search | 48 | 94 | 189 | 379 |
| Recall@10 | 0.99 | 1 | 0.99 | 0.99 |
| Start: etcd kB sent | 902 | 3,726 | 15,496 | 181,550 |
| Import: controller CPU, ms | 3,814 | 8,110 | 16,368 | 54,506 |
| Import: median node CPU, ms | 833 | 948 | 1,095 | 1,855 |
| Idle: etcd requests/s | 155 | 307 | 602 | 1,200 |
| Idle: etcd kB/s sent | 43 | 93 | 187 | 358 |
| Idle: etcd CPU, ms/s | 466 | 815 | 1,408 | 2,400 |
| Idle: controller CPU, ms/s | 22 | 33 | 57 | 88 |
| Idle: median node CPU, ms/s | 6.7 | 7.5 | 8.4 | 9.1 |
| Load: median node CPU, ms/s | 8.4 | 9.3 | 9.8 | 10 |
| Load: log leader CPU, ms/s | 32 | 43 | 67 | 49 |
| Load: coordinator CPU, ms/s | 23 | 34 | 52 | 90 |
| Load: mean read index, ms | 6.1 | 14 | 51 | 28 |
| Load: median search, ms | 17 | 40 | 86 | 48 |
| Pause: median search, ms | 19 | 19 | 65 | 31 |
| Pause: slowest search, ms | 72 | 54 | 172 | 66 |
| Pause: etcd kB sent | 593 | 1,159 | 2,493 | 4,213 |
| Sockets: median node | 45 | 56 | 57 | 63 |
| Sockets: maximum | 165 | 316 | 621 | 1,224 |
| Sockets: etcd | 151 | 301 | 571 | 1,836 |
| Threads: maximum | 22 | 22 | 22 | 22 |
| Anonymous memory, MiB: median node | 14 | 15 | 16 | 17 |
| Anonymous memory, MiB: maximum | 49 | 57 | 90 | 107 |
| Expired leases | 1 | 8 | 1 | 2 |

From 50 to 400 nodes, no CPU time, socket count or memory size of a node grows by more than the node count, except the
controller's CPU time for the import. That is mostly calibration, whose queries grow with the rows up to 10 million and
visit nearly every worker in this layout. The bytes that etcd sends while *all* nodes start at once grow at least
quadratically, because each node reads the list of members, and etcd has 3 to 4.6 sockets per node. The log leader may
also be the controller. A read index takes two requests at any size; its time here includes the coordinator's fan-out,
which runs meanwhile. The [journal](scaling.md) has a slower run with 400 nodes.

## Method

### Data

`catalog` models product embeddings: 4,096 overlapping categories of skewed size in a 32-dimension
latent space, mapped through a random nonlinear layer, plus noise. A row is a function of the seed
and its ID (`src/datasets/catalog.cc`), so rows are generated while they are uploaded. The metric is L2.

`--dataset embedding` (`src/datasets/embedding.cc`) models text embeddings instead. A row mixes five concepts of a taxonomy, has a full-rank
power-law spectrum, unit norm and float16 values, and a tenth of the rows are near duplicates. Its default dimension is 768.

### Load

| Part | Definition |
|---|---|
| Arrivals | Open loop: Poisson times that do not depend on replies. Each trial begins with one unmeasured second, and over HTTP with one more per 1,500 searches/s of the process, to open connections. |
| Searches | One query per request, with `k` = 50 and all other parameters at their defaults |
| Protocol | Searches and writes use one [gRPC stream](../docs/grpc.md#the-stream) per thread and endpoint. A thread sends at most one group of requests per `--linger-us` (125 per endpoint, from 2,000 to 12,000; for writes at most `--max-write-linger-us`, 2,000), all to one endpoint; the wait counts as latency. One thread sends up to 25,000 searches/s at 128 dimensions, and without `--rate` no more than takes 60% of a core. `--protocol http` uses JSON with base64 vectors, all `--threads`, and no linger. |
| Uniform mix | A new unstored row for each query |
| Zipf mix | One of 100,000 unstored rows by Zipf(1.0), plus fresh noise: 0.06 per component for `catalog`, and of norm 0.1 for `embedding` |
| Crowd mix | Only with `--mix crowd`. Uniform for a quarter of the trial; then 30% of the queries are one of three unstored rows, plus the same noise. |
| Backlog | `--backlog-rows N` first turns off `auto_compaction` and sends the next writes in bulk until they have added N rows to the tail. The setting stays off until a `PATCH` changes it. |
| Writes | One row per request, with a session: 70% inserts, 10% upserts and 20% deletes. The last two go to loaded IDs, evenly and without repetition. Compaction is automatic. |
| Latency | From the scheduled send time. A refused or partial answer, or none within 1 s, is infinitely slow. Quantiles are rounded up by at most 0.5%. |
| Endpoints | A request goes to the endpoint with the fewest outstanding requests. Once it is slower than 99% of recent answers, and 30 ms, it is hedged to another, and after a retryable error it is retried. Hedges and retries after 429 are limited to 10% of the requests. |

A trial is sustained if the searches have p99 < 80 ms and the writes p99 < 1 s. Without `--rate`,
3-second trials locate the limit to within 4%. Trials of `--duration` then step down or up from there, until a
sustained and a failed one are within 4%. None is repeated, or runs above a rate that failed. The highest sustained one
is reported, with the p99 of each 5-second window.

### Checks

A write acknowledged before a search was sent must be visible to it, a write sent after its answer
must not be, and a concurrent one may be either.

| Share of the searches | Check |
|---|---|
| All | 50 distinct IDs, ordered by (distance, ID); `snapshot_version` at least that of every earlier write |
| 7% | Each hit may exist, and its distance equals the recomputed one to a relative 10⁻¹² |
| 1%, among those | The query is a stored, just written or just removed vector, and its row must be present or absent. Recall alone would not reveal a dropped segment. |
| 1%, among those | One of 1,000 truth queries, whose true neighbors are corrected for the writes up to that moment |
| 10,000 per mix, afterwards | Compared with the first 50 hits of a *wide search*, which has `k` = 200 and 16 times the `nprobe` |
| 200 of those | Both are compared with `precision: "exact"` over all lists. No exact search starts after 120 s. |

The reported recall is the lower of the truth queries' (over all trials of the mix) and the mix's own. That is the recall
against wide search, minus the share of exact hits that wide search misses; its standard error is about 0.001. Several
load processes divide these queries among them.

The true neighbors are computed by brute force from the generator. `--truth-cache` keeps them, and
`--truth` reads them from an `.ibin` file: the uint32 values 1,000 and 100, then the 100 nearest IDs
of each of the rows 2⁶² to 2⁶² + 999.

A process cannot tell when another process's write took effect. For those rows it accepts either
outcome, and for recall it assumes that all processes write at the same pace.

### Resource figures

With `--server-pid`, which `scripts/benchmark` passes, CPU per query is all CPU time of the nodes and
etcd during the trial, including writes and compaction, divided by the answered searches. Memory is
resident memory at the end of the trial. A high send delay means that the load generator, not the
cluster, was the limit.

## Recall and speed

```sh
sivf up --nodes 3 --data-dir /tmp/filters --port 7400
python bench/compare_filters.py /tmp/filters build/release/src/bench/engine_benchmark   # Needs bench/requirements.txt.
```

**This table was measured on the code of release 0.1.0,** which chose the lists by another rule than the [probe rule](../docs/recall.md).
Its recall, `nprobe` and times have not been measured again.

1M `catalog` rows of dimension 128 in 1,000 lists, k = 50, 300 queries, default parameters, at commit `41ab2ce` on a loaded
AMD Zen 5 virtual machine. Times are CPU time per query, the median of three passes, and vary by about 30% between runs.
The filter is independent of the vectors, selects whole clusters, or selects a half-space that most queries lie outside of.

| Filter | Matches | Recall@50 | Mean `nprobe` | sivf, µs | Faiss, µs | Faiss index |
|---|---|---|---|---|---|---|
| none | 100% | 0.956 | 41 | 180 | 160 | fast scan, refine 4, nprobe 49 |
| independent | 50% | 0.982 | 81 | 305 | 247 | fast scan, refine 4, nprobe 49 |
| independent | 10% | 0.990 | 166 | 447 | 306 | fast scan, refine 4, nprobe 76 |
| independent | 1% | 1.000 | 1000 | 277 | 269 | fast scan, refine 2, nprobe 149 |
| independent | 0.1% | 1.000 | 1000 | 136 | 26 | flat, ID array |
| independent | 0.01% | 1.000 | 1000 | 80 | 7 | flat, ID array |
| clusters | 50% | 0.981 | 81 | 294 | 166 | fast scan, refine 4, nprobe 49 |
| clusters | 10% | 0.989 | 199 | 478 | 324 | fast scan, refine 4, nprobe 95 |
| clusters | 1% | 0.998 | 1000 | 321 | 307 | fast scan, refine 2, nprobe 364 |
| clusters | 0.1% | 0.999 | 1000 | 104 | 27 | flat, ID array |
| clusters | 0.01% | 1.000 | 1000 | 85 | 6 | flat, ID array |
| half-space | 50% | 0.970 | 114 | 388 | 330 | fast scan, refine 4, nprobe 119 |
| half-space | 10% | 0.979 | 526 | 513 | 739 | fast scan, refine 4, nprobe 711 |
| half-space | 1% | 0.988 | 968 | 356 | 262 | flat, ID array |
| half-space | 0.1% | 0.998 | 1000 | 125 | 25 | flat, ID array |
| half-space | 0.01% | 1.000 | 1000 | 81 | 6 | flat, ID array |

Faiss 1.16.1 is faster with all filters but one, though only slightly at 1%.
The two columns measure different work: sivf's is that of all three nodes, with HTTP,
JSON, RPC and filter evaluation, in batches of 50, at the recall shown. Faiss's is one library call with a prebuilt ID
selector, for the fastest index and `nprobe` that reach 0.95 on these same queries.

The passes repeat each filter, whose match count that release remembered. With one query per request, sivf takes 790 µs without a filter,
and 1,180, 2,070, 2,940 and 1,070 µs with an independent filter of 50%, 10%, 1% and 0.01%.

## Speed

`PYTHONPATH=tests python bench/time_backup.py --rows N` runs three nodes and the client on one machine and one disk. These
figures are for dimension 128, on 26 cores of an AMD EPYC virtual machine that other work had saturated (load average 30 to
70). Backups are the median of five runs, and the other operations one run. Commit `95bab28` recorded them.

| Operation | 30,000 rows | 3,000,000 rows (1.56 GB) |
|---|---|---|
| Backup | 0.17 s | 4.8 s |
| Restore | 1.1 s | 25 s |
| `sivf import` of the same rows, with training | 1.8 s | 19 s |
| Search p50 and p99 without a backup | 1.1 and 8 ms | 1.8 and 10 ms |
| Search p50 and p99 during the backup | 2.6 and 15 ms | 2.5 and 24 ms |

Nodes read the rows at background priority. On a node's own machine, run the command with `nice -n 15 chrt -b 0` as well.

## Overhead

`python bench/time_python_client.py` measures the client's CPU time, with dimension 768 and `k` = 50. These are the median and
range of seven rounds on a saturated 32-core AMD EPYC, where the medians of other runs were up to twice as high. Commit
`fe7680c` recorded them.

| Call | µs |
|---|---|
| `search` | 500 (265–770) |
| `search` with asyncio | 459 (254–655) |
| The same request with bare urllib3, without encoding or decoding | 304 (236–536) |
| `search_batch`, per query | 43 (38–165) |
| `upsert`, per row | 17 (16–42) |

## Cost of gRPC

CPU time that the protocol adds to a node per search (128 dimensions, `k` = 50, loopback), in µs:

| Searches sent together | 1 | 8 | 32 |
|---|---|---|---|
| HTTP, one connection each | 38 | 26 | 20 |
| Unary calls on one connection | 32 | 6.4 | 8.8 |
| Stream | 32 | 6.4 | 4.4 |

These are medians of three runs of `build/release/src/bench/protocol_benchmark` with jemalloc preloaded, on a 32-core
AMD EPYC virtual machine that was busy with builds, recorded in commit `699ad72`. [The journal](grpc.md) has every run.

## Cost of TLS

CPU time on a 32-core AMD EPYC VM that was heavily loaded by other work, as medians of alternating runs, recorded in commit
`9b722ff`. The differences per search are within the variation between runs; the [journal](security.md) has the ranges.

| Measurement | Plaintext | Secure |
|---|---|---|
| A call between nodes, both sides (`transport_benchmark`, 32 outstanding, 1 KiB) | 2.2 µs | 4.0 µs |
| A transfer of 4 MiB, both sides | 4.9 ms | 9.5 ms |
| A search over gRPC, on 3 nodes (`sivf bench --mix uniform --rate 3000 --write-rate 0`) | 417 µs | 435 µs |
| The same with `--protocol http` | 488 µs | 519 µs |

A handshake costs a node 0.6 ms with X25519 and 2.6 ms with P-384; the client and the host's OpenSSL configuration select the
group. Keep connections open, and limit how many a client opens at once.

## The log

The witness costs this much, in the median upsert of one row over HTTP. Three nodes and three etcd members shared four cores and one disk of a loaded machine; the ranges are of three runs,
and the first row differs only by that load.

| Third replica | 1 writer, without a witness | With | 16 writers, without | With |
|---|---|---|---|---|
| Healthy | 1.5–1.9 ms | 1.0–1.4 ms | 6.7–7.1 ms | 4.1–5.0 ms |
| Syncs take 50 ms | 2.1–3.2 ms | 2.5–4.7 ms | 6.6–8.7 ms | 6.9–10.9 ms |
| Down | 1.2–1.4 ms | 3.8–5.5 ms | 4.4–5.8 ms | 8.3–12.0 ms |

`build/release/src/log/log_benchmark <etcd endpoint> <empty directory>` runs four nodes over loopback TCP with one shared
virtual disk and an empty state machine. These are the medians of three runs at commit `02c50b9`, on 26 cores of a loaded AMD
Zen 5 virtual machine.

| Workload | Writes/s | p50 | p99 |
|---|---|---|---|
| 512 B, 1 writer | 697 | 1.0 ms | 5.2 ms |
| 512 B, 64 writers | 14,300 | 4.1 ms | 9.9 ms |
| 512 B, 1,024 writers | 63,400 | 15 ms | 37 ms |
| 4 MB, 4 writers | 56 | 62 ms | 203 ms |
| 170 MB, 1 writer | 0.63 | | 1.9 s |

A read index took 0.15 ms, and the first write to a new log 26 ms.

## The former capacity model

This model assumed 0.8 ns per probed row, whereas text embeddings took 9.5, and the first run on 400 workers sustained no rate.
It was meant for sizing a cluster with the list-range layout. It is checked against the two
[40-machine runs](#forty-machines). **The last column is a projection**; nothing of that size has run.

With `N` rows of dimension `d` on `W` workers and two copies, a worker holds `n` = 2`N`/`W` rows.

| Per worker | Model | 300M × 128, 40 workers: model | Measured | 3B × 768, 400 workers |
|---|---|---|---|---|
| Resident codes | `n` × 45 bytes at 128; at 768, `n` × 141, 157 or 213, by [code layout](../docs/file-formats.md#segment) | 0.7 GB | 0.7 GB | 3.2 GB |
| Other process memory | Model, tail, buffers and builds | | 0.3 GB | 2 to 3 GB |
| Disk | `n` × (4`d` + 24 + resident bytes) | 8.7 GB | 9 GB | 50 GB |
| Disk during a shuffle or retraining | Twice that | 17.4 GB | 17 GB | 99 GB |

Memory beyond the first two rows caches the float32 rows. Every row that is reranked and not cached is a disk read.

| Per query, over the cluster | Model | 300M × 128: model | Measured | 50M × 768: model | Measured | 3B × 768 |
|---|---|---|---|---|---|---|
| Probed rows | `nprobe` × `N` / lists | 266,000 | 264,000 | 140,000 | 125,000 | 2,700,000 |
| Scan, ms | 0.8 ns per probed row | 0.21 | 0.50 for this row and the next two | 0.11 | 0.71 likewise | 2.2 |
| Reranking, ms | 250 rows: 0.3 µs × `d`/128 each if cached, 10 µs if not | 0.08 | | 0.45 | | 2.5 |
| Routing and tail, ms | 0.1 × `d`/128 at 65,536 lists | 0.10 | | 0.15 | | 0.6 |
| Messages, ms | 0.35 per request between nodes, and 8 ns per byte | 0.30 at 0.67 requests | 0.46, with the log | 0.75 at 1.1 | 1.0, with the log | 11 at 30 |
| Bytes | Workers per query × (4`d` + 30), plus 3 KB of results | 8 KB at 10 workers | 8 KB | 43 KB at 13 | 61 KB, with the log | 100 KB at 30 |

The constants are rough fits, and the model underestimates the measured CPU time by a factor of 1.2 to 1.5. With 1.5, 15,000
queries/s on 3B × 768 with 65,536 lists would need about 370 cores, a quarter of 400 machines with 4 cores. Each would need 16 GiB
of memory, 100 GB of disk that sustains 10,000 random reads per second, and 4 MB/s of network each way. At 37 queries/s per node,
searches do not share messages.

The projection assumes that recall needs the same `nprobe` and that the rows get narrow codes. The
[real datasets](#one-core-against-faiss) measured so far get wide or plain ones, which are 3 or 8 times as long. It says nothing about latency, which limited the rate
on 40 machines. More lists would cut the scan in proportion.

## Idle collections

Each collection's log exchanges heartbeats and reads etcd whether or not it is used. These figures are from
`PYTHONPATH=tests python bench/measure_idle_collections.py`, with three nodes on one loaded 32-core machine.

| Collections | Cost |
|---|---|
| 1,000 with one row each | 2.0 cores on the nodes together, and 1.0 in etcd |
| 10 of 10,000 × 1,536, [untrained](../docs/maintenance.md) | 790 MB of process memory on every node |
| The same, after 5 minutes without a write | 41 to 46 MB, and evictable pages on the segments' holders |
