# A controller whose read of a log hangs does not resign

**Found by** an independent model-run test of the fix for nodes that cannot follow a log.

**Symptom.** The controller restarts, and a read of one log file blocks instead of failing. That collection gets no job, flush or repair. The node's
`/readyz` is 503.

**Cause.** A node reports a log only if a task needs it or its load has failed. A controller without the log sends no task.

**Fix.** A read of the log's files that takes over 5 s counts as a failed load until it returns. The node names that cause, and the controller resigns after ten
pings, as for any failed load. The read continues, so the limit need not exceed the load of the largest checkpoint.

Two other conditions were rejected. "No committed configuration yet" did not end the stall in a run, since the node learns one from its peers without its files.
"No read index yet" also holds while a log lacks its quorum, so the role could circulate.

**Cost.** A restarted controller whose read takes over 15 s gives up its role, which restarts the running jobs once more. Another node with such a read is absent
for that collection until it ends.

**Test.** `tests/test_hung_log_read.py`, formerly an expected failure.
