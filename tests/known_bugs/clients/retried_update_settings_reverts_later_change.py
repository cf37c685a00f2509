"""The first attempt of a retried `update_settings` is applied after a later acknowledged change.

Trigger: a follower is paused. `update_settings(auto_compaction=False)` times out on it and succeeds
on another node. After a bulk load, `update_settings(auto_compaction=True)` succeeds. The node
resumes.
Observed: it applies the abandoned first attempt, so `auto_compaction` is False again, although both
calls returned and none failed. The same holds for any setting, such as `replication_factor`.
Expected: the last acknowledged value stays.
"""

import os
import signal
import time

from client_harness import IS_CONTROL, FailureError, run_scenario

import sivf


def check_setting(cluster):
    observer = sivf.Client(cluster.endpoints).create_collection("products", 2)
    time.sleep(3)
    pid = cluster.get_node_pids()[observer.describe()["log_node_ids"][-1]]
    products = sivf.Client(cluster.endpoints).get_collection("products")
    try:
        if not IS_CONTROL:
            os.kill(pid, signal.SIGSTOP)
        # Requests go to the endpoints in turn, so one of these reaches the paused node.
        for _ in cluster.endpoints:
            products.update_settings(auto_compaction=False)
        products.upsert([1], [[1, 2]])
        assert products.update_settings(auto_compaction=True)["auto_compaction"]
    finally:
        os.kill(pid, signal.SIGCONT)
    time.sleep(8)
    if not observer.describe()["auto_compaction"]:
        raise FailureError(
            "auto_compaction is False, although the last acknowledged call set it to True"
        )
    return "the last acknowledged setting stayed"


run_scenario(check_setting)
