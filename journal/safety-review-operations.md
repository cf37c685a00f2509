# Review of readiness, the catalog, incarnations and client input

## Problem

The fixes for [etcd's membership](etcd-member-exclusion.md), [the catalog](catalog-copies.md), [vanishing files](vanishing-files.md),
[incarnations](request-incarnation.md), [client input](client-input.md) and [sizes](size-audit.md) were tested only by their authors.
This review read them for further cases of the same kinds, and ran the procedures as an operator would.

## What did not hold

| Case | Outcome | Now |
|---|---|---|
| `sivf collection delete` loses its response | Its retry dropped a recreated collection, or reported the drop as an error. | It sends a session, as the Python client does. |
| etcd is lost while it has over 2,048 tombstones of release 0.1.0 | The node's first repair forgot their generation. The node then took its own copy for too old, and discarded its live collections. | The copy advances with its repair. |
| A node of a clone of the cluster's disks is started with the original's etcd | It was refused as a duplicate, but had already written the clone's drops, which deleted the original's collections. | A process merges and repairs the catalog only once it has claimed its node ID. |
| All disks take over 5 s per sync | Every node failed `/readyz`, although the controller tolerates this and reads work. | See below. |
| Attributes from `to_dict("records")` of a float32 column, and a float32 filter value | Release 0.1.0 widened both. Only the filter value now became 4.1, so nothing matched. | The filter value equals both forms. |
| `emb_3.npy` with `items_4.parquet` as the only pair | Imported with the other shard's IDs. | Refused if `items_3.parquet` or `emb_4.npy` exists. |
| Vectors below `language=en`, metadata below `language=de` | The same: a word that all files of a list share is ignored. | Shared partition keys must be equal. |
| The root of an Iceberg table; a link `latest` beside its target | The recursive walk read replaced data files, or each row twice. | Refused. |
| A CSV column of numbers such as `1,200` | It became a keyword. | Refused as ambiguous. |
| An infinite attribute | The error named neither the row nor the attribute, and its test had been weakened to match. | Both are named. |

For a single pair, comparing the names' last numbers was the alternative. It would refuse `sift_128.npy` with `items_2027.parquet`,
and so would a first attempt that compared whichever number varies among each file's siblings.

For slow disks, a longer threshold for `/readyz` alone would have hidden one hung disk for that long. A stalled node instead pings up to
six others, and stays ready if half of the sample is stalled. That ends once a sync has taken a minute, since several disks may really hang.

## What held

One run each, with three real nodes on a loaded machine unless noted:

| Case | Result |
|---|---|
| 21 machines wiped in turn, each after the previous one's `/readyz`, with a write after each | All rows; no consent needed |
| etcd wiped under two running nodes, while the third missed a drop and a recreation | The right collections and rows on all nodes, and a later election |
| All of etcd wiped, and one node restored from before a drop | The same |
| A node's whole directory removed, then another node wiped and the first restarted | All rows |
| An unknown name on a fresh cluster, or with one node killed or paused | 404 in 0.01 s. A creation takes 0.04 s, or 2.1 to 2.4 s with a node down. |
| The same just after two of four nodes, or two of three, were killed | 404 after 3.1 s; 503 after 10 s |
| JSON over HTTP/2 with curl: a large body, cancellations, `HEAD`, an empty `POST` | Correct, and no crash |
| The Python, HTTP and gRPC tests of release 0.1.0, with its client | 167 of 170 pass. The other three compare a whole description, which gained `target_recall`. |
| Nullable, categorical, sparse, masked, sliced and Arrow-backed columns | Paired by position, or refused |

By reading only: two members cannot both continue alone after a move. That needs a log that grows between their plans, but a supervisor
that can reach a moved member has itself restarted, and its member then has no quorum. A new epoch exceeds the promises of the replicas
that answer, so an empty etcd alone does not repeat one.

## Left

- The catalog has no cluster ID. A node that is started with another cluster's etcd merges its collections, intents and drops into it.
  A clone's drops still reach the original if the node's namesake there is down. A rolled-back etcd looks the same to the node.
  [A later change](foreign-catalog-files.md) fixes this and the next item.
- A creation whose write to etcd is delayed beyond a later creation, drop and cleanup of that name creates an empty collection.
- `node_id` and the directory's lock return only at the next start after the whole directory was removed.
- A float64 filter value that the caller widened from float32 does not match a row that was stored from the float32 column.
- CSV codes such as `12E3` or `+4915112` are read as numbers.
