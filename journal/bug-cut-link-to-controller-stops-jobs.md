# One cut link between the controller and a healthy worker stops jobs

**Found by** an independent model-run test of recorded histories.

**Symptom.** An import with a part on that worker fails with `DATA_LOSS` after 57 s, and a compaction with `replication_factor` 3 still runs after 70
s. All nodes are ready.

**Cause.** Only log calls and reads between workers are relayed. The controller's pings and tasks use the direct transport, so it takes the worker for
absent.

**Fix.** The controller's calls take the log's relays (`WorkerRoutes`), once every node is upgraded: an older relay would answer `INVALID_ARGUMENT`,
which fails a job for good. A controller that needs relays for most nodes still resigns, since the searches of its calibrations are not relayed.

A node that no peer could call, for example behind a firewall, stored the parts that it received, so every import through it failed. It now has two
peers ping it before each part, and stores the part on another worker if neither succeeds.

**Cost.** One relayed ping per part, or up to 2 s on such a node. During a rolling upgrade, a cut link stops jobs as before.

**Tests.** `WorkerRouteTest`.

**Corrections.** An independent model-run test of this fix found two regressions. With two cut links, new segments could land only on the two relayed workers, which
the controller's searches cannot reach; such workers are now the last choice (`PlacesNoSegmentOnlyOnRelayedWorkers`). And a node took itself for unreachable beside
peers of 0.1.0, which cannot relay its probe; it now skips the probe then (`test_upgraded_node_stores_its_parts_beside_the_first_release`).
