# The log's rules in detail

These rules stood in the manual at commit `dc660c7`. [The log's page](../docs/log.md) is the current, shorter description.
[The fix for two cloned logs](bug-two-cloned-logs.md) and the handover on SIGTERM came later.

## Operations

| Operation | Protocol | Needs |
|---|---|---|
| Write | A node forwards batches to the leader, which replicates concurrent writes once per 4 ms. A batch is bound to one epoch, whose leader appends it at most once. The node sends an entry again only after applying a later epoch without it. | The leader, with a [lease](#lease), and one replica |
| Read index | The highest commit index of two recovered replicas. The third is asked after 10 ms. | Any two replicas with a lease |
| Election | After 700 ms without a heartbeat, a replica polls its peers, claims an epoch under `/sivf/logs/<id>`, collects votes, and checks that no voter has restarted. Its timeouts grow while etcd or the disks are slow. | Two replicas and etcd |
| Resignation | A leader that has received no status request for 2 s makes the other replicas ping it. If none succeeds, as behind a firewall, it resigns and leaves them 3 s for an election, at most once per 30 s. | Both other replicas and etcd |
| Replacement | The new replica catches up, then a joint and a final configuration are committed. A leader that is replaced hands over first, and accepts writes meanwhile only if etcd is down. The old replica deletes its entries once it knows that the final configuration is committed. | The leader, one replica and the new one |
| Following | Other nodes long-poll a parent in a tree of fan-out 8. A node that waits 10 ms for an index fetches it from a replica. A node that lags too far receives a checkpoint in chunks, for at most four logs at once. | A parent or a replica |
| Relay | After a failed call, a node pings the recipient directly and through two other nodes. While only a relayed ping succeeds, the calls of all logs, the controller's pings and tasks, and the transfers of files and rows between workers, take that route. A relay repeats no call. | Any third node |

A replica accepts only an epoch above the one it has promised, so a regression of etcd cannot create two leaders. The
leader repairs the record in etcd within 2 s. A read of the record that decides safety goes through etcd's Raft log, since
etcd 3.4 can answer another read from a stale state.

## Witness

Two disks that are rolled back together look like two that stopped earlier. An entry therefore commits only once a third party knows of it.

| Third replica | The commit waits for |
|---|---|
| Syncs within 10 ms of the second | That sync. etcd receives nothing. |
| Is slower, down or excluded | That sync, or a write of the entry's position to the log's record in etcd. Each log has one such write in flight. |
| The same, and etcd has not answered for 1 s | Nothing. The leader stores the position when etcd returns. |

No replica whose log ends before the stored position is elected. Such a log waits for `sivf node recover`.
A degraded log writes up to about 400 revisions per second. `sivf etcd` compacts them; any other etcd needs `--auto-compaction-retention`.

## Lease

A replica commits entries and reports a read index only within 10 s of asking for the cluster's [fences](recovery-fences.md), and only if its history is not below its own. The time is `CLOCK_BOOTTIME` plus the forward steps of the wall clock.

- A node that has replicas asks the catalog's [voters](catalog-rules.md#voters) every 2 to 3 s, once for all its logs. It asks etcd only if no majority of them responds.
- etcd counts only if it has the key of the fences, which only a majority's confirmation or an operator creates.
- Without both etcd and a majority of the voters, a log stops within 10 s, and continues when either returns.

## Recovery

A restarted replica votes, acknowledges and answers reads only after one of these:

| Situation | Recovery |
|---|---|
| A leader exists | It syncs the leader's log. After the restart, both other replicas or a read of etcd must confirm the leader's epoch. If another replica is recovering too, etcd is asked as well. A new [instance](#instances) must also be admitted. |
| No leader, two replicas recovered | These two elect one. |
| No leader, the third replica is [excluded](#exclusion) | The other two elect one, if both disks hold the same exclusion and have lost nothing. |
| No leader, fewer than two recovered | All three replicas vote, and the most recent log wins. At most one may have found its disk empty or corrupt. |
| The log is new | etcd has no record of it, and a peer has promised no epoch. |

Otherwise the replica waits, and its status gives the reason. For example, one replica is gone, and the leader has
restarted before it excluded that one. `sivf node recover --accept-data-loss` then restarts the log from the live node with the most recent entries:

1. That node reads the log's record in etcd, and then the status of every replica and live node. It stops if the log has a quorum or a leader that reaches one,
   or if a node that is live or answers a ping gives no status. Without `--nodes-are-stopped`, it also stops unless at least half of the voters respond.
   A replica does not count after a reboot or a replacement since the log last served. Another voter that was ever replaced counts only if the log has served its present process.
2. It stores the new configuration in etcd, unless a candidate has changed the record since. No later election can continue the old history.
3. It raises the log's fence in etcd and on the disks of those voters, and waits 11 s for the old [leases](#lease) to expire.
4. It leads from a checkpoint of its own entries. The epoch jumps by 2^20 and the index by at least 2^32, so that a returning node discards the entries that were lost.

The reported version is the highest commit index of the live nodes. Later entries are kept too, but a lost leader may have acknowledged others at their indexes.

The log tolerates any number of crashes, pauses and partitions, together with one loss of durable state at a time: one
replica's disk is emptied, rolled back or corrupted, its process is replaced, or etcd regresses. A replacement is over once
etcd has the configuration that names it. Two disks that are rolled back, or taken from a clone, stop the log or are repaired while etcd is intact.
These losses remain, because every disk and message equals those of a history that must serve:

| Loss | The history that looks the same |
|---|---|
| Two disks are rolled back, and etcd is too, or was unreachable for the leader since the first lost write. | The cluster stopped before that write. |
| Two disks come from a clone of the running cluster. The third replica stopped within 3 s of the original's only batch of writes since the copy. | That batch was never committed, the other two elected a leader, and etcd was rolled back. |
| `--nodes-are-stopped` is passed although a majority of the voters runs, or the old side keeps an etcd of its own. | Those nodes are destroyed; or, for them, the others are. |

The leader refuses rows before they [fill two disks](storage-rules.md#disk-space). While fewer than two replicas can write, none is excluded for its disk, writes get `RESOURCE_EXHAUSTED` and reads continue. The writes
that were in flight when the disks filled time out, and are applied when space returns.

## Diverged histories

A clone of a cluster commits other entries at the same indexes, and so do two replicas that were rolled back together. Each configuration
therefore has a lineage: the first index and a random number for each of the last 32 epochs. Leaders before release 0.3.0 added none.

Running nodes whose committed entries contradict each other ignore each other's votes, entries and read indexes, and log an error. A node that
contradicts two replicas is not ready.

Each batch of entries also carries the random number of the epoch that it continues, however old. A node that has committed another one for that epoch
refuses the batch, logs an error and serves no reads of the collection. Restart it with its own or an empty directory.

A starting node compares its files with the log's record in etcd before it loads them. Unless that continues their history, it asks the other replicas:

| Result | The node |
|---|---|
| No replica has its last epoch, and two among etcd and the replicas contradict it | Moves the files to the [quarantine](storage-rules.md#quarantine), logs an error, and recovers as if its disk were empty |
| Nothing contradicts it, and its last epoch was claimed in etcd or is on a loaded replica | Loads the files |
| Nothing contradicts it, etcd has an earlier epoch, all replicas respond with intact disks, and one has its last epoch | Loads the files |
| Nothing contradicts it, etcd has no record, and a replica has its last epoch or has lost data | Loads the files |
| Only etcd contradicts it, and all replicas have its last epoch | Loads the files |
| Otherwise | Waits, and its status says so |

To end that wait, start the other replicas, or restart the node with its own or an empty directory. If the log has no quorum, `sivf node recover --accept-data-loss`
ends it too: the node sets its files aside if a loaded replica contradicts them, and otherwise loads them.

## Instances

A process has an instance ID, a hash of the kernel's boot ID, its network namespace and its RPC address. Two processes with
one instance ID cannot run at once, because only one can listen there. After a reboot, in another container or at another
address, the ID differs, and the earlier process may still be running.

Each configuration names the instance that counts for each replica, in commits, elections, read indexes and recoveries. The
leader changes a replica's state by one step per configuration, once the previous one is committed:

| Step | When |
|---|---|
| Counted → suspended | Another instance responds, or calls or the replica's writes have failed for 3 s. |
| Suspended → excluded | The replica still does not respond, or cannot write. |
| Excluded → suspended | It responds and can write. This revokes the exclusion. |
| Suspended → counted | It responds and can write. The configuration names its present instance. |

Only both other replicas can commit a suspension. Every quorum with the former process contains one of them, so none exists
by the time that the new process counts. This needs neither etcd nor a clock. A new instance therefore waits for both other
replicas, unless one of them is excluded.

Without a quorum of counted instances, an election names new ones:

| Election | Why no former process has a quorum |
|---|---|
| By all three replicas | Each voter ceases to be recovered, until it has synced the new configuration. |
| By the two that excluded the third | Both must sync the new configuration, and every old quorum contains both. The leader resigns for this once the new instance has recovered from it. |
| The first of a log | Candidates record the instances in etcd, and all use that record. No read index exists before it. |

A process that has counted is never named again once another one is committed, and exits when it learns of that. A process
that starts on a former disk is a new one with a rolled-back disk, and must first
[take over the node ID](catalog-rules.md#one-process-per-node-id).

A configuration that release 0.1.0 wrote names no instances, so any process counts. The leader names them once all three replicas respond.

## Exclusion

A replica that is down, or whose disk is full or fails, is excluded 3 to 4 s later. The other two then recover from a restart of either or of both. If one
disk is rolled back to an exclusion that was revoked, the other holds the revocation, and they wait for the third replica. They
also wait if one disk is empty or rolled back to before the exclusion, unless the other replica has kept running, from which it
then recovers.

An exclusion has these costs:

- The excluded replica counts again only after both others have synced two entries. If one of them fails or fills its disk first, the log
  stops until that one returns, although two replicas run. If it never does, `sivf node recover --accept-data-loss` is
  needed, and loses nothing while the other has its disk.
- A replica that is paused or cut off cannot know of its exclusion. So each replica obtains a read index once per second, and
  is not ready 2.5 s after the last one. After such a gap or an exclusion, it is ready once it has synced and applied its next read index.
- A creation waits for the exclusion of a replica that is down, so it takes 3 to 4 s.
- If the disks of two replicas fill one after the other, writes resume only once the second has space again.
- Each log appends four entries per outage of a replica, and each write meanwhile waits for a [witness](#witness).

## Files

The files are in `<data directory>/logs/<collection ID>` and are loaded only at the start. Messages are defined in
`proto/sivf/log.proto`; each has a `format_version`, and an unknown version stops the replica from loading.

| File | Contents |
|---|---|
| `log-<number>` | One frame per sync, each a `LogFileRecord`: the promised epoch and a batch of entries. A later record replaces conflicting entries. |
| `checkpoint` | One frame with a `LogCheckpointHeader`, then the state, whose size and CRC-32C are in the header. |

| Frame bytes | Field (little-endian) |
|---|---|
| 0–3 | Size of the body |
| 4–7 | CRC-32C of the body |
| 8–11 | CRC-32C of the frame's file offset and the two fields above, as three 64-bit integers |
| 12– | Body |

Invalid bytes at the end of a file are a torn write. Invalid bytes before an intact frame are corruption: the replica
keeps the entries before them, reports missing data, and receives the rest from the leader. If reading a file fails twice, and the other
replicas can restore this one, it moves its files to the [quarantine](storage-rules.md#quarantine) and starts empty.

A replica loads each new checkpoint into a scratch state before it writes it, and reads the file back before it removes any
log file. If a step fails, it keeps the log files, logs the cause and tries again.

Every `--scrub-period-s`, a running replica verifies its files. If one is corrupt or missing, it starts a new log file,
writes a checkpoint from memory and removes the older files, without help from another node. Each second it also checks that
no file was removed, truncated, replaced or overwritten, and reacts in the same way; `/readyz` fails until the files are complete again.

## Limits

| Limit | Value |
|---|---|
| Payload | 255 MiB, split into entries of 1 MiB |
| Pending writes per node, and uncommitted entries | 256 MiB each; then `RESOURCE_EXHAUSTED` |
| Applied entries in memory | 32 MiB; up to 512 MiB while a responsive node lags; none after 60 s without a write; less [beside other logs](admission-rules.md#memory) |
| Log growth between checkpoints | 16 MiB or the checkpoint's size, whichever is larger, and until the files have twice the bytes of the tail's vectors |

## Two simultaneous failures

| Failure | Cost |
|---|---|
| Two of a log's three replicas are down | All reads and writes of the collection are refused until they return. |
| One log replica is down and [excluded](#exclusion), which takes 3 to 4 s, and one or both of the others restart | The two continue once both run. |
| One log replica is down but not yet excluded, and a second one restarts | The log waits, and all reads and writes of the collection are refused. It continues when a node with the first replica's ID starts, even on an empty disk, or after `sivf node recover`. Only a follower whose process restarts without a reboot or move, while the leader and etcd stay up, recovers by itself. |
| One log replica is excluded, and both others restart, one with an empty disk | The log waits for the excluded replica, or for `sivf node recover`. |
| An excluded replica returns, and another fails before it counts again | The log waits for the failed one, although two replicas run. `sivf node recover` then loses nothing while the third has its disk. |
| One etcd member is [excluded](catalog-rules.md#a-machine-that-is-down), and a second one is down | etcd has no quorum until the second runs again, even if the excluded one returns. |
| All holders of a segment are down | Searches that need it are refused or partial. Writes continue. |
| Two etcd members are down | No collection is created and no leader is elected. If a log leader fails too, its writes wait; reads continue. |
| Two of a log's replicas have a full disk or failing syncs | Writes get 429. Reads continue. If the first was excluded before the second failed, writes resume only once the second can write. |
| All holders of a segment lose their copies | Its rows are lost. Searches that need it are refused until [`sivf node recover`](catalog-rules.md#recovery-after-a-loss-of-data). A higher `replication_factor` tolerates more. |
| All copies of a file of an import's record are lost | The import fails, and publishes nothing. |
| Two of a log's replicas lose their disks | The log waits for `sivf node recover`, which may lose the latest writes. |
| Two of a log's replicas are rolled back together | The third replica restores them, or the log waits for `sivf node recover`. If etcd is rolled back too, acknowledged writes may be lost without notice. |
| etcd and a majority of the voters are unreachable | All reads and writes are refused after 10 s. |
