"""Around an upgrade from release 0.1.0, a replaced process still forms a quorum.

Trigger: a follower is paused and replaced by a process of this release, with an empty directory at
another address, until all /readyz return 200. {leader, replacement} is then partitioned from
{former process, third replica, etcd}, and the former process resumes. Release 0.1.0 runs, by
--case: two_old_nodes: on the leader and the former process. old_leader: on the leader only. The
former process does not reach etcd. old_former: on the former process only, so the replacement ENDS
the upgrade. It does not reach etcd.
Observed: the former process returns a row whose delete was acknowledged, and lacks an acknowledged
upsert. In two_old_nodes, acknowledged writes are also lost for good once the partition ends.
Expected: that side refuses, or the replacement is not ready before the upgrade has ended.
With --control, all three nodes are upgraded first.
"""

import os
import signal
import time

from known_bug_support import (
    FIRST_PORT,
    Cluster,
    ViolationError,
    log,
    make_rows,
    poll_until,
    run_script,
)


def check(directory, options):
    cluster = Cluster(directory, has_proxy=True)
    cluster.binaries = dict.fromkeys(cluster.node_ids, os.environ["SIVF_RELEASED_BINARY"])
    cluster.start_all()
    cluster.call("n0", "PUT", "items", {"dimension": 2, "auto_compaction": False})
    cluster.call("n0", "POST", "items/upsert", make_rows(range(10)))
    leader_id, former_id, third_id = cluster.call("n0", "GET", "items")["log_node_ids"]
    old_ids = {
        "two_old_nodes": [leader_id, former_id],
        "old_leader": [leader_id],
        "old_former": [former_id],
    }
    for node_id in (former_id, third_id, leader_id):
        if options.control or node_id not in old_ids[options.case]:
            cluster.kill(node_id)
            del cluster.binaries[node_id]
            cluster.start_node(node_id)
            cluster.wait_until_ready()
    time.sleep(2)
    if cluster.call("n0", "GET", "items")["log_node_ids"][0] == former_id:
        cluster.send_signal(signal.SIGSTOP, former_id)
        time.sleep(2)
        cluster.send_signal(signal.SIGCONT, former_id)
        time.sleep(2)
    leader_id, *follower_ids = cluster.call(third_id, "GET", "items")["log_node_ids"]
    (third_id,) = set(follower_ids) - {former_id}

    cluster.send_signal(signal.SIGSTOP, former_id)
    if options.case != "two_old_nodes":
        cluster.proxy.block_links([former_id], ["etcd"])
    cluster.start_node(former_id, name="replacement", port=FIRST_PORT + 50)
    if not poll_until(lambda: all(map(cluster.is_ready, ["replacement", leader_id, third_id])), 20):
        return "the replacement does not become ready"
    time.sleep(3)
    cluster.proxy.block_links([leader_id, "replacement"], [former_id, third_id, "etcd"])
    cluster.call(leader_id, "POST", "items/delete", {"ids": [1]})
    cluster.call(leader_id, "POST", "items/upsert", make_rows([50]))
    cluster.send_signal(signal.SIGCONT, former_id)

    stale_read_count = 0
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        status, response = cluster.request(
            former_id, "POST", "items/get", {"ids": [1, 50]}, timeout_s=1
        )
        stale_read_count += status == 200 and [row["id"] for row in response["rows"]] != ["50"]
        time.sleep(0.02)
    log(f"the exit status of the former process is {cluster.processes[former_id].poll()}")
    cluster.kill(former_id)
    cluster.proxy.unblock_links()
    time.sleep(8)
    final_ids = cluster.get_row_ids(third_id, "items", [1, 50])
    summary = (
        f"{stale_read_count} gets had the deleted row 1 or lacked the acknowledged row 50;"
        f" after the partition the rows are {final_ids}, expected [50]"
    )
    if stale_read_count or final_ids != [50]:
        raise ViolationError(summary)
    return summary


run_script(check, ["two_old_nodes", "old_leader", "old_former"])
