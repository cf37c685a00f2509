"""A collection is acknowledged before two nodes have saved it, and is then lost.

Trigger: syncing the file `catalog` takes 4.5 s. A PUT and an upsert are acknowledged. All processes
are killed, etcd's directories are emptied (one loss), and all start with their own node
directories.
Observed: all nodes are ready, and the collection gets 404, although its log is on three disks.
Expected: the PUT is not acknowledged before it is durable, or the rows are served.
"""

import shutil

from known_bug_support import Cluster, SyncFaults, ViolationError, make_rows, run_script


def check(directory, options):
    cluster = Cluster(directory)
    sync_faults = SyncFaults(cluster)
    cluster.start_all()
    cluster.call("n0", "PUT", "other", {"dimension": 2})
    for node_id in [] if options.control else cluster.node_ids:
        sync_faults.set_delay(node_id, 4500, "catalog")
    for method, path, body in (
        ("PUT", "items", {"dimension": 2}),
        ("POST", "items/upsert", make_rows(range(10))),
    ):
        if (status := cluster.request("n0", method, path, body, timeout_s=30)[0]) != 200:
            return f"{method} {path} was not acknowledged: {status}"
    cluster.kill_all()
    for name in cluster.member_names:
        shutil.rmtree(directory / name)
    cluster.start_all()
    status, response = cluster.request("n0", "POST", "items/get", {"ids": list(range(10))})
    if status != 200 or len(response["rows"]) != 10:
        raise ViolationError(
            f"all nodes are ready, and a get of 10 acknowledged rows returns {status} {response}"
        )
    return "all 10 rows are present"


run_script(check)
