# Deletes by filter get 429 for good on nearly full disks

**Found by** a model-run test of disks.

**Symptom.** With 20 MiB free and 25 MiB of once updated attributes per worker, the 65th delete by filter got 429 for the 120 s observed.

**Cause.** After an update, every bitmap file has its segment's attributes. An urgent fold took all segments in one transaction, which needs a second copy of all those files. Only a routine fold fell back to single segments.

**Fix.** An urgent fold that fails for lack of space takes a quarter of its segments next, in round-robin order, and one more after each success. It gives up after three such attempts instead of ten,
since their files stay until the transaction ends. The test's first form passed without any fix, because its deletes hit only two segments. Its second showed that ten attempts took 7 s per failure.

**Rejected.** A separate file for the attributes would make such folds small, but changes the format of manifests, repair, backups and garbage collection. So a disk still needs room for one segment's attributes.

**Test.** `EditFoldTest.DeletesByFilterProceedWhileOnlySomeBitmapsFit`.
