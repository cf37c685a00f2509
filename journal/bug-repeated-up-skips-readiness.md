# A repeated `sivf up` succeeds while no node is ready

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The repeated command reports success before the nodes of the earlier run are ready. It did so in 8 of 41 rounds with random
interruptions.

**Cause.** It waits only for the nodes that it started itself.

**State.** Open. A fix was written, but never compiled or merged.

**Test.** `tests/known_bugs/operations/repeated_up_succeeds_before_nodes_are_ready.py`, expected to fail.
