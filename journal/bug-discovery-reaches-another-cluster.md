# Discovery sent writes to another cluster

**Found by** reading, in a model-run test of the connectors. The test below reproduced it.

**Symptom.** A client with `discover_coordinators=True` reached its cluster through a tunnel. The advertised addresses belonged to a local cluster, which acknowledged and stored the writes.

**Cause.** Nothing tied a discovered address to the cluster that had listed it.

**Fix.** `/v1/cluster` lists each node's `directory_id`, which the Python client sends to a discovered endpoint as `Sivf-Directory-Id`. A node without such a member answers 421, and the client uses another endpoint.
One probe per address would miss an address that is reused later. The cluster's own ID is assigned only some time after the first start, and a process ID changes at each restart.
A clone of a cluster's disks has the same IDs, and is not detected. `sivf bench --discover-coordinators` discovers once, and so checks each address once.

**Cost.** One map lookup per request to a discovered endpoint, which was not measured.

**Test.** `test_discovered_address_of_another_cluster_receives_no_write` in `tests/test_coordinator_role.py`.
