"""Every running node exits when etcd returns to directories that hold the registration of its
previous process.

Trigger: all machines restart, and etcd starts on empty directories, as when its volumes are not
mounted. The nodes restore the catalog and become ready. Then etcd alone is restarted on its
original, now older, directories.
Observed: all nodes exit with "the process at <their own address> has replaced this one".
Expected: the nodes keep running and serving, since no other process exists.
--control starts etcd on its original directories at once, and later returns it to an older copy of
them.
"""

import shutil
import subprocess
import time

from loopback_cluster import ETCD_NAMES, CheckFailureError, run_check, wait_until

PATH = "/v1/collections/products"


def check_nodes(cluster, is_control):
    cluster.start_cluster()
    cluster.call_api("n0", "PUT", PATH, {"dimension": 2})
    cluster.call_api("n0", "POST", PATH + "/upsert", {"rows": [{"id": 1, "vector": [1, 2]}]})
    cluster.kill_processes(*ETCD_NAMES, *cluster.node_ids)
    time.sleep(0.5)
    for name in ETCD_NAMES:
        subprocess.run(
            ["cp", "-a", cluster.get_data_directory(name), cluster.directory / f"{name}.original"],
            check=True,
        )
        if not is_control:
            shutil.rmtree(cluster.get_data_directory(name))
    cluster.start_cluster()
    cluster.call_api("n0", "POST", PATH + "/upsert", {"rows": [{"id": 2, "vector": [1, 2]}]})
    time.sleep(3)

    cluster.kill_processes(*ETCD_NAMES)
    time.sleep(0.5)
    for name in ETCD_NAMES:
        shutil.rmtree(cluster.get_data_directory(name))
        (cluster.directory / f"{name}.original").rename(cluster.get_data_directory(name))
    cluster.start_processes(*ETCD_NAMES)
    wait_until(lambda: len(cluster.list_exited_names()) == len(cluster.node_ids), timeout_s=12)
    if exited_names := cluster.list_exited_names():
        raise CheckFailureError(
            f"{exited_names} exited; the last message of {exited_names[0]} is: "
            f"{cluster.read_log(exited_names[0]).splitlines()[-1]}"
        )
    row_count = cluster.call_api("n0", "GET", PATH)["row_count"]
    if row_count != 2:
        raise CheckFailureError(f"row_count is {row_count}, expected 2")
    return "all nodes kept running, with both rows"


run_check(check_nodes, node_count=3)
