"""After etcd loses its data, two former replicas start a second, empty log for a collection that
has moved away from them.

Trigger: two initial replicas are drained, stopped and given empty disks; they hold nothing. While
the log's replicas are down, a new node starts. etcd is then emptied, and the two empty nodes start
before the replicas.
Observed: the new node restores the collection without the record of its log. Reads return no row
with status 200, and a write is acknowledged by the second log.
Expected: 503 until the replicas return, and then every acknowledged row on every node.
--control leaves out the new node.
"""

import shutil
import time

from loopback_cluster import ETCD_NAMES, CheckFailureError, HarnessError, run_check, wait_until

PATH = "/v1/collections/products"


def get_row_ids(cluster, node_id):
    """Return the IDs that node_id finds, or None if it refuses."""
    status, response = cluster.send_request(
        node_id, "POST", PATH + "/get", {"ids": [1, 2]}, timeout_s=3
    )
    return [int(row["id"]) for row in response["rows"]] if status == 200 else None


def check_moved_log(cluster, is_control):
    cluster.start_cluster()
    former_ids = cluster.call_api("n0", "PUT", PATH, {"dimension": 2})["log_node_ids"][1:]
    replica_ids = [node_id for node_id in cluster.node_ids if node_id not in former_ids]
    cluster.call_api("n0", "POST", PATH + "/upsert", {"rows": [{"id": 1, "vector": [1, 0]}]})
    for node_id in former_ids:
        request = {"node_id": node_id, "state": "draining"}
        if not wait_until(
            lambda: (
                cluster.call_api("n0", "POST", "/v1/cluster/node_state", request)["log_count"] == 0  # noqa: B023
            ),
            timeout_s=30,
        ):
            raise HarnessError(f"{node_id} is not drained after 30 s")
    cluster.wait_until_ready(*cluster.node_ids)
    time.sleep(3)
    cluster.kill_processes(*cluster.node_ids)
    for node_id in former_ids:
        shutil.rmtree(cluster.get_data_directory(node_id))
    if not is_control:
        cluster.start_processes("n5")
    time.sleep(2)
    cluster.kill_processes(*ETCD_NAMES)
    time.sleep(0.5)
    for name in ETCD_NAMES:
        shutil.rmtree(cluster.get_data_directory(name))
    cluster.start_processes(*ETCD_NAMES, *former_ids)
    time.sleep(8)

    early_row_ids = get_row_ids(cluster, former_ids[0])
    write_status = cluster.send_request(
        former_ids[0], "POST", PATH + "/upsert", {"rows": [{"id": 2, "vector": [2, 0]}]}
    )[0]
    cluster.start_processes(*replica_ids)
    wait_until(
        lambda: all(
            cluster.send_request(node_id, "GET", "/readyz")[0] == 200
            for node_id in cluster.node_ids
        ),
        timeout_s=20,
    )
    time.sleep(5)
    results = {node_id: get_row_ids(cluster, node_id) for node_id in cluster.node_ids}
    summary = (
        f"without the replicas, get returned {early_row_ids} and the upsert of row 2 got "
        f"{write_status}; with them, the rows are {results}"
    )
    expected_ids = {1, 2} if write_status == 200 else {1}
    if early_row_ids not in (None, [1]) or any(
        not expected_ids <= set(row_ids or []) for row_ids in results.values()
    ):
        raise CheckFailureError(f"{summary}, expected {sorted(expected_ids)}")
    return summary


run_check(check_moved_log, node_count=5)
