"""One empty etcd directory stops etcd for good if another member has just restarted, although all
three machines run.

Trigger: `sivf etcd` of one machine restarts with its disk. Before its learner is promoted, another
member stops and returns empty.
Observed: the restarted member has deleted its intact log, so only one log remains. It has every
acknowledged write, but all three wait, and ask for --accept-data-loss.
Expected: etcd serves again, since only one directory was lost and all three supervisors are
reachable.
--control empties the second member after the first one serves again.
"""

import shutil
import time

from loopback_cluster import ETCD_NAMES, CheckFailureError, HarnessError, run_check, wait_until


def check_recovery(cluster, is_control):
    cluster.start_cluster()
    cluster.call_api("n0", "PUT", "/v1/collections/products", {"dimension": 2})
    time.sleep(1.5)
    cluster.kill_processes("etcd2")
    log_offset = len(cluster.read_log("etcd2"))
    cluster.start_processes("etcd2")
    awaited_message = "etcd2 serves" if is_control else "etcd2 starts under a new identity"
    if not wait_until(
        lambda: awaited_message in cluster.read_log("etcd2")[log_offset:],
        timeout_s=30,
        interval_s=0.002,
    ):
        raise HarnessError(f"etcd2 did not log '{awaited_message}' in 30 s")
    cluster.kill_processes("etcd1")
    time.sleep(0.2)
    shutil.rmtree(cluster.get_data_directory("etcd1"))
    cluster.start_processes("etcd1")
    if not wait_until(
        lambda: cluster.send_request("n0", "GET", "/v1/collections")[0] == 200, timeout_s=40
    ):
        messages = sorted(
            line
            for name in ETCD_NAMES
            for line in cluster.read_log(name).splitlines()
            if "waits for" in line
        )
        raise CheckFailureError(
            f"etcd has no quorum after 40 s, although all three supervisors run: {messages[-1]}"
        )
    return "etcd serves again"


run_check(check_recovery, node_count=3)
