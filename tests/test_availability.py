"""Searches while nodes are paused or dead."""

import time

import numpy as np

from support.client import BRUTE_FORCE, encode_vector, get_hit_ids, get_hits
from support.oracle import generate_vectors
from support.waiting import wait_until
from support.workload import (
    DIMENSION,
    assert_refused,
    assert_rows_equal,
    populate_collection,
    repeat_concurrently,
    wait_for_log_leader,
)

QUERY = np.ones(DIMENSION)
TIMEOUT_MS = 2000
SCHEDULING_SLACK_S = 2.0


def test_one_paused_node_changes_no_answer(start_cluster):
    cluster = start_cluster(node_count=4)
    populate_collection(cluster.get_collection("items"), 12)
    queries = generate_vectors(10, DIMENSION, seed=1)
    expected_hits = list(map(get_hits, cluster.get_collection("items").search_batch(queries, k=50)))

    for index, paused_id in enumerate(cluster.node_ids):
        collection = cluster.get_collection("items", cluster.node_ids[index - 1])
        with cluster.keep_paused(paused_id):
            for query, hits in zip(queries, expected_hits, strict=True):
                response = collection.send(
                    "search", vector=encode_vector(query), k=50, timeout_ms=10_000
                )
                assert response.status == 200, f"{paused_id} is paused: {response.content}"
                assert (get_hits(response.body), response.body["partial"]) == (hits, False)
        cluster.start()


def test_search_is_refused_or_partial_when_all_holders_are_paused(outage):
    cluster, collection, oracle, holder_ids = outage
    segments = collection.describe()["segments"]
    missing = [segment for segment in segments if set(segment["node_ids"]) <= holder_ids]
    missing_ids = sorted(segment["segment_id"] for segment in missing)
    request = {"vector": encode_vector(QUERY), "timeout_ms": TIMEOUT_MS, **BRUTE_FORCE}

    with cluster.keep_paused(*holder_ids):
        wait_for_log_leader(collection)
        start_time = time.monotonic()
        refusal = collection.send("search", **request)
        elapsed_s = time.monotonic() - start_time
        partial = collection.search(
            QUERY, k=10_000, allow_partial=True, timeout_ms=2 * TIMEOUT_MS, **BRUTE_FORCE
        )

    assert_refused(refusal)
    assert elapsed_s < TIMEOUT_MS / 1000 + SCHEDULING_SLACK_S
    assert sorted(refusal.body["error"]["missing_segment_ids"]) == missing_ids
    assert (partial["partial"], sorted(partial["missing_segment_ids"])) == (True, missing_ids)
    returned_ids = set(get_hit_ids(partial))
    assert len(partial["hits"]) == 10_000 - sum(segment["row_count"] for segment in missing)
    expected_ids = [row_id for row_id, _ in oracle.search(QUERY, 10_000) if row_id in returned_ids]
    assert get_hit_ids(partial) == expected_ids
    assert_rows_equal(collection, oracle)


def test_writes_to_rows_of_an_unreachable_segment_take_full_effect(outage):
    cluster, collection, oracle, holder_ids = outage

    with cluster.keep_paused(*holder_ids):
        for target in (collection, oracle):
            target.delete(range(0, 10_000, 100))
            target.upsert(range(1, 10_000, 100), generate_vectors(100, DIMENSION, seed=1))

    for node_id in cluster.node_ids:
        assert_rows_equal(cluster.get_collection("items", node_id), oracle)


def test_search_without_a_log_quorum_is_refused_even_if_partial_is_allowed(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    populate_collection(collection, 1)

    with cluster.keep_paused("n1", "n2"):
        assert_refused(collection.send("search", vector=encode_vector(QUERY), allow_partial=True))


def test_no_answer_lacks_a_segment_that_repair_moves(start_cluster):
    cluster = start_cluster(node_count=4, serve_arguments=["--repair-delay-s", 1])
    collection = cluster.get_collection("items")
    oracle = populate_collection(collection, 8)

    def is_repaired() -> bool:
        holders = [set(segment["node_ids"]) for segment in collection.describe()["segments"]]
        return all(len(node_ids) == 2 and "n3" not in node_ids for node_ids in holders)

    assert not is_repaired()
    with repeat_concurrently(lambda: assert_rows_equal(collection, oracle)):
        cluster.kill("n3")
        wait_until(is_repaired, "the segments of n3 are copied")
        cluster.start()
        cluster.restart("n1")


def test_searches_and_writes_continue_without_etcd(start_cluster):
    cluster = start_cluster()
    oracle = populate_collection(cluster.get_collection("items"), 2)

    cluster.kill("etcd0", "etcd1", "etcd2")

    for index, node_id in enumerate(cluster.node_ids):
        collection = cluster.get_collection("items", node_id)
        for target in (collection, oracle):
            target.delete([index])
        assert_rows_equal(collection, oracle)
