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

The hot shard got no extra copy at 285 searches per second with `k` 10. The first guess, too few shards, led to a lower
`segment_rows`, which did not help. The load is estimated at 10 µs per query and 2 µs per candidate, which gave 0.01 cores
against a threshold of 0.05. `k` 1,000 passes it. The program fails if no extra copy appears.

Two findings cost only time, and are now documented. A backup of 0.3 s took 30 s in both runs while one endpoint's machine
was destroyed, because it waits for the attempt timeout of every endpoint. A node whose clock was 30 days behind refused to
start, since its certificate was not yet valid; the manual had said that only log lines use the wall clock.

## Late responses

`DEADLINE` assumes that a search's connection works while the probe's connection does. Both runs on seven machines failed it.

| Run | Evidence | Outcome |
|---|---|---|
| First: 17 gRPC searches, within 5 s of the start of a replaced machine | Their connections predated the replacement, and then ended with a reset. New connections were served meanwhile. | The recorder's gRPC client now reconnects after a timeout, as its HTTP client does. The second run had no such report. |
| Second: 4 gRPC searches on two connections | Both were to a node that lost 25% of its packets. Of the 150 searches under such loss, six more succeeded only after 1.92 s. Of the 72,172 without loss or a failed probe, 1,729 of them refused or failed, the slowest took 1.21 s. | Probably TCP's exponential backoff, but not proven: there is no packet capture, and the node restarted before its histogram was read. The check is unchanged. |

Packet loss between the servers alone would separate the network's delay from the node's.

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

Large collections under writes, the cosine and dot metrics, recall, errors of a real block device, and torn blocks. No load has
the 64 lists and 64 dimensions from which codes are projected.

## The run on separate machines, repeated

Commit `05c3e04` had one `DEADLINE` violation in 104 faults. The search was sent within 0.1 s of the end of a 2 s partition that
dropped everything its node sent, to the client too. That fits a connection in retransmission backoff beside a probe that got
through, but no packet capture confirms it. Ten seconds of 25% loss between the servers alone, with the client's links intact,
caused no violation. The check is unchanged: it judges reachability by probes on another connection, and a replacement that is
as strict needs evidence from the search's own.
