"""Losses whose disks and messages equal those of a history that must serve; see docs/log.md."""

import itertools

import pytest

from faults.partition_proxy import PROXY_HOST, PartitionProxy
from support.cluster import run_sivf
from support.known_issues import KnownIssueError, mark_known_issue
from support.rollback import roll_back_afterwards
from support.waiting import wait_until

MEMBER_NAMES = ["etcd0", "etcd1", "etcd2"]


@pytest.mark.release_only
@mark_known_issue("Two losses of state at once can lose data without notice")
def test_rollback_of_two_replicas_and_etcd_loses_no_write(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    collection.create(1)
    cluster.kill("n2")
    with roll_back_afterwards(cluster, ["n0", "n1", *MEMBER_NAMES]):
        collection.upsert([1], [[1]])
    cluster.start()
    if not collection.get_rows([1]):
        raise KnownIssueError("a get lacks the acknowledged row")


@pytest.mark.release_only
@mark_known_issue("A forced recovery beside running machines loses their writes")
def test_false_claim_that_a_majority_is_stopped_loses_no_write(start_cluster):
    cluster = start_cluster(node_count=5, serve_arguments=["--advertised-host", PROXY_HOST])
    with PartitionProxy(cluster) as proxy:
        *pair_ids, survivor_id = cluster.get_collection("items").create(1)["log_node_ids"]
        spare_id, voter_id = sorted(set(cluster.node_ids) - {*pair_ids, survivor_id})
        majority_ids, minority_ids = [*pair_ids, voter_id], [survivor_id, spare_id]
        survivor = cluster.get_collection("items", survivor_id)
        links = list(itertools.product(majority_ids, minority_ids))

        def is_minority_alone() -> bool:
            nodes = survivor.client.call("GET", "/v1/cluster")["nodes"]
            return {node["node_id"] for node in nodes if node["live"]} == set(minority_ids)

        with proxy.block_links(links + [link[::-1] for link in links]):
            # The proxy cannot cut links to etcd, so the majority and etcd run in turn.
            cluster.pause(*majority_ids)
            wait_until(is_minority_alone, "the leases of the majority expire")
            command = [
                "node",
                "recover",
                "--accept-data-loss",
                "--endpoint",
                survivor.client.endpoint,
            ]
            assert "--nodes-are-stopped" in run_sivf(*command, check=False).stderr
            run_sivf(*command, "--nodes-are-stopped")
            with cluster.keep_paused(*MEMBER_NAMES):
                cluster.resume(*majority_ids)
                cluster.get_collection("items", pair_ids[0]).upsert([1], [[1]])
        if not survivor.get_rows([1]):
            raise KnownIssueError("a get lacks the acknowledged row")
