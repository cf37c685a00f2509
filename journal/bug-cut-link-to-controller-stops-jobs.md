# One cut link between the controller and a healthy worker stops jobs

**Found by** an independent model-run test of recorded histories.

**Symptom.** An import with a part on that worker fails with `DATA_LOSS` after 57 s, and a compaction with `replication_factor` 3 still runs after 70
s. All nodes are ready.

**Cause.** Only log calls and reads between workers are relayed. The controller's pings and tasks use the direct transport, so it takes the worker for
absent.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/history/cut_link_to_controller_stops_jobs.py`, expected to fail.
