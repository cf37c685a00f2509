# A rollback of etcd revives the session of a dropped collection

**Found by** an independent model-run test of the core.

**Symptom.** A collection is created in a session and dropped. etcd then returns to a state between the session's opening and the creation. A delayed copy of the `PUT`
gets 200, and the name exists again, without rows.

**Cause.** A session is the revision of the name's placeholder. The rollback restores that revision, and the nodes restore the drop by its ID, which names no placeholder.

**Partial fix.** A node deletes all placeholders before it writes lost drops back. A creation awaits that write, as it does for any unknown name.

**Rejected.** Rewriting the placeholders as repairs would not end, since each write leads to another merge that finds the drop still missing.

**Cost.** Every creation session that is open while a drop is restored expires, and its `PUT` gets 400.

**Open.** On real processes, with etcd killed right after the drop, the copy still got 200 in 4 of 8 runs. In the three whose logs were read, the revision fell but no node restored a key.
The likely cause is the tombstone cleaner's write of the dropped IDs, which was still in flight and applied to the rolled-back etcd. Untried: treat the placeholders as lost state whenever the
revision falls, and confirm no completeness until they are deleted. A new placeholder may also happen to get a revision that etcd has lost.

**Test.** `CatalogRecoveryTest.RollbackRevivesNoSessionOfADroppedCollection` fails without the fix.

## Second fix: creation IDs

A placeholder has a `creation_id`, the session is that ID, and the collection's entry keeps it. A drop adds it to the dropped IDs, which the nodes restore anyway, and a placeholder
with a dropped ID is closed. The cleaner drops the IDs of abandoned placeholders. The deletion of placeholders before a repair is gone. The script passed 8 of 8 runs.

**Rejected: the placeholder reserves the collection's own ID.** After a rollback to a placeholder, the cleaner would drop the ID of a collection that only absent nodes know, which deletes its rows.
A second request could also give that ID other settings. Dropping a creation ID can only end a session.

Creation IDs count down from the process's random start, and collection IDs up, so both still form one range, and a reused ID of one kind is never one of the other.

**Cost.** A live collection separates up to two ranges of dropped IDs instead of one. Creating a name within two seconds of its drop takes one more write.

**Tests.** `SessionEndsEvenIfTheRolledBackStoreHasTheDrop`, `SessionMatchesNoLaterPlaceholderAtItsRevision`.

**A wrong test.** `AcknowledgedCreatesSurviveRandomFaults` required an acknowledged creation in each of 200 seeds, and failed when one more random number was drawn. Before this fix, 7 of 3,000 seeds
had none. It now requires five names per seed on average, and all seven, with unchanged IDs, once the faults end.

## Third fix: a write in transit

**Symptom.** A node's own write to etcd is delayed while another node creates the collection, and arrives just after etcd is rolled back to the placeholder. If the collection was dropped, an empty one appears.
Otherwise the empty one takes the name, and the real one becomes `NAME-restored-ID`. etcd cannot refuse the write, since its state equals the one in which the write was valid.

**Fix.** A node adds no unknown entry whose creation ID is dropped, or belongs to another of its collections. It deletes the key, as it does a corrupt one. A node that has the collection writes it back
without a creation ID, so no rows are deleted. The cleaner drops an abandoned ID only if no name has changed since its read.

**Rejected.** Dropping such an entry: an acknowledged collection looks the same once the cleaner has dropped its placeholder after a rollback.

**Failed attempt.** The first version lacked the cleaner's condition. A creation that raced with the cleaner was then deleted from etcd by a node that had not seen it, and a single returning holder waited for a second one.

**Remainder.** A node that missed the drop and reads the entry first adds it. It then has the same file and the same etcd as the holder of that acknowledged collection, so it must write the entry back.
A placeholder that holds the whole planned entry, for any node to commit, would avoid this except where a drain forces a new plan. It costs a third write per creation, and was not built.

**Tests.** In `ClusterDirectoryTest`: `WriteInTransitDuringARollbackRecreatesNothing`, `WriteInTransitDuringARollbackRenamesNothing`, `CollectionOutlastsTheDropOfItsCreationId` and
`CleanerDropsNoCreationIdThatWasJustUsed`.

## Fourth fix: claimed IDs

The remainder had one cause: the real history never learned the ID of the entry in transit, so a drop could not name it.

**Fix.** An attempt first appends its collection ID to the placeholder, and its entry copies that list. So the entry that succeeds lists every ID that can be in transit, and its drop drops them all.
If two entries of one placeholder exist, the one with the longer list is the later attempt, and keeps the name. A drop spares a listed ID that is a live collection.

| Rejected by reasoning | Why |
|---|---|
| A placeholder with the whole entry | A new plan or other settings replace it, which leaves the earlier one in transit again. |
| Forget an entry whose creation ID is dropped and whose log has not started | An acknowledged collection looks the same after the cleaner has dropped its placeholder. |
| A second dropped ID that marks a real drop | Each abandoned session would leave a gap between ranges for good. |

**Cost.** A creation in a session takes one more write and read of etcd. Without a session, the claim is part of the placeholder's write. The ID of a losing attempt stays unused until the collection's drop.

**Remainder.** Two attempts that have both read both claims write equal lists. If one of them is then delayed past a rollback and read first by a node that missed the other, either can keep the name.
A drop still removes both. Letting only the last claimer write would order them, but each round of N concurrent creations would then succeed with a probability of about 1/N, which an application with many replicas meets at every first start.

**Tests.** `NodeThatMissedTheDropAddsNoWriteInTransit`, and `NodeThatMissedTheCreationRenamesNothing`, which renamed the collection in 2 of 36 runs with the claims alone. `SimultaneousAttemptInTransitRenamesNothing` is expected to fail.
