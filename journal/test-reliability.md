# Tests that fail by chance

## Problem

CI failed on code that had passed the same script before. It runs each black-box test three times, so a test that fails once
in a hundred runs fails 3% of the CI runs, and a few repetitions of the suite do not reveal it.

## What found which defect

| Method | Defect | Remedy |
|---|---|---|
| The CI log | The seed-round test had shards only if a compaction won a race with the first fault. | It compacts before the jobs start, and requires a seed round in a node's metrics during each fault. |
| TSan at a load average of 60 | **That remedy was incomplete**, although it had passed ten times. The writers replaced nine tenths of the rows during one delayed flush, and the controller dissolved the shards, since it does not count the tail. | Writes go to a quarter of the rows until the jobs start. |
| Nine runs of one test | The hot-shard test waited for a copy of either probed shard, and then required one of the nearest. | It waits for that shard. |
| The suite on 2 cores | [Calibration counted as load](extra-copies.md#calibration-looked-like-load) and moved data. | Workers leave it out. |
| Logging both sides of each passing inequality, with `pytest_assertion_pass` | One recall check passed by 2.3 standard deviations, and five by 4 to 4.6. None failed in up to 59 runs. | [A wider margin](calibration.md) below 50,000 rows |
| The second TSan run | Two false race reports on an error status that two threads shared: Debian's Abseil decrements its reference count in uninstrumented code. | The TSan build wraps that function in a mutex. A suppression cannot name it, since it has no frame in the report. |
| Reading | Two tests needed an election to end within a search's timeout. Listings raced with removals. | They wait for the leader, and tolerate a removal. |

## Builds beside the tests

`scripts/test` built the sanitizer presets at nice 19 while the release tests ran. In the failed CI run, which had no compiler
cache, one job of each kind took 75 s, and the limit is 120 s. We tried to reproduce that on 14 shared cores:

| Condition | Seconds for one job of each kind |
|---|---|
| Other builds, load average 49 | 4 to 12 |
| Also 14 busy loops at nice 19, with all processes in one session | 5 to 9 |
| Also a process that writes 8 MB files in a loop | 5 to 6 |
| TSan, load average 60 | 29 to 48 |

Neither a shortage of CPU nor of disk bandwidth explained it, so **the cause is not established**. The 32 compilers were the only
known difference from the passing run, and the stages now run one after another.

## With the new index

- The balancer of workers moved a segment while `test_compatibility.py` compared its holders. That move is intended, so the test now counts them.
  A later run compared them during the move, when the segment had three. Each description must now have the same segments and at least the expected holders, and the counts must return to the expected ones.
- Elsewhere the balancer needs two collections and a difference of 1 MiB. In our runs it moved a segment only in `test_large_models.py`, which compares no holders.
- An import creates shards, so the case of `test_moves_no_data_after_short_pause_or_restart` without them uses the layout `row_range`.

### A fault without a seed round

`test_keeps_promises_in_searches_with_a_seed_round` once saw no seed round for 15 s. We suspected the balancer or the holder cover, and both guesses were wrong. Logging the layout at each search showed two causes:

- While three of six nodes are paused, flushes and merges write only to the others, and the load soon replaces all rows. A seed round needs four holders.
  Repeating that fault for 4.5 and 8 s failed in three of three runs, each with three holders.
- In one of 12 runs under TSan, the collection had no shards after the test's full compaction, and the first seed round took 10 s. By our reading, rows that were in the tail and not yet
  marked in a segment counted twice. From 10,000 rows, 32 lists are too few for the shards of six workers, and the collection has 9,984.

The compaction is gone, since the import makes the shards. A fault whose layout permitted no seed round is injected again, so each still has to show one. With a suitable layout, 15 s without one fail as before.

### One timeout for seven jobs

After the faults, a test waited 120 s for each kind of job, in another order than the load's cycle, so one wait could span the whole cycle. Logging each wait's duration showed 101 s under TSan, and minutes later
three tests of a whole run failed there, at a load average near 200 on 32 cores. A job took 20 to 35 s, most of it for its calibration.

| Option | Longest wait |
|---|---|
| As before | Seven jobs |
| Accept the kinds in any order | Four jobs; 86 s were measured |
| Request the five distinct jobs next, in the order of the waits | Two jobs after the running one |
| **That, with one timeout for each job, and limits on the jobs' number and work** | One job |

The third option failed two whole runs on a host that stole up to 15% of the CPU time. We suspected the changes of the search path. But side by side on two cores each, under TSan, the five jobs took 99 s before those
and 98 s after them, and 81 s on four cores. Background threads ran for 1 of 15 s, so their priority was no cause either. A calibration of these 10,000 rows is 4,400 searches in turns: 1.2 s without a sanitizer.

So that timeout measured the host and the sanitizer. The replacement checks its three parts separately:

- A stall: each job must end within 120 s of the previous one. Without a sanitizer, the third option's timeouts [still apply](weakened-checks.md#second-review).
- Failures: each kind must succeed within 15 jobs. Before, a release build could fail dozens of times within a timeout.
- Slower maintenance: `test_job_work.py` permits 1.5 times the searches and read rows of an import and a training. Before, a job under TSan had to become two to three times slower.

### An etcd member that exited

That happened once in `test_rebuilds_segments_and_log_replica_of_lost_nodes`, and its log is lost. The test neither stops nor removes a member, so a lost port or a removal cannot explain it.
**The cause is not established**, but we found one way for it to happen. With a `pid_max` of 32,768, a busy machine reuses process IDs within minutes, and the harness killed a replaced node by its ID
after that node could have exited. That could hit a process of a concurrent test. The harness now also compares the start time.

### Smaller finds

- `ConnectToAnyEndpointTest` used the source port of a connection as a port that refuses. 3 of 60,000 connections to such a port succeeded by connecting to themselves, and none to a port from `bind`.
- Simulations that take 450 s under ASan took 750 of their 900 s on the loaded machine. The limit is now 2,400 s.
- Pausing the programs of `api`, `base`, `bench`, `client` and `rpc` for 0.3 or 1 s at random failed no test in five runs each.
- Pausing a random process of the cluster for up to 250 ms, several times a second, failed one of about 800 black-box tests: it copied the directory of a running node, which renamed `catalog.tmp`.
  It now pauses the node.
- A node that outlives an interrupted run joins any later cluster whose etcd gets its ports, and that cluster fails to start. End such processes before the next run.
