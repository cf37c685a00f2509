"""After the loss of one node, many collections elect no leader, because their votes wait for each
other's syncs.

Trigger: 600 idle collections on disks whose syncs take 300 ms. The node that leads their logs is
killed.
Observed: a vote waits in the disk queue for longer than its timeout of 3 s, and each retry has a
new epoch, which needs another sync.
Expected: every collection has a leader again. The three syncs per collection take 34 s on 16 disk
threads.
--control uses 80 collections.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from loopback_cluster import CheckFailureError, run_check, wait_until

LIBRARY_SOURCE = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void DelaySync(void) { if (access(getenv("SYNC_DELAY_FILE"), F_OK) == 0) usleep(300000); }
int fsync(int descriptor) { DelaySync(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { DelaySync(); return syscall(SYS_fdatasync, descriptor); }
"""


def check_elections(cluster, is_control):
    collection_count = 80 if is_control else 600
    delay_path = cluster.directory / "delay_syncs"
    environment = {
        "LD_PRELOAD": cluster.compile_library(LIBRARY_SOURCE),
        "SYNC_DELAY_FILE": str(delay_path),
    }
    cluster.environments = dict.fromkeys(cluster.node_ids, environment)
    cluster.start_cluster()
    with ThreadPoolExecutor(24) as pool:
        list(
            pool.map(
                lambda index: cluster.call_api(
                    "n0", "PUT", f"/v1/collections/tenant{index}", {"dimension": 2}
                ),
                range(collection_count),
            )
        )
    cluster.wait_until_ready(*cluster.node_ids)
    delay_path.touch()
    cluster.kill_processes("n0")
    start_time, counts = time.monotonic(), []

    def list_leaderless_names():
        names = [
            entry["name"]
            for entry in cluster.call_api("n1", "GET", "/v1/cluster")["collections"]
            if entry["log_node_ids"][0] == "n0"
        ]
        counts.append(len(names))
        return names

    if not wait_until(lambda: not list_leaderless_names(), timeout_s=70, interval_s=5):
        name = list_leaderless_names()[0]
        status = cluster.send_request(
            "n1", "POST", f"/v1/collections/{name}/upsert", {"rows": [{"id": 1, "vector": [1, 2]}]}
        )[0]
        raise CheckFailureError(
            f"{counts[-1]} of {collection_count} collections have no leader after 70 s (every 5 "
            f"s: {counts}); an upsert to one got {status}"
        )
    return (
        f"all {collection_count} collections had a leader within "
        f"{time.monotonic() - start_time:.0f} s (every 5 s: {counts})"
    )


run_check(check_elections, node_count=3)
