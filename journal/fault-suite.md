# The black-box fault suite

## Problem

The simulations run the production classes, but they were written with them and share their assumptions. They also have no
real sockets, etcd, page cache or full disk. The suite was derived from the documented promises before reading the source.

## Checking a record

| Option | Outcome |
|---|---|
| A general linearizability search | Not built. It is exponential in unacknowledged writes, and a top-k result is not a register read. |
| Compare only the final state | Misses stale reads, mixed snapshots and dropped segments. |
| Unique values per write, and intervals | Chosen. 76 s for a record of 13 minutes and 425 MB. |

Rows are written in groups of 16, and a vector is a function of (write, group). A distance therefore identifies the write
that a hit came from. For each group and write, the checker derives a time and a version by which it was certainly replaced.
A read must be explained by one possible write per group, which for an exact search includes the rows that it did not
return. This is sound but not complete: it does not search for one total order of concurrent, unacknowledged writes.

Deletes have no value, so one unacknowledged delete would excuse every later absence of its group. Deletes without a session
are therefore confined to an eighth of the groups; all others are retried until they are acknowledged.

A late response is a violation only if the node's `/livez` answered throughout. This needs no log of the faults, so the
checker works on any cluster. The price is that a stalled event loop looks like a pause, until `PROGRESS` catches it.

Results can be compared only at equal `snapshot_version`. All readers send the same search for 200 ms, which gave 31,926
comparisons between nodes in 13 minutes at 50 writes per second.

## Partitions on one machine

`sivf up` puts all processes on one address, so packet filters cannot tell the senders apart, and network namespaces would
need root and a second launcher. A TCP proxy on 127.0.0.2 asks the kernel for the sender instead. It can block one direction
while the other still delivers, which dropping packets cannot do, since TCP then stalls both ways. It does not cut a node off from
etcd; the runs on separate machines and the simulations do.

## Defects found

No record held a stale, mixed or wrongly ordered result.

| Defect | How it showed | Fix |
|---|---|---|
| A node with a corrupt row reported ready. Loading skips the rows, and the scrub runs hourly. Wiping the next disk lost the segment. | `node_disks`, seed 2, at the 33rd fault: "corrupt node", then "wipe leader". Searches never resumed. | A restarted node verifies its segments whole before it is ready. It serves them as soon as they are loaded. |
| A node with a full disk could not store a new model, and refused all searches. | 4 refusals in a passing test. The first version of the check asked only that some node answers. | The model is fetched into memory, and stored when space returns. |
| Calibration chose `nprobe` 1. A partition stalled it for about 30 s, the load replaced most rows, its searches widened, and so every candidate looked sufficient. | A log line. The checker does not measure recall. In the simulation, replacing 7,000 of 8,000 rows gave recall 0.27. | A widened search counts as a miss. |
| A node whose `fsync` fails refused all searches after a training. The fix for full disks had tested the error code, and EIO has that of an unreachable peer. | A test with a preloaded library. The test under load missed it, and the simulation does not require reads during a fault. | Any failure to store a model leads to the copy in memory. |
| A restart logged 115 warnings in one run, all about models that no longer existed. The log's replay starts loads for old manifests, and these failed only after the node had caught up. | The nodes' logs | A warning requires that the latest manifest still has the file. Starting no load before catching up would make local files wait for a quorum. |

The first defect needs the load not to touch the corrupt row between the two faults. One round of 6 faults missed it, and so
did 30 faults of the same seed in an earlier run. It could have been called two damaged disks, but `/readyz` is the only
signal that an operator has for a rolling replacement.

For the third, the first guess was that few unchanged neighbors remain and bias the mean. The simulation also failed at
87.5% replaced, where about 25 remain per query, so widening had to be the cause. A cutoff on the changed fraction would have left the range in which widening starts.

## Mistakes in the suite

- `kill` returned before the process had exited, once in a run of 10 rounds: a listing of `/proc/PID/task` skips live threads
  while others exit. The harness now polls a pidfd.
- The gap at the start of a fault was also attributed to the previous one, which showed 4.6 s for a paused controller
  instead of 0.8 s.
- Random durations made the only round in CI too weak: 0.2 s ends before any election. The first round now uses 4.5 s.
- The repair tests observe a second collection, because the load's training rewrites all segments every few seconds and
  would hide a missing repair. That collection needs `auto_compaction` off: a background shuffle once rewrote it during
  the test that expects no data to move. An independent review confirmed that the shuffle is due 10 s after any import,
  with or without a fault, and that repair and rebalancing do not depend on the setting. But the test no longer showed that
  a short absence causes no reshuffle, whose shard count depends on the live workers. It now also runs on a collection that
  is already in shards, with the setting on.
