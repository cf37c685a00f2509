"""Two directories of a clone delete a collection of an original that has not run since the copy.

Trigger: a clone drops the collection. All machines then start together, with the original's intact
etcd, and n1 and n2 with the clone's directories.
Observed: n0 deletes the log.
Expected: n0 keeps the files.
--control keeps the original directories.
"""

import shutil
import time

from loopback_cluster import ETCD_NAMES, CheckFailureError, run_check

PATH = "/v1/collections/items"


def copy_directories(source_directory, target_directory, names):
    time.sleep(0.5)
    for name in names:
        shutil.rmtree(target_directory / name, ignore_errors=True)
        shutil.copytree(source_directory / name, target_directory / name)


def check_foreign_drop(cluster, is_control):
    names = (*cluster.node_ids, *ETCD_NAMES)
    cluster.start_cluster()
    cluster.call_api("n0", "PUT", PATH, {"dimension": 2})
    cluster.kill_processes(*names)
    copy_directories(cluster.directory, cluster.directory / "original", names)
    cluster.start_cluster()
    cluster.call_api("n0", "DELETE", PATH)
    time.sleep(1)
    cluster.kill_processes(*names)
    copy_directories(cluster.directory, cluster.directory / "clone", cluster.node_ids)
    copy_directories(cluster.directory / "original", cluster.directory, names)
    if not is_control:
        copy_directories(cluster.directory / "clone", cluster.directory, ("n1", "n2"))
    cluster.start_processes(*names)
    time.sleep(12)
    log_count = len(list((cluster.get_data_directory("n0") / "logs").iterdir()))
    status = cluster.send_request("n0", "GET", PATH)[0]
    summary = f"n0 has {log_count} of 1 log directories, and the collection gets {status}"
    if log_count == 0 or status == 404:
        raise CheckFailureError(summary)
    return summary


run_check(check_foreign_drop, node_count=3)
