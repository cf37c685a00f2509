"""P74, P90: `sivf node remove` does not wait for a backup if its endpoint is a new node.

Two nodes are added during a backup, and two are removed and
stopped. No fault is injected. `--control` sends the commands to a node that predates the backup.
With `--restart`, n1 restarts after a training, and only n0 is removed, through such a node; the
control then omits the restart.
"""

import base64
import subprocess
import sys
import time

import numpy as np
from loopback_cluster import ViolationError, run_check

COLLECTION_PATH = "/v1/collections/rows"
REMOVED_NODE_IDS = ("n0", "n1")
NEW_NODE_IDS = ("n3", "n4")
DIMENSION = 256


def upsert_rows(cluster, row_count):
    vectors = np.random.default_rng(1).standard_normal((row_count, DIMENSION)).astype("<f4")
    rows = [
        {"id": row_id, "vector": base64.b64encode(vector.tobytes()).decode()}
        for row_id, vector in enumerate(vectors)
    ]
    cluster.call_api("n2", "POST", COLLECTION_PATH + "/upsert", {"rows": rows})


def remove_nodes(cluster, node_ids, endpoint_node_id):
    """Return the IDs of the nodes whose removal succeeded within 20 s, after stopping them."""
    endpoint = f"http://127.0.0.1:{cluster.ports[endpoint_node_id]}"
    stopped_ids = []
    for node_id in node_ids:
        command = [cluster.binary_path, "node", "remove", node_id, "--endpoint", endpoint]
        try:
            subprocess.run(command, check=True, timeout=20)
        except subprocess.TimeoutExpired:
            break
        cluster.kill_processes(node_id)
        stopped_ids.append(node_id)
    return stopped_ids


def check_backup(cluster, is_control):
    cluster.call_api("n2", "PUT", COLLECTION_PATH, {"dimension": DIMENSION, "segment_rows": 1000})
    upsert_rows(cluster, 9000)
    cluster.call_api("n2", "POST", COLLECTION_PATH + "/compact")
    options = {"idle_timeout_ms": 60000, "part_rows": 1000}
    backup = cluster.call_api("n2", "POST", COLLECTION_PATH + "/backups", options)
    job_path = f"/v1/jobs/{backup['job_id']}"
    part_index = [sorted(ids) for ids in backup["part_node_ids"]].index(list(REMOVED_NODE_IDS))
    part_path = f"{job_path}/parts/{part_index}"
    cluster.call_api("n2", "GET", part_path)
    for _ in range(40):  # 40 MiB of writes cause a checkpoint, from which new nodes start.
        upsert_rows(cluster, 1000)
    time.sleep(3)

    for node_id in NEW_NODE_IDS:
        cluster.ports[node_id] = max(cluster.ports.values()) + 3
        cluster.start_processes(node_id)
    cluster.wait_until_ready(*NEW_NODE_IDS)
    if "--restart" in sys.argv:
        cluster.call_api("n2", "POST", COLLECTION_PATH + "/train")
        if not is_control:
            cluster.kill_processes("n1")
            cluster.start_processes("n1")
            cluster.wait_until_ready("n1")
        time.sleep(8)  # Replaced files are retained for 5 s.
        cluster.call_api("n2", "GET", part_path)
        stopped_ids = remove_nodes(cluster, ["n0"], "n2")
    else:
        stopped_ids = remove_nodes(cluster, REMOVED_NODE_IDS, "n2" if is_control else "n3")

    responses = [
        cluster.send_request(node_id, "GET", part_path, timeout=8)
        for node_id in ("n2", *NEW_NODE_IDS)
    ]
    if all(status != 200 for status, _ in responses):
        state = cluster.call_api("n2", "GET", job_path)["state"]
        raise ViolationError(
            f"the removal of {stopped_ids} succeeded while the backup is {state}, and no node "
            f"serves part {part_index}: {responses[0]}"
        )
    return f"the removal of {stopped_ids} succeeded, and part {part_index} is readable"


if __name__ == "__main__":
    run_check(check_backup, 3)
