"""/readyz stays 200 while etcd is down, although the next restart then stops writes.

Trigger: all etcd members are killed. After 10 s all /readyz return 200, so the operator restarts
the log leader's node.
Observed: no write is acknowledged for 20 s, although all three nodes run.
Expected: /readyz fails before the restart, or writes continue.
"""

import time

from known_bug_support import Cluster, ViolationError, make_rows, poll_until, run_script


def check(directory, options):
    cluster = Cluster(directory).start_all()
    cluster.call("n0", "PUT", "items", {"dimension": 2})
    leader_id, follower_id, _ = cluster.call("n0", "GET", "items")["log_node_ids"]
    if not options.control:
        cluster.kill(*cluster.member_names)
    time.sleep(10)
    if not all(map(cluster.is_ready, cluster.node_ids)):
        return "/readyz fails while etcd is down"
    cluster.kill(leader_id)
    cluster.start_node(leader_id)
    if not poll_until(
        lambda: cluster.request(follower_id, "POST", "items/upsert", make_rows([1]))[0] == 200, 20
    ):
        raise ViolationError(
            "all /readyz returned 200, but after one restart no write was acknowledged for 20 s"
        )
    return "writes continue after the restart"


run_script(check)
