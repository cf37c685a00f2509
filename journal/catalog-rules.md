# The rules of etcd, the catalog and readiness

These rules stood in the manual at commit `dc660c7`. [Operations](../docs/operations.md) is the current, shorter description.
[Pure workers](etcd-load.md) have had longer intervals since.

## Zones

Give the nodes that can fail together, such as those of a rack or an availability zone, the same `--zone`. The copies of a segment,
and the three replicas of a log, go to different zones. With three zones, the loss of one then loses no data and stops no collection
whose `replication_factor` is at least 2. Put one etcd member and a node with the `controller` role into each of three zones.

| Zones of the workers, or of the log nodes | Placement |
|---|---|
| Three or more | Different zones. If one has over half of the workers, the others' workers hold more rows each. |
| Two, neither with over two thirds of the nodes | Both zones. A log has two replicas in one of them, and does not survive its loss. |
| Otherwise, as under `sivf up` | Distinct nodes, in any zone |

While a zone is down, new and repaired copies may share one of the others. The controller moves them apart once it can, also after
a node restarts with another `--zone`. `sivf status` and `zone_warnings` of `GET /v1/cluster` report too few live zones, a dominant
zone, and each collection whose copies have yet to move.

## `sivf etcd`

```sh
sivf etcd --name etcd0 --data-dir /var/lib/sivf/etcd0 --listen-host 0.0.0.0 \
    --members etcd0=a:7402,etcd1=b:7402,etcd2=c:7402 --credentials-dir keys/hosts/a
```

It runs one member as a child process, and restarts it if it exits. It keeps every write that etcd acknowledged, as long as at most one member's directory is empty, older or corrupt. Never start `etcd` directly on these directories. The child inherits no proxy variable.

