# A collection had no maintenance while each candidate for controller lacked some log

**Known from** [the fix for one such node](bug-node-without-log-stalls-jobs.md), and reproduced in a simulation.

**Symptom.** Each of three nodes cannot load the log of another collection. The collection whose log the controller lacks gets no job, flush or repair.

**Cause.** A controller resigned only for a candidate without any lag, because each change restarts all jobs.

**Fix.** After two minutes, it also resigns for a candidate that follows one of its stalled logs, at a moment when its other collections have no running job and no open transaction.

**Rejected by reading.** A controller per collection needs no turns. But the pings, the audits, and the limits on concurrent trainings and calibrations all assume one elected node.

**Cost.** While those logs stay unloadable, the role moves about every two minutes. A collection still waits for its turn, and so for the running jobs of the others.

**Test.** `StalledLogTest.CandidatesThatEachLackAnotherLogTakeTurns`.
