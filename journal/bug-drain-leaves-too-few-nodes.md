# Drains left too few nodes

**Found by** independent model-run tests of storage, operations and histories (`drain_counts_lost_and_concurrently_drained_nodes.py`,
`drain_counts_dead_nodes_as_remaining.py`, `drain_is_unchecked_without_collections.py`, `concurrent_drains_leave_two_log_hosts.py`).

**Symptom.** Drains were accepted that left two usable nodes. Jobs and creations then stopped.

**Cause.** The check counted dead nodes, ran once per collection and so not at all without one, and was not atomic with the write of the state.

**Fix.** The check runs on the view that the write is conditional on: the etcd transaction compares the revisions of all nodes' states.
It counts only live nodes, but only when a live node's drain begins. Otherwise a short absence would abort a running drain, and
two dead nodes would block each other's removal.

**Rejected.** Writing first and undoing an excess drain leaves both in place if the coordinator dies in between.

**Tests.** `RemainingNodesTest` in `src/node/drain_test.cc`.

**Cost.** A drain is refused while a node that it needs is down.
