"""A node keeps the files of a dropped collection if it has missed over 2,048 ranges of dropped IDs.

Trigger: while n3 is down, a collection is dropped. Then 2,700 temporary collections are created and
dropped. Three clients create each at once, and the IDs of the refused requests separate the ranges.
Observed: n3 keeps logs/ID of the first collection.
Expected: n3 deletes it.
--control creates each temporary collection with one request.
"""

import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor

from loopback_cluster import (
    ETCD_NAMES,
    CheckFailureError,
    Cluster,
    HarnessError,
    run_check,
    wait_until,
)

PATH = "/v1/collections/items"
TEMPORARY_COLLECTION_COUNT = 2700


def create_concurrently(cluster: Cluster, node_id: str, path: str, request_count: int) -> None:
    connections = [
        http.client.HTTPConnection("127.0.0.1", cluster.get_port(node_id), timeout=40)
        for _ in range(request_count)
    ]
    for connection in connections:
        connection.connect()
    for connection in connections:
        connection.request("PUT", path, json.dumps({"dimension": 2}))
    for connection in connections:
        connection.getresponse().read()
        connection.close()


def check_dropped_files(cluster: Cluster, is_control: bool) -> str:
    for name in (*cluster.node_ids, *ETCD_NAMES):  # Syncs dominate the duration on a disk.
        cluster.mount_tmpfs(cluster.get_data_directory(name), 1024)
    cluster.start_cluster()
    cluster.call_api("n0", "PUT", PATH, {"dimension": 2, "replication_factor": 4})
    rows = [{"id": row_id, "vector": [row_id, 0]} for row_id in range(100)]
    cluster.call_api("n0", "POST", PATH + "/upsert", {"rows": rows})
    cluster.call_api("n0", "POST", PATH + "/compact", {})

    def count_files() -> int:
        directory = cluster.get_data_directory("n3")
        return len([*directory.glob("logs/*/*"), *directory.glob("files/*/*")])

    file_count = count_files()
    if file_count == 0:
        raise HarnessError("n3 has no files of the collection")
    cluster.kill_processes("n3")
    cluster.call_api("n0", "DELETE", PATH)
    time.sleep(4)

    def create_and_drop(index: int) -> None:
        node_id, path = f"n{index % 3}", f"/v1/collections/temporary{index}"
        create_concurrently(cluster, node_id, path, 1 if is_control else 3)
        cluster.send_request(node_id, "DELETE", path)

    with ThreadPoolExecutor(48) as executor:
        list(executor.map(create_and_drop, range(TEMPORARY_COLLECTION_COUNT)))
    time.sleep(3)  # The controller folds tombstones into ranges once per second.
    cluster.start_processes("n3")
    cluster.wait_until_ready("n3")
    if not wait_until(lambda: count_files() == 0, 10):
        raise CheckFailureError(
            f"10 s after it became ready, n3 has {count_files()} of {file_count} files "
            "of the dropped collection"
        )
    return f"n3 deleted the {file_count} files of the dropped collection"


run_check(check_dropped_files, node_count=4)
