"""A worker without a log replica stays ready while it reaches no other node (P58).

Trigger: four nodes. The one without a replica is cut off from the others, but reaches etcd.
Observed: it serves no request, and its log is stale, but /readyz and /readyz?for=restart are 200 on
every node. Stopping the next machine then makes segments unavailable.
Expected: its readiness fails, as that of a partitioned log replica does.
With --control, there is no partition.
"""

import time

from namespace_cluster import ViolationError, run_check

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
    endpoint = min(set(replica_ids) - {next_id}) + "a"
    query = {"vector": [0, 0], "nprobe": 1000, "timeout_ms": 5000}

    with cluster.drop_packets([] if is_control else [worker_id + "a"], cluster.node_machines):
        cluster.call_api(endpoint, "POST", f"{PATH}/delete", {"ids": [0]})
        time.sleep(PARTITION_DURATION_S)
        worker_status = cluster.send_request(worker_id + "a", "POST", f"{PATH}/search", query)[0]
        for machine in cluster.list_endpoints():
            if cluster.send_request(machine, "GET", "/readyz?for=restart")[0] != 200:
                return f"{machine} is not ready for a restart"
        cluster.kill_processes(next_id + "a")
        status, response = cluster.send_request(endpoint, "POST", f"{PATH}/search", query)
    if status != 200:
        raise ViolationError(
            f"all nodes were ready for a restart after {worker_id} had been cut off for "
            f"{PARTITION_DURATION_S} s and had answered a search with {worker_status}; after "
            f"{next_id} was stopped, a search through {endpoint} got {status} {response}"
        )
    return "searches continue without the next machine"


if __name__ == "__main__":
    run_check(check_readiness, node_count=4)
