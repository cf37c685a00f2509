# A repeated `sivf up` succeeds while no node is ready

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The repeated command reports success before the nodes of the earlier run are ready. It did so in 8 of 41 rounds with random
interruptions.

**Cause.** It waits only for the nodes that it started itself.

**Fix.** Each start of a node creates a marker file, which is removed once an `up` has seen that process ready. `up` waits for all nodes with a
marker. It does not wait for a running node that was ready before: a paused process is documented to count as running.

**Cost.** Two more syncs per started node.

**Test.** `LocalClusterTest.StartsOnlyExitedNodesAndStopsPausedOnes`, which used to expect success from nodes that were never ready.
