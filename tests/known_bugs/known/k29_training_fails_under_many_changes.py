"""A training that spans 12 million changes fails.

Trigger: slow syncs of segment files prolong a training, while clients delete 13 million IDs.
Observed: 10 s later the job fails with RESOURCE_EXHAUSTED.
Expected: the training succeeds. With --control, it is prolonged for 30 s without deletes.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from known_bug_support import Cluster, SyncFaults, ViolationError, log, make_rows, run_script


def check(directory, options):
    cluster = Cluster(directory)
    sync_faults = SyncFaults(cluster)
    cluster.start_all()
    cluster.call("n0", "PUT", "items", {"dimension": 2})
    cluster.call("n0", "POST", "items/upsert", make_rows([*range(3000), 10**9]))
    cluster.call("n0", "POST", "items/compact")
    for node_id in cluster.node_ids:
        sync_faults.set_delay(node_id, 55_000, ".segment")
    job_id = cluster.call("n0", "POST", "items/train", {"list_count": 16, "wait": False})["job_id"]
    time.sleep(30 if options.control else 1)

    def delete_rows(first_id):
        body = json.dumps({"ids": list(range(first_id, first_id + 10_000))}).encode()
        cluster.call("n0", "POST", "items/delete", body)

    with ThreadPoolExecutor(4) as executor:
        list(
            executor.map(delete_rows, [] if options.control else range(10_000, 13_000_000, 10_000))
        )
    log("the deletes have ended")
    time.sleep(13)
    for node_id in cluster.node_ids:
        sync_faults.clear_fault(node_id)
    job = cluster.wait_for_job("n0", job_id, 60)
    if job["state"] != "succeeded":
        raise ViolationError(f"the training failed: {job['error']}")
    return "the training succeeded"


run_script(check)
