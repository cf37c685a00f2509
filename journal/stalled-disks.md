# Stalled disks

## Problem

A worker whose `fsync` hangs keeps its lease and answers pings. Each flush waited 60 s for its task, avoided the worker for
5 s, and chose it again. It was never replaced.

## Options

| Option | Result |
|---|---|
| Avoid a worker for longer after a timeout | The first flush still waits 60 s, and nothing names the cause. |
| Time the worker's own disk calls | Cannot tell a slow disk from the sync of a 2 GiB segment, and forgets a disk that gets no more tasks. |
| Give up the lease | If all disks are slow, the cluster has no members. Searches from memory would also avoid the node. |
| **Sync one byte each second, and report a stall in the ping's response** | Chosen. |

Only the last was built. A probe that takes over 5 s is a stall, and the controller then treats the node as absent: running tasks
fail over, and repair follows after the usual delay. The node counts timer intervals, so a pause of the process is no stall.

A large import can make every disk slow. Failing its tasks would then repeat them forever, so a stall counts only while fewer
than half of the nodes report one.

A disk whose syncs take under 5 s, or fail promptly, is not replaced. The calls on data files have since been [timed too](bug-hung-data-file-stalls-folds.md).
