"""Two log replicas that are rolled back together lose writes without notice.

Trigger: n2 is down while n0 and n1 acknowledge 20 rows. Both are restored from earlier copies, and
all three start. etcd stays intact. These are two losses, beyond the documented fault model.
Observed: every node is ready, and a get returns 200 without the rows.
Expected: a refusal until `sivf node recover`. With --control, only n0 is rolled back.
"""

import shutil

from known_bug_support import Cluster, ViolationError, make_rows, poll_until, run_script


def check(directory, options):
    cluster = Cluster(directory).start_all()
    cluster.call("n0", "PUT", "items", {"dimension": 2})
    cluster.call("n0", "POST", "items/upsert", make_rows(range(10)))
    node_ids = ["n0"] if options.control else ["n0", "n1"]
    for node_id in node_ids:
        shutil.copytree(
            directory / node_id,
            directory / f"older_{node_id}",
            ignore=shutil.ignore_patterns("*.tmp"),
        )
    cluster.kill("n2")
    cluster.call("n0", "POST", "items/upsert", make_rows(range(100, 120)))
    cluster.kill("n0", "n1")
    for node_id in node_ids:
        shutil.rmtree(directory / node_id)
        (directory / f"older_{node_id}").rename(directory / node_id)
    for node_id in cluster.node_ids:
        cluster.start_node(node_id)
    is_ready = bool(poll_until(lambda: all(map(cluster.is_ready, cluster.node_ids)), 15))
    status, response = cluster.request("n0", "POST", "items/get", {"ids": list(range(100, 120))})
    if status == 200 and len(response["rows"]) != 20:
        raise ViolationError(
            f"get returns 200 with {len(response['rows'])} of 20 acknowledged rows; ready: "
            f"{is_ready}"
        )
    return f"get returns {status}, and no row is silently missing"


run_script(check)
