# The directories of a cloned cluster replace the original's data

**Known from** [foreign-catalog-files.md](foreign-catalog-files.md), and reproduced by an independent model-run test.

**Symptom.** One directory of a clone makes all nodes lose acknowledged rows, makes one follower serve the clone's rows, or stops the collection. A
drop in the clone deletes the original's collection: through two foreign nodes, one that is still running, or one beside an empty etcd.

**Cause.** Log entries match by epoch and index alone, and a checkpoint replaces stable entries unchecked. Only a starting node's catalog is reviewed,
and an empty etcd accepts any. A cluster ID would not help, since clones share it.

**Fixes and tests.** See the entries for [the log](bug-diverged-log-is-accepted.md) and [the catalog](bug-foreign-catalog-drops-collection.md).
