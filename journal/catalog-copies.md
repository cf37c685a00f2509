# Restoring the catalog from the nodes, without permanent tombstones

## Problem

After a restart with empty etcd directories, all nodes were ready and every collection got 404: only running nodes remembered
the catalog. And each drop left three keys forever, which every node read in one request, several times per creation.

The two pull in opposite directions. A node that restores what etcd lacks must know what was dropped, or an older disk resurrects it.
And absence from etcd must never delete data, so a drop needs a positive record.

## Remembering drops

| Option | Verdict |
|---|---|
| Delete a tombstone once every node has acknowledged it | A dead node blocks that, and a rolled-back disk has forgotten its acknowledgment. |
| Number the collections, and treat a number below the counter that is absent as dropped | One deleted key would delete a collection's files. |
| Take IDs from a counter in etcd, and store ranges of dropped IDs | A rollback reuses an ID that another node knows as dropped, which deletes the new collection. |
| Keep the last N dropped IDs | A node that is down during N drops leaks files. |
| **Each process counts from a random ID; store ranges of dropped IDs** | Chosen. No rollback can reuse an ID, and 151 drops of one process form one range. |

A drop still writes a tombstone, which release 0.1.0 understands. The controller folds tombstones into the ranges once per second and
deletes the keys, but not while such a node is live, since it would write them back.

The random IDs of release 0.1.0 form no ranges, and each restart may add one, so the set is bounded at 2,048 ranges and forgets the
oldest. A copy from before the forgotten ones restores nothing and deletes nothing.

## Restoring

A collection only advances from created to renamed to dropped, and intents have versions, so copies merge in any order.
A node publishes its first view only after etcd has all of its copy.

- **No empty namesake.** Replicas without files start a new log if etcd has no record of it. Restoring only the entry would let two
  empty replicas do that, for instance the initial ones of a log that has moved. So a node first creates an empty record, if the
  log has ever served it. Creating it always would block a collection whose first election never happened.
- **No false 404.** A node whose disk is as old as etcd cannot detect the loss. So before its first "not found", it asks the others to
  write back their copies. Doing that at every start would open a connection between all pairs of nodes. Requiring a majority always would
  block a cluster that shrank without `sivf node remove`, so all live nodes suffice unless a loss was detected.
- **A name created again.** Only nodes that know none of the old ones can do that. Clients have written to both collections, so
  neither may be discarded. The one that holds the name in etcd keeps it, and the other is renamed.

Not covered: a rollback of etcd to the milliseconds between a collection's entry and its first election, together with two empty replicas.

## Cost

One run each of 500 sequential creations and drops through one of three local nodes, on a 32-core machine with a load average near 30:

| Per cycle | Cycles 1–100 | 101–200 | 201–300 | 301–400 |
|---|---|---|---|---|
| Release 0.1.0, elapsed | 77 ms | 105 ms | 139 ms | 195 ms |
| Release 0.1.0, CPU of all processes | 136 ms | 195 ms | 231 ms | 295 ms |
| With copies and ranges, elapsed | 56 ms | 60 ms | 64 ms | 69 ms |
| With copies and ranges, CPU | 147 ms | 163 ms | 165 ms | 153 ms |

Four seconds after the last cycle, etcd held 8 keys instead of 1,507, and a search of an unknown collection took 3 ms instead of 26.
A creation still reads all live collections several times, and each node rewrites
its whole file after each change.
