# The rules of repair, disk space and placement

These rules stood in the manual at commit `dc660c7`. [Storage](../docs/storage.md), with [maintenance](../docs/maintenance.md), is the current, shorter description.
[Import parts](direct-import.md) have had two copies since.

## Repair

| Fault | Detected | Response |
|---|---|---|
| Missing file: a wiped or old disk | At start and on each manifest change | Fetched from another holder; retried until one responds |
| File that is removed or replaced under a running node, or its whole directory | Within a second, or 5 s with 20,000 files: the node compares inode, size and modification time | Still served, and written again from memory or from the mapping, so no other holder is needed |
| File that is truncated or overwritten under a running node | The same | A model or bitmap is written again from memory. A segment is not served until it is verified or fetched again. |
| Log file or checkpoint that is removed, truncated or replaced | Within a second | The replica writes a new checkpoint and log file from memory |
| The node's `catalog` is removed or changed | Within a second | Saved again from memory |
| Lost import part | Within a second | Logged. It has no second copy, so the import fails and publishes nothing. |
| Corrupt model, bitmap, or segment section other than the rows | When the file is loaded | The same |
| Corrupt row | When a query or merge reads it | The read uses another holder; the segment is not served until it is fetched again |
| Truncated or unreadable segment | When a query or merge reads the page | The page reads as zeros, which are a corrupt row. The node's requests in progress fail over to other holders or are retried. |
| Corrupt row at a restart | The node serves each segment once it is loaded. After the loads, or 5 s, it verifies them whole, at full speed. It verifies a segment without a [seed](../docs/file-formats.md#segment) before serving it | Fetched again |
| Corruption that nothing reads | By the scrub: each `--scrub-period-s` (1 hour), at 32 MiB/s per collection. It reads each file through the page cache and again from the medium | Fetched again, or written again from the cache if that is intact |
| Bytes of another file, as after a lost or misdirected write | When they are loaded or read: the checksums are seeded per file | As for corruption |
| Stalled disk | When syncing `disk_probe` takes over 5 s, fails for as long although the disk has space, or takes over 2 s each time for 20 s | `/readyz` fails and `sivf status` names the node. It gets no tasks and resigns as controller. After `--repair-delay-s` its segments and log replicas move, as an absent node's do. If half of the nodes stall, as an import can cause, the controller waits for them instead, and `/readyz` fails only once a sync has taken a minute. |
| [Too little space](#disk-space) | When a file is written | The task fails with `RESOURCE_EXHAUSTED` and leaves no partial file. A new model is served from memory until it can be stored. |

A fetched file replaces the local copy only after its checksum matches the manifest. If no holder has a matching copy,
all copies stay on disk, the segment is unavailable, and the node logs the file's name. The node's other segments stay readable. `/readyz` fails while a file of
the node is not loaded, is not on its disk, or has not been verified since the restart.

A node confirms a file for a commit only if the file is on its disk, and its present process has written it or verified all of it.
If it loses any file while a transaction or job is open, it logs that as it does a restart, and the controller has all files
of the commit confirmed again. Right before a commit, the controller also copies each new file away from a holder that is absent
or draining. If no holder of the file is live, nothing is published, and the work is repeated.

## Garbage collection

Each second, a node that has caught up with the log removes a file if all of these hold:

- The node has applied `owner_id`, and that transaction, job or attempt of an import has ended.
- No manifest of the last 5 seconds, of a [long read](admission-rules.md#long-reads) or of a running [backup](../docs/backup.md) names the file as a model, or as a segment or bitmap that this node holds.
- No open transaction in those manifests locks its segment.

Leftover temporary files are removed too. Files with other names are left alone. A collection's directory is removed
when the catalog lists its ID as dropped, never because the collection is absent from the catalog.

## Quarantine

Before a node removes files that may hold the only copy of some rows, it sets them aside as an *entry*:

| Cause | When | Contents | Kept |
|---|---|---|---|
| `forced_recovery` | `sivf node recover` gave up entries of this node's log, or files that it has | The log if it has such entries, and all the node's segments, bitmaps and models of the collection | Until deleted |
| `diverged_history` | The directory is of a [clone or an abandoned history](../docs/log.md) | The same | Until deleted |
| `missed_drop` | The catalog has a drop that the node has not applied from its log, as after downtime | The same | 7 days |
| `unreadable_log` | A log file cannot be read, and the other replicas restore it | The log | 7 days |

The last two go earlier, with a log message, once their disk has less than twice its [reserve](#disk-space) or refuses a file.
An entry consists of hard links, which the file system must support. It takes space only as the live collection replaces the shared
files. The originals stay until the entry is synced, so a crash loses nothing, but may add a second entry.

`sivf status`, `GET /v1/cluster` and the metric `sivf_quarantine_entries` show the entries. These commands need no cluster, and also work
beside a running node:

```sh
sivf quarantine list --data-dir /var/lib/sivf
sivf quarantine export --data-dir /var/lib/sivf --data-dir /mnt/n2 ENTRY /backups/lost
sivf restore --collection products_lost /backups/lost
sivf quarantine delete --data-dir /var/lib/sivf ENTRY
```

`export` writes a [backup](../docs/backup.md) of the collection as of the last record in the entry's log, which may include unacknowledged writes.
Of several entries with a log, the one with the highest `snapshot_version` has the most writes. A node holds only some segments, so give the
directories of other nodes, or copies of them; their entries and live files are searched too.

If a segment, a bitmap or the model is missing or corrupt, `export` names it and fails. With `--allow-partial` it writes the rest, and lists
what it lacks in the field `missing` of `backup.json`. An entry without a log needs that flag too: its export has one row of each ID
in its segments, which may be deleted or not the newest.

## Disk space

The reserve is a tenth of a file system's capacity, and at most 1 GiB. Each write must leave a part of it free, on the file system that it goes to:

| Write | Leaves | Otherwise |
|---|---|---|
| Import parts, imports, trainings, merges, repair, moves | The reserve | A part gets 429, a job fails after 2 minutes, and background work waits. |
| Upserts | 1/2 of it, on two log replicas | 429 |
| Flushes, urgent folds, rewrites that drop deleted rows, a node's own lost files | 1/8 | They wait. |
| Deletes, bitmaps, import records | 1/16; with less, the disk is *full* | Writes get 429 unless two running log replicas have that much. |
| Checkpoints, and log entries without rows, such as a cancellation or a drop | Nothing | |

To free space, cancel jobs, drop a collection, or delete rows. Merges and `full` compactions that do not fit rewrite the segments with
deleted rows one at a time, the smallest first, so they need space for the remaining rows of one segment. Such a compaction still fails if the
merges that follow do not fit. Near the reserve, a log writes a checkpoint as soon as that halves its files.

If another program takes all space, the logs and the catalog continue in the space of `disk_reserve`. A write in flight that exceeds it blocks its log until
space is freed.

If a worker's disk is full and no other worker can replace it, flushes and urgent folds continue with at least two copies. Repair restores
`replication_factor` copies of the segments once there is space.

Deleted rows free space only after a fold has marked them in bitmaps. If a holder's full disk fails the folds for 10 s and `auto_compaction` is on, segments
are folded one at a time without that holder. A segment without a live row is removed, even if all its holders are full. Any other moves to a worker that keeps its reserve, or continues with
at least two copies. If neither is possible, or all its holders are full, it waits for space, and each attempt delays the other folds by about 10 s.

## Rank of an import

An import ranks as of the log entry that created its job. Until it is published, its *record* collects the IDs that rank
above it: those of later upserts and deletes, and those of later imports that are published first. Before the commit, the
import's delete bitmaps mark the rows with these IDs; only the remaining rows hide older ones.

Recent writes are in the change history. Each million is spilled to a file on `replication_factor` workers, so an
abandoned upload holds back neither the history nor the writes. The import fails if its record exceeds 1,024 files of up to
a million IDs, or if 16 million changes are not spilled.
Repair covers these files as it covers segments.

The record of a failed restore moves to a placeholder job, which expires like an abandoned upload. The next restore of the
same backup takes it over. It replaces a running restore only after it has verified its own files.

## Background work

The first five rows require `auto_compaction`.

| Work | Starts when |
|---|---|
| First training | The tail has 20,000 rows or 64 MiB; or, without a `list_count`, 8 MiB and no write for 5 minutes. Or a node [needs its memory](admission-rules.md#tails). Runs as a compact job. |
| Retraining | The segments hold 8 times the rows that the model was trained on, and the new model would have at least twice the lists. Or the rows have drifted: `default_nprobe` is 1.5 times, and at least 4 above, the model's first. It never replaces supplied centroids, even if only some segments use them, or a model that has the collection's `list_count`. Runs as a train job. |
| Flush | A model exists, and the tail stores 30,000 rows or 64 MiB, or its oldest row is 30 s old. With 64 or more shards: 80,000 rows, 64 MiB or 60 s. Or a node [needs its memory](admission-rules.md#tails). |
| Shuffle | For 10 s without a running job, a segment has spanned a shard boundary or a shard has been far from the mean size. After a failure, it waits 2 minutes. |
| Merge | Segments of one fingerprint and shard, each at most half of `segment_rows`, total 4 times the largest of them or fill a segment. A shard with more than 3 such segments merges at any factor. One transaction merges many shards, up to 256 MiB. A single segment is rewritten when 25% of its rows are deleted. |
| Fold | 200,000 changes follow a segment's base index, or a quarter of the segment rows if that is less (at least 1,000). Writes them to delete bitmaps, so that nodes can trim the change history. |
| [Calibration](../docs/recall.md) | `target_recall` or the segments' models change, their rows fall by 25%, 25% of them are rewritten, or 10% as many rows have been added or replaced. A job also calibrates after 5%. |
| Repair | A node has been absent for `--repair-delay-s` (60), a node is draining, or `replication_factor` changes. |
| Rebalancing | A worker holds over an eighth fewer rows than another, and over 100,000 (or `segment_rows`) fewer. |

A job aborts a background calibration, and the background work whose locks it needs. It waits for a flush or a batch of repairs
that repeats an aborted one, so a series of jobs starves neither. A repair skips a segment without a readable copy, and tries it again after the others.
Merges and jobs block flushes only while a job flushes or
publishes. Training, shuffles and full compaction lock all segments, so folds and repairs of those segments wait for them.

Routine work is paced, so that searches keep their latency:

| Work | Limit |
|---|---|
| Flush, merge | Tasks start up to 20 ms apart, one at a time per builder of shards, and copy 20 MB/s. Jobs and work that has fallen behind run at full speed. |
| Fold | Per worker, 10M row IDs and 2 MB of bitmaps per second |
| Calibration | Above 50,000 rows, it searches for a fifth of the time, unless it is part of a job |

The default list count is the square root of the row count, with at least 40 rows per list.

## Placement and repair

In the first division, consecutive shards share their first holder and differ in the others. With 40 workers and two
copies, all 160 pairs of holders are distinct, and a failed worker's load spreads over 8 others. A new segment of a shard
goes to the shard's holders; if one is down, another worker keeps that copy until it returns. Repair and rebalancing move
whole shards.

Any other new segment goes to the live workers that hold the fewest rows of its collection. Among those, the controller prefers
a worker that has the input, and then the pair of workers that shares the fewest rows.

[Zones](catalog-rules.md#zones) take precedence over both rules: a copy repeats a zone only if no other zone has a responsive worker.
Copies that share a zone move apart after all other repairs, and no rebalancing reduces a segment's zone count. An extra copy
prefers a zone without one.

A node is absent when its etcd lease has expired, or when it has missed three of the controller's pings, which takes 3 to
7 s. A controller that reaches only a minority of the nodes resigns.

A node is absent for one collection if it cannot follow that collection's log: for 10 s, it fails to load the log's files, or applies none of
the entries that a task needs. That counts only while most nodes follow the log. A controller in that state resigns if another candidate follows
every log.

Repair copies a lost node's segments at up to 50 MB/s per destination and collection, and replaces its log replicas. It
waits while a segment has no live holder or no other worker is available. A new controller counts the absence from the
time at which its own node observed it. A shorter absence moves no data, except that an import which replaces rows of
the absent node's segments copies those segments elsewhere.

## Extra copies of hot shards

Workers estimate their scan work per shard, without that of calibration, and the controller polls them every few seconds. Extra holders are the last of a
segment's `node_ids`. Flushes, merges and a change of controller keep them.

| Rule | Value |
|---|---|
| A shard gains copies | In two consecutive polls, each copy has 1.5 times the mean load of a regular copy, and the holders average 1.4 times the mean load of a worker |
| Destinations | The least loaded workers that have 4 times the shard's size in free disk space |
| Rate | One move makes two copies, or one per 20 workers. A worker sends or receives about one shard, at 50 MB/s |
| Space | A worker's extra copies are one shard, or at most 25% of the mean segment bytes per worker. Leave that much memory free. |
| A shard loses copies | For 60 s, the remaining ones would have had at most 1.1 times the mean load of a regular copy |

## Tail backlog

The tail grows while flushes fail or `auto_compaction` is off. Searches still rank all of it exactly.

| Tail | At dimension 128 | Effect |
|---|---|---|
| 256 MiB of vectors | 524,288 rows | The coordinator divides the scan among the workers, in parts of at least 64 MiB. It scans the part of a failed or late worker itself. |
| 1.5 GiB, with attributes and 64 bytes per row | 2,796,202 rows | Upserts are refused with 429 until a flush. Deletes succeed. The tail then takes about 2.5 GB on every node. A node with less than about 8 GiB [refuses earlier](admission-rules.md#tails). |

## Adding, draining and removing nodes

Start a new node with the cluster's etcd endpoints; rebalancing gives it its share, at up to 50 MB/s.

```sh
sivf node drain n3 --endpoint http://host1:7400     # Returns when n3 holds no data.
sivf node remove n3 --endpoint http://host1:7400    # The same; once n3 is stopped, it is no longer listed.
sivf node activate n3 --endpoint http://host1:7400  # Undoes either; a waiting command fails.
```

The state is stored in etcd and outlives a restart of the node. A drained node still answers requests as a coordinator.
The drain of a live node ends only after it has left the catalog's [voters](catalog-rules.md#voters), so it may be stopped at once.
It receives no log replica either, also from a creation or a repair that began earlier. Only `sivf node recover` may use it, if it has the most recent
entries or fewer than two live log hosts are active; repeat the drain after a recovery.
A drain is refused if fewer than `replication_factor` live workers or three live log hosts would remain; of two concurrent
drains, the second counts the first. Draining a node that is down starts its repair at once, and other nodes that are down then
count as remaining. Of a drain and a concurrent increase of `replication_factor` that conflict, one fails, once all nodes have this release.

A drain also waits for the unpublished segments and the import parts of a live node, until their job has published or ended.
It names those jobs; commit them, or [cancel](../docs/cli.md) them, to end that wait. It waits for a backup too, if no other live and active node can serve one of its segments.
`segment_count` in the API's response includes those files. A
job repeats the work that only nodes that are down have stored. An interrupted command does not stop the move; repeat it to wait again. The commands do not
change etcd's own members.
