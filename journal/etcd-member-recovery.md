# Restarting etcd members whose directories may be damaged

## Problem

`sivf up` restarts members whose directory may be empty, corrupt, or an older copy, which looks valid. A trial before the design showed that such a member can form a quorum with a lagging one while the third is down, and silently lose an acknowledged write. etcd holds the catalog and the log configurations. The goal is to lose nothing as long as at most one directory is damaged, without knowing which.

## The other two have a quorum

The member is always removed, wiped and added under a new identity, even if its directory looks fine. That takes 0.10, 0.26 and 0.16 s for the whole `sivf up`. The earlier trial needed 2.5 s. `--strict-reconfig-check=false` is required, or etcd refuses membership changes for 5 s after a member starts.

## Two or three are down

Membership cannot change without a quorum, so some member must return under its old identity.

| Option | Verdict |
|---|---|
| Start all of them | The failure above. |
| Detect a rollback with a marker file or inode numbers | A copy made during the same run has the same marker, and a disk snapshot the same inodes. |
| `--force-new-cluster` on the best member | It discards entries above the persisted commit index, which lags acknowledgments. Used only with `--accept-etcd-data-loss`. |
| **Start only as many as a quorum needs, best log first** | Chosen. |

The launcher reads each stopped member's write-ahead log up to its first damaged record, and ranks them by (term, index) of the last entry. It starts the best until two members run, waits for a linearizable read, and replaces the third.

Why this is safe: an acknowledged write was on two members, so it is on an undamaged one, and so in the best log. The best log is among the two running members. With only two voters, the leader needs both votes, so its log is the best. A forgotten vote is harmless, because the only member that it could have elected is wiped before it runs again. A member that exits, for example with a corrupt database, is thereby the damaged one, and the next one takes its place.

If all three are down with equal positions, as is usual after `sivf down`, all start at once.

A first draft also started every member that tied with the second best. That is wrong: an older copy and a lagging member can tie, and then elect one of themselves without the best.

`DamagedMemberTest` covers five kinds of damage with one, two and three members killed, each with a write that one member missed. With the ranking reversed, the case of an older directory and three killed members loses that write, so the test can detect the fault.

## When it waits

- One member is paused and another is down. The stopped one could outvote the paused one together with the third, so it stays down, and the error says to resume the paused one.
- Two directories are unusable. The survivor may lack acknowledged writes, so the operator has to decide.

Undetected: two older copies at once, and a flipped bit in a database value of a member that returns under its old identity. As a second defence, running nodes keep the collections and tombstones that they know, and write them back when the store lacks them.

## On separate machines

`sivf up` reads all three directories and process states, which no machine of a real deployment can. The ranking is now the pure function `PlanEtcdRecovery`. `sivf up` executes its plan for every member; each `sivf etcd` asks the other two for their states and executes its own part.

| Option | Verdict |
|---|---|
| Negotiate, then `exec` etcd | Nothing would notice that the member with the best log has a corrupt database. It would be chosen again after each exit. |
| Let `sivf up` run `sivf etcd` | `cluster.json` must name the serving process, so that SIGSTOP pauses it. The two share the plan, the flags and the membership calls instead. |
| Bootstrap one member and add the others | A crash between the addition and the second member's start leaves no quorum. |
| Start with two states when the third is unreachable | This is the original failure: an older copy and a lagging member. |
| **A supervisor per member, which waits for all three states** | Chosen. The cost: after a power loss with one machine dead, it waits for a replacement or for the flag. |

A bootstrap has no shared marker. The first member to start writes three entries of term 1, so the others would see one log and two empty disks, and wait. No leader has term 1, so such a log counts as none.

A member that exits without serving counts as having no log. The first version could therefore bootstrap, and erase all three directories, if all members failed to start for a common reason such as full disks. Rereading the code found this, and a test with two corrupt databases and one empty directory reproduced it; a member now reports a refused log, which forbids a bootstrap.

The first test of `--accept-data-loss` lost the last key, although all three members had served it: `--force-new-cluster` keeps only entries whose commit index a later record has persisted. That is within the flag's meaning, and the nodes write back their catalog.

The election timeout is 700 ms instead of the local 300 ms, chosen for stalls of 200 ms and not measured on such a network. The tests run the three hosts over loopback.

[Exclusion, learners and changed addresses](etcd-member-exclusion.md) extend this plan, and a forced start now keeps the whole log.

## Startup time

A new cluster took either 0.2 s or 2.2 s. The first guess was the launcher's own 2 s call timeout, but an independent client saw the same delay on all three members. The delay fits etcd's bootstrap check, in which a founding member listens on its peer port, but queries each peer with a 1 s timeout before it answers anyone. Starting each member only after the previous one answers removed it: `sivf up` with three nodes took 0.27, 0.39, 0.41, 0.26 and 0.28 s on a loaded 32-core VM.

| `sivf up`, five nodes | Seconds, three runs |
|---|---|
| After `sivf down` | 0.17, 0.18, 0.54 |
| Two members killed, one of them wiped | 0.25, 0.44, 0.36 |

## Costs

With a 30 ms heartbeat, each member uses 2.5 to 3% of a core when idle, and about 4% with five nodes. `GOMAXPROCS=1` or `2` made no measurable difference. The members preallocate 366 MiB for their logs, which etcd 3.4 has no flag to reduce.
