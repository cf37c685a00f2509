"""Acknowledged writes are visible on every node, survive crashes, and apply once."""

import contextlib
import itertools
import json
from dataclasses import replace

import numpy as np
import pytest

from support.client import CONNECTION_ERRORS, Collection, encode_rows, get_hits
from support.cluster import Cluster
from support.oracle import Oracle, generate_vectors
from support.waiting import wait_until
from support.workload import (
    DIMENSION,
    assert_rows_equal,
    import_vectors,
    populate_collection,
    repeat_concurrently,
)

ROWS = encode_rows([1], np.ones((1, DIMENSION)))


def apply_writes(collection: Collection, oracle: Oracle, seed: int) -> None:
    """Inserts, replaces and deletes rows with IDs below 3,000."""
    ids = np.random.default_rng(seed).permutation(3000).tolist()
    for target in (collection, oracle):
        target.upsert(ids[:100], generate_vectors(100, DIMENSION, seed))
        target.delete(ids[100:200])


def assert_all_nodes_agree(cluster: Cluster, oracle: Oracle) -> None:
    for node_id in cluster.node_ids:
        assert_rows_equal(cluster.get_collection("items", node_id), oracle)


def test_acknowledged_write_is_visible_at_once_on_every_node(shared_cluster, collection):
    collection.create(1)
    views = [shared_cluster.get_collection(collection.name, f"n{index}") for index in range(3)]

    for row_id, (writer, reader) in enumerate(list(itertools.product(views, views)) * 5):
        version = writer.upsert([row_id], [[row_id]])["snapshot_version"]
        result = reader.search([row_id])
        assert get_hits(result) == [(row_id, 0.0)]
        assert int(result["snapshot_version"]) >= int(version)
        writer.delete([row_id])
        assert get_hits(reader.search([row_id])) == []


def test_write_is_not_acknowledged_by_one_node_alone(start_cluster):
    cluster = start_cluster()
    leader_id, *follower_ids = cluster.get_collection("items").create(DIMENSION)["log_node_ids"]
    leader = cluster.get_collection("items", leader_id)
    leader.delete([1])

    with cluster.keep_paused(*follower_ids), contextlib.suppress(TimeoutError):
        client = replace(leader.client, timeout_s=3)
        assert client.send("POST", f"{leader.path}/upsert", {"rows": ROWS}).status in (503, 504)


@pytest.mark.parametrize("wipe", [False, True], ids=["disk_kept", "disk_wiped"])
def test_acknowledged_writes_survive_the_kill_of_each_node(start_cluster, wipe):
    cluster = start_cluster()
    oracle = populate_collection(cluster.get_collection("items"), 2)

    for index, node_id in enumerate(cluster.node_ids):
        apply_writes(cluster.get_collection("items", node_id), oracle, seed=index)
        cluster.kill(node_id)
        survivor = cluster.get_collection("items", cluster.node_ids[index - 1])
        assert_rows_equal(survivor, oracle)
        apply_writes(survivor, oracle, seed=10 + index)
        if wipe:
            cluster.wipe(node_id)
        cluster.start()
        assert_all_nodes_agree(cluster, oracle)


@pytest.mark.parametrize("etcd_names", [[], ["etcd0", "etcd1", "etcd2"]], ids=["nodes", "all"])
def test_acknowledged_writes_survive_the_kill_of_all_nodes(start_cluster, etcd_names):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    oracle = populate_collection(collection, 2)

    for seed in range(2):
        collection.post("compact")
        apply_writes(collection, oracle, seed)
        cluster.restart(*cluster.node_ids, *etcd_names)
        assert_all_nodes_agree(cluster, oracle)


