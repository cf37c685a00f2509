# Imports and restores failed while the syncs of one node failed

**Found by** an independent model-run test of the clients.

**Symptom.** Six of six commands failed through a node whose syncs returned EIO; release 0695b4c passes. Imports also failed through a node that was
cut off from etcd, as in that release.

**Cause.** A node kept the parts that it received, although the controller took it for absent. That includes [failing
syncs](bug-failing-disk-is-never-replaced.md).

**Fix.** A part goes to a worker that has a lease and whose disk is not stalled, if there is one.

**Cost.** One ping per part.

**Test.** `ReadinessTest.ImportSucceedsThroughANodeWhoseDiskIsStalled` and `ImportSucceedsThroughANodeWithoutALease`.

**Regression.** In an independent model-run test of the fix, about half of the uploads failed while etcd and one node were down. Another node now
receives a part only if it answers the ping (`PartsAvoidADeadNodeDuringAnOutageOfTheStore`).
