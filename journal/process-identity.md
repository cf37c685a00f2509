# Quorums count processes

## Problem

Three faults had one cause: the log knew node IDs, not processes.

- A follower was paused and replaced at another address. The leader and the replacement were one quorum, the former process
  and the third replica another. Both acknowledged writes.
- Two processes with one ID overwrote each other's registration 9 times per second.
- With one replica down, a restart of the leader stopped the log, because nothing on disk said that the third had nothing.

The simulation could not find the first two, since it had one process per node ID.

## What is impossible

Let F be replaced by F' while T is unreachable. F and T can obtain a read index without etcd and without a clock, so F'
may count only if T knows of it, F knows that T does not count, or F has provably ended. Recovery "from a leader that etcd
confirms" satisfied none of these.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Fence through etcd's registration or a lease | The former process and T need no etcd to read or commit. |
| Each replica remembers the newest process of each peer | Two racing replacements can each obtain both confirmations in opposite orders. Ordering them is consensus. |
| An ID stored in the data directory | A copy has it too. |
| Every restart is a change of configuration | Safe, but a killed follower would need the third replica, and every restart two more commits. |
| **Configurations name instances: boot ID, network namespace and RPC address** | Processes of one instance run in sequence, which is the model that the protocol already had. Only a change of instance is new. |

The directory lock proves an end equally well, but not after the directory was removed. The registration uses both.

## Safety argument

Assume that at most one replica has lost durable state or been replaced, until that is repaired and etcd has the
configuration.

1. A suspension changes the voters from three to two, and an admission from two to three. Each is appended after the
   previous configuration is committed in the leader's epoch, so consecutive quorums intersect, as in Raft.
2. A suspension commits only on both other replicas. Every later quorum with the former process contains one of them, and
   reads and elections follow the newest configuration among their participants. One that has lost its disk is not
   recovered until it has the log of a confirmed leader, and only counted instances confirm.
3. An exclusion follows a committed suspension, and so proves that both others held every committed entry. Before the third
   counts again, both commit another suspension, the revocation. If both disks show the exclusion, the intact one shows it, so
   that disk has every committed entry, and the more recent log wins. A recovered process is as good as an intact disk.
4. A unanimous election may name new instances without a suspension. Its only recovered voter could then form a quorum with
   a former process, so the vote resets its recovery. In an election by the remaining pair, both must sync the first entry.
5. The initial configuration names no instance. It yields no read index, and its elections share a list in etcd.

Two copied disks that start while both originals run are two losses, and look exactly like a restart of both.

## Other places where an ID stood for a process

| Place | Change |
|---|---|
| Registration, liveness, controller key | A process gets no view until it has the ID, so it opens no log and is never the controller. |
| File confirmations | A replacement always logs its start. The controller then reads the addresses again, and has older confirmations repeated. |
| Feed, proposals | None: the feed carries only stable entries, and proposals name their process. |

For the registration, "the newest process wins" is simpler, but two supervised processes would then alternate at their
restart rate. So a live lease wins, unless the new process holds its address or lock.

## Cut links

With only its link to the leader cut, a replica would have been excluded, and could then not even read. So the relay is in
the transport of all log calls, not only in the proposer, and the exclusion waits longer than the search for a relay. A relay
is used only after a ping through it has succeeded; alternating blindly would send votes through paused nodes.

## Results

Failing tests per injected defect, with 200 seeds per simulation in ten shards, each of which stops at its first failure:

| Defect | Simulation shards | Scripted tests |
|---|---|---|
| Any instance counts (`count-node-ids`) | 10, with diverged logs and stale reads | 3 |
| No revocation (`skip-revocation`) | 5, with diverged logs and stale reads | 1 |
| A unanimous vote resets no recovery | 2 | 0 |
| A former process is readmitted | 0 | 1 |
| No shared list for the first election, or reads before it | 0 | 1 each |

Without a defect, 20,000 seeds of random faults and 4,000 each of replacements and exclusions pass.

## Wrong guesses

- The first simulations caught only the first of these defects. etcd's copy of the configuration
  masked the missing revocation, so the scenario now stops etcd around the replica's return.
- A former leader that reached its peers but not etcd led forever, while their proposals went to the new address. A
  process that cannot renew its lease now asks the other nodes for its successor.
- "Both disks hold the exclusion" held too easily: a rolled-back replica learned the record from its peer's status. That
  now marks its disk as incomplete.
- At seed 17,377 of 20,000, an uncommitted configuration made the current process count as a former one, and no election
  succeeded. Only a committed one does so now.
- A replica that was excluded while it was paused or cut off stayed ready, so the next machine could be taken down for good.
  The cluster simulation found this in 2 of 1,000 seeds. Readiness now expires before an exclusion can happen.
- A relay was probed only when used, so the first write after a quiet period took a stale route and 1.05 s.
- Seeds 6,619 and 7,604 stalled because the harness damaged a disk while a leader with a stale address made a former process
  a replica. Those are two losses, so the harness now waits until all nodes know the address.
