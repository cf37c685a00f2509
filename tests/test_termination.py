"""A node hands over before SIGTERM ends it."""

import os
import signal

import pytest

from support.cluster import is_running
from support.waiting import wait_until
from support.workload import assert_rows_equal, populate_collection


@pytest.mark.parametrize("node_id", ["n0", "n2"])
def test_second_node_may_crash_right_after_a_terminated_one(start_cluster, node_id):
    cluster = start_cluster()
    oracle = populate_collection(cluster.get_collection("items"), 1)
    crashed_id = min(set(cluster.node_ids) - {node_id})
    wait_until(
        lambda: all(cluster.get_client(name).is_ready() for name in cluster.node_ids), "readiness"
    )
    pid = cluster.get_pid(node_id)

    cluster.expect_exit(node_id)
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_running(pid), f"{node_id} exits")
    cluster.kill(crashed_id)
    cluster.start("--only", crashed_id)

    assert "without a handover" not in cluster.read_log(node_id)
    assert_rows_equal(cluster.get_collection("items", crashed_id), oracle)