| State of the other two | This member |
|---|---|
| They have a quorum | Removes its predecessor, joins as a learner with an empty directory, and votes once it has caught up |
| No quorum, both `sivf etcd` reachable | Starts if its log is one of the two most recent; otherwise joins afterwards |
| No member has a log | Starts a new cluster |
| No quorum, one unreachable | Waits for it, unless it is [excluded](#a-machine-that-is-down) |
| No quorum, and a member's address or use of TLS has changed | The member with the most recent log continues alone, and the others join it. If its etcd exits before an election, the next log is used. |
| Only one member has a usable log, or etcd refuses every log | Waits, unless that member had excluded another, or another is a learner without a later log. A log that etcd refused with under 64 MiB free is tried again once there is space. |

A member with a new directory waits until it has 128 MiB, including the log that it replaces.

### Consent to a loss

A waiting member logs what it waits for. If a machine is gone, start its member with an empty directory. Otherwise restart the remaining members with `--accept-data-loss`, which ignores unreachable members and continues with a single log. The nodes [restore the catalog](#loss-of-etcds-data).

The option expires when the member first serves, and creates `accept-data-loss.used` in `--data-dir`. It applies again only after a start without it, or once that file is gone, as on a new disk.

Each such restart adds a random ID to the *lineage* of the members that continue. When separated members meet, the losing side keeps its data as `abandoned-member-*` in `--data-dir`, and joins the other:

| Lineages | Which side continues |
|---|---|
| One side used the option | That side. If the other two had excluded it, they serve as a second cluster until they reach it. |
| Both did, and one has two members | The two, even if they used it first |
| Both did, with one member each | Stopped members wait until one is restarted with the option. Of two that serve, the greater name continues. |

Two members that restart with their logs record their ID just after they begin to serve. If both fail in between, they count as not having used the option.

### A corrupt database

etcd's database has no checksum. Each `sivf etcd` therefore verifies at its member's start that it applies a write to `/sivf/etcd-probe`, and compares its hash with another member's every 5 s. A timeout never counts as corruption.

| Finding | Effect |
|---|---|
| The member skips writes | It stops, even if the quorum needs it. `sivf ready` does not count it. |
| It differs from both others, which agree | It stops. |
| Two members differ, and the third is stopped | The third starts with its log to decide. Without one, or if it is excluded, it joins only if etcd's history has under 5,000 entries, which it then replays. Otherwise it waits while they differ. |
| Two members differ, and the excluded third waits | The one with a value that fails its checksum stops. Otherwise they compact etcd's history. If they still differ, start the corrupt member with an empty directory. |

A member that has stopped keeps its data as `abandoned-member-*` and joins anew. No member joins before the voters have passed these checks. A wrong value of a member that continues alone, as after a move, is copied to the others if the history is longer than 10,000 entries.

### A machine that is down

When neither of two members has reached the third one's `sivf etcd` for 3 s, and its etcd does not serve, they remove it from etcd.
Each then syncs a record of that exclusion and logs `records that NAME is excluded`. From then on, either or both can restart
with their disks, without the third machine. The [logs](log-rules.md#exclusion) exclude its replicas at about the same time.

When the machine returns, its member discards its directory and joins as a learner. It votes only after both others have synced the
revocation of their records. An exclusion has these costs:

- The excluded member can join only while both others run. If one of them is down when it returns, etcd has no quorum until that
  one's `sivf etcd` runs again, with its own or an empty directory. This also applies to a machine that was only paused or cut off.
- It copies the whole store when it returns.
- If one of the two loses its disk meanwhile, the other has the only copy. It continues, without a loss, once all three `sivf etcd` are reachable.
- A second failure within about 4 s of the first precedes the exclusion, so the members wait for the third machine.

### Changing addresses

| Change | Procedure |
|---|---|
| One etcd host, with the same or another name | Stop the old machine. Start the new one with the new `--members`; it waits while its predecessor serves. Then restart the other machines one at a time with the new `--members` and `--etcd-endpoints`. |
| All hosts, or turning TLS on or off | Stop all machines, and start them with their directories and the new options. The members' names must stay. |

A member recognizes a changed address from a record that it writes while it serves. Start a directory of release 0.1.0 once at its old address before moving all hosts.

## Readiness

`sivf ready` succeeds when the next machine may be taken down. It requests `/readyz?for=restart`, which returns 200 if `/readyz` does
and, within 3 s, etcd answers a linearizable read and the node obtains the latest state of every collection. On a machine with an etcd member, it fails while another member of `--etcd-endpoints` is missing and
etcd could not spare one more. With `--node-only`, as in `scripts/deploy`, it requests plain `/readyz`.

Load balancers use `/readyz` without it. When that returns 200, the node has caught up with every log and holds its files,
and this machine's etcd member, if it has one, is a caught-up voter. A node that etcd does not know, because it is new or etcd was
emptied, also waits until other nodes have [confirmed the catalog](#loss-of-etcds-data), or a log has served it. After a reboot or a replacement, a node waits until
the leaders of its logs have recorded its [instance](log-rules.md#instances) in etcd.
A starting node also asks up to eight others to call it at its advertised address, and waits while one of them responds but cannot, as with a stale DNS
cache. That wait ends 35 s after the first has succeeded.
A collection that is created while the node runs counts for `/readyz` once the node has joined its log or was excluded from it, and at the latest
10 s after the node has learned of its first leader. For a replica that has not joined, that limit is 1 s, unless it follows the leader and awaits only syncs.
etcd informs a replica that is cut off. The collection counts for `sivf ready` at once.

| This machine's etcd member | `/readyz` |
|---|---|
| Has not answered a linearizable read since the node started | 503 |
| Stops answering while another member answers | 503, typically within 0.3 s, or 5 s if it hangs. The node still serves requests. |
| Stops answering together with the others | Unchanged, so a load balancer keeps the nodes through an outage of etcd. `sivf ready` fails, because a stopped node could not start again. |

The node looks for the member in `--etcd-endpoints`: at its advertised host and its HTTP port plus 2, else at its advertised host,
else at any address of this machine. If several match, it waits for all of them, at its start only. Give `--local-etcd-endpoint` if
the member shares the machine but not its addresses, as in another container, and `none` if the machine has no member. A node that finds none and
lacks the option logs a warning, and `sivf ready` then requires every member of `--etcd-endpoints`.

## Restarts and replacements

Any signal is a safe way to stop a process. As PID 1, `sivf` runs the command as its child, forwards SIGTERM, SIGINT, SIGHUP
and SIGQUIT to it, and reaps orphans. No answer depends on the wall clock, but TLS does: a node refuses to start
while its clock is outside its certificate's validity, which begins one day before `sivf credentials` ran.

| Event | Action |
|---|---|
| Planned restart | One machine at a time; wait until `sivf ready` succeeds before each. |
| Power loss on all machines | Start all of them. The logs and etcd wait for their third replica, unless it was excluded before. |
| Replaced disk or machine | Run the same commands on an empty directory. The node fetches its data, and the etcd member votes, before `/readyz` succeeds. |
| A machine does not return | None; its data is rebuilt elsewhere after `--repair-delay-s`. Replace an etcd host soon. |
| Corrupt file | None; it is fetched or rewritten when a read or the scrub finds it. |
| Full disk | [Free space](storage-rules.md#disk-space). Reads continue; writes get 429 while two of a log's replicas lack space. An etcd member exits, keeps its log and starts again once it has space. |

A node starts and serves reads on a full disk, but its log replica cannot recover until it can write. So `sivf ready` fails on a replica whose disk is full, and on all replicas of a log that lacks two writable disks. `/readyz` fails on the full replica only while the other two can write.

### One process per node ID

| A process starts, and the registered one | Outcome |
|---|---|
| Had the same listening and advertised RPC address, or the same data directory, since the machine's boot | It takes over at once. |
| Has lost its lease, 3 s after its last renewal | It takes over. |
| Keeps its lease for 8 s | It never becomes ready, and exits with `node n1 is already running at HOST:PORT`. |

A process that was taken over exits with `has replaced this one as node n1` once it reaches etcd or another node. The
[logs](log-rules.md#instances) do not depend on that exit.

A running node locks a removed or replaced data directory again within a second of its reappearance, and restores its `node_id` file. It exits
if another node has claimed that directory first.

## Loss of etcd's data

Each node keeps the collections, the IDs of dropped collections, the nodes and their drain states in the file `catalog` of its data
directory. It writes back whatever an empty or older etcd lacks, and logs `etcd has lost part of the catalog`. The logs' leaders write back their epochs.
Each value in etcd has a checksum over its key and contents, and a corrupt one counts as lost. Values of older releases get theirs seconds after the upgrade.

| Situation | Outcome |
|---|---|
| A node knows a collection | It is restored before that node becomes ready, once confirmed as below. |
| A node missed a drop, or has an older disk | The collection stays dropped, and the node deletes its files. |
| The name was created again by nodes that knew nothing of the loss, and the copies are merged | The new collection keeps the name. The old one is served with all its rows as `NAME-restored-ID`, and the nodes log an error. |
| etcd has no record of a log | It starts as a new one only if a quorum has saved the collection, and none of it was served by that log. A replica whose directory is newer than the collection asks all nodes. |
| Neither etcd nor any node lists a collection whose files exist | The files stay, and the node logs their ID. |

A dropped collection leaves no key in etcd after a few seconds. One key holds the dropped IDs as at most 2,048 ranges: up to two per
live collection, per process that has created any, and per creation whose write to etcd failed with an unknown outcome. A node that was down while more ranges were added keeps the files of
the collections dropped meanwhile, and logs their IDs; remove `logs/ID` and `files/ID` by hand.

### Voters

The controller selects three to five *voters* among the active nodes with a role, spread over the zones. Of three or more zones, each has fewer than half.
A live node replaces a voter 2 s after its lease expires. Without such a node, five voters stay until `--repair-delay-s`, so any two may stay down after a shorter shutdown.
A change of the voters needs a quorum of the earlier ones, so a cluster may drain any number of nodes, or lose them one by one down to three.

| Request | Needs | Otherwise |
|---|---|---|
| A creation, a drop, or a change of a node's state, `sivf node remove` included | A *quorum* saves it: half of the voters, rounded up, and at least two | 503, which names the other voters. The change may have applied. |
| The list of collections, an unknown name, a creation or a drop by name | A majority of the voters has written its copies back. So have all live nodes, for a node that has seen a majority live 8 s after its own start, pause or lost connection to etcd. | 503, which names the awaited nodes |
| The same, if etcd has lost the registration of a voter, as an emptied one has | All voters have written their copies back | The same. With a majority, the nodes are ready and serve the collections that they know. |

`sivf ready` does not check the voters. Start the awaited nodes. If they are gone, [`sivf node recover --accept-data-loss`](#recovery-after-a-loss-of-data) makes live nodes the voters,
and `sivf node remove` works again. Without a live quorum it also needs `--nodes-are-stopped`. Erase the directories of the nodes that were given up: if they start before the others
on an older etcd, or were all of the voters and start on an emptied one, they answer without the later changes.

### Foreign directories

A new cluster draws a random ID, which etcd and each `catalog` file with a collection or a drop record. A node with such a file waits unless etcd accepts its ID:

| etcd has | It accepts the ID if |
|---|---|
| No ID | A second node has registered with that ID or with none, and more nodes have that ID than others |
| Another ID, but no collection and no drop | Two nodes have registered with that ID, and more than with others |
| Another ID, and a collection or a drop | Never |

A clone has the same ID, and a node cannot tell its etcd from a rolled-back one, unless its running process is registered there. So other nodes must also confirm each change
in its copy that etcd lacks. A waiting node is not ready, changes no collection, and logs `this node waits because etcd ...`.

| Change in the copy | Nodes that must have it | If etcd was empty, or another node has found it to have lost data since this one was last live |
|---|---|---|
| The drop of a collection that etcd or another node lists | A quorum, of which one has recorded its own last registration in etcd. All live nodes must respond. | Two, or one if another node knew the process that saved it. All live nodes must respond. Otherwise, if all nodes respond and none was removed, the collection stays. |
| The same, if its log has served a node since that one's last interruption of etcd | No number suffices: the directory is foreign | The collection stays. |
| The same, if `sivf node recover` has restarted its log since the drop | The collection stays. | The collection stays. |
| Any other drop | Two, or a majority must respond. The node serves meanwhile. | The same |
| A collection, a rename, a drain or a removal | Two | One |

If the directory is foreign, restart the node with an empty one, or stop it and remove its ID with `sivf node remove`. If it belongs to this cluster and the
confirming nodes are gone, or three empty nodes have meanwhile started a new cluster on its etcd, create an empty file `trust-catalog` in it and restart the node, which merges its copy and deletes that file.

## Recovery after a loss of data

`sivf status` shows what each node and collection waits for: a log without a quorum, segments without a live holder, or a full disk. Starting the nodes that it names loses nothing. If they are gone for good:

```sh
sivf node recover --endpoint http://a:7400 --accept-data-loss
```

| Condition | Effect | Output |
|---|---|---|
| A log cannot elect a leader safely | It restarts from the live node with the most recent entries. | A `snapshot_version` up to which every acknowledged write was kept |
| The catalog awaits absent [voters](#voters) | Live nodes become the voters. Creations and drops that only the absent ones saved are missing until those return. | None |
| Only other workers than its holders have a segment, since the lost entries had moved it | They become its holders. After a restart of the log, workers keep such copies for 10 minutes. | A warning in the node's log |
| No reachable worker has an intact copy of a segment | The segment is removed. | Its ID, holders, ID range, and an upper bound of its live rows |

The command needs etcd and two live nodes with the `log` role. It leaves other collections unchanged. It fails for a collection, and names the node, while a running node does not report what it holds, for example because it is still loading; repeat it, or stop that node. If no node has one of the collection's routing models, it trains a new one on the live rows, which also replaces supplied centroids. An empty collection gets a model of one list.

Nodes that are merely cut off must not keep serving. If at least half of the [voters](#voters) respond, the command [fences](log-rules.md#lease) them, which takes 11 s. Otherwise it changes nothing, and
asks for `--nodes-are-stopped`: stop or destroy the unreachable nodes first, since their writes would be lost. It also refuses if it reaches one that still serves an affected collection.
The lost nodes may start again later, and then give up their history. Afterwards, upsert or import the lost rows again.

A collection records its last four restarts of the log and its last four removals of segments. Every later recovery repeats them, marked `(earlier request)`, so an interrupted command loses no report. If the command itself had to retry and such records exist, it exits with 1, since they may be its own.

## Restarting etcd

`up` keeps every write that etcd acknowledged, as long as at most one member's directory is empty, older or corrupt.

| State | What `up` does |
|---|---|
| One member is down | Replaces it by a new member with an empty directory |
| Two or three are down | Restarts those with the most recent logs until there is a quorum, then replaces the last |
| One is down and another paused | Leaves it down and fails; resume the paused one and run `up` again |
| A database is [corrupt](#a-corrupt-database) | Keeps it as `abandoned-member-*`, and replaces the member. It checks only when it starts a member. |
| Two directories are unusable | Fails; restore one of them, or pass `--accept-etcd-data-loss` |

`--accept-etcd-data-loss` continues with the remaining member, or with an empty store. The nodes then [restore the catalog](#loss-of-etcds-data) from their disks.

## Upgrading

Nodes of different releases cannot form a cluster, so stop all of them and then start all. This release opens the data and the backups of 0.1.0, 0.2.0 and 0.3.0.
There is no downgrade: to keep a way back, take a [backup](../docs/backup.md) first.

```sh
sudo systemctl stop sivf sivf-etcd    # On every host, before the next step on any.
sudo apt install ./sivf_0.4.0_amd64.deb
sudo systemctl start sivf-etcd        # Only on the three hosts in `members`.
sudo systemctl start sivf
```

Keep the hosts' addresses and etcd's data until each node has started once. For a [local cluster](../docs/local-cluster.md), run `sivf down` and then the new `sivf up`.
[Kubernetes](../docs/containers.md#upgrading) has its own commands.

| Case | Outcome |
|---|---|
| A job was open | It fails with `UNAVAILABLE` and `the job was open at the upgrade`, and publishes no rows. Submit it again. |
| A node of the earlier release still runs | The new node exits after 8 seconds with `releases cannot be mixed`, and changes no file. The earlier binary can start on its directory again. |
| etcd is down | The new node waits for it before it opens its ports or changes a file. |
| A host crashes during the upgrade | Start it again with the new release. |
| The earlier binary starts on an upgraded directory | It exits with `node_id names node 'n0 of a release after 0.3.0, ...'`. |
| A host was down, and returns with the earlier release | The others treat it as down. It stays unready and answers 503. Upgrade it in the same way. Until it is stopped, no further node can join or upgrade. |
| A host fails between the stop and the start | As after any restart of all nodes, the logs that it hosts [wait for it](log-rules.md#exclusion). |
| A host will not return | Run `sivf node remove`, preferably before the upgrade. If half of the members are gone, it gets 503 afterwards, as do creations and listings, until `sivf node recover --accept-data-loss --nodes-are-stopped`. |

A `sivf etcd` of another release counts as unreachable for the two others, so upgrade all three together.

## Known limits

| Area | Limit |
|---|---|
| Recall | `target_recall` is a mean over queries, not a bound for each. Under `cosine` and `dot`, queries near a few drifted rows scan 84 to 93% of the rows. |
| Node ID | If a DNS name moves to another host after the former process has lost its lease, that process runs until it reads the registration; the logs still tell the two apart. |
| Foreign logs | A clone's log can be accepted if it diverged before release 0.3.0, or if a second replica is cloned or empty and etcd is emptied too; see also the [remaining losses](log-rules.md#recovery). If it diverged over 32 elections ago, its node can load the files and then answer 503 instead of setting them aside. |
| Foreign catalogs | Two nodes of a clone confirm each other's collections. They also confirm their drops in an empty etcd; if both were running when their etcd was exchanged; or in the number of half of the voters, if etcd has no later registration of their IDs and no running node has used the collection since etcd's last interruption. The same holds for directories that no release with cluster IDs has opened. An etcd without collections accepts two directories of another cluster, and an empty one also a single directory beside an empty node. |
| Replaced voters | If `sivf node recover` gave up a majority of the [voters](#voters), and those nodes later start alone on an older etcd, they answer without the later creations and drops. On an emptied etcd, they do so only if they were all voters, or the others are erased. |
| Corrupt etcd values | Damage to both the 5-byte tag of a checksum and the rest of the value makes it look like a value of an older release, which is used if it parses. |
| Disks | Freeing space needs room for one segment's remaining rows. If another program fills a disk during a write of over 4 MiB, that log waits for space, also for a drop. |
| Dropped collections | Beyond 2,048 ranges of dropped IDs, a returning node keeps the files of dropped collections. |
| Sessions | A process that is restored from a memory snapshot must create a new Python `Collection`, or it reuses its write session. |
| Memory | The [memory budget](admission-rules.md#memory) is no cap: it does not cover training, builds or one large request, and covers checkpoints only through the size of the tails. Nodes do not coordinate their admissions. A collection with fewer live workers than its `replication_factor` cannot flush, so its upserts get 429 once its [tail is full](admission-rules.md#tails). |
| Idle collections | 1,000 [idle collections](earlier-benchmarks.md#idle-collections) use 3 cores, etcd included. |
| Upgrade | An [upgrade](#upgrading) stops the whole cluster, and cannot be undone. |
