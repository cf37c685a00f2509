# Loading a log undid the detection of a rolled-back disk

Found by an independent reading of the log's code; not reproduced on processes.

**Cause.** A replica that learns of an exclusion which its disk lacks marks itself as incomplete. A read during the load can supply that
configuration first. `Replica::Restore` then took the disk's flag, and the check never ran again, so the replica could vote as one of the
remaining pair without the entries that it had acknowledged.

**Fix.** `Restore` repeats the check. **Test.** `ReplicaTest.DetectsRollbackFromExclusionLearnedDuringTheLoad`. **Cost.** None.
