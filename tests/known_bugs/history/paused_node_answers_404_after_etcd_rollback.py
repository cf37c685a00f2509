"""After a rollback of etcd, a node that was paused answers 404 for a collection with acknowledged
rows.

Trigger: four nodes. n3 is paused, and etcd's directories are copied. A collection is created and
written through n0. etcd is stopped, n3 resumes, and etcd starts on the copies. That is one pause
and one loss. Clients read the collection through n3.
Observed: n3 sees no regression, still trusts its earlier confirmation of the catalog, and answers
404 "does not exist" until another node has written the collection back. With --put, the repeated
PUT of the collection creates an empty one instead, and the rows are then only in
products-restored-ID, although three of the four nodes knew the collection throughout.
Expected: 503 or the rows, never 404 or an empty collection.
With --control, the copy is taken after the creation.
"""

import shutil
import signal
import sys
import time
from collections import Counter

from loopback_cluster import ETCD_NAMES, ViolationError, run_check

ROUND_COUNT = 4


def check_round(cluster, path, is_control):
    def create_collection():
        cluster.call_api("n0", "PUT", path, {"dimension": 2})
        cluster.call_api("n0", "POST", path + "/upsert", {"rows": [{"id": 1, "vector": [1, 2]}]})

    cluster.call_api("n3", "GET", "/v1/collections")
    cluster.send_signal(["n3"], signal.SIGSTOP)
    time.sleep(5)
    if is_control:
        create_collection()
    cluster.send_signal(ETCD_NAMES, signal.SIGSTOP)
    for name in ETCD_NAMES:
        shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.copy")
    cluster.send_signal(ETCD_NAMES, signal.SIGCONT)
    if not is_control:
        create_collection()
    cluster.kill_processes(*ETCD_NAMES)
    for name in ETCD_NAMES:
        shutil.rmtree(cluster.directory / name)
        shutil.move(cluster.directory / f"{name}.copy", cluster.directory / name)
    cluster.send_signal(["n3"], signal.SIGCONT)
    cluster.start_processes(*ETCD_NAMES)

    statuses, deadline = Counter(), time.monotonic() + 40
    while not statuses[200] and time.monotonic() < deadline:
        status, _response = cluster.send_request(
            "n3", *(("PUT", path, {"dimension": 2}) if "--put" in sys.argv else ("GET", path))
        )
        statuses[status] += 1
    cluster.wait_until_ready()
    row_count, names = (
        cluster.call_api("n0", "GET", path)["row_count"],
        cluster.call_api("n0", "GET", "/v1/collections")["collections"],
    )
    if statuses[404] or row_count != 1:
        raise ViolationError(
            f"n3 answered {path} with the statuses {dict(statuses)}; afterwards its row_count is "
            f"{row_count} of 1, and the collections are {names}"
        )


def check_rollbacks(cluster, is_control):
    for round_index in range(ROUND_COUNT):
        check_round(cluster, f"/v1/collections/products{round_index}", is_control)
    return f"no 404 and no empty collection in {ROUND_COUNT} rollbacks"


if __name__ == "__main__":
    run_check(check_rollbacks, node_count=4)
