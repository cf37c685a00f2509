# Catalog files from another cluster, and delayed creations

## Problem

[A review](safety-review-operations.md) found that a starting node wrote back whatever its catalog file had and etcd lacked. The file of a
clone's node thus deleted the original's collections, and that of another cluster added its own. A rolled-back etcd looks the same to that node.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A cluster ID | A clone has the same one. New nodes on an empty etcd would choose another, and lock the old disks out. |
| Accept a file whose last process etcd or a peer knows | A clone of a running machine passes, and the new registration overwrites the evidence. |
| Ignore unconfirmed changes and start | The clone's node would open its diverged logs. |
| Always require a majority | A creation that only one node had saved when etcd was lost would keep that node out. |
| **Other nodes confirm each change, and fewer suffice if one of them saw etcd lose data** | Chosen; see [the rules](../docs/operations.md). |

The node waits instead of exiting, since the confirming nodes may start later. It registers meanwhile so that they can find it, but has no
liveness key. Its override is a file that the start deletes, because a flag would stay in the service's configuration.

## Delayed creations

A creation compared its name's key with "absent", which holds again after a drop and its cleanup. A second comparison, with the key of the
dropped IDs, would need transactions over two keys. Instead, a creation first writes a placeholder, and its entry then expects that revision,
which never recurs. That costs one more write and read. A delayed placeholder creates nothing, and the controller deletes it within two sweeps.

## Not covered

- A clone whose catalog has not diverged is accepted, even if its logs have.
- Two foreign nodes confirm each other's collections, and a foreign majority its drops.
- An etcd without collections and drops accepts any file, and a running node whose etcd is exchanged writes its copy back.

[A later fix](bug-foreign-catalog-drops-collection.md) covers most of the last two.
