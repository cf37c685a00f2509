# A forced recovery ignores lost record files

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Both holders of a restore's record file are lost. `sivf node recover` prints "nothing to discard", `sivf node remove` never ends, and each repeated restore fails.

**Cause.** The recovery examined only segments and models. [A record that never expires](restore-record.md) makes that wait permanent.

**Fix.** It also asks the holders of record files. An import with a lost file fails. A restoring collection's record continues without the file and counts it, and every recovery reports that until the state ends.
A later restore may undo the writes of that file. It then hides every tail row with one of its IDs, which would otherwise appear twice.

**Rejected.** Refusing all further restores would be safe too. But an operator who has read the report can still choose another collection, and this way can also finish this one.

**Test.** `ImportRankTest.ForcedRecoveryDiscardsTheLostRecordFilesOfARestore`.
