"""After a gradual shutdown, five of seven nodes cannot serve the catalog.

Trigger: four of seven nodes get SIGTERM 3 s apart, and then the rest stop. All but n0 and n1 start.
Observed: the list of collections gets 503 without end, since the voters are n0, n1 and n2.
Expected: 200, as in release 0695b4c.
--control stops all nodes at once.
"""

import signal
import time

from loopback_cluster import CheckFailureError, run_check, wait_until

PATH = "/v1/collections"


def check_list(cluster, is_control):
    cluster.start_cluster()
    time.sleep(2)
    for node_id in [] if is_control else cluster.node_ids[3:]:
        cluster.send_signal(signal.SIGTERM, node_id)
        cluster.processes.pop(node_id).wait()
        time.sleep(3)
    cluster.kill_processes(*cluster.node_ids)
    cluster.start_processes(*cluster.node_ids[2:])
    cluster.wait_until_ready(*cluster.node_ids[2:])
    wait_until(lambda: cluster.send_request("n2", "GET", PATH)[0] == 200, 15)
    status, body = cluster.send_request("n2", "GET", PATH)
    summary = f"with five of seven nodes ready, the list got {status}: {body}"
    if status == 200:
        return summary
    for node_id in ("n0", "n1"):
        request = {"node_id": node_id, "state": "removed"}
        cluster.call_api("n2", "POST", "/v1/cluster/node_state", request)
    status, _ = cluster.send_request("n2", "GET", PATH)
    raise CheckFailureError(f"{summary}; after the removal of n0 and n1 it got {status}")


run_check(check_list, node_count=7)
