"""After any node has started, an import cannot publish while one node is down, and each retry
leaves another copy of it.

Trigger: an import whose new IDs lie between existing ones, while the worker n3 is down for less
than the repair delay. The node n4, which is only a coordinator, starts while the job runs. Every
segment has a live holder.
Observed: the commit has all holders of all overlapping segments confirm their files, also of
unchanged segments, and fails at n3. The job then builds all its segments again, over and over.
Those of earlier attempts belong to the unfinished job, so none is collected.
Expected: the import succeeds, as it does without that start, and takes the space of one import.
"""

import time

import numpy as np
from storage_cluster import ViolationError, encode_part, require, run_scenario, wait_until

DIMENSION = 128
ROW_COUNT = 40_000
TIMEOUT_S = 40
PATH = "/v1/collections/items"


def run(cluster, arguments):
    vectors = np.random.default_rng(1).standard_normal((2, ROW_COUNT, DIMENSION), np.float32)
    # One thread and the scalar kernels make the job last a few seconds.
    cluster.start(3, ["--threads", "1", "--instruction-set", "scalar"])
    cluster.start_node(3, ["--roles", "worker"])
    cluster.wait_until_ready([3])
    cluster.call(
        0, "PUT", PATH, {"dimension": DIMENSION, "segment_rows": 2000, "layout": "row_range"}
    )
    cluster.import_rows(
        [0], "items", 2 * np.arange(ROW_COUNT), vectors[0], centroids=vectors[0, :4096]
    )
    job_id = cluster.call(0, "POST", PATH + "/imports")["job_id"]
    cluster.call(
        0,
        "PUT",
        f"/v1/jobs/{job_id}/parts/0",
        encode_part(vectors[1], 2 * np.arange(ROW_COUNT) + 1),
    )
    cluster.stop_node(3)
    require(
        wait_until(
            lambda: cluster.call(0, "GET", "/v1/cluster")["collections"][0][
                "under_replicated_segment_count"
            ],
            20,
        ),
        "the absence of n3 is not noticed",
    )
    start_time = time.monotonic()
    cluster.call(0, "POST", f"/v1/jobs/{job_id}/commit", {"part_count": 1})
    if not arguments.control:
        cluster.start_node(4, ["--roles", "coordinator"])
        cluster.wait_until_ready([4])
        require(
            cluster.call(0, "GET", PATH)["row_count"] == ROW_COUNT,
            "the import was published before n4 started",
        )
    is_published = wait_until(
        lambda: cluster.call(0, "GET", PATH)["row_count"] == 2 * ROW_COUNT, TIMEOUT_S
    )
    job = cluster.call(0, "GET", f"/v1/jobs/{job_id}")
    file_count = len(
        list(cluster.directory.glob(f"n*/files/*/{job_id.rsplit('-', 1)[1]}-*.segment"))
    )
    if not is_published:
        raise ViolationError(
            f"after {TIMEOUT_S} s the unpublished import is {job['state']} "
            f"({job.get('progress') or job.get('error')}) and "
            f"has {file_count} segment files, expected 40"
        )
    return (
        f"the import was published in {time.monotonic() - start_time:.0f} s with {file_count} "
        "segment files"
    )


run_scenario(run)
