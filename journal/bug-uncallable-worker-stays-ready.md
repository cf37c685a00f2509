# `sivf ready` succeeds on a worker that no node can call

**Found by** an independent model-run test of [an earlier fix](bug-partitioned-worker-stays-ready.md).

**Symptom.** A firewall drops the packets to the RPC port of a node without a log replica. Every node permits a restart, and searches get 504 once the
next machine stops.

**Cause.** The check proves only an outgoing read of each log. Peers call a node back only at its start.

**State.** Open, not attempted. The check for a restart could repeat that call.

**Test.** `tests/known_bugs/test_readiness.py`, expected to fail.
