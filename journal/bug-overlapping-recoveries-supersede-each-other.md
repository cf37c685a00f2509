# Two overlapping `sivf node recover` commands superseded each other

**Symptom.** A second command starts 3 s after the first, as it does when an operator interrupts and repeats it. The log restarts after 69 s instead of 11 s,
through 12 epochs. One command fails, and the four records of earlier losses are overwritten.

**Cause.** The wait for the old leases lies between the claim of an epoch and the start of its leader. Each request claimed a later epoch during the other's
wait, and each caller retried until its deadline.

**Fix.** A node runs one forced recovery of a log at a time, and refuses further requests, whose callers then see the result of the first. Of equal logs, a survey
prefers that of the node that has claimed the epoch, so all callers ask the same node.

**Test.** `ForcedRecoveryTest.OverlappingRequestsRestartTheLogOnce`.
