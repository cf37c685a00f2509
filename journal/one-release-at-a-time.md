# One release at a time

## Problem

Release 0.3.0 could roll from 0.1.0 and 0.2.0. That took 33 calls of `CheckNodesUpgraded` in 16 files, a `min_state_version` that the
catalog had to keep across rollbacks of etcd, and clients that matched the text of error messages. Three known issues remained, and an
old node kept all its bugs. Every change of a command or a format needed another check.

## Decision

A release is installed by stopping all nodes and starting all. One constant, `kStateVersion`, marks four things; the table is in
[File formats](../docs/file-formats.md#state-version). A test ties it to the minor version, so a later release cannot forget it.

| Question | Options | Choice |
|---|---|---|
| Where does a new node check? | In `ClusterDirectory`, which already withholds the view from a refused process. Or before any component starts. | Both, with one function. The first alone is too late, since the disk reserve and the workers' cleanup do not wait for a view. The second alone would make every start wait for etcd without `/livez`; only a directory of an earlier release waits. |
| How long does it wait? | Refuse at the first live lease, or wait | The leases of stopped nodes outlive them, and a restart of etcd renews them. It polls for `kMaxAbandonedLeaseDuration`, 8 s, so an ordinary upgrade waits 3 to 4 s. |
| Does an upgraded node refuse too? | Always, or only before its first registration | Only before. Otherwise one host that returns with the old binary would stop each node that restarts. |
| What is an old node that does run? | A third member state, as `is_incompatible` was. Or down. | Down: `ParseStoredCluster` clears its `is_live` and its controller role, so no other code knows about releases. |
| How does an old binary stop? | It has no check of its own. | `node_id` names another owner in the old syntax. The text is chosen so that the old error message explains the cause. |
| How do open jobs fail? | In the state machine, at the first claim of a new controller. Or by an ordinary `FinishJob`. | The latter, by `Job.state_version`. The former would also fail a job that a new node submits before that claim, and would change how commands apply. A restore's placeholder stays, since its next attempt needs the record. |
| Do `sivf etcd` processes share the frame version? | Keep version 1 for them, or share it | Share it. Their protocol decides which member's log is discarded, and changes too. To each other they are unreachable, which they already tolerate. |

## What stays

Code for old *data*: `RecordChecksum`, `MakeInitialLimits`, the flags of commands that old logs lack, node states without a version, log
configurations without instances, and `catalog` files without a directory ID.

One behavior for old data changed. Before the first voter set, a member of 0.1.0 or 0.2.0 that was down counted in the catalog's quorums only after a
loss in etcd. It now counts like any other, so a cluster that is mostly such members needs `sivf node remove` first.

## Cost

`sivf down` and then `sivf up`, three nodes with 3,000 rows on three cores of a busy machine: 4.0, 4.0 and 4.4 s for an upgrade from 0.3.0, against 0.6, 0.5 and 0.4 s for
the next restart. The difference is the wait for the old leases.

The HTTP, gRPC and Python client tests of 0.3.0 ran unchanged against the new nodes: 506 of 507 passed. The other expects attribute type 4 to be invalid, which is now a type.

## Wrong guesses

- A test upgraded two of three nodes that had all been killed together, and expected them to serve. They rightly waited for the third: only an
  exclusion on both disks permits a pair to restart. The test now lets the exclusion happen before the upgrade.
- The fixture needs a `SetMissFactor`. Repeating a query with recall 0.76 for two minutes did not cause one, because a sample weighs as many queries as
  it was drawn from, and the batch that found the query outweighed all repetitions. Repeating it in batches works within seconds.
- The first archive of 0.3.0 had 14 MB, mostly the random bytes of `disk_reserve`. Without that file it has 1.9 MB.

Release 0.3.0 resumes the fixture's jobs and publishes their rows, which shows that they are open.
