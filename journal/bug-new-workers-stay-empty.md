# New workers received no small collection

**Symptom.** With 24 small collections, three new nodes stayed empty.

**Cause.** Rebalancing saw one collection at a time, and tolerates a difference of up to 100,000 rows.

**Fix.** `WorkerBalancer` sums the bytes of all collections every 5 s, and moves one segment at a time toward the emptiest workers. Adding the other collections' bytes to each collection's own rebalancing was
rejected: all collections would choose the same destination at once, and a large one could end up on few workers. A move never makes its collection less even, so the two never undo each other.
The first placement stays random.

**Tests.** `WorkerBalanceSimulationTest` and `WorkerBalanceTest`.
