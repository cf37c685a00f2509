# File ownership and garbage collection

## Problem

A worker writes a file long before the manifest names it, and any step between can be killed. Something must tell an
orphan from a file that is about to be published, on a node that may be paused, partitioned, or replaying old log
entries. A wrong guess either leaks disk or deletes one of the two copies of a segment.

## Options

Compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| Remove unreferenced files older than a grace period | Rests on a clock. A build of an hour, or a paused controller, outlives any period that is short enough to free a full disk. |
| The controller sends deletions | Needs a durable list of pending deletions for nodes that are down, and fencing of a former controller's messages. It never learns of a file whose reply was lost. |
| Workers report their files and the controller answers | Every answer is stale on arrival, so it needs the ordering argument below anyway, plus traffic proportional to all files. |
| **The file's name carries its owner, a log index** | Each node decides alone, from the log that it follows anyway. No message and no state. |

## Why the rule is safe

The rule is in [docs/storage.md](../docs/storage.md#garbage-collection). Suppose a node removes file F at applied index i.
A later manifest can assign F to this node in two ways:

1. F's owner publishes it. But the owner had ended at i, and an ended transaction or job commits nothing.
2. A transaction T moves F's segment here. T commits only after `InstallFiles` succeeded on this node, and that call
   first applies the log up to T. If it ran before the removal, then T was open at i and locked the segment, or had
   committed and named this node; either way F stays. If it runs later, it waits for the file's lock and fetches F again.

Step 2 assumes that the applied index never decreases. It does decrease across a restart, so a node collects nothing until
it has applied a read index obtained after its start. Selecting the garbage and taking its locks happen without a
suspension in between. The 5 s of retained manifests serve running queries and are no part of the argument: a query that
comes too late is refused.

The argument needs one thing from the controller: a commit adds only files whose owner is still active. A model that left
the manifest must not be added again from an old `ModelInfo`. Today this holds because jobs run one at a time.

## Repair never deletes

A corrupt copy is replaced by renaming a verified one over it. Deleting it first would be simpler, but two copies with
different bad rows still hold every row between them, and an operator can use that. Before a fetch, the node verifies its
own whole file, so a transient read error costs no transfer and a file restored by hand is picked up.

## Can the tests fail?

Each defect was injected by itself and `worker_test` was run.

| Defect | Caught at first |
|---|---|
| Collect before the log is caught up | Only by accident, by another test |
| Ignore locked segments; ignore `owner_id` above the applied index; ignore retained manifests | Yes, each |
| Skip the file sync; skip the directory sync after an install, or after bitmaps | Yes, each |
| Skip the directory sync after building segments, or a model | **No** |
| Accept a fetched file without its checksum | Yes |

The directory syncs were masked, because a later task synced the same directory before the power loss. The test now cuts
the power after every task. The test for replay was empty: on a log replica, the local replay reaches the end in one
step. It now uses a node that follows the log over the network, and isolates it halfway. Both now catch their defects.

## A checksum that says less than it seems to

The test logs showed the same expected checksum, `48674bc7`, for a model and for two different bitmaps. A file that ends
with its own CRC-32C has a constant CRC-32C, the polynomial's residue. The manifest's checksum of such a file detects
corruption, but not another valid file under the same name. A model is bound by its fingerprint. A bitmap is compared with
the manifest's row count and deleted row count, which is weaker than a checksum.

## Measured

Four nodes on one 32-core AMD EPYC machine with other load on it, 128 dimensions, two copies, one run each.

| Operation | 400 segments of 1,000 rows | 4 segments of 500,000 rows |
|---|---|---|
| `sivf import`, with training (256 and 1,024 lists) | 2.2 s | 8.0 s |
| Full compaction after 50,000 deletes | 0.2 s | 1.4 s |
| Retraining | 1.6 s | 4.2 s |

With both collections, a node held 202 segments and 638 MB. It was ready 0.13 s after a restart, with a warm page cache,
and 0.69 s after its directory was deleted. After compaction and retraining, the nodes had exactly two files per segment.
