# Every change up to commit `dc660c7`

This was the changelog at that commit, with each fix and each release's upgrade steps. [The changelog](../CHANGELOG.md) has the current steps.

## After 0.3.0

The README lists the [bugs that remain](../README.md#known-issues).

### Upgrading from an earlier release

Data directories and backups of every earlier release open. Releases cannot be mixed, so there is no rolling upgrade and no downgrade.

1. Finish or cancel imports, restores, backups and trainings. A job that is open at the upgrade fails with `UNAVAILABLE`.
   After a forced restart of etcd, let all three members rejoin. Run `sivf node remove` for each node that will not return.
2. Check that each data directory's file system has hard links. An etcd that `sivf etcd` does not run needs `--auto-compaction-retention`.
3. Stop all nodes and etcd members, install this release, and [start all](catalog-rules.md#upgrading). On Kubernetes, [scale to 0 and back](../docs/containers.md#upgrading).
4. Upgrade the Python package and the command line afterwards, since they need nodes of 0.4.0. Clients of 0.3.0 keep working. Upgrade or restart those of 0.1.0.
5. Add `--nodes-are-stopped` to procedures that run `sivf node recover` after the loss of most nodes, and run that command before `sivf node remove`.
6. Check numbers. Python clients of 0.2.0 and 0.3.0 stored the float32 4.1 in a `float` attribute as the decimal 4.1, whereas new writes and filters use its exact
   value, 4.099999904632568. Import such data into a collection that declares `float32`, or write those rows again. Also write again float32 values in an `integer`, which may have lost digits.
7. Write again the rows whose `keyword` got a datetime outside UTC, preferably into a `timestamp`.
8. Check import scripts:

   | Input | Step |
   |---|---|
   | float32 or time columns of a new collection | They become `float32` and `timestamp`. `--type COLUMN=TYPE` keeps the former type. |
   | Times without a zone | Pass `--time-zone`. |
   | Text such as `007` for a numeric attribute | Pass `--type COLUMN=integer`. |
   | Numbers such as `1.200` in a CSV file with semicolons | Pass `--type COLUMN=float`. |
   | A column of numbers with some text | Pass `--type COLUMN=keyword`. |
   | Several shards of an incomplete `N-of-M` set | Pass `--allow-missing-shards`. |
   | A virtual HDF5 dataset, or external storage | Import the source files. |
   | A backup that was written into a local directory `s3:` | Restore it by its absolute path. |

### Added

- The attribute types [`float32` and `timestamp`](../docs/filters.md).
- `stats.recall_unaudited` in a search's response, until [audits](../docs/recall.md#audits) have confirmed the recall of its class.
- A [quarantine](storage-rules.md#quarantine) for superseded histories and missed drops, with `sivf quarantine list`, `export` and `delete`.
- `GET /v1/jobs` and `sivf jobs`, which also cancels. A waiting drain names its `blocking_job_ids`.
- A write's optional `nonce`, which the shipped clients send, and an import's `idle_timeout_ms`.
- Input: bfloat16 vectors in Python, `.f16bin` files, CSV with semicolons, tabs or bars, and IDs such as `101.0`.

### Changed

- Default searches follow one [effort level](../docs/recall.md#effort-levels) per class, which audits of real queries raise and lower. Their hits and cost differ from 0.3.0. After an upgrade from 0.1.0 or 0.2.0, they scan all lists until the collection is calibrated again.
- A calibration takes about twice the CPU time, so imports take longer. `measured_recall.miss_factor` is derived from the levels, and may exceed 64.
- While a log replica is down or slow, each commit waits for one write to etcd. A log stops after 10 s without both etcd and a majority of the catalog's voters.
- `sivf node recover` takes 11 s longer.
- The catalog has at most five voters. `sivf node remove`, `drain` and `activate` need their quorum.
- After etcd is emptied, listings, creations and unknown names get 503 until all voters have started or `sivf node recover` has run. If three empty nodes create a collection first, each old node needs `trust-catalog`.
- Reads of a collection get 503 until its restore is published. `PATCH {"restoring": false}` gives a failed restore up.
- `sivf etcd --accept-data-loss` expires once the member has served. A new member needs 128 MiB of disk.
- `sivf import` and `sivf restore` expire 2 minutes after they are killed or suspended.
- Upserts during a first import get 429 at the limit of the tails.

### Fixed

Lost data:

- Replicas that a forced recovery had given up kept acknowledging writes, and the recovery discarded a segment that had moved to a running node.
- Two log replicas that were rolled back together, or came from a clone, went unnoticed although etcd was intact.
- A client that resumed twice from one memory snapshot got 200 for dropped writes.
- A wrong clock or a stale `--accept-data-loss` could roll etcd back.
- `sivf backup s3://…` wrote a local directory. Every command now refuses a URL where it takes a path.
- Imports succeeded with missing or mixed shards, and with zeros from a virtual HDF5 dataset.

Wrong answers:

- Default searches missed `target_recall` for new views of items with one stored row, near the center of the rows, and after long rows were flushed under `dot`.
- Python changed float32 values and read codes as numbers, and range filters compared times with different offsets as text. One dirty cell made a numeric column a `keyword`.
- A collection that was being restored answered with no hits.
- A flipped bit in etcd, an emptied etcd, a stale read or a delayed creation could hide a collection, revive one, or admit those of another cluster.

Availability:

- A load into many collections got 429 for over 30 s, and a collection that could not flush starved the others.
- Untrained tails and the log entries of many collections exceeded the memory budget.
- Calibrations of many small collections delayed searches.
- A worker waited again for a node that had just timed out, and a node that was cut off from etcd opened 18 connections per second to it.
- Two overlapping `sivf node recover` commands superseded each other until their deadline.

## 0.3.0

Commit `b5c54c8`, whose programs print the version 0.1.0.

### Upgrading from 0.2.0

1. Clients that send an API key to an `http://` endpoint other than loopback need `--insecure`, or `insecure=True` in Python.
2. Nodes without keys that a proxy reaches under a domain name need `--insecure`; see [web pages](admission-rules.md#web-pages).
3. gRPC clients must number a session's writes from 1.
4. Restart the machines one at a time, waiting for `sivf ready`, or stop all and start all. A node reads each older segment whole before it serves it.
   Finish this before you use the new `sivf import`, `sivf restore`, `sivf bench` or `sivf-import`: older nodes refuse their imports.
5. Finish any interrupted `sivf-import`, which would otherwise start again, and then upgrade the Python package. It needs aiohttp 3.11.
6. Check import scripts. `sivf-import --metadata` also imports the columns of a Parquet vector file; select with `--attributes`. Save Spark's CSV with
   `escape='"'`. `sivf import --ids` refuses numbered names that start at different numbers; rename them. Both importers refuse shard names
   that permit several pairings; name the files one by one. Replace `--id-column '# id'` with `--id-column id`. An import or restore
   that creates its collection is refused if a writer is faster than its job; create the collection first.
   Quote the name of a CSV file's only column if it has the word `id` and a space. Convert pandas periods to strings. With `--id-column`, omit an
   attribute `id` that differs between the two files. A repeated `--attributes` adds its columns.
   Omit a CSV column that has the vectors as text under their name. Pad or order numbered shards that are paired with unnumbered ones. Give
   `--first-id` for an HDF5 file with `ids` in any group. Round Polars and Arrow times to microseconds before `upsert`.
7. Import again any files that the importers' bugs below affected, and write again the rows with a `datetime.time` attribute.
8. Run `sivf node remove` for each node that is gone, before the restarts. Creations, drops and node states need [half of the catalog's voters](catalog-rules.md#loss-of-etcds-data).
9. Give `--local-etcd-endpoint none` to machines without an etcd member. Otherwise `sivf ready` requires every member.
10. With `auto_compaction` off, call `compact` before the tails reach a quarter of the [memory budget](admission-rules.md#memory).
11. From 0.1.0: while a log host of that release remains, replace a machine under a new node ID. Afterwards, restart the programs that use its client.
12. Scripts that wait for a node while an etcd host is down need `sivf ready --node-only`.

Each collection is calibrated again after the last node is upgraded, and no node of an older release can join then.
There is no downgrade: new import parts, and from then on new segments, have checksum seeds, which 0.2.0 cannot read.
An older segment takes 4 more bytes of memory per row until it is rewritten. `sivf retrain` rewrites all of them, and replaces supplied centroids.

### Changed

- Default searches cost more CPU time, most of all with a filter, after deletes, or at a small `k`. During a rolling upgrade, nodes of different releases can return different hits.
- A drain of a live node waits for the jobs, imports and backups that need its files, which `segment_count` includes. It is refused while a node that it needs is down.
- The first node of a new cluster is not ready until a second one runs.
- A scrub reads each file twice, so a pass takes twice as long.
- While a node reaches no quorum of a log, a request that is invalid for the collection gets 503 at its deadline, not 400.
- If the disks of two log replicas fill more than 3 s apart, writes resume only once the second has space.
- After `sivf node recover`, `snapshot_version` and segment IDs exceed 2^52. Keep them as strings or 64-bit integers.
- `sivf-import` takes 2 to 3 times the CPU time for CSV metadata, and 5 to 7 times for JSON Lines.
- `sivf credentials` refuses to add a host while the copies of a key file differ.
- `sivf ready` fails while etcd cannot spare a member, or a log lacks two writable disks; `/readyz` does not.
- A starting node is ready only once its peers reach it and etcd names it in its logs. On another boot or machine, it awaits its predecessor's lease of 3 s.
- Imports, trainings, merges and repair leave 10% of a file system free, at most 1 GiB. Upserts get 429 at half of that. Each data directory has a `disk_reserve` file.
- Upserts get 429 while tails that await a flush use a quarter of the memory budget, which slows bulk loads on small nodes. Searches with many clauses or large attributes can queue.
- While a log replica is excluded, each log with writes makes one write to etcd per 3 s.
- While the measured recall is below the target, a node may spend 5% of a core on samples.
- A job whose record has expired gets 500 `UNKNOWN`, not 404.
- A creation, a `sivf node` command and `sivf retrain` take one more request, and a Python read of several requests two more. A waiting drain fails once another request activates or removes its node.
- After a gap of 1.5 s in a node's lease renewals or a lost connection to etcd, it answers listings, creations, drops without a session and unknown names with 503 until its peers have confirmed the catalog. That lasts while etcd's requests take over 1 s.
- After etcd is emptied, listings, creations and unknown names get 503 until all of the catalog's voters but one have started or are removed.
- If three of the last five voters stop within `--repair-delay-s`, creations and drops need one of them, or `sivf node remove`.
- A disk that fails folds for 10 s loses its copies of the segments with new deletions, if two others remain.
- A backup without a model is restored into one list, until the first training is due.
- `sivf node recover` also reports `earlier_losses`, and exits with 1 if its own failed attempt may have caused them.
- A resumed `sivf-import` reads all its rows back, and exits with 1 if one was written or deleted since its first run began.
- A creation takes 3 to 4 s while one of its log replicas is down.
- Until a new model is calibrated, default searches scan more rows: up to two thirds of them after a first training, and 1.5 times as many as before after a retraining. A busy cluster then refuses searches, most of all after a first `dot` import with many lists.
- An `l2` query with under half the norm of the rows near it scans up to 5 times the rows. Under `dot`, searches scan up to 43% more after deletes or replacements, and with supplied centroids.
- Default searches of a collection that an earlier release trained scan 30 to 70% more rows until its next training.
- Once untrained tails use a quarter of the memory budget, the largest are trained early. From half of it, upserts into untrained collections get 429 until then.
- `sivf ready` reads each collection's log, and fails on a node that cannot.
- A command that cannot write its output exits with 1. Option values that are not UTF-8 are refused.

### Fixed

Lost data:

- A job could publish segments whose holders had been removed or lost while it ran. A commit names only live, active holders that have verified the file.
- `sivf node drain` and `remove` returned while the node held unpublished segments, import parts or record files.
- `sivf node recover` could discard a live replica that was loading or paused, and restart a healthy log. It could report a `last_kept_version` that covered lost writes, ignored zones and a lost routing model, and could be undone by returning nodes.
- Writes were acknowledged and dropped for a copied Python collection, a forked process with a reused PID, and a gRPC `identity` without `sequence_number`.
- A repeated `sivf-import` could repeat a job that had published, and so undo later writes.
- One flipped bit in etcd, in a tombstone or in the ranges of dropped IDs, could delete a live collection.
- A restore or import that created its collection, or reached a node of 0.1.0, could undo writes. Two restores merged, and two imports with default IDs overwrote each other. A failed restore could not be repeated after a write.
- A creation or log repair beside a drain could place a log replica on the drained node. A retried `sivf node recover` hid what its first attempt had discarded.
- A log replica could overlook the rollback of its disk, or recover from a leader that it had voted out.
- A loss of etcd's data could undo an acknowledged creation, drop or node state, or start a second, empty log.
- One directory of a clone could overwrite rows or drop a collection. Diverged log files move to `logs/ID/unused-*`.
- Nodes that returned after a recovery could drop the recovered collection. etcd members that returned after `--accept-data-loss` formed a second cluster; they join, and keep their data as `abandoned-member-*`.
- `sivf node recover` proceeded although it could reach a cut-off node that still served. `/readyz` returned 200 before a replacement was recorded.
- A log file that was overwritten in place went unnoticed. So did a rollback of the two replicas that remained after an exclusion.
- During an upgrade, replacing a process of 0.1.0 could lose writes, and a swapped import part was published.
- An import into an absent collection could overwrite a later import. A restore from a corrupt copy failed a running restore, and a drain could fail a backup.
- `sivf-import --id-column ''` overwrote the rows from ID 0.
- A repeated `sivf restore` undid a delete that preceded its first job.
- An etcd directory from before `--accept-data-loss` could replace the members that had continued.

Wrong answers:

- A partial result lacked rows of healthy segments when the search needed a further round.
- A block of another segment, a swapped segment or import part, a row that changed after its verification, and two equal bit flips in one row passed the checksums. The scrubs read the page cache instead of the disk.
- The codes discarded true neighbors at any `nprobe`, and `measured_recall` and calibration did not see it. Stored segments need no rewrite for this.
- Default searches missed `target_recall` at a small or large `k`, with long rows under `dot`, under narrow filters, near deleted or filtered-out rows, in a dense category, after a restore, and in a collection that deletes had reduced to 2,000 rows.
- A node that had missed the recreation of a collection answered 400 to valid requests and to the retry of an applied write.
- The Python client could report an applied write as not applied, lose an iterator in the filter of `search_batch`, misread a table as an `in` operand, store nulls in vectors, and miss the rows of a widened float32.
- `sivf-import` altered codes, long integers, quotes and partition keys, mispaired or misordered shards, and accepted HDF5 fill values, table partitions, and repeated or replaced files. `sivf import` accepted replaced or repeated files, and ID files of other shards.
- An `integer` attribute accepted fractions that float64 rounds. The Python client misread flags and Arrow's float32 scalars.
- A delayed or retried `PUT`, `PATCH`, job, node state or gRPC drop could apply twice, or to a recreated collection. These accept a session, which the Python client and the administrative commands send. A large Python `get` or `search_batch` could mix two collections.
- A paused node answered 404 for an existing collection after a rollback of etcd.
- Growth replaced supplied centroids. A restore trained an untrained collection, and accepted a target with patched settings. A backup during the upgrade from 0.1.0 lost `target_recall`.
- A delayed request of a restore or import could recreate a dropped collection, and a restore could continue in a recreated one. A restore changed the last digit of `target_recall`.
- The Python client dropped the leading zero of a time's fraction. `sivf-import` rounded whole decimals from 2^64, ignored the IDs of space-separated CSV, and with `--first-id` accepted files in different row orders.
- A paused node of 0.1.0 missed drops. A second process with an equal address displaced a live one.
- An older node that joined after the upgrade served a diverged state, as did a clone's directory after over 32 elections.
- On an emptied etcd, a former majority or an erased node denied an existing collection.
- Recall fell between a retraining that adds no lists and its calibration. A resumed automatic retraining replaced supplied centroids.
- A repeated `PUT` or applied `PATCH` got 400 after the cluster had shrunk.
- `sivf-import` stored pandas periods as integers, garbled UTF-16, dropped the columns of a repeated `--attributes`, and with `--id-column` accepted files in different row orders.
- `sivf-import` stored zeros for a virtual HDF5 dataset with many sources, and the sources beside it twice. It ignored HDF5 IDs in another group, a tensor column, and a metadata column with the vectors' name. It took values from the wrong file or directory, and reported resumed rows that later writes had hidden.
- Both importers paired a glob's order `1, 10, 2` with lettered shards. The Python client changed Arrow's periods, float32 dictionaries and nanoseconds. The console showed the late result of an earlier search.
- Recall fell after a first training or one that adds lists, and under `dot` when a few rows became long beside a large category of long rows.
- Recall fell near the rows that an import had replaced, and in a collection that an earlier release had restored.
- Default searches missed `target_recall` when a filter or deletes left one large list without matches, and for short `l2` queries of rows that are centered on the origin.
- After a rollback of etcd, a suspended node denied a collection, a stale node acknowledged a drop that removed nothing, and a node state of 0.1.0 was reverted.

Security:

- A long chunked trailer aborted a node.
- Clients without a key could fill a node's memory and response budget, and evict other connections.
- Any web page could write to a cluster without keys.
- The clients sent API keys in cleartext. `sivf credentials` could give a host a revoked key.

Availability:

- `/readyz` returned 200 on a log replica that could not write, or had not caught up after a pause. Such a replica is excluded, and a disk whose syncs keep failing is replaced.
- `/readyz` returned 200 on a node with an old disk that read an emptied etcd.
- A series of small imports starved repair and flushes, and one unreadable segment blocked the repair of others.
- Drains that left too few live nodes were accepted. A drained log leader refused writes while etcd was down.
- Both copies of an import's record file could share a zone. A checkpoint that was removed twice was not restored. A lack of file descriptors counted as corruption.
- A gRPC channel that connected at the connection limit stayed refused.
- Commands and Python clients did not leave a silent endpoint or a silent address of a host name. Slow uploads timed out, and several ordinary exports were refused.
- The Python clients reused idle connections that a NAT had dropped.
- All nodes exited when an emptied etcd was restored from older data. A directory that was removed under a running node lost its lock.
- An unreadable segment hid the other segments of its holder. A repeated full compaction rewrote everything.
- An interrupted `sivf up` or `backup` left a process or files, a repeated `up` did not wait, and `down` missed a renamed directory. `--scrub-period-s 0` hung a node, and TLS failed for a host name that ends in a dot.
- Elections with slow syncs could supersede each other indefinitely. A log's leader that accepted no connections stopped writes.
- A fault of a separate log disk went unnoticed. Imports failed through a node with a stalled disk or without a lease.
- `sivf node recover` did not replace the lost model of a tiny collection. Deleting rows freed no space beside one full disk.
- Jobs and repair could fill the disks and stop all writes for good. One full disk stopped flushes, a repeated import kept its earlier output, and etcd stayed down after full disks.
- Creating a collection, and full or failing disks, made all nodes unready. A disk whose syncs always take seconds was never replaced, and an unreadable log file blocked its node.
- Elections and checkpoint transfers never finished with a slow etcd, disk or link. A log stayed down when its leader returned empty beside an excluded replica, and etcd when a disk was lost while another member rejoined.
- Open imports, a cut link to the controller, or a worker of 0.1.0 stopped jobs. A short absence rewrote a collection. `sivf node recover` replaces a lost routing model, also supplied centroids.
- Filters of many clauses, gets, large bodies, included attributes, overwrites and searches of a dropped name could block a node, exhaust its memory or overload etcd. Searches waited for stalled disks and unrelated workers.
- A slow reader was disconnected, probes were refused at the connection limit, and a kernel with over 1,024 CPUs aborted the program.
- A drain beside an increase of `replication_factor` left too few nodes. A large Python upsert failed while a segment was unavailable. A needless miss factor of up to 2 stayed.
- A node that could not follow a log stalled that collection's jobs. Segments without live rows stayed on full disks, and untrained tails had no memory limit.
- A collection that was created with a node down did not survive the loss of its leader's disk. A corrupt etcd database blocked a move of all hosts.
- `POST /recall` failed across a cut link. `sivf ready` missed a stopped etcd member under another name.
- A dropped collection's files stayed after one failed removal, or on a returning node after concurrent creations.

## 0.2.0

Commit `0695b4c`, whose programs print the version 0.1.0.

### Upgrading from 0.1.0

1. Check the key files: they now hold one key per line, and a key cannot start with `#`, `;` or `//`.
2. Restart the machines with this release, one at a time and waiting for `/readyz`, or stop all and start all. Keep their addresses, their
   TLS setting and etcd's data until each has started once, and replace no machine meanwhile.
3. Remove each node that will not return with `sivf node remove`. Until every node is upgraded or removed, imports, restores and a `PATCH` of
   `target_recall` get 503, some searches can too, and the new limits of a collection's state do not apply.
4. Upgrade the Python client after the servers.
5. Remove the metric `sivf_search_outlier_queries_total` and the stage `outlier_round` from dashboards. Both are gone.
6. Write again the rows that the Python client upserted from a sorted or filtered pandas Series, and those with float32 or float16
   attributes; see [Fixed](#fixed).

There is no downgrade: 0.1.0 cannot load the new checkpoints, or segments of format version 2, also from a backup.
After the upgrade, each existing collection is calibrated again once, and copies that share a host move apart at the rate of a repair.
An import that 0.1.0 created keeps its old rank.

### Changed

- Default searches [choose their lists per query](../docs/recall.md), and reach `target_recall` for any `k` and filter. Their hits, `stats.nprobe` and cost vary per query and differ from 0.1.0.
- Collections below 250,000 rows get a generous margin, so their default searches often scan more rows than in 0.1.0.
- A query that is unlike the stored rows can scan much of the collection.
- `default_nprobe` is now the mean number of lists of a default top-50 search.
- Retraining after drift starts only when `default_nprobe` has risen by half.
- `/recall` and `sivf recall` hold out the near duplicates of the stored rows that they use as queries.
- A widened search scans only its additional lists, and `stats.scanned_row_count` counts each row once.
- Under `l2` and `cosine`, new segments of 384 or more dimensions get codes of 128 to 512 principal axes where these fit the data. At 768 dimensions, a row of the `embedding` dataset needs 157 resident bytes instead of 213.
- A collection without a model or `list_count`, with at least 8 MiB of rows, is trained after 5 minutes without a write. Its searches are approximate from then on.
- Searches are [admitted](../docs/overload.md) by estimated work and memory. Large ones wait in a fair queue, and get 429 if they would finish late, also while their collection is unavailable.
- Beside other reads, a search with a filter over 256 KiB pauses between its rounds.
- Large gets, responses and upserts get 429 beyond [per-node limits](admission-rules.md#memory).
- At the connection limit, now at most a quarter of `RLIMIT_NOFILE`, a new connection replaces the longest idle one instead of getting 429.
- An import or restore [ranks at the creation of its job](storage-rules.md#rank-of-an-import): later upserts, deletes and imports win. Before, it undid them.
- Writes get 429 while 16 million changes are [not folded](../docs/maintenance.md#limits-of-the-state). A job that holds its locks for 12 million changes fails with `RESOURCE_EXHAUSTED`.
- A session's `sequence_number`s must increase, with up to 65,536 gaps instead of 1,024.
- A retry whose outcome is forgotten gets 500 `UNKNOWN` instead of 400, and a retry of a recent write of an expired session gets 200.
- [`/readyz`](catalog-rules.md#readiness) also waits for the machine's etcd member, and fails while the node lacks a file, its disk stalls or its log replica reaches no quorum.
- A log replica or etcd member that is down is [excluded](catalog-rules.md#a-machine-that-is-down) after 3 to 4 s, so the other two can restart without it.
- A log replica that was rebooted or moved needs both other replicas to rejoin, unless one is excluded.
- A node answers 503 instead of 404, and neither creates nor lists collections, until other nodes have [confirmed the catalog](catalog-rules.md#loss-of-etcds-data).
- A node whose catalog file comes from another cluster or a diverged clone never becomes ready. An empty file `trust-catalog` overrides this once.
- Copies of a segment and replicas of a log go to different [zones](catalog-rules.md#zones), by default different hosts.
- `sivf-import` reads directories recursively, with Hive partitions as columns. `--attributes` omits such columns.
- The Python client refuses booleans, dicts, tables and, in `upsert`, sets as IDs, and masked vector components.
- `bench/measure_recall.py` is now a suite of recall cases, with other options.

### Fixed

- A checkpoint above 2 GiB was written empty and replaced the log. The state is now bounded, and log files are removed only after their checkpoint has loaded.
- A replaced node's former process could form a second log quorum and lose acknowledged writes. It now counts in no quorum, and exits.
- Two processes with one `--node-id` both became ready. The second now exits after 8 s.
- Files that were removed, truncated or replaced under a running node went unnoticed. They are now restored, those of the log too.
- An empty or rolled-back etcd lost collections. The nodes now restore the catalog; a lost collection whose name was created again appears as `NAME-restored-ID`.
- Replacing an etcd member could break the quorum. Its predecessor is now removed first, and it joins as a learner.
- `--accept-data-loss` and `--accept-etcd-data-loss` could discard the end of the surviving etcd member's log.
- A write could apply to a recreated collection, or get 400 although it was applied. It now gets 503, and a read that overlaps the drop gets 404.
- A collection's `PUT` and `PATCH` could answer 4xx after taking effect.
- One `upsert` or `delete` of the Python client could continue in a recreated collection. It now raises an error with `written_row_count`.
- The Python client stored the attributes of a sorted or filtered pandas Series on other rows. It now pairs its arguments by position.
- A float32 or float16 attribute 4.1 was stored as 4.0999999, and missed filters on 4.1. Rows that were written so match only a NumPy value of that type.
- `sivf-import` could pair the files of different shards. It now pairs them by shard index, compares their IDs, and refuses contradictory input.
- `sivf import` refuses `--ids` files whose names show another order than the vector files.
- A comment in a key file or key variable was accepted as a key.
- A quantized search lost up to 41% of the true neighbors among near duplicates, at any `nprobe`. The measured loss is now at most 0.7%, without a rewrite of segments.
- One cut link stopped a node's writes, or a segment's imports and folds. Those calls now go through a third node.
- A node with a hung disk delayed every flush. It now gets no tasks, and is replaced after `--repair-delay-s`.
- An import whose part was on a lost node blocked later jobs for 90 s. It now fails as soon as the repair delay has passed.
- A part whose directory vanished during its upload got 404 instead of 503.
- A search that lasted over 5 s beside writes started again until it timed out.
- Slow readers of large responses grew a node's memory without bound, and idle clients could exhaust its file descriptors.
- A host name that timed out delayed other connections.
- Shards were dissolved while upserts waited for a flush, and segments were merged repeatedly if `segment_rows` exceeded 2 GiB of rows.
- Dropped collections left keys in etcd. Those of 0.1.0 are deleted too.
- As PID 1, `sivf` now ends on SIGTERM and SIGINT, and reaps orphans. Threads and buffers follow the cgroup's limits.
- etcd no longer inherits proxy variables, `sivf search` prints attributes as written, `/readyz?verbose` works, and the links of the packaged documents resolve.

### Added

- The collection setting `target_recall`, from 0.5 to 0.99. The default is 0.95, also for existing collections.
- [`measured_recall`](../docs/recall.md#audits): the cluster checks a sample of real default searches, and probes more while they miss the target.
- `sivf serve --zone`, `--memory-budget-mib` and `--local-etcd-endpoint`.
- `sivf status` and `GET /v1/cluster` show zones, excluded log replicas, relayed links, and certificates that expire within 30 days.
- All hosts can restart at [new addresses](catalog-rules.md#changing-addresses), or with TLS turned on.
- A Containerfile and a [Kubernetes manifest](../docs/containers.md). Neither has run under a container engine.
- `sivf collection create`, `list` and `delete`.
- `POST /v1/jobs/{job_id}/renew` keeps an idle upload alive. `DELETE` of a collection takes a `session_id`, and then drops only that session's collection.
- JSON over HTTP/2, which TLS now prefers; endpoints with a path prefix or without a port; the dashboard below a prefix.
- The Python client takes DataFrames, Arrow tables and structured arrays as attributes, and NaN, None, NA and NaT as absent values.
- `sivf-import --metadata` reads CSV, TSV and JSON Lines.
- The metrics `sivf_collection_rows`, `sivf_collection_request_duration_seconds` and `sivf_certificate_expiry_timestamp_seconds`.
- `sivf generate`; `sivf bench --dataset embedding`, with up to 1,000 processes; `bench/make_embeddings.py`; `bench/measure_recall.py --set held-out`.

## 0.1.0

The first release. Later versions open its data directories and backups; [file formats](../docs/file-formats.md) lists
their versions.

- **Search:** `l2`, `cosine` and `dot` over IVF segments, with shared routing, quantized scans, float64 reranking, an exact
  tail and attribute filters.
- **Writes:** a replicated log per collection, reads that see every acknowledged write, sessions for retries, and atomic
  bulk imports.
- **Maintenance:** automatic training, calibration, compaction, retraining after drift, repair, rebalancing and extra copies
  of hot shards; node drains; online backup and restore.
- **Interfaces:** HTTP with an OpenAPI document, gRPC, a command line, a Python client, and importers for `.npy`, `.fvecs`,
  `.fbin`, Parquet and HDF5.
- **Operation:** TLS and API keys, Prometheus metrics, a dashboard, a Debian package and a tarball with systemd units.
