# Replacing, moving and excluding a member of etcd

## Problem

[The recovery plan](etcd-member-recovery.md) was safe for one damaged directory, but ordinary procedures broke it or stopped it:

| Procedure | Outcome in release 0.1.0 |
|---|---|
| Wipe the machines in turn, waiting for `/readyz` | The node was ready before its member had joined, so two directories could be empty at once. |
| Replace a member at a new address | The predecessor was found by URL only. It stayed, as a fourth voter. |
| One machine is down, and another restarts | The restarted member waited for the third, whose log might be the most recent. |
| Restart all at new addresses, or with TLS | The members dialed the stored URLs forever. |

## Readiness

A linearizable read through one member succeeds only if it is a caught-up voter, so the node needs no contact with the supervisor.

| Option | Verdict |
|---|---|
| Require all three members | One failed member makes every node unready, and a restart with one machine down never ends. |
| Require the local member at all times | An outage of etcd removes every node from a load balancer, although all keep serving. |
| Require it only at the node's start | It misses a member that is wiped beside a running node. |
| **Require it at the start, and later whenever another member serves** | Chosen. Two members serve then, so at most one node is unready. |

The node finds its member in `--etcd-endpoints`, because a new required option would leave existing configurations unsafe.

A test that wipes six machines in turn passed on release 0.1.0 too: the member usually won the race. The test that fails there
starts the node without its supervisor.

## Exclusion

Two members remove the third after 3 s. Every write is then in both logs. Each supervisor syncs a record of that, after a
linearizable read, so the record also says that this member holds all earlier writes. The third returns as a learner, and asks for
its promotion only after both report a synced record without the exclusion.

With at most one damaged directory:

- If both disks exclude the third, one of them is undamaged, so the third is no voter and that disk has every write. A leader needs both votes.
- If only one does, it may be an older copy, and they wait for the third. A member that has joined since has a later log than that
  copy, which identifies the record as revoked.
- If one holds a valid record and its partner has no log, the partner is the damaged one, and the holder continues alone. Without this
  rule, an exclusion would have turned a case that 0.1.0 recovered from into one that needs `--accept-data-loss`.

| Option | Verdict |
|---|---|
| Derive the exclusion from the write-ahead log | It needs etcd's snapshots and the commit state of each membership change. |
| Let one supervisor decide | Over a cut link, two exclude each other. The other voter must report the same unreachable member. |
| Exclude a member whose supervisor answers | Unnecessary: the plan can already use its state. |

These rules are tested on the pure plan and with three real machines on loopback, including an older disk with a revoked exclusion.
They are not in the simulation, which has no model of etcd's Raft.

## A failure on the way

The first version stalled in one of 20 tests, after all machines were killed just after a promotion. The logs fit this explanation: no member
had stored a commit index that covered the promotion. The two that restarted were the new member and one old one; both still took the new one
for a learner, and waited for the third, which the plan held back. etcd syncs its commit index only with a later entry. The
supervisor now commits an entry without effect after the promotion, and until then reports its log as unusable.

After that fix, a one-off run applied 87 random faults to two deployments and read the last acknowledged key from every member
after each: wiped machines, restarts of two or all, a lost directory with a restart of all, a second failure 2.8 to 4.5 s after the first,
and moves of all hosts. None lost a key or stalled. A rolling upgrade from release 0.1.0, with creations and drops at each step, passed too.

## Changed addresses

Each record holds the member's peer URL. If one differs and no quorum runs, the most recent of the three logs starts with
`--force-new-cluster`, updates its URL, and the others join it. That flag discards the entries above the stored commit index, which
had lost an acknowledged key in an earlier test. The supervisor therefore first appends a `HardState` record that commits the
whole log. Committing an unacknowledged write is permitted. The test of `--accept-data-loss` no longer needs its padding writes.

Rewriting the URLs in each member's database and snapshots was not tried: it depends on far more of etcd's formats than one record does.
