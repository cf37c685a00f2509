"""Nodes that return after `sivf node recover` delete the recovered collection, with the writes
acknowledged since.

Trigger: n2 is down while the collection is dropped and created again. Then n0 and n1 stop, and etcd
loses its data. The operator starts n2 and a new node, and runs `sivf node recover
--accept-data-loss`. Row 3 is then upserted. Later, n0 and n1 start again with their disks.
Observed: their catalog files drop the recovered collection, whose files are deleted, and the
abandoned one takes its name.
Expected: the returning nodes discard what the cluster gave up, or wait. Row 3 stays readable, under
this or another name.
--control leaves out the drop and recreation.
"""

import shutil
import subprocess
import time

from loopback_cluster import ETCD_NAMES, CheckFailureError, HarnessError, run_check, wait_until

PATH = "/v1/collections/products"


def upsert_row(cluster, node_id, row_id):
    cluster.call_api(
        node_id, "POST", PATH + "/upsert", {"rows": [{"id": row_id, "vector": [row_id, 0]}]}
    )


def check_returning_nodes(cluster, is_control):
    cluster.start_cluster()
    cluster.call_api("n0", "PUT", PATH, {"dimension": 2})
    upsert_row(cluster, "n2", 1)
    time.sleep(1)
    cluster.kill_processes("n2")
    if not is_control:
        cluster.call_api("n0", "DELETE", PATH)
        cluster.call_api("n0", "PUT", PATH, {"dimension": 2})
    upsert_row(cluster, "n0", 2)
    cluster.kill_processes("n0", "n1", *ETCD_NAMES)
    time.sleep(0.5)
    for name in ETCD_NAMES:
        shutil.rmtree(cluster.get_data_directory(name))

    cluster.start_processes(*ETCD_NAMES, "n2", "n3")
    if not wait_until(
        lambda: (
            [
                node["node_id"]
                for node in cluster.call_api("n2", "GET", "/v1/cluster")["nodes"]
                if node["live"]
            ]
            == ["n2", "n3"]
        ),
        30,
    ):
        raise HarnessError("the live nodes are not n2 and n3 after 30 s")
    time.sleep(1)
    subprocess.run(
        [
            cluster.binary_path,
            "node",
            "recover",
            "--endpoint",
            f"http://127.0.0.1:{cluster.get_port('n2')}",
            "--accept-data-loss",
        ],
        check=True,
        timeout=90,
    )
    upsert_row(cluster, "n2", 3)
    cluster.wait_until_ready("n2", "n3")
    time.sleep(2)

    cluster.start_processes("n0", "n1")
    wait_until(
        lambda: all(
            cluster.send_request(node_id, "GET", "/readyz")[0] == 200 for node_id in ("n0", "n1")
        ),
        timeout_s=20,
    )
    time.sleep(2)
    row_ids = {}
    for collection in cluster.call_api("n2", "GET", "/v1/cluster")["collections"]:
        rows = cluster.call_api(
            "n2", "POST", f"/v1/collections/{collection['name']}/get", {"ids": [1, 2, 3]}
        )["rows"]
        row_ids[collection["name"]] = [int(row["id"]) for row in rows]
    if not any(3 in ids for ids in row_ids.values()):
        raise CheckFailureError(
            f"the collections have the rows {row_ids}, expected row 3, which was acknowledged "
            "after the recovery"
        )
    return f"the collections have the rows {row_ids}"


run_check(check_returning_nodes, node_count=3)
