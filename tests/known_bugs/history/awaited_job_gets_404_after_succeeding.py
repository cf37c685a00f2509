"""P28: `POST /train` is answered 404, which means "not applied", although the job succeeded.

The node that awaits the job is paused while other clients
finish 140 jobs of the collection. With `--control` they finish 100.
"""

import base64
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from loopback_cluster import ViolationError, run_check

COLLECTION_PATH = "/v1/collections/rows"
LIST_COUNT = 1000


def check_job_status(cluster, is_control):
    description = cluster.call_api("n0", "PUT", COLLECTION_PATH, {"dimension": 128})
    controller_id = cluster.call_api("n0", "GET", "/v1/cluster")["controller_node_id"]
    paused_id = next(
        node_id
        for node_id in reversed(cluster.node_ids)
        if node_id != controller_id and node_id not in description["log_node_ids"]
    )
    vectors = np.random.default_rng(1).standard_normal((10000, 128)).astype("<f4")
    rows = [
        {"id": row_id, "vector": base64.b64encode(vector.tobytes()).decode()}
        for row_id, vector in enumerate(vectors)
    ]
    cluster.call_api("n0", "POST", COLLECTION_PATH + "/upsert", {"rows": rows})
    cluster.call_api(paused_id, "GET", COLLECTION_PATH)

    def get_version():
        return cluster.call_api("n0", "GET", COLLECTION_PATH)["snapshot_version"]

    previous_version = get_version()
    with ThreadPoolExecutor(1) as executor:
        request = (paused_id, "POST", COLLECTION_PATH + "/train", {"list_count": LIST_COUNT}, 70)
        training = executor.submit(cluster.send_request, *request)
        while get_version() == previous_version:
            time.sleep(0.002)
        time.sleep(0.03)
        cluster.send_signal([paused_id], signal.SIGSTOP)
        start_time = time.monotonic()
        if training.done():
            raise RuntimeError(f"the training ended before the pause: {training.result()}")
        cluster.call_api("n0", "POST", COLLECTION_PATH + "/compact")
        # A cancelled import is the cheapest job; backups and compactions count alike.
        for _ in range(100 if is_control else 140):
            job_id = cluster.call_api("n0", "POST", COLLECTION_PATH + "/imports")["job_id"]
            cluster.call_api("n0", "DELETE", f"/v1/jobs/{job_id}")
        cluster.send_signal([paused_id], signal.SIGCONT)
        print(f"{paused_id} was paused for {time.monotonic() - start_time:.1f} s")
        status, response = training.result()
    list_count = cluster.call_api("n0", "GET", COLLECTION_PATH)["model_list_count"]
    if 400 <= status < 500 and list_count == LIST_COUNT:
        raise ViolationError(
            f"/train has status {status} ({response}), but model_list_count is {list_count}"
        )
    return f"/train has status {status}, and model_list_count is {list_count}"


if __name__ == "__main__":
    run_check(check_job_status, 5)
