# A moved record file stayed on its former holder

**Found by** seed 714 of the cluster simulation, after a change of the log had shifted its timing.

**Symptom.** The run timed out waiting until corrupt files are repaired or removed, beside an open import. Two seeds in
[bug-simulation-seeds-stall.md](bug-simulation-seeds-stall.md) have that symptom; they belong to other builds, and were not replayed.

**Cause.** The corrupt file was a copy of an import's record that had been reassigned. Garbage collection took every record file for one in transit if
any retained manifest had any transaction, which under continuous maintenance is always. The scrub skips unassigned files. The first guess, that
the harness did not know record files, was wrong.

**Fix.** Only a transaction that is open now and locks nothing, as that of a move does, retains such a copy.

**Test.** `ImportRankTest.FormerHolderRemovesItsRecordFileBesideOtherTransactions`. **Cost.** None.
