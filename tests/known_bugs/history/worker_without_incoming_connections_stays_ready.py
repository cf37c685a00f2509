"""`sivf ready` succeeds although no node can call a worker (P58).

Trigger: four nodes. A firewall drops the packets to the RPC port of the node without a log replica.
Its own calls succeed.
Observed: /readyz?for=restart stays 200 on every node. After the next machine has stopped, the
searches through the remaining log replicas fail.
Expected: some node refuses the restart, or the searches continue.
--control: no packet is dropped.
"""

import time

from namespace_cluster import RPC_PORT, ViolationError, run_check, run_ip

PATH = "/v1/collections/items"
ROW_COUNT = 8000
PARTITION_DURATION_S = 20


def check_readiness(cluster, is_control):
    settings = {"dimension": 2, "segment_rows": 1000, "layout": "row_range"}
    replica_ids = cluster.call_api("n0a", "PUT", PATH, settings)["log_node_ids"]
    (worker_id,) = set(cluster.node_ids) - set(replica_ids)
    rows = [{"id": row_id, "vector": [row_id, 0]} for row_id in range(ROW_COUNT)]
    cluster.call_api("n0a", "POST", f"{PATH}/upsert", {"rows": rows})
    cluster.call_api("n0a", "POST", f"{PATH}/compact")
    segments = cluster.call_api("n0a", "GET", PATH)["segments"]
    holder_ids = next(s["node_ids"] for s in segments if worker_id in s["node_ids"])
    (next_id,) = set(holder_ids) - {worker_id}
    if not is_control:
        address = cluster.get_address(worker_id + "a")
        run_ip([f"rule add priority 50 to {address} ipproto tcp dport {RPC_PORT} blackhole"])
    time.sleep(PARTITION_DURATION_S)
    for machine in cluster.list_endpoints():
        if cluster.send_request(machine, "GET", "/readyz?for=restart")[0] != 200:
            return f"{machine} is not ready for a restart"
    cluster.kill_processes(next_id + "a")
    time.sleep(6)
    query = {"vector": [0, 0], "nprobe": 1000, "timeout_ms": 5000}
    statuses = [
        cluster.send_request(node_id + "a", "POST", f"{PATH}/search", query)[0]
        for node_id in sorted(set(replica_ids) - {next_id})
    ]
    if 200 not in statuses:
        raise ViolationError(
            f"all nodes were ready for a restart after {worker_id} had received no call for "
            f"{PARTITION_DURATION_S} s; after {next_id} was stopped, searches got {statuses}"
        )
    return "searches continue without the next machine"


if __name__ == "__main__":
    run_check(check_readiness, node_count=4)
