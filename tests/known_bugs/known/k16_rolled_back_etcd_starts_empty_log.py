"""With etcd rolled back to before the first election, two empty replicas start an empty log.

Trigger: etcd is copied after a collection's creation but before its first election. After 10 rows
are acknowledged, etcd is restored from that copy, and n1 and n2 start with empty directories,
before the intact n0. These are three losses, beyond the documented fault model.
Observed: a get returns 200 without the rows.
Expected: a refusal. With --control, etcd is not rolled back.
"""

import shutil
import time

from known_bug_support import Cluster, ViolationError, make_rows, poll_until, run_script


def check(directory, options):
    cluster = Cluster(directory).start_all()
    cluster.call("n0", "GET", "/v1/collections")
    cluster.kill("n1", "n2")
    cluster.request("n0", "PUT", "items", {"dimension": 2}, timeout_s=2)
    cluster.kill_all()
    for name in cluster.member_names:
        shutil.copytree(directory / name, directory / f"older_{name}")
    cluster.start_all()
    cluster.call("n0", "POST", "items/upsert", make_rows(range(10)))
    time.sleep(1)
    cluster.kill_all()
    for name in [] if options.control else cluster.member_names:
        shutil.rmtree(directory / name)
        (directory / f"older_{name}").rename(directory / name)
    cluster.start_members()
    for node_id in ("n1", "n2"):
        shutil.rmtree(directory / node_id)
        cluster.start_node(node_id)
    poll_until(lambda: cluster.is_ready("n1"), 10)
    status, response = cluster.request("n1", "POST", "items/get", {"ids": list(range(10))})
    if status == 200 and len(response["rows"]) != 10:
        raise ViolationError(
            f"get returns 200 with {len(response['rows'])} of 10 acknowledged rows"
        )
    return f"get returns {status}"


run_script(check)
