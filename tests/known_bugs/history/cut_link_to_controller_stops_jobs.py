"""One cut link between the controller and a healthy worker fails imports and stops compaction.

Trigger: three nodes with default options. Packets are dropped between the controller and one other
node; both reach the third node, etcd and the clients. After 10 s, (a) an import part is uploaded to
that node and committed, and a compact job is submitted behind it; (b) a compact job is submitted in
a collection with replication_factor 3.
Observed: (a) the import blocks the later job for about 60 s, and then fails with DATA_LOSS "part 0
of the import is only on node nX, which is down"; (b) the job does not finish (its retries report "2
workers are live, but replication_factor is 3"). Meanwhile every node is ready.
Expected: all three jobs succeed (the upload may be refused with a retryable status, and then goes
to another node).
With --control, the link between the two nodes that are not the controller is cut.
"""

import struct
import time

from namespace_cluster import ViolationError, run_check

JOB_TIMEOUT = 70


def check_jobs(cluster, is_control):
    rows = {"rows": [{"id": row_id, "vector": [row_id, row_id % 7]} for row_id in range(200)]}
    for name, replication_factor in (("double", 2), ("triple", 3)):
        cluster.call_api(
            "n0a",
            "PUT",
            f"/v1/collections/{name}",
            {"dimension": 2, "replication_factor": replication_factor},
        )
        cluster.call_api("n0a", "POST", f"/v1/collections/{name}/upsert", rows)
    controller = cluster.call_api("n0a", "GET", "/v1/cluster")["controller_node_id"] + "a"
    worker, third = (machine for machine in cluster.list_endpoints() if machine != controller)
    with cluster.drop_packets([worker], [third if is_control else controller]):
        time.sleep(10)  # The controller misses three pings.
        job_ids = {
            "the import": cluster.call_api(third, "POST", "/v1/collections/double/imports")[
                "job_id"
            ]
        }
        part_path, part = (
            f"/v1/jobs/{job_ids['the import']}/parts/0",
            struct.pack("<II2fQ", 1, 2, 1, 2, 1000),
        )
        if cluster.send_request(worker, "PUT", part_path, part)[0] != 200:
            cluster.call_api(third, "PUT", part_path, part)
        cluster.call_api(
            third, "POST", f"/v1/jobs/{job_ids['the import']}/commit", {"part_count": 1}
        )
        for description, name in (
            ("the compact job behind it", "double"),
            ("the compact job with replication_factor 3", "triple"),
        ):
            job_ids[description] = cluster.call_api(
                third, "POST", f"/v1/collections/{name}/compact", {"wait": False}
            )["job_id"]
        start, jobs = time.monotonic(), {}
        for description, job_id in job_ids.items():
            while (job := cluster.call_api(third, "GET", f"/v1/jobs/{job_id}?wait_ms=1000"))[
                "state"
            ] == "running" and time.monotonic() < start + JOB_TIMEOUT:
                pass
            jobs[description] = job, time.monotonic() - start
        ready_statuses = [
            cluster.send_request(machine, "GET", "/readyz")[0]
            for machine in cluster.list_endpoints()
        ]
    summary = "; ".join(
        f"{description} is {job['state']} after {duration:.0f} s "
        f"{job.get('error', {}).get('message') or job['progress']}".strip()
        for description, (job, duration) in jobs.items()
    )
    if any(job["state"] != "succeeded" for job, _ in jobs.values()):
        raise ViolationError(f"{summary}; /readyz has the statuses {ready_statuses}")
    return summary


if __name__ == "__main__":
    run_check(check_jobs, node_count=3)
