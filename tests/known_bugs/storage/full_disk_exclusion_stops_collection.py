"""After one disk was full for 6 s, the loss of the log leader stops the collection for good.

Trigger: a follower's disk fills. The leader's machine is then lost, and the full disk is freed.
Expected: the two healthy replicas serve, as with 0695b4c. With --control, no disk fills.
"""

import time

from storage_cluster import ViolationError, run_scenario, wait_until

PATH = "/v1/collections/items"


def scenario(cluster, arguments):
    for node_index in range(3):
        cluster.mount_small_disk(node_index, 32)
    cluster.start(3)
    cluster.call(0, "PUT", PATH, {"dimension": 2048})
    body = {"rows": [{"id": 1, "vector": [0.5] * 2048}]}
    cluster.call(0, "POST", PATH + "/upsert", body)
    cluster.wait_until_ready(range(3))
    leader, full, healthy = (
        int(node_id[1:]) for node_id in cluster.call(0, "GET", PATH)["log_node_ids"]
    )
    filler = cluster.get_data_directory(full) / "filler"
    try:
        with open(filler, "wb", buffering=0) as file:
            while not arguments.control and file.write(bytes(1 << 20)):
                pass
    except OSError:
        pass
    cluster.call(leader, "POST", PATH + "/upsert", body)
    time.sleep(6)
    cluster.stop_node(leader)
    filler.unlink()
    if not wait_until(
        lambda: cluster.send(healthy, "POST", PATH + "/upsert", body, 3)[0] == 200, 18
    ):
        response = cluster.send(healthy, "POST", PATH + "/get", {"ids": [1]})
        raise ViolationError(
            f"no write succeeds for 18 s with two healthy replicas; a get returns {response}"
        )
    return "the two healthy replicas accept writes"


run_scenario(scenario)
