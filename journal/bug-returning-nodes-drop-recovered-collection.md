# Returning nodes drop a recovered collection with its new writes

**Found by** an independent model-run test of the log.

**Symptom.** A node misses a drop and a recreation; the other two and etcd's data are lost. `sivf node recover` restarts the collection that the
survivor knows. When the two return, it is dropped with the rows acknowledged since.

**Cause.** A forced recovery leaves no mark in the catalog, so the catalog review accepts the older drop from two nodes.

**Fix.** A forced recovery raises the entry's `recovery_count`. A drop records a second ID that is derived from this count, so the review can tell a drop before
the recovery, which it discards, from one after it. The returning nodes' collection of the same name is served as `NAME-restored-ID`. A process that has itself
closed the collection stays unready until it is restarted.

**Rejected.** A flag would also void a later drop after a rollback of etcd. Random second IDs would use one of the 2,048 ranges each.

**Limit.** The count is raised only once no node of an older release is left. Until then, the collection is protected only while
[a node that it has served](bug-foreign-catalog-drops-collection.md) runs.

**Also found.** The script first failed earlier, with both nodes unready for 40 s after the recovery. [An earlier fix](bug-ready-on-emptied-etcd.md) made nodes on an emptied
etcd wait for a majority, which was gone. That wait now also ends once two nodes are live and a log has served this one.

**Test.** `CatalogRecoveryTest.ForcedRecoveryVoidsEarlierButNotLaterDrops`.