def test_restarted_replica_learns_of_deletes_that_it_missed(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    oracle = populate_collection(collection, 3)

    cluster.kill("n2")
    apply_writes(collection, oracle, seed=1)
    collection.post("compact")
    cluster.start()
    cluster.kill("n0")

    assert_rows_equal(cluster.get_collection("items", "n2"), oracle)


def test_replicas_agree_on_a_write_whose_leader_was_killed_before_the_response(start_cluster):
    cluster = start_cluster()
    leader_id, *follower_ids = cluster.get_collection("items").create(DIMENSION)["log_node_ids"]
    leader = cluster.get_collection("items", leader_id)
    request = {"rows": ROWS, **leader.create_write_identity()}

    with cluster.keep_paused(*follower_ids):
        with contextlib.suppress(TimeoutError):
            replace(leader.client, timeout_s=1).send("POST", f"{leader.path}/upsert", request)
        cluster.kill(leader_id)
    cluster.start()
    # A later commit decides whether the interrupted write applies.
    leader.delete([2])

    oracle, rows = Oracle(), leader.get_rows([1])
    oracle.upsert(rows.keys(), list(rows.values()))
    assert_all_nodes_agree(cluster, oracle)
    leader.post("upsert", **request)
    oracle.upsert([1], np.ones((1, DIMENSION)))
    assert_all_nodes_agree(cluster, oracle)


def test_rolling_restart_under_retried_writes_loses_no_row(start_cluster):
    cluster = start_cluster()
    cluster.get_collection("items").create(DIMENSION)
    views = itertools.cycle([cluster.get_collection("items", name) for name in cluster.node_ids])
    session_id = next(views).post("sessions")["session_id"]
    oracle = Oracle()
    sequence_numbers = itertools.count()

    def call_any_node(action: str, **fields) -> dict:
        def try_call() -> dict | None:
            with contextlib.suppress(*CONNECTION_ERRORS):
                return next(views).post(action, **fields)

        return wait_until(try_call, f"a node answers {action}")

    def write_and_read_row() -> None:
        number = next(sequence_numbers)
        row_id, vector = number % 5000, [number] * DIMENSION
        rows = encode_rows([row_id], [vector])
        call_any_node("upsert", rows=rows, session_id=session_id, sequence_number=number)
        oracle.upsert([row_id], [vector])
        assert get_hits(call_any_node("search", vector=vector, k=1)) == [(row_id, 0.0)]

    with repeat_concurrently(write_and_read_row) as results:
        for node_id in cluster.node_ids:
            cluster.restart(node_id)
            expected_count = len(results) + 5
            wait_until(lambda count=expected_count: len(results) >= count, "writes continue")

    assert_all_nodes_agree(cluster, oracle)


def test_retried_write_does_not_undo_a_later_delete(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    collection.create(DIMENSION, auto_compaction=False)
    request = {"rows": ROWS, **collection.create_write_identity()}

    # The original waits in a paused node while its retry and the delete complete.
    with contextlib.closing(cluster.get_client("n2").connect()) as connection:
        with cluster.keep_paused("n2"):
            connection.request("POST", f"{collection.path}/upsert", json.dumps(request))
            collection.post("upsert", **request)
            assert list(collection.get_rows([1])) == [1]
            collection.delete([1])
        assert connection.getresponse().status in (200, 503, 504)
    assert collection.get_rows([1]) == {}

    collection.post("compact", full=True)
    cluster.restart(*cluster.node_ids)
    cluster.get_collection("items", "n1").post("upsert", **request)
    assert_all_nodes_agree(cluster, Oracle())


def test_retried_delete_does_not_undo_a_later_upsert(collection):
    collection.create(1)
    identity = collection.create_write_identity()
    collection.post("delete", ids=[1], **identity)
    collection.upsert([1], [[5]])

    collection.post("delete", ids=[1], **identity)

    assert collection.get_rows([1]) == {1: [5]}


def test_swapped_delete_bitmap_does_not_bring_deleted_rows_back(start_cluster):
    cluster = start_cluster()
    vectors = generate_vectors(4000, DIMENSION, seed=1)
    directory = cluster.get_data_directory("n0")
    paths = []
    # Both bitmaps have the same size and mark equally many rows.
    for name, deleted_ids in [("source", range(2000)), ("items", range(2000, 4000))]:
        collection = cluster.get_collection(name)
        collection.create(DIMENSION, auto_compaction=False, replication_factor=3)
        import_vectors(collection, vectors)
        version = int(collection.delete(deleted_ids)["snapshot_version"])
        # Opening and committing the transaction that writes the bitmap are two log entries.
        wait_until(
            lambda view=collection, index=version + 2: (
                int(view.describe()["snapshot_version"]) >= index
            ),
            "the deletes are folded",
        )
        paths.extend(set(directory.rglob("*.bitmap")) - set(paths))
    oracle = Oracle()
    oracle.upsert(range(2000), vectors[:2000])
    cluster.kill("n0")
    source_path, target_path = paths
    original = target_path.read_bytes()
    target_path.write_bytes(source_path.read_bytes())

    cluster.start()

    for _ in range(5):
        assert_all_nodes_agree(cluster, oracle)
    wait_until(lambda: target_path.read_bytes() == original, f"{target_path} is repaired")
