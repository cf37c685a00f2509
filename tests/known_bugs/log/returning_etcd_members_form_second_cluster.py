"""Two etcd members that return after `sivf etcd --accept-data-loss` form a second cluster, for
good.

Trigger: etcd2 is down and excluded. The other two stop, and etcd2 continues with
--accept-data-loss. The two start again with their disks while etcd2 is unreachable for 7 s.
Observed: both clusters serve after etcd2 is reachable again, and all nodes are ready. A collection
whose creation one node acknowledged gets 404 on another. Each node prefers a random member, so the
script restarts nodes until they use both clusters.
Expected: the members form one cluster again, or one side stops serving. No node answers 404.
--control keeps etcd2 reachable.
"""

import signal
import time

from loopback_cluster import ETCD_NAMES, CheckFailureError, HarnessError, run_check, wait_until

PATH = "/v1/collections/products"


def list_serving_clusters(cluster):
    """Return the distinct member lists of the members that answer a linearizable read."""
    names = [
        name
        for name in ETCD_NAMES
        if cluster.send_request(name, "POST", "/v3/kv/range", {"key": "AA=="}, timeout_s=3)[0]
        == 200
    ]
    return sorted(
        {
            tuple(
                sorted(
                    member.get("name", "")
                    for member in cluster.call_api(name, "POST", "/v3/cluster/member/list", {})[
                        "members"
                    ]
                )
            )
            for name in names
        }
    )


def check_single_cluster(cluster, is_control):
    cluster.start_cluster()
    cluster.call_api("n0", "PUT", PATH, {"dimension": 2})
    time.sleep(1)
    log_offsets = {name: len(cluster.read_log(name)) for name in ("etcd0", "etcd1")}
    cluster.kill_processes("etcd2")
    if not wait_until(
        lambda: all(
            "etcd2 is excluded" in cluster.read_log(name)[offset:]
            for name, offset in log_offsets.items()
        ),
        timeout_s=30,
    ):
        raise HarnessError("etcd2 is not excluded after 30 s")
    cluster.kill_processes("etcd0", "etcd1")
    cluster.options["etcd2"] = ["--accept-data-loss"]
    cluster.start_processes("etcd2")
    cluster.call_api("n0", "PUT", PATH + "-after-recovery", {"dimension": 2})

    if not is_control:
        cluster.send_signal(signal.SIGSTOP, "etcd2")
    cluster.start_processes("etcd0", "etcd1")
    time.sleep(7)
    cluster.send_signal(signal.SIGCONT, "etcd2")
    time.sleep(25)
    member_lists = list_serving_clusters(cluster)
    readiness = [cluster.send_request(node_id, "GET", "/readyz")[0] for node_id in cluster.node_ids]
    summary = (
        f"25 s after the fault, the serving etcd clusters are {member_lists} and /readyz is "
        f"{readiness}"
    )
    for index in range(12):
        node_id = cluster.node_ids[index % 3]
        cluster.kill_processes(node_id)
        cluster.start_processes(node_id)
        time.sleep(1.5)
        if (
            cluster.send_request(node_id, "PUT", f"{PATH}{index}", {"dimension": 2}, timeout_s=3)[0]
            == 200
        ):
            statuses = [
                cluster.send_request(other_id, "GET", f"{PATH}{index}", timeout_s=2)[0]
                for other_id in cluster.node_ids
            ]
            if 404 in statuses:
                raise CheckFailureError(
                    f"{summary}; after an acknowledged PUT, GET returns {statuses}"
                )
    if len(member_lists) > 1:
        raise CheckFailureError(summary)
    return summary


run_check(check_single_cluster, node_count=3)
