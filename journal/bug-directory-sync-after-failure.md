# A directory sync was trusted after a failed one

**Found by** reading, in an independent model-run review. It was not reproduced on a real file system.

**Symptom.** In the simulation, with a failed sync that discards the directory's dirty entries as Linux does for a file's pages, a
file was gone after a power loss although the next sync had succeeded.

**Cause.** `FileStore::SyncDirectory` simply repeated the call.

**Fix.** After a failure, the store renames each file that is not yet synced to its temporary name and back, which writes its entry again, and then syncs.
A failure that an earlier process saw is not known to the next one.

**Test.** `FileTasksTest.FileIsDurableIfASyncSucceedsAfterAFailedOne`.

**Cost.** None without a failed sync.
