# `sivf node recover` took running nodes for lost

Found by independent model-run tests of the log and of operations (`recover_empties_healthy_loading_collection.py`,
`recover_erases_intact_collection_after_restart.py`, `recover_ignores_live_replica_that_is_loading.py`, `k05 --case live_leases`).

## Symptom

An intact collection went from 81,000 rows to 0 when the command ran while its replicas were loading. A replica that was paused for
1.5 s lost against a stale one. During creations, the command forced the logs of 47 of 72 healthy collections.

## Cause

The statuses were collected once, with a timeout of 1 s, and every error counted as a lost node. The chosen node then acted on the
request without any check, so an election between the two steps was overridden. A new log and a replica that recovers from its leader
both lack an election quorum for a moment, and counted as lost. A segment's holder without a lease had 5 s to verify its files.

## Fix

- A node that has a lease or answers a ping must report its log or its files. Otherwise the command waits, and then fails with the node's name.
- A new log with two replicas, and a log whose leader reaches a quorum, need no recovery.
- The chosen node repeats the whole check, between a read of the log's record in etcd and a compare-and-swap of it. Every election
  writes that record first, so none begins in between. The same write stores the new configuration, so none succeeds afterwards.
- It also checks that it holds the highest committed entry of any live node. The most recent log need not: a later epoch's
  uncommitted entries can conflict with it. This case follows from reading, and has no test.

Sending the record's revision in the request was considered instead. It needs a new field, and leaves a delayed request unchecked.

## Tests

`src/log/forced_recovery_test.cc`, and `OperationsTest.RecoveryKeepsSegmentsOfASlowHolderWithoutALease`.

## Cost

A recovery takes up to 6 s longer beside a silent machine. A node that runs but never loads its log must be stopped first. If the chosen
node crashes right after its write to etcd, the command must be repeated even if the lost nodes return. No format changes.
