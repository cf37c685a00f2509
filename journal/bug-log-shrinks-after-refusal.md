# On a nearly full disk, the log shrank only once a write was refused

**Found by** `DiskSpaceTest.LogShrinksWhenSpaceIsScarce`, after changes to readiness and elections had shifted the simulation's timing.

**Symptom.** One of 30 upserts got 429 while the log files held 199 kB, which shrank to 49 kB just afterwards.

**Cause.** The reclamation began at almost the same free space as the refusal of writes.

**Fix.** It begins earlier, by half the size of the log files. **Cost.** Somewhat more checkpoints on nearly full disks.

**Test.** The same, unchanged.
