# Why random faults missed the targeted scenarios

## Problem

Release 0.1.0 passed 1,000 seeds of the cluster simulation and the black-box fault suite. Targeted scenarios then lost
acknowledged writes in several ways. More seeds would have found none of them: each needed a state that the harness could
not express, or an outcome that its oracle allowed.

| Defect | Why the simulation missed it | Why the fault suite missed it |
|---|---|---|
| A checkpoint above 2 GiB is written as 0 bytes | The collection had 36 rows. Only the log's limits were scaled down, and nothing checked the size of any state. | 9,984 rows |
| A replaced process still counts in quorums; two processes share a node ID | The network was a map from node ID to process, and `SetAddress` was empty. It shared the product's assumption that an ID is a process. | `sivf up` runs one process per ID, and a wipe killed it first. |
| A write lands in a recreated collection, or is applied although it got 4xx | One collection, never dropped. Every write was retried until it succeeded, so none ended with a rejection. | It checked rejections, but never dropped its collection. |
| Files vanish under a running node | Files were removed only while their node was down. A scrub every 5 s and a job every 0.5 s also rewrote whatever was missing. | It truncated mapped files, which a read notices, and never unlinked one. |
| An import undoes a later delete | Each writer waited for its import, so no write of the same ID overlapped it. | Writes did overlap, but the oracle let an import take effect anywhere in its interval. It checked linearizability, and the promise is stronger. |
| An empty etcd loses the catalog | Only the log simulation rolled etcd back, and it has no catalog. | It damaged one member at a time. |
| Replacing etcd members breaks their quorum | The simulated etcd has no members. | It never replaced a member at a new address, or all in turn. |
| One cut link stops a coordinator's writes | Links were cut, but progress was required only after healing. | It required a write through *some* node. |
| Client input, file names, key files and random sequence numbers | Outside the simulation, whose writers count upward. | Its client is not the shipped one, and also counts upward. |

The common causes are four: the harness was built on the product's assumptions; the workload avoided what was hard to check;
liveness was checked only for the healed cluster; and the load's own churn repaired the damage.

## Options

| Option | Outcome |
|---|---|
| One scripted test per scenario | The fixes have these. They do not combine faults, and found none of the defects below. |
| A general linearizability checker | Not built. It would accept the import defect, as the fault suite did. |
| **Machines instead of node IDs, more fault kinds, and a workload plan per seed** | Chosen. |

An import ranks at the creation of its job, so the oracle numbers each writer's writes and jobs in the order of issue. A
state is the result of applying, in that order, the writes that had ended and any subset of those in progress.

## Results on the old code

The harness ran on the code of 0.1.0, with one new kind enabled at a time. For the checkpoint, serialization returned 0
bytes above 96 KiB in place of 2 GiB. Without the new kinds, 100 of 100 seeds passed.

| Kind | Failing seeds | First failure of each |
|---|---|---|
| `size_limits`, with 4,096 changes | 82 of 100 such seeds | The history exceeds its limit. |
| The same without the check of sizes | 20 of 100 | The cluster never recovers, or the last search fails. |
| `duplicate_process` | 81 of 200 | Results differ at one snapshot (4), an acknowledged job vanishes (19), or no single process prevails (58). |
| `recreation` | 22 of 100 such seeds | A write is applied twice (4), or despite 4xx (18). |
| `remove_files` | 18 of 200 | A node is ready without its files (16), or the cluster never recovers (2). |
| `racing_imports` | 89 of 100 | No state explains a read. |
| `lose_catalog` | 18 of 100 | 404 |
| `cut_link` | 14 of 100 | One end cannot write. |

The fault suite's new tests fail on the 0.1.0 binary too. The replaced follower gave 166 `DURABILITY` and 75 `DELETION`
violations, and the load with racing imports gave 53 `DURABILITY` violations during a rolling restart. The proxy cannot cut a node off from etcd, so that side of the partition runs only while etcd is paused.

On the fixed code, with all kinds enabled, the patches in `tests/defects` fail these shares:

| Patch | Failing seeds |
|---|---|
| `unbounded-history` | 15 of 20 with scaled limits |
| `count-node-ids` | 4 of 122 |
| `rebind-write` | 10 of 40 with recreation |
| `ignore-missing-files` | 18 of 40 without churn |
| `undo-writes-in-import` | 19 of 20 |

## What failed

- **The first `remove_files` caught nothing in 60 seeds.** The scrub and the jobs restored the files during the 6 s in
  which a node may notice the loss. Seeds with the default scrub period, no jobs and more removals gave 3 of 100, an audit of
  the ready node 5 of 100, and 3 s in place of 6 s the figure above.
- **The first `recreation` failed 4 of 34 seeds, none by a double write.** That needs a coordinator that hears neither its
  peers nor etcd. A fault that blocks both gave the first.
- The first check of message sizes failed on the chunks of files, whose size is a constant. It allows one chunk on top of its limit: a holder refuses a larger one, so no state can make it grow.

## Defects that the new checks found in the fixed code

| Defect | Seeds | Outcome |
|---|---|---|
| An excluded replica reported ready until it learned of its exclusion. Losing the next machine then stopped the log until an operator accepted data loss. | 2 of 1,000 | Fixed: readiness expires before an exclusion can begin. |
| An import whose part became unreachable retried for 90 s, whatever the repair delay, and blocked all jobs. | 2 of 400 | Fixed: it fails once the holder is lost. |
| A part whose directory vanished during its upload got 404. | 1 of 1,000 | Fixed: it gets 503. |
| A cut link between the two holders of a segment stops its imports and folds, since each must fetch the new bitmap from the other. Later jobs wait for the 2 minutes of retries. | 1 of 1,000 | Fixed: reads of files and rows take the log's relay. The check of maintenance covers every link again. |
| Readiness does not cover the files of an import's record, and no repair moves them. Two disks lost in turn can lose both copies. | 2 of 1,000 | Fixed: readiness covers them, and the controller moves them from lost and draining nodes. The audit has no exemption. |

After the first three fixes, 2,500 seeds passed, and 60 of the large clusters.

## Large clusters

With 3 to 5 nodes and 4 lists, no search had shards, a seed round or a predicted threshold. A second simulation has 8 to 40
nodes, 8 lists per node and 12 rows per list. It supplies the centroids, so brute force over the probed lists is an exact oracle.
30 seeds had 3,080 seed rounds, 78,198 sufficient and 225 repeated predictions, 1,189 hedges and 39,429 compared results, and found no defect.

## Cost

On a loaded machine, a seed takes about 0.33 s of CPU time, against 0.20 s before, and a large one 2.6 to 4.4 s. The default is therefore 800
and 20 seeds in place of 1,000: 328 and 396 s of CPU time in two runs, against about 200 s on an idle machine. The fault suite's five new tests take about 80 s together.
