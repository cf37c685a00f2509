# A log replica could be placed on a node whose removal had finished

**Found by** an independent model-run test of the operator's tools (`creation_places_log_on_removed_nodes.py`). The other two paths were found by reading.

**Symptom.** A creation stalled while two nodes were removed and stopped. Its log then had no quorum, and no node was ready.

**Cause.** Log hosts were chosen from an old view, and nothing checked the choice when it took effect. Only the command's three polls covered that interval.

**Fix.**
- A creation chooses before each write, and etcd compares the revisions of all nodes' states with that view.
- The entry with which a drain fences commits also cancels a pending replacement at the log's leader. The leader accepts it again only if the controller
  has checked the destination after that entry. The drain also counts the new replicas of a joint configuration.
- A forced recovery takes a drained node as a spare only if fewer than two live log hosts are active.

**Tests.** `LogPlacementTest` in `src/node/drain_test.cc`.

**Cost.** A change of any node's state makes a concurrent creation repeat its write. A fence or a new leader delays a replacement by a heartbeat.
Coordinators, controllers and leaders of older releases keep the old behavior.
