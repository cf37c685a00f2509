# Maintenance as transactions in the log

## Problem

Flushes, merges, folds, moves, training and imports read segments for seconds or minutes and then edit the manifest. They
must not use the same inputs, their files must survive garbage collection until the commit, and the change history must
reach back to the time at which they read. The controller can be killed or paused at any step, and any of its proposals
can time out and still apply later.

## Options

The first two were compared on paper.

| Option | Assessment |
|---|---|
| Conditional commit only, with no record before it | Workers cannot tell an unfinished output from garbage without a clock, and nodes do not know how much history to keep. |
| Task records in etcd | A second state that must agree with the log, and that can regress. |
| **A begin entry that locks the inputs, and a commit entry** | The begin index is the lock, the owner of the files and the base index of the output. It costs one more log round trip. |

A compact job on one row is then four entries: submit, begin, commit, finish. Through HTTP, on four local nodes of a
loaded 32-core machine, five of them took 15.7, 13.0, 13.1, 12.3 and 12.4 ms.

## Unknown outcomes

No procedure undoes its own work. Three rules replace that:

- A procedure owns a transaction through an object in memory. A separate activity aborts every open transaction without
  an owner. That covers errors, cancelled jobs and a begin that applies after its timeout. The activity pauses while a
  begin is pending, because the entry is applied before its proposer learns the index.
- A commit can be repeated: the first copy ends the transaction and later copies are rejected.
- Every attempt of a job starts from the manifest, where `is_published` tells whether its commit applied.

Two delayed proposals needed more. A delayed claim would fence the next controller, so a claim names the token that it
replaces. A delayed calibration would apply an old model's `nprobe` to a new model, so calibration commits through a
transaction without locks, which a job aborts before it changes the models.

The first training and retraining are submitted as jobs. As background work, a first training could have raced with an
import that trains its own model, and left two fingerprints without any user supplying centroids.

## Training without blocking flushes

Locking the tail for the whole training would be simplest, but the tail would grow for minutes. Training instead locks
only the segments, then rebuilds those flushed meanwhile in further transactions, and locks the tail once at most 200,000
rows remain, or after four such rounds. One commit ends all of them.

## A mistake

The first version took "the model task found no live row" as proof that its inputs were empty, and dropped them. The task
reads a sample, so concurrent deletes can empty the sample while live rows remain. Reading the worker's code showed this;
no test did. Now a flush retries, and training rebuilds with the current model.

## Faults

`JobFaultTest` runs three kinds of job with a crash, restart, pause or partition of the controller or a worker at 13
times each: 312 runs, each compared with brute force. In an earlier run with a larger import, 302 jobs finished within 8
simulated seconds of the fault, and 10 took 60 s. In all ten, a worker restarted before its lease expired. The simulated
network reports nothing in that case, so only the task timeout ends the call; a TCP connection would fail at once. A
shorter timeout was rejected, because a task can wait that long behind others on a loaded worker.
