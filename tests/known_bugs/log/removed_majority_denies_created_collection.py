"""After etcd loses its data, a majority of an earlier membership denies an acknowledged collection.

Trigger: three of five nodes are down. A creation gets 503, whose message advises `sivf node
remove`. One of the three is removed, and a collection is created and written. After a power loss
that empties etcd, the three start first. With --grow, two of three nodes are down and removed,
and two are added.
Observed: 404 for the collection. A PUT creates an empty one, which keeps the name.
Expected: 503 until a node that has saved the collection returns, and then its row.
--control keeps etcd's data.
"""

import shutil
import sys
import time

from loopback_cluster import ETCD_NAMES, CheckFailureError, run_check, wait_until

PATH = "/v1/collections/orders"
ADDS_NODES = "--grow" in sys.argv


def check_created_collection(cluster, is_control):
    cluster.start_cluster()
    cluster.call_api("n0", "GET", "/v1/collections")
    stale_ids = ["n1", "n2"] if ADDS_NODES else ["n2", "n3", "n4"]
    current_ids = ["n0", "n3", "n4"] if ADDS_NODES else ["n0", "n1"]
    time.sleep(10)
    cluster.kill_processes(*stale_ids)
    time.sleep(5)
    if ADDS_NODES:
        cluster.start_processes("n3", "n4")
        cluster.wait_until_ready(*current_ids)
        for node_id in stale_ids:
            request = {"node_id": node_id, "state": "removed"}
            cluster.call_api("n0", "POST", "/v1/cluster/node_state", request)
    else:
        request = {"node_id": "n4", "state": "removed"}
        cluster.call_api("n0", "POST", "/v1/cluster/node_state", request)
    cluster.call_api("n0", "PUT", PATH, {"dimension": 2})
    cluster.call_api("n0", "POST", PATH + "/upsert", {"rows": [{"id": 1, "vector": [1, 0]}]})
    time.sleep(2)

    cluster.kill_processes(*current_ids, *ETCD_NAMES)
    time.sleep(0.5)
    if not is_control:
        for name in ETCD_NAMES:
            shutil.rmtree(cluster.get_data_directory(name))
    cluster.start_processes(*ETCD_NAMES, *stale_ids)
    is_denied = wait_until(lambda: cluster.send_request("n2", "GET", PATH)[0] == 404, 12)
    creation_status = cluster.send_request("n2", "PUT", PATH, {"dimension": 2})[0]
    cluster.start_processes(*current_ids)
    cluster.wait_until_ready(*current_ids, *stale_ids)
    rows = cluster.call_api("n0", "POST", PATH + "/get", {"ids": [1]})["rows"]
    summary = (
        f"404 for the acknowledged collection: {is_denied}; an equal PUT got {creation_status}; "
        f"with all nodes it has {len(rows)} of 1 rows, and the list is "
        f"{cluster.call_api('n0', 'GET', '/v1/collections')}"
    )
    if is_denied or not rows:
        raise CheckFailureError(summary)
    return summary


run_check(check_created_collection, node_count=3 if ADDS_NODES else 5)
