"""A delayed copy of a `PUT` with a creation session recreates a dropped collection.

Trigger: etcd is rolled back to a time between the session's opening and the creation.
Observed: the nodes restore the drop, but the name's placeholder has the session's revision again,
so the copy gets 200 and the name exists again.
Expected: 400, since all copies of the request create at most one collection.
--control restarts etcd without the rollback.
"""

import shutil
import time

from loopback_cluster import ETCD_NAMES, CheckFailureError, run_check

PATH = "/v1/collections/items"


def check_creation(cluster, is_control):
    cluster.start_cluster()
    session = cluster.call_api("n0", "POST", f"{PATH}/sessions", {"for_creation": True})
    request = {"dimension": 2, **session}
    time.sleep(0.5)
    cluster.kill_processes(*ETCD_NAMES)
    time.sleep(0.3)
    for name in ETCD_NAMES:
        shutil.copytree(cluster.get_data_directory(name), cluster.directory / f"{name}.old")
    cluster.start_processes(*ETCD_NAMES)
    cluster.call_api("n0", "PUT", PATH, request)
    cluster.call_api("n0", "DELETE", PATH)
    cluster.kill_processes(*ETCD_NAMES)
    time.sleep(0.3)
    for name in [] if is_control else ETCD_NAMES:
        shutil.rmtree(cluster.get_data_directory(name))
        (cluster.directory / f"{name}.old").rename(cluster.get_data_directory(name))
    cluster.start_processes(*ETCD_NAMES)
    names = cluster.call_api("n0", "GET", "/v1/collections")["collections"]
    while (status := cluster.send_request("n0", "PUT", PATH, request)[0]) in (0, 503, 504):
        time.sleep(0.2)
    later_names = cluster.call_api("n0", "GET", "/v1/collections")["collections"]
    summary = f"the copy got {status}; the collections were {names} and are {later_names}"
    if later_names:
        raise CheckFailureError(summary)
    return summary


run_check(check_creation, node_count=3)
