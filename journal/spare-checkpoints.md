# Spare checkpoints

**Problem.** While a log replica is excluded, only two disks have the latest entries, but every worker removes the files that those entries replace.
If both disks are lost and the workers restart, a forced recovery returns to a manifest [whose files are gone](bug-recovery-discards-replaced-segment.md).

## Options

All were compared by reasoning.

| Option | Objection |
|---|---|
| Adopt the new files | A file does not name its sources. A later bitmap also marks rows that lost entries had overwritten, so adopting it turns those upserts into deletes. The result is no state that the collection ever had. |
| Keep replaced files until all three replicas have the entry | With one of three nodes down, the disks fill without bound. |
| Make each worker store the log while a replica is excluded | Each write is then synced on hundreds of nodes, and a worker's disk enters the log's readiness. |
| Write a checkpoint before every removal | Each flush would cost every worker a checkpoint, also in a healthy cluster. |

**Chosen.** The last option, but only while a replica is suspended or excluded, and only on a node that has not synced the replacing entry itself.
So each node that has removed a file holds a state that does not need it. A recovery takes the most recent state of any running node, whose files no running node has removed.

The checkpoint lives outside the log's directory, and only a forced recovery installs it, once the log is known to have no quorum. It therefore changes no rule of elections or of the review of files.
It is removed when all replicas count again.

**Cost.** Nothing in a healthy cluster, apart from one directory listing per log at a start. Otherwise one checkpoint per commit that replaces a file, on each affected worker.
After a write, the next one waits nine times as long, and so does garbage collection.
