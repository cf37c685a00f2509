"""Every node exits when etcd is rolled back to a copy from before it was emptied.

Trigger: copy the stopped etcd's directories. Restart all processes with an empty etcd, and wait
until every node is ready and serves the rows, which ends that loss. Then restart only etcd, on the
copies, as an operator who restores etcd's backup does.
Observed: all nodes exit with "the process at ADDRESS has replaced this one", where ADDRESS is the
node's own RPC address.
Expected: the nodes keep running, and restore the catalog into the older etcd.
With --control, the restart of all processes keeps etcd's data, and the same rollback follows.
"""

import shutil
import time

from loopback_cluster import ETCD_NAMES, ViolationError, run_check

PATH = "/v1/collections/products"


def check_nodes(cluster, is_control):
    cluster.call_api("n0", "PUT", PATH, {"dimension": 2})
    cluster.call_api("n0", "POST", PATH + "/upsert", {"rows": [{"id": 1, "vector": [1, 2]}]})
    cluster.kill_processes(*ETCD_NAMES, *cluster.node_ids)
    for name in ETCD_NAMES:
        (shutil.copytree if is_control else shutil.move)(
            cluster.directory / name, cluster.directory / f"{name}.copy"
        )
    cluster.start_cluster()
    for node_id in cluster.node_ids:
        cluster.call_api(node_id, "POST", PATH + "/upsert", {"rows": [{"id": 2, "vector": [3, 4]}]})

    cluster.kill_processes(*ETCD_NAMES)
    for name in ETCD_NAMES:
        shutil.rmtree(cluster.directory / name)
        shutil.move(cluster.directory / f"{name}.copy", cluster.directory / name)
    cluster.start_processes(*ETCD_NAMES)
    time.sleep(12)
    if exited_ids := [
        node_id for node_id in cluster.node_ids if cluster.processes[node_id].poll() is not None
    ]:
        last_line = (cluster.directory / f"{exited_ids[0]}.log").read_text().splitlines()[-1]
        raise ViolationError(
            f"{exited_ids} exited; {exited_ids[0]}, whose RPC port is "
            f"{cluster.ports[exited_ids[0]] + 1}, logged: {last_line}"
        )
    cluster.wait_until_ready()
    return f"all nodes run, and row_count is {cluster.call_api('n0', 'GET', PATH)['row_count']}"


if __name__ == "__main__":
    run_check(check_nodes, node_count=3)
