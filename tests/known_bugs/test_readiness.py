"""Nodes that are ready, although the next restart interrupts the service."""

import contextlib
import time

from faults.partition_proxy import PROXY_HOST, PartitionProxy
from support.client import encode_rows
from support.deployment import HOST_INDEXES, get_host_index
from support.known_issues import HAS_TRIGGER, KnownIssueError, expect_success, mark_known_issue

# On a slow machine, a node can be unready for another reason, which makes the test pass.
mark_unsafe_restart = mark_known_issue(
    "A node can be ready although a restart is unsafe", is_strict=False
)

ROW_COUNT = 8000
PARTITION_DURATION_S = 20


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


@mark_unsafe_restart
def test_restart_is_refused_or_searches_continue_while_a_worker_accepts_no_calls(start_cluster):
    cluster = start_cluster(node_count=4, serve_arguments=["--advertised-host", PROXY_HOST])
    with contextlib.ExitStack() as stack:
        proxy = stack.enter_context(PartitionProxy(cluster))
        collection = cluster.get_collection("items")
        replica_ids = collection.create(2, segment_rows=1000, layout="row_range")["log_node_ids"]
        (worker_id,) = set(cluster.node_ids) - set(replica_ids)
        collection.upsert(range(ROW_COUNT), [[row_id, 0] for row_id in range(ROW_COUNT)])
        collection.post("compact")
        segments = collection.describe()["segments"]
        holder_ids = next(each["node_ids"] for each in segments if worker_id in each["node_ids"])
        (stopped_id,) = set(holder_ids) - {worker_id}
        if HAS_TRIGGER:
            stack.enter_context(proxy.block_calls_to(worker_id))
        time.sleep(PARTITION_DURATION_S)
        for node_id in cluster.node_ids:
            if cluster.get_client(node_id).send("GET", "/readyz?for=restart").status != 200:
                assert HAS_TRIGGER, f"{node_id} refuses a restart without any fault"
                return

        cluster.kill(stopped_id)
        time.sleep(6)

        query = {"vector": [0, 0], "nprobe": 1000, "timeout_ms": 5000}
        statuses = [
            cluster.get_collection("items", node_id).send("search", **query).status
            for node_id in sorted(set(replica_ids) - {stopped_id})
        ]
        if 200 not in statuses:
            raise KnownIssueError(f"after the permitted stop of {stopped_id}: {statuses}")
