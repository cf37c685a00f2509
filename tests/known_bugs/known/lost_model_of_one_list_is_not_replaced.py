"""`sivf node recover` cannot replace the lost model of a small collection.

Trigger: a collection of 20 rows is compacted, so its model has one list. While all nodes are
stopped, their `.model` files are removed. With --case overwritten_rows, it has 3,000 rows, all of
which were upserted again after the compaction.
Observed: the replacing training keeps opening the lost file. Reads get 503 and no node is ready.
Expected: the collection serves again after the recovery.
With --control, it has 3,000 rows and none is overwritten.
"""

import contextlib
import subprocess

from known_bug_support import Cluster, ViolationError, make_rows, poll_until, run_script

RECOVERY_TIMEOUT_S = 25  # The command itself fails after 2 minutes.


def check(directory, options):
    cluster = Cluster(directory).start_all()
    cluster.call("n0", "PUT", "items", {"dimension": 2, "auto_compaction": False})
    case = None if options.control else options.case
    rows = make_rows(range(20 if case == "one_list" else 3000))
    cluster.call("n0", "POST", "items/upsert", rows)
    cluster.call("n0", "POST", "items/compact")
    if case == "overwritten_rows":
        cluster.call("n0", "POST", "items/upsert", rows)
    cluster.kill(*cluster.node_ids)
    for path in list(directory.glob("n?/files/*/*.model")):
        path.unlink()
    for node_id in cluster.node_ids:
        cluster.start_node(node_id)
    poll_until(lambda: all(map(cluster.is_ready, cluster.node_ids)), 6)
    with contextlib.suppress(subprocess.TimeoutExpired):
        cluster.run_command(
            "n0", "node", "recover", "--accept-data-loss", timeout_s=RECOVERY_TIMEOUT_S
        )
    is_ready = bool(poll_until(lambda: all(map(cluster.is_ready, cluster.node_ids)), 10))
    status, _ = cluster.request("n0", "POST", "items/search", {"vector": [1, 0]})
    summary = f"after the recovery, ready: {is_ready}; search: {status}"
    if status != 200 or not is_ready:
        raise ViolationError(summary)
    return summary


run_script(check, ["one_list", "overwritten_rows"])
