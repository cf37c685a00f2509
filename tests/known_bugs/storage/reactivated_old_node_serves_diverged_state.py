"""A removed node of the previous release still serves a diverged state once the upgrade reopens.

Trigger: as in removed_old_node_serves_diverged_state.py. Then `sivf node activate n3` is sent to
the endpoints of n0 and n3. n0 refuses with 503, so the command fails over to n3, which accepts.
With `--new-id`, a machine with the previous release joins as n4 instead.
Observed: the old node is ready, and answers 200 without the rows of a published import.
Expected: a read on any node sees every acknowledged write (P13), or gets 503 (P30).
"""

import os
import subprocess

import numpy as np
import storage_cluster
from storage_cluster import BINARY, ViolationError, encode_part, require, run_scenario, wait_until

PATH = "/v1/collections/items"


def publish_import(cluster, job_id, row_ids):
    vectors = np.stack([row_ids, row_ids], axis=1)
    cluster.call(0, "PUT", f"/v1/jobs/{job_id}/parts/0", encode_part(vectors, row_ids))
    cluster.call(0, "POST", f"/v1/jobs/{job_id}/commit", {"part_count": 1})
    job = cluster.wait_for_job(0, job_id, 40)
    require(job["state"] == "succeeded", f"the import did not succeed: {job}")


def run(cluster, arguments):
    cluster.start(3)
    storage_cluster.BINARY = os.environ["SIVF_PREVIOUS_BINARY"]
    cluster.start_node(3)
    cluster.wait_until_ready([3])
    cluster.call(0, "PUT", PATH, {"dimension": 2})
    endpoints = ",".join(f"http://127.0.0.1:{cluster.get_http_port(index)}" for index in (0, 3))
    subprocess.run([BINARY, "node", "remove", "n3", "--endpoint", endpoints], check=True)
    cluster.stop_node(3)
    require(
        wait_until(lambda: len(cluster.call(0, "GET", "/v1/cluster")["nodes"]) == 3, 30),
        "n3 is still listed",
    )

    rank_job_id = cluster.call(0, "POST", f"{PATH}/imports")["job_id"]
    later_job_id = cluster.call(0, "POST", f"{PATH}/imports")["job_id"]
    response = cluster.call(0, "POST", f"{PATH}/imports", {"rank_job_id": rank_job_id})
    publish_import(cluster, response["job_id"], np.arange(100))
    publish_import(cluster, later_job_id, np.arange(100, 200))

    old_index = 4 if arguments.new_id else 3
    cluster.start_node(old_index)
    wait_until(lambda: cluster.send(old_index, "GET", "/v1/collections")[0] == 200, 10)
    if not arguments.control and not arguments.new_id:
        subprocess.run([BINARY, "node", "activate", "n3", "--endpoint", endpoints], timeout=70)
    wait_until(lambda: cluster.send(old_index, "GET", "/readyz")[0] == 200, 15)
    query = {"vector": [150, 150], "k": 1}
    status, response = cluster.send(old_index, "POST", f"{PATH}/search", query)
    if status == 200 and response["hits"][0]["id"] != "150":
        raise ViolationError(
            f"n{old_index} returned {response['hits']}, expected ID 150; its row_count is "
            f"{cluster.call(old_index, 'GET', PATH)['row_count']}, expected 200"
        )
    return f"n{old_index} answered the search with status {status} and no wrong hit"


run_scenario(run, lambda parser: parser.add_argument("--new-id", action="store_true"))
