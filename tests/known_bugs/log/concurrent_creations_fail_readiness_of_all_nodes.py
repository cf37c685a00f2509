"""Concurrent creations make all nodes unready at once, although no process or link has failed.

Trigger: 100 collections are created by 64 clients on disks whose syncs take 300 ms.
Observed: each node is over 1 s behind the other replicas in some new log, so /readyz is 503 on all.
Expected: a node stays ready, since all of them serve the existing collection.
--control creates 4 collections, one at a time.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from loopback_cluster import CheckFailureError, run_check

LIBRARY_SOURCE = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void DelaySync(void) {
  if (access(getenv("SYNC_DELAY_FILE"), F_OK) == 0) usleep(1000 * atoi(getenv("SYNC_DELAY_MS")));
}
int fsync(int descriptor) { DelaySync(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { DelaySync(); return syscall(SYS_fdatasync, descriptor); }
"""


def check_readiness(cluster, is_control):
    delay_path = cluster.directory / "delay_syncs"
    environment = {
        "LD_PRELOAD": cluster.compile_library(LIBRARY_SOURCE),
        "SYNC_DELAY_FILE": str(delay_path),
        "SYNC_DELAY_MS": os.environ.get("SYNC_DELAY_MS", "300"),
    }
    cluster.environments = dict.fromkeys(cluster.node_ids, environment)
    cluster.start_cluster()
    cluster.call_api("n0", "PUT", "/v1/collections/existing", {"dimension": 2})
    time.sleep(2)
    delay_path.touch()

    def create_collection(index):
        cluster.call_api(f"n{index % 3}", "PUT", f"/v1/collections/t{index}", {"dimension": 2})

    unready_counts = []
    with ThreadPoolExecutor(1 if is_control else 64) as pool:
        futures = [pool.submit(create_collection, i) for i in range(4 if is_control else 100)]
        while not all(future.done() for future in futures):
            statuses = [cluster.send_request(n, "GET", "/readyz")[0] for n in cluster.node_ids]
            unready_counts.append(len(statuses) - statuses.count(200))
            time.sleep(0.05)
        for future in futures:
            future.result()
    summary = "samples (every 50 ms) with 0, 1, 2 and 3 unready nodes: " + ", ".join(
        str(unready_counts.count(node_count)) for node_count in range(4)
    )
    if max(unready_counts) > 1:
        raise CheckFailureError(summary)
    return summary


run_check(check_readiness, node_count=3)
