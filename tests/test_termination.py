"""A node hands over before SIGTERM ends it."""

import signal

import pytest

from support.processes import send_signal, wait_for_exit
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
    processes = [cluster.get_process(node_id)]

    cluster.expect_exit(node_id)
    send_signal(processes, signal.SIGTERM)
    wait_for_exit(processes, node_id)
    cluster.kill(crashed_id)
    cluster.start("--only", crashed_id)

    assert "without a handover" not in cluster.read_log(node_id)
    assert_rows_equal(cluster.get_collection("items", crashed_id), oracle)
