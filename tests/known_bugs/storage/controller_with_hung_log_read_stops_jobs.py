"""A controller whose read of one log file hangs keeps its role, and starts no job (P47, P70, P72).

Trigger: the controller restarts, and its `open` of one log file never returns, as on a failing or
remote disk. A FIFO stands for that. --control restarts it with an intact file.
Observed: the collection has no job, flush or repair, although two nodes are healthy.
Expected: the controller resigns, as it does if the `open` fails (docs/maintenance.md).
"""

import os

import numpy as np
from storage_cluster import ViolationError, run_scenario

PATH = "/v1/collections/items"
JOB_TIMEOUT_S = 45


def run(cluster, arguments):
    cluster.start(3, ["--repair-delay-s", "3"])
    cluster.call(0, "PUT", PATH, {"dimension": 2})
    controller_index = int(cluster.call(0, "GET", "/v1/cluster")["controller_node_id"][1:])
    healthy_index = (controller_index + 1) % 3
    cluster.stop_node(controller_index)
    if not arguments.control:
        path = min(cluster.get_data_directory(controller_index).glob("logs/*/log-*"))
        path.unlink()
        os.mkfifo(path)
    cluster.start_node(controller_index)
    cluster.upsert_rows(healthy_index, "items", range(100), np.ones((100, 2)))
    job_id = cluster.call(healthy_index, "POST", PATH + "/compact", {"wait": False})["job_id"]
    job = cluster.wait_for_job(healthy_index, job_id, JOB_TIMEOUT_S)
    if job["state"] != "succeeded":
        controller_id = cluster.call(healthy_index, "GET", "/v1/cluster")["controller_node_id"]
        raise ViolationError(
            f"the compaction of 100 rows is {job['state']} after {JOB_TIMEOUT_S} s; "
            f"n{controller_index} has not loaded the log, and the controller is {controller_id}"
        )
    return "the compaction succeeded"


run_scenario(run)
