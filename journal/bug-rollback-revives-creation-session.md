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

**Remainder.** A node's own write to etcd is delayed while another node creates the collection and it is dropped, and arrives just after etcd is rolled back to the placeholder. An empty collection appears.
The write must outlive etcd's restart, so it takes a proxy in front of etcd, or a node paused between building and sending it. etcd cannot refuse it, since its state equals the one in which the write
was valid. The nodes could drop an entry whose creation ID is dropped, but an acknowledged collection looks the same after the cleaner raced with its creation, so that rule would delete rows.
Storing the whole planned entry in the placeholder, for any node to commit, would narrow this to creations that must be planned again; that was not built.

**Tests.** `SessionEndsEvenIfTheRolledBackStoreHasTheDrop`, `SessionMatchesNoLaterPlaceholderAtItsRevision`. `WriteInTransitDuringARollbackRecreatesNothing` is expected to fail.

**A wrong test.** `AcknowledgedCreatesSurviveRandomFaults` required an acknowledged creation in each of 200 seeds, and failed when one more random number was drawn. Before this fix, 7 of 3,000 seeds
had none. It now requires five names per seed on average, and all seven, with unchanged IDs, once the faults end.
