# Imports and restores failed while the syncs of one node failed

**Found by** an independent model-run test of the clients.

**Symptom.** Six of six commands failed through a node whose syncs returned EIO. Release 0695b4c passes.

**Cause.** A node kept the parts that it received. Since [failing syncs count as a stall](bug-failing-disk-is-never-replaced.md), the controller takes
that node for absent.

**Fix.** A part goes to a worker whose disk is not stalled, if there is one.

**Cost.** One ping per part.

**Test.** `ReadinessTest.ImportSucceedsThroughANodeWhoseDiskIsStalled`.