- The load never reached a search of list-range shards with shared routing. Its 5,120 rows made at most two shards, and its
  only full compaction came while two fingerprints existed. It now has 9,984 rows, a second full compaction and filters. The
  checker counts the searches with a seed round, and a schedule on six nodes requires some.
- The proxy parsed `/proc/net/tcp` for every connection, which took 58 ms beside other tests, with 9,000 sockets. A restart of
  three nodes opens dozens of connections, and each is retried after 3 s of silence. Once in ten, the restarted nodes then
  reached no other node for 12 s. The proxy now looks up the one socket.
- A variable chose the tests' ports, and nothing kept it below the ephemeral ones. That is our explanation of one
  "Address already in use", which we could not reproduce. The range is now fixed and checked.

job-stalls.md covers the timeouts under sanitizers.

## gRPC, backups and large collections

| Need | Options | Choice |
|---|---|---|
| gRPC | A second checker, or translation into the HTTP form | Translation. Every check applies unchanged, and `DETERMINISM` compares the protocols. A unary 503 or 504 looks like a transport error, so only refusals on the stream are checked for `retryable`. |
| Backups | Parse the files, or restore and read | Restore and read, as a `get` of all IDs with the backup's times and version. A write that overlaps the creation of the snapshot may be on either side. |
| Divided tail scan, extra copies | A larger recorded load, or constant collections beside it | Constant collections, since the checker holds every written vector. These two paths are therefore checked without concurrent writes. |
| Projected codes | 96 dimensions in the recorded load, or a third constant collection | A constant collection of rank 12. The recorded load checks a quantized search only for validity, so wrong codes would pass. Each query here has ten planted neighbors, which a quantized search must return. Upserts of equal vectors, compactions and trainings keep rebuilding the codes. All 35 segment files had the projected flag after the run. |

The hot shard got no extra copy at 285 searches per second with `k` 10. The first guess, too few shards, led to a lower
`segment_rows`, which did not help. The load is estimated at 10 µs per query and 2 µs per candidate, which gave 0.01 cores
against a threshold of 0.05. `k` 1,000 passes it. The program fails if no extra copy appears.

Two findings cost only time, and are now documented. A backup of 0.3 s took 30 s in both runs while one endpoint's machine
was destroyed, because it waits for the attempt timeout of every endpoint. A node whose clock was 30 days behind refused to
start, since its certificate was not yet valid; the manual had said that only log lines use the wall clock.

## Late responses

`DEADLINE` assumed that a search's connection works while the probe's connection does. Three runs on seven machines failed it.

| Run | Evidence | Outcome |
|---|---|---|
| First: 17 gRPC searches, within 5 s of the start of a replaced machine | Their connections predated the replacement, and then ended with a reset. New connections were served meanwhile. | The recorder's gRPC client now reconnects after a timeout, as its HTTP client does. |
| Second: 4 searches under 25% packet loss. Third: 1 as a one-way partition ended. | None from their connections. Loss between the servers alone caused no violation. | Reproduced as below. |

| Evidence that could separate the network's delay from the node's | Outcome |
|---|---|
| Probes on the search's own connection | Rejected. HTTP/1.1 has no multiplexing, and a node that stalls one connection would be excused. |
| `server_time_ms` alone | Rejected. It omits the time before a node reads the request, and a call without a response has none. It can only confirm a violation. |
| `TCP_INFO` of the client's socket | Rejected. A response that is lost after the request was acknowledged leaves no trace there. Only the server's kernel knew of 10 of the first 11 explained calls. |
| **`ss` on both ends, every 30 ms** | Chosen. A kernel acknowledges data whether or not the process runs, so a slow node cannot produce this evidence. |

The gRPC library does not expose a channel's port. It copies the keepalive timeout to `TCP_USER_TIMEOUT`, so a unique timeout
identifies the socket.

The cause is TCP's backoff. In one burst the node needed 15 to 24 ms, and its kernel then waited from 0.09 to 1.62 s for one
acknowledgment, which is three timeouts of 0.2, 0.4 and 0.8 s. After a one-way partition, a search of 12 ms took 1.63 s on a
connection whose two ends had been retransmitting since 1.9 s before it.

| Experiment | Searches | Failed the old check | Fail the new one |
|---|---|---|---|
| Seven machines, 111 faults, the first monitor | 85,079 | 13 | 2 |
| Seven machines, 25% loss on four for 115 s | 11,557 | 18 | 0 |
| Two network namespaces, 25% loss toward the client for 292 s | 13,364 | 113 | 0 |
| The same with `respond-late`: results whose node was prompt | 12,786 | 55 | 0 |
| Those whose node was late | 60 | 29 | 29 |
| Calls without a result | 45 | 29 | 2 |
| `respond-late` without loss: results whose node was late | 98 | 90 | 90 |

