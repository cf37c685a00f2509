"""A worker that can call only etcd, but still accepts calls, stops the jobs (P50).

Trigger: four nodes. A firewall drops one worker's packets to the RPC ports of the others, as a
missing egress rule does. It is neither the controller nor a log replica.
Observed: it answers the controller's pings, so it keeps receiving tasks. Each waits for log entries
that the worker cannot fetch, until a timeout of at least 60 s.
Expected: a compaction of 100 rows takes seconds, as it does if both directions are blocked.
With --control, both directions are blocked.
"""

import time

from namespace_cluster import RPC_PORT, ViolationError, run_check, run_ip

PATH = "/v1/collections/items"
ROW_COUNT = 100
JOB_COUNT = 6
JOB_TIMEOUT_S = 45
DETECTION_TIMEOUT_S = 10


def compact_new_rows(cluster, machine, job_index):
    """Returns the job once it has finished, or after JOB_TIMEOUT_S."""
    rows = [{"id": job_index * ROW_COUNT + i, "vector": [i, job_index]} for i in range(ROW_COUNT)]
    cluster.call_api(machine, "POST", f"{PATH}/upsert", {"rows": rows})
    job_id = cluster.call_api(machine, "POST", f"{PATH}/compact", {"wait": False})["job_id"]
    path = f"/v1/jobs/{job_id}?wait_ms={1000 * JOB_TIMEOUT_S}"
    return cluster.call_api(machine, "GET", path, timeout=2 * JOB_TIMEOUT_S)


def check_jobs(cluster, is_control):
    replica_ids = cluster.call_api("n0a", "PUT", PATH, {"dimension": 2})["log_node_ids"]
    (worker_id,) = set(cluster.node_ids) - set(replica_ids)
    worker, endpoint = worker_id + "a", replica_ids[0] + "a"
    cluster.kill_processes(worker)
    while cluster.call_api(endpoint, "GET", "/v1/cluster")["controller_node_id"] not in replica_ids:
        time.sleep(0.2)
    cluster.start_processes(worker)
    cluster.wait_until_ready()
    compact_new_rows(cluster, endpoint, 0)

    address = cluster.get_address(worker)
    run_ip(
        f"rule add {direction} {address} ipproto tcp dport {RPC_PORT} blackhole"
        for direction in (("from", "to") if is_control else ("from",))
    )
    time.sleep(DETECTION_TIMEOUT_S)
    for job_index in range(1, JOB_COUNT + 1):
        job = compact_new_rows(cluster, endpoint, job_index)
        if job["state"] != "succeeded":
            raise ViolationError(
                f"the compaction of {ROW_COUNT} rows is {job} after {JOB_TIMEOUT_S} s, although "
                f"three nodes are healthy; /readyz of {worker_id} has the status "
                f"{cluster.send_request(worker, 'GET', '/readyz')[0]}"
            )
    return f"{JOB_COUNT} compactions succeeded"


if __name__ == "__main__":
    run_check(check_jobs, node_count=4, serve_options=["--repair-delay-s", "3"])
