"""Nodes that are ready, although the next restart interrupts the service."""

import time

from support.client import encode_rows
from support.deployment import HOST_INDEXES, get_host_index
from support.known_issues import HAS_TRIGGER, expect_success, mark_known_issue

# On a slow machine, a node can be unready for another reason, which makes the test pass.
mark_unsafe_restart = mark_known_issue(
    "A node can be ready although a restart is unsafe", is_strict=False
)


@mark_unsafe_restart
def test_node_is_unready_or_writes_survive_a_restart_while_etcd_is_down(deployment, start_process):
    replica_ids = deployment.get_collection("items", 0).create(2)["log_node_ids"]
    leader_index, follower_index, _ = map(get_host_index, replica_ids)
    if HAS_TRIGGER:
        deployment.kill_etcd_at_once()
    time.sleep(10)
    if not all(deployment.get_client(index).is_ready() for index in HOST_INDEXES):
        assert HAS_TRIGGER, "a node is not ready without any fault"
        return

    deployment.kill_hosts(leader_index, prefix="n")
    start_process(replica_ids[0])

    collection = deployment.get_collection("items", follower_index)
    expect_success(lambda: collection.send("upsert", rows=encode_rows([1], [[1, 0]])), 20)
