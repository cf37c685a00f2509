"""A log leader whose internal port is blocked stops the writes through all other nodes.

Trigger: three nodes with default options. A firewall drops the packets to the RPC port of the log's
leader. The leader's own connections, etcd and the clients are unaffected.
Observed: the node stays the leader, and no write through another node succeeds.
Expected: the other two nodes accept writes within 15 s, as they do if the leader is down.
With --control, the port of a follower is blocked.
"""

import time

from namespace_cluster import RPC_PORT, ViolationError, run_check, run_ip

COLLECTION_PATH = "/v1/collections/items"
WRITE_TIMEOUT = 75  # Exceeds the repair delay.


def check_writes(cluster, is_control):
    rows = {"rows": [{"id": 1, "vector": [1, 2]}]}
    cluster.call_api("n0a", "PUT", COLLECTION_PATH, {"dimension": 2})
    for machine in cluster.list_endpoints():
        cluster.call_api(machine, "POST", f"{COLLECTION_PATH}/upsert", rows)
    replica_ids = cluster.call_api("n0a", "GET", COLLECTION_PATH)["log_node_ids"]
    controller_id = cluster.call_api("n0a", "GET", "/v1/cluster")["controller_node_id"]
    blocked = replica_ids[1 if is_control else 0] + "a"
    others = [machine for machine in cluster.list_endpoints() if machine != blocked]
    run_ip([f"rule add to {cluster.get_address(blocked)} ipproto tcp dport {RPC_PORT} blackhole"])
    start, errors = time.monotonic(), []
    while time.monotonic() < start + WRITE_TIMEOUT:
        machine = others[len(errors) % 2]
        status, response = cluster.send_request(
            machine, "POST", f"{COLLECTION_PATH}/upsert", rows, timeout=20
        )
        if status == 200:
            duration = time.monotonic() - start
            summary = f"the first write succeeded after {duration:.0f} s"
            if duration > 30:
                raise ViolationError(f"{summary}; blocked {blocked}, controller {controller_id}")
            return summary
        errors.append(f"{status} {response['error']['message']}")
    ready_statuses = [
        cluster.send_request(machine, "GET", "/readyz")[0] for machine in cluster.list_endpoints()
    ]
    raise ViolationError(
        f"all {len(errors)} writes through {others} failed for {WRITE_TIMEOUT} s ({errors[-1]}); "
        f"the controller was {controller_id}; /readyz has the statuses {ready_statuses}"
    )


if __name__ == "__main__":
    run_check(check_writes, node_count=3)
