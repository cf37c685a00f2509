# Log protocol

## Problem

A collection's log must stay correct when a replica returns with an empty, old or corrupt disk, when all nodes are
killed at once, and when etcd regresses. Published protocols assume that disks and the configuration master never forget.

## Options

Only the third was built; the others were rejected on paper.

| Option | Assessment |
|---|---|
| Vertical Paxos, with etcd as the authority on membership | Leader change and replacement are one mechanism. But a regressed etcd names old replicas, so the replicas must carry the lineage of configurations themselves, which is what Raft's log already does. A new leader must also fetch the best log from a peer. |
| Primary-backup with an in-sync set in etcd | Either survivor could recover the other. But a follower's failure stops writes until etcd responds. |
| Raft, with epochs claimed in etcd | Safety rests on the replicas alone. The best log wins the election, so entries flow in one direction only. etcd adds one thing: a witness that confirms a leader while the third replica is down. |

The price is that an election needs etcd, and that replacement is a second mechanism (joint configurations).

## Decisions

- **One recovery path.** A restarted replica always catches up from a leader. After a restart of all nodes, the leader is
  elected unanimously, since the best of three logs is complete if at most one disk is bad. No code copies a log between
  two recovering replicas.
- **Votes are checked twice.** A voter can vote, lose its disk, and recover from peers that have not voted yet; the
  candidate would then count a promise that no longer exists. It needs a joint configuration and exact timing. A second
  round that compares process incarnations closes it, for one round trip and no sync.
- **The promise is still synced.** The first idea was that recovery makes this unnecessary. It does not: if a new leader
  and its voter both restart before syncing an entry, they recover from the old leader, and a delayed append of the new
  epoch then truncates committed entries.
- **A new log needs no third replica.** Every epoch is claimed in etcd first, so a replica that finds no record has
  nothing to forget. The first design listed the founders' incarnations in the record, which proved unnecessary.
- **Two empty disks wait.** A replica that detects a loss stores that fact until it has recovered. An election with two
  such replicas could silently drop acknowledged writes, so it is refused.
- **Forced recovery skips 2^32 indexes.** A node that was unreachable may have applied discarded entries. Detecting that
  would need a comparison of histories on every fetch; after the jump, the node simply lags and restores a checkpoint.
- **At most once without sessions.** Each node has one request in flight to the leader, so the leader remembers one
  request number per node and epoch. Waiting for the response delays a write by up to one round trip.

## Results

In the simulation, with five seeds each and disk operations of 0.05 to 3 ms:

| Scenario | Result |
|---|---|
| First write to a new log | 16 to 25 ms |
| 10,000 writes/s from six nodes, 4 ms round trips | p50 14 ms, p99 21 to 22 ms |
| Longest write while the leader pauses | 796 to 802 ms |
| Longest write while all three replicas are replaced in turn | 73 to 166 ms |

## Wrong guesses

- A voter suppressed other elections for 700 ms from the request. With syncs of 1.5 s, candidates deposed each other and
  no write succeeded within 10 s. The suppression now lasts until 700 ms after the sync.
