"""A drain reports that a node can be stopped while it is still a voter of the catalog.

Trigger: the controller is killed. Four of seven nodes are drained with `sivf node drain`, and
stopped once it has succeeded. The controller's node restarts.
Observed: creations get 503 without end, although all active nodes run.
Expected: 200, as in release 0695b4c.
--control does not kill the controller.
"""

import subprocess
import time

from loopback_cluster import CheckFailureError, HarnessError, run_check


def check_creation(cluster, is_control):
    cluster.start_cluster()
    time.sleep(3)
    description = cluster.call_api("n0", "GET", "/v1/cluster")
    controller_id = next(value for key, value in description.items() if "controller" in key)
    other_ids = [node_id for node_id in cluster.node_ids if node_id != controller_id]
    client_id, drained_ids = other_ids[0], other_ids[2:]
    if not is_control:
        cluster.kill_processes(controller_id)
    endpoint = f"http://127.0.0.1:{cluster.get_port(client_id)}"
    commands = [
        subprocess.Popen([cluster.binary_path, "node", "drain", node_id, "--endpoint", endpoint])
        for node_id in drained_ids
    ]
    if any(command.wait(40) for command in commands):
        raise HarnessError("a drain failed")
    cluster.kill_processes(*drained_ids)
    if not is_control:
        cluster.start_processes(controller_id)
    time.sleep(15)
    status, body = cluster.send_request(client_id, "PUT", "/v1/collections/a", {"dimension": 2})
    summary = f"15 s after the drains, a creation got {status}: {str(body)[:250]}"
    if status != 200:
        raise CheckFailureError(summary)
    return summary


run_check(check_creation, node_count=7)
