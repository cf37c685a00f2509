"""Losses whose disks and messages equal those of a history that must serve; see docs/log.md."""

import contextlib

import pytest

from faults.cut_off_side import cut_off_and_pause
from faults.partition_proxy import PROXY_HOST, PartitionProxy
from support.cluster import run_sivf
from support.known_issues import HAS_TRIGGER, KnownIssueError, mark_known_issue
from support.rollback import roll_back_afterwards
from support.voters import wait_until_all_nodes_vote
from support.waiting import poll_until, wait_until

MEMBER_NAMES = ["etcd0", "etcd1", "etcd2"]


@pytest.mark.release_only
@mark_known_issue("Two losses of state at once can lose data without notice")
def test_rollback_of_two_replicas_and_etcd_loses_no_write(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    collection.create(1)
    cluster.kill("n2")
    with roll_back_afterwards(cluster, ["n0", "n1", *MEMBER_NAMES] if HAS_TRIGGER else ["n0"]):
        collection.upsert([1], [[1]])
    cluster.start()
    if not collection.get_rows([1]):
        raise KnownIssueError("a get lacks the acknowledged row")


@pytest.mark.release_only
@mark_known_issue("Two directories of a clone can drop a collection")
def test_two_directories_of_a_clone_drop_no_collection(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    collection.create(2)
    names = [*cluster.node_ids, *MEMBER_NAMES]
    cloned_ids = ["n1", "n2"] if HAS_TRIGGER else []
    with roll_back_afterwards(cluster, [name for name in names if name not in cloned_ids]):
        cluster.restart(*names)
        collection.client.call("DELETE", collection.path)
        wait_until(lambda: not cluster.list_files("n*/logs/[0-9]*"), "the clone removes the logs")
        cluster.kill(*cloned_ids)
    cluster.start()
    if poll_until(lambda: collection.client.send("GET", collection.path).status == 404, 60):
        raise KnownIssueError("the original's collection gets 404")
    collection.describe()


@pytest.mark.release_only
@mark_known_issue("A forced recovery beside running machines loses their writes")
def test_false_claim_that_a_majority_is_stopped_loses_no_write(start_cluster):
    cluster = start_cluster(node_count=5, serve_arguments=["--advertised-host", PROXY_HOST])
    with PartitionProxy(cluster) as proxy:
        wait_until_all_nodes_vote(cluster)
        *pair_ids, survivor_id = cluster.get_collection("items").create(1)["log_node_ids"]
        voter_id = max(set(cluster.node_ids) - {*pair_ids, survivor_id})
        majority_ids = [*pair_ids, voter_id]
        survivor = cluster.get_collection("items", survivor_id)
        with cut_off_and_pause(cluster, proxy, majority_ids):
            command = [
                "node",
                "recover",
                "--accept-data-loss",
                "--endpoint",
                survivor.client.endpoint,
            ]
            assert "--nodes-are-stopped" in run_sivf(*command, check=False).stderr
            run_sivf(*command, "--nodes-are-stopped")
            with cluster.keep_paused(*MEMBER_NAMES) if HAS_TRIGGER else contextlib.nullcontext():
                cluster.resume(*majority_ids)
                writer_id = pair_ids[0] if HAS_TRIGGER else survivor_id
                cluster.get_collection("items", writer_id).upsert([1], [[1]])
        if not survivor.get_rows([1]):
            raise KnownIssueError("a get lacks the acknowledged row")