Both checks skip a call during which the probes had a gap, hence 29 of 60. A late response that is also lost until the client's
timeout cannot be told from a prompt one.

Two versions were wrong. The first monitor required a sample with a retransmitted segment in flight, which misses every
timeout whose first retransmission succeeds. That is the likely reason for the two calls in the first row, whose node reported
98 and 391 ms. It now compares the retransmission counter, and also counts waits beyond the longest delayed acknowledgment.
The first check ignored `server_time_ms`, and caught only 26 of the 29: the client had retransmitted a request whose
acknowledgment was lost, while the node was already late.

## Independent review of changed tests

| Change | Verdict |
|---|---|
| `DEADLINE` excludes retransmissions (`c2f041e`, `ee77b99`) | Identical without monitor files. With them, it was weaker for a call without a response: the client gives up after 2 s, so 0.5 s of retransmission excused a node that never answers. Such a call now needs 1 s. That catches one more call of `respond-late`, and none of the 131 late calls of correct nodes. A probe gap that straddles the original deadline now also excuses a call, as it does four in the first row above; the record cannot exclude a pause there. |
| The seed-round test (`d3965e0`, `da247e8`, `c6497cf`) | Stricter. The old schedule still runs whole, after a new one that requires a measured seed round during each fault. |
| Waits for an election, a dashboard table or a file listing (`4956665`), and for the hot shard (`381759d`) | As strict. The assertions are unchanged, and `DEADLINE` covers refusals during an election. |
| Routing is compared as a set (`61a6ddf`) | Matches the new contract, but one caller still relied on the order. A widened filtered search skipped a prefix of its ranking, and so scanned a list twice or never. It now subtracts the scanned set. No test revealed this; a new one with 1,024 lists did at its first query. |
| The default `nprobe` in `test_filters.py`, and the trial count of `RandomFilterTest` | Weaker. The first now also bounds every query, and the second is restored. |
| A merge may change quantized hits (`ce2088e`, `3af121c`) | The test with 98% overlap also requires equal exact hits. The deleted test had no successor. `MergeChangesOnlyKeysAndNoExactCandidate` now requires equal rows and distances, and a quantized result that is exactly the lowest keys. |

## Runs

| Run | Code | Faults | Violations |
|---|---|---|---|
| One machine, seed 2 | Before the fixes | 271 | The harness's `kill` aborted one schedule |
| One machine, seed 2 | With the full-disk fix | 333 | The lost segment |
| One machine, seed 2, and `node_disks` with seed 3 | With all three fixes | 450 | None |
| Five machines, one kind after another | Before the fixes | 90 | None |
| Five machines, mixed | All three fixes for the last 33 | 123 | None |
| Five machines, `sivf etcd` | With all three fixes | 7 | None |
| One machine, seed 1, one round of each schedule | With filters and shards in the load | 40 | None |
| One machine, seed 2, load average 60 to 80 | With the controller's pings | 403 | None |
| Seven machines, TLS, extended load | `f12cdb4` | 50 | 17 `DEADLINE` |
| Seven machines, TLS, extended and static load | `9b722ff` | 104 | 4 `DEADLINE` |
| The same | `05c3e04` | 104 | 1 `DEADLINE` |
| The same with projected codes, and nine more faults of the client's link | `1f4ea6e` | 111 | 2 `DEADLINE`, among those nine |
| The same without those nine, with predicted thresholds and the corrected monitor | `07074f0` | 103 | None, and no search needed the allowance for retransmissions |

## Latency during a repair

Three runs of `bench/measure_repair.py`, as p50 / p99 in ms. Sanitizer tests and clang-tidy saturated the cores during the last two.

| Run | All nodes | One node down | Repair | Repaired |
|---|---|---|---|---|
| 1 | 2.0 / 7.8 | 2.0 / 5.5 | 1.9 / 6.4 | 2.0 / 2.7 |
| 2 | 70 / 740 | 10 / 740 | 952 / 1,543 | 2.9 / 317 |
| 3 | 2.8 / 38 | 3.0 / 138 | 4.4 / 63 | 3.0 / 259 |

The second was overloaded before the fault, so it cannot separate the repair from the other work. The limit of 50 MB/s per
destination stayed. Whether it suffices without idle cores is open.

## Not covered

Large collections under writes, the cosine and dot metrics, recall, errors of a real block device, and torn blocks.
