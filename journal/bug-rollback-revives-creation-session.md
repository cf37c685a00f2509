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
