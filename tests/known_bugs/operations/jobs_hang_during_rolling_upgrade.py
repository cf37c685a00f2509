"""With an upgraded controller and a worker of 0.1.0, compactions stall and block later jobs.

Trigger: two of three machines are upgraded, including the controller. A client calls /compact.
Observed: the controller refuses the old worker's CountListRows response, which has no `list_radii`
("counted N lists and 0 radii"), so the job stays at "calibrating nprobe" for over 2 minutes, and
every job behind it waits. It then fails, unless it has published. Shuffles make the same call.
Expected: the job succeeds. docs/installation.md names only imports, restores, `target_recall` and
some searches as unavailable during a rolling upgrade.
--control: all three machines are upgraded. --long: waits 10 minutes instead of 60 s.
"""

import sys
import time

from operations_cluster import (
    IS_CONTROL,
    RELEASED_BINARY,
    create_collection,
    run_scenario,
    upgrade_all_but_one,
    upgrade_machine,
    upsert_rows,
)

PATH = "/v1/collections/products"
TIMEOUT_S = 600 if "--long" in sys.argv else 60


def run(cluster):
    cluster.start_machines(range(3), RELEASED_BINARY)
    create_collection(cluster, "products", 18000, segment_rows=1000)
    cluster.call_checked(0, "POST", PATH + "/compact")
    old_index = upgrade_all_but_one(cluster)
    if IS_CONTROL:
        upgrade_machine(cluster, old_index)
    upsert_rows(cluster, 0, "products", range(18000, 21000))
    start_time = time.monotonic()
    job_id = cluster.call_checked(0, "POST", PATH + "/compact", {"wait": False})["job_id"]
    while True:
        job = cluster.call_checked(0, "GET", f"/v1/jobs/{job_id}?wait_ms=5000")
        elapsed_s = time.monotonic() - start_time
        if job["state"] != "running" or elapsed_s >= TIMEOUT_S:
            return job["state"] == "succeeded", (
                f"after {elapsed_s:.0f} s, the compaction of 3,000 new rows is {job['state']}: "
                f"{job.get('error', {}).get('message', job['progress'])}"
            )


run_scenario(run)
