"""A collection stops although two of its log replicas run on working disks.

Trigger, with the leader L, the follower F and the third replica T, by --case: leader_restart: T is
killed, and L restarts 1 s later. follower_reboot: T is killed, and F restarts 1 s later as a new
instance, as after a reboot. excluded_returns: T is excluded; F is killed as T returns.
empty_leader: T is excluded, and L returns with an empty disk. unjoined_replica: T is down at the
creation. L then returns empty, together with T. failing_disk: the syncs of T have failed for 10 s,
and L restarts.
Observed: no write is acknowledged within 30 s.
Expected: writes continue within 15 s. With --control, only T's fault occurs.
"""

import shutil
import time

from known_bug_support import (
    FIRST_PORT,
    Cluster,
    SyncFaults,
    ViolationError,
    log,
    make_rows,
    poll_until,
    run_script,
    wait_until,
)


def check(directory, options):
    case = options.case
    cluster = Cluster(directory)
    sync_faults = SyncFaults(cluster)
    cluster.start_all()
    if case == "unjoined_replica":
        cluster.kill("n2")
    cluster.call("n0", "PUT", "items", {"dimension": 2})
    cluster.call("n0", "POST", "items/upsert", make_rows(range(10)))
    leader_id, *other_ids = cluster.call("n0", "GET", "items")["log_node_ids"]
    follower_id, third_id = sorted(other_ids)

    def get_health(node_id):
        return cluster.call(node_id, "GET", "/v1/cluster")["collections"][0]

    if case == "failing_disk":
        sync_faults.set_failure(third_id)
        time.sleep(10)
        log(f"/readyz: {[cluster.is_ready(node_id) for node_id in cluster.node_ids]}")
    else:
        cluster.kill(third_id)
        time.sleep(1 if case != "unjoined_replica" else 0)
    if case in ("excluded_returns", "empty_leader"):
        wait_until(lambda: get_health(leader_id)["excluded_log_node_id"], "the exclusion")
    if not options.control:
        node_id = follower_id if case in ("follower_reboot", "excluded_returns") else leader_id
        cluster.kill(node_id)
        if case in ("empty_leader", "unjoined_replica"):
            shutil.rmtree(directory / node_id)
        if case != "excluded_returns":
            cluster.start_node(node_id, port=FIRST_PORT + 50 if case == "follower_reboot" else None)
        if case in ("excluded_returns", "unjoined_replica"):
            cluster.start_node(third_id)

    def is_write_acknowledged():
        return cluster.request(leader_id, "POST", "items/upsert", make_rows([20]))[0] == 200

    if not poll_until(is_write_acknowledged, 30):
        raise ViolationError(f"no write for 30 s: {get_health(leader_id)['waiting_reason']}")
    if cluster.get_row_ids(leader_id, "items", range(10)) != list(range(10)):
        raise ViolationError("acknowledged rows are lost")
    return "writes continue, and all rows are present"


run_script(
    check,
    [
        "leader_restart",
        "follower_reboot",
        "excluded_returns",
        "empty_leader",
        "unjoined_replica",
        "failing_disk",
    ],
)
