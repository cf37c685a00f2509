"""One node of release 0.1.0, even a stopped one, turns off the limit of the change history.

Trigger: both holders of a segment are down, and one of them last ran release 0.1.0. The three log
nodes run this release. Clients delete 20 million distinct IDs.
Observed: all are acknowledged, so nothing bounds the checkpoint.
Expected: 429 from about 16 million unfolded changes. With --control, all nodes run this release.
"""

import os
import time

from known_bug_support import Cluster, ViolationError, make_rows, run_script

MAX_CHANGE_COUNT = 20_000_000


def check(directory, options):
    cluster = Cluster(directory, node_count=5)
    for index, node_id in enumerate(cluster.node_ids):
        cluster.node_arguments[node_id] = ["--roles", "log,controller" if index < 3 else "worker"]
    if not options.control:
        cluster.binaries["n4"] = os.environ["SIVF_RELEASED_BINARY"]
    cluster.start_all()
    cluster.call("n0", "PUT", "items", {"dimension": 2})
    cluster.call("n0", "POST", "items/upsert", make_rows([*range(100), 10**9]))
    cluster.call("n0", "POST", "items/compact", {"wait": False})
    time.sleep(5)
    if not cluster.call("n0", "GET", "items")["segments"]:
        raise RuntimeError("the compaction built no segment")
    cluster.kill("n3", "n4")
    for first_id in range(0, MAX_CHANGE_COUNT, 10_000):
        status, response = cluster.request(
            "n0", "POST", "items/delete", {"ids": list(range(first_id, first_id + 10_000))}
        )
        if status == 429:
            return f"429 after {first_id} changes: {response['error']['message']}"
        if status != 200:
            raise RuntimeError(f"delete: {status} {response}")
    raise ViolationError(f"{MAX_CHANGE_COUNT} unfolded changes were acknowledged without 429")


run_script(check)
