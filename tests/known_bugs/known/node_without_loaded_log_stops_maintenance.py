"""A node that cannot open one log file stops the collection's maintenance (P60, P61, P70, P72).

The node restarts with one log file whose `open` fails, as with a damaged inode or wrong
permissions. A symbolic link to itself stands for that. The node never loads the log, but it keeps
its lease and answers pings, so the cluster treats it as healthy.

controller: It remains the controller, and starts no job, flush or repair of the collection.
worker: The controller sends it tasks, each of which waits for its timeout of at least 60 s.

`--control` restarts the node with an intact file.
"""

from known_bug_support import Cluster, ViolationError, make_rows, run_script

NAME = "products"
REPAIR_DELAY_S = 3
JOB_TIMEOUT_S = 45
JOB_COUNT = 4
ROW_COUNT = 100


def compact_new_rows(cluster, node_id, first_row_id):
    """Returns the job once it has finished, or after JOB_TIMEOUT_S."""
    rows = make_rows(range(first_row_id, first_row_id + ROW_COUNT))
    cluster.call(node_id, "POST", f"{NAME}/upsert", rows)
    job_id = cluster.call(node_id, "POST", f"{NAME}/compact", {"wait": False})["job_id"]
    path = f"/v1/jobs/{job_id}?wait_ms={1000 * JOB_TIMEOUT_S}"
    return cluster.call(node_id, "GET", path, timeout_s=2 * JOB_TIMEOUT_S)


def check_maintenance(directory, options):
    cluster = Cluster(directory, 3, ["--repair-delay-s", REPAIR_DELAY_S]).start_all()
    cluster.call("n0", "PUT", NAME, {"dimension": 2})
    compact_new_rows(cluster, "n0", 0)
    controller_id = cluster.call("n0", "GET", "/v1/cluster")["controller_node_id"]
    worker_id, healthy_id = (node_id for node_id in cluster.node_ids if node_id != controller_id)
    damaged_id = controller_id if options.case == "controller" else worker_id

    cluster.kill(damaged_id)
    if not options.control:
        path = min((directory / damaged_id).glob("logs/*/log-*"))
        path.unlink()
        path.symlink_to(path)
    cluster.start_node(damaged_id)
    for job_index in range(1, JOB_COUNT + 1):
        job = compact_new_rows(cluster, healthy_id, job_index * ROW_COUNT)
        if job["state"] != "succeeded":
            raise ViolationError(
                f"the compaction of {ROW_COUNT} rows is {job} after {JOB_TIMEOUT_S} s, although "
                f"two nodes are healthy; {damaged_id} answers "
                f"{cluster.request(damaged_id, 'GET', '/readyz')}"
            )
    return f"{JOB_COUNT} compactions succeeded"


if __name__ == "__main__":
    run_script(check_maintenance, ("controller", "worker"))
