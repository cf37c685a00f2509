"""While the syncs of two of five nodes fail, the three healthy nodes become unready too.

Trigger: 20 collections, --repair-delay-s 3, and fsync returns EIO on n0 and n1 (not with
--control).
Expected: reads continue, so the healthy nodes stay ready, as with 0695b4c.
"""

import time

from known_bug_support import Cluster, SyncFaults, ViolationError, make_rows, run_script


def check(directory, options):
    cluster = Cluster(directory, node_count=5, arguments=["--repair-delay-s", 3])
    sync_faults = SyncFaults(cluster)
    cluster.start_all()
    names = [f"c{i}" for i in range(20)]
    for name in names:
        cluster.call("n0", "PUT", name, {"dimension": 2})
        cluster.call("n0", "POST", f"{name}/upsert", make_rows([1]))
    cluster.wait_until_ready()
    print([cluster.call("n0", "GET", name)["log_node_ids"] for name in names])
    for node_id in () if options.control else ("n0", "n1"):
        sync_faults.set_delay(node_id, -1)
    for name in names:
        cluster.request("n2", "POST", f"{name}/upsert", make_rows([2]), timeout_s=0.2)
    time.sleep(20)
    healthy_ids = ["n2", "n3", "n4"]
    responses = {node_id: cluster.request(node_id, "GET", "/readyz") for node_id in healthy_ids}
    print(responses)
    read_count = sum(
        cluster.request("n2", "POST", f"{name}/get", {"ids": [1]}, timeout_s=2)[0] == 200
        for name in names
    )
    ready_ids = [node_id for node_id in ["n0", "n1", *healthy_ids] if cluster.is_ready(node_id)]
    summary = (
        f"the ready nodes are {ready_ids}, and {read_count} of {len(names)} collections serve reads"
    )
    if not set(healthy_ids) <= set(ready_ids):
        raise ViolationError(summary)
    return summary


run_script(check)
