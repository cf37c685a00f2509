"""The etcd member of a silent machine is excluded after up to 12 s, not after 3 to 4 s.

Trigger: one machine stops responding without closing its connections, as after a power loss. 5.5 s
later, another machine restarts with its disk.
Observed: the log replica is excluded by then, but the etcd member is not. etcd and the collection
wait for the silent machine.
Expected: the two machines continue, since only a second failure within about 4 s precedes the
exclusion.
--control kills the first machine's processes instead, so that connections are refused.
"""

import signal
import time

from loopback_cluster import CheckFailureError, run_check, wait_until

PATH = "/v1/collections/products"


def check_exclusion(cluster, is_control):
    cluster.start_cluster()
    cluster.call_api("n0", "PUT", PATH, {"dimension": 2})
    time.sleep(2)
    cluster.send_signal(signal.SIGKILL if is_control else signal.SIGSTOP, "n2", "etcd2")
    time.sleep(5.5)
    excluded_id = cluster.call_api("n0", "GET", "/v1/cluster")["collections"][0][
        "excluded_log_node_id"
    ]
    cluster.kill_processes("n1", "etcd1")
    cluster.start_processes("n1", "etcd1")
    if not wait_until(
        lambda: cluster.send_request("n0", "POST", PATH + "/search", {"vector": [1, 2]})[0] == 200,
        timeout_s=35,
    ):
        messages = [line for line in cluster.read_log("etcd1").splitlines() if "waits for" in line]
        raise CheckFailureError(
            f"no search succeeded in 35 s; the log had excluded '{excluded_id}', but "
            f"{messages[-1:]}"
        )
    return "searches continued on two machines"


run_check(check_exclusion, node_count=3)
