# `sivf node recover` emptied a collection whose segments were intact

**Finder.** An independent model-run test of the operator's tools.

**Symptom.** The three control nodes are lost, and the workers restart. The recovery succeeds with 0 of 5,000 rows, although both holders of every segment run.

**Cause.** Workers had the manifest only in memory, unless a replica was excluded. The most recent state of any node was the empty one.

**Fix.** Two live workers without the `log` role, which a hash selects per collection, keep a [spare checkpoint](spare-checkpoints.md) at all times. They write it within a second of each commit, and then pause for 49 times its duration.

| Rejected by reasoning | Why |
|---|---|
| Every worker writes one | All of them would serialize the state at the same moment, after each flush. |
| Rebuild the manifest from the files | Files name neither their sources nor their deletes. |
| Delay each removal until both have written | A slow disk of one worker would fill all others. |

**Cost.** On two workers per collection, up to 2% of the time, and the disk space of one checkpoint, which they read at a start. It was not measured.

**What remains.** The writes after the last checkpoint are lost, and reported as such. If a merge followed it within that pause, its sources may be gone, and are then reported as discarded.

Workers that also have the `log` role keep none, so a cluster in which all nodes have all roles is unchanged. The same rule would work there for the nodes that are no replica. It was left out because it adds writes to every cluster of four or more nodes,
which was not tested under load. `RecoveryWithoutAnyReplicaKeepsIntactSegments` is expected to fail.

**Test.** `test_recovery_keeps_the_segments_after_the_loss_of_all_control_nodes`.
