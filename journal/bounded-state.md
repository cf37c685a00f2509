# Bounding a collection's state

## Problem

A design review built a state with a full tail and 48M changes. Its checkpoint exceeded 2 GiB, protobuf returned an empty
string, and that passed the checksum. Every replica would have stored it and deleted its log files. The history had no
bound: deletes were never refused, and folds skipped locked segments and those with a dead holder. The session table could
reach 195 MiB (10,000 × 1,024 ranges × 20 bytes), and 64 imports could list a million parts each.

`ComputeMaxCheckpointBytes` gives 1,974 MiB for the defaults. In one run, a state of dimension 768 was written to until it
refused upserts (513,000 rows) and deletes (16,003,000 changes). Its checkpoint had 1,807,160,094 bytes and loaded. The other
sizes here are computed.

## Where the limits live

| Option | Outcome |
|---|---|
| Constants in the state machine | A log of 0.1.0 may hold acknowledged writes beyond them, which a replay would refuse. |
| An option of each node | Nodes with different options diverge. |
| A field of each command | Deterministic, but every proposer must set it, and every write pays for it. |
| **In the manifest, set by the controller's claim** | Deterministic. Earlier entries keep the limits of 0.1.0, and a simulation scales them down. |

The first design overlooked rolling upgrades. An old node would ignore the limits, write a checkpoint without them, and
keep a different state after its own upgrade. Nodes now register a state version, and the claim has limits only when all
live nodes support them.

A write is refused once the history has reached its limit, not when the write would cross it. Otherwise a large write could
be refused forever while the history is too short to trigger a fold.

## Leaving a full history

| Option | Outcome |
|---|---|
| Refuse writes until the long transaction ends | A retraining would stop all writes for its remaining hours. |
| Fold locked segments, and give each transaction a record like an import's | Nothing fails, but every procedure must merge concurrent bitmap changes. Not built; rewrites that commit shard by shard make it unnecessary. |
| **Abort the transaction at three quarters of the limit, and fail its job** | Writes continue. The cost: at 10,000 changes/s, a job that locks all segments has 20 minutes. |

The 10 s of grace let a flush or merge finish when a bulk delete fills the history within seconds.

## Checkpoints

The limits are not the only protection. Serialization returns a status, and the writer parses each checkpoint with the real
loader before storing it. That builds the tail a second time, which is small when checkpoints follow flushes. A check of
the size alone would have caught only this one cause.

## Sessions

With random sequence numbers, 0.1.0 refused writes after 1,024 ranges with 400, also retries of applied writes. No bounded
table can accept arbitrary numbers forever and apply each once, so the contract now asks for increasing ones. One budget for
all sessions lets a session keep 64 times the ranges in a tenth of the worst-case space. Where the table has forgotten the
outcome, the answer is 500, since 4xx promises that nothing was applied. Answering 500 for every expired session would have
broken clients that reopen an idle session after 400, so the table keeps the highest range of 40,000 expired sessions.
