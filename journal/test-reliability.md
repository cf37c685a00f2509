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
- `test_keeps_promises_in_searches_with_a_seed_round` once saw no seed round for 15 s under TSan, beside a paused node. Ten further runs of that fault had one. The cause is unknown;
  the failure now prints the layout, since a seed round needs four holders.
- An etcd member once exited during `test_rebuilds_segments_and_log_replica_of_lost_nodes`, on an overloaded machine. Its log was not kept, and two further runs passed. The cause is unknown;
  such a failure now prints the end of the log.
