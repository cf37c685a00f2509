"""The list-range layout, loading from several processes, and draining nodes."""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from support.cluster import run_sivf
from support.oracle import generate_vectors
from support.waiting import wait_until
from support.workload import (
    DIMENSION,
    assert_error,
    assert_rows_equal,
    populate_collection,
    repeat_concurrently,
)


def have_disjoint_lists(collection) -> bool:
    ranges = sorted((s["list_begin"], s["list_end"]) for s in collection.describe()["segments"])
    return all(left[1] <= right[0] for left, right in itertools.pairwise(ranges))


def count_rows_on_node(collection, node_id: str) -> int:
    segments = collection.describe()["segments"]
    return sum(segment["row_count"] for segment in segments if node_id in segment["node_ids"])


def test_shuffle_follows_the_layout_setting_and_changes_no_exact_result(collection):
    oracle = populate_collection(collection, 9)
    queries = generate_vectors(20, DIMENSION, seed=1)

    def search(**options) -> list:
        results = collection.search_batch(queries, k=20, nprobe=4, **options)
        return [(index, hit) for index, result in enumerate(results) for hit in result["hits"]]

    expected_hits = search(precision="exact")
    assert collection.describe()["layout"] == "list_range"
    collection.client.call("PATCH", collection.path, {"layout": "row_range"})
    collection.post("compact", full=True)
    assert not have_disjoint_lists(collection)

    collection.client.call("PATCH", collection.path, {"layout": "list_range"})
    collection.post("compact", full=True)
    assert have_disjoint_lists(collection)
    assert search(precision="exact") == expected_hits
    # The estimated bound of a row depends on the other rows of its segment.
    assert sum(hit in expected_hits for hit in search()) >= 0.98 * len(expected_hits)
    assert collection.search(queries[0], k=1, nprobe=1)["stats"]["worker_count"] == 1
    assert_rows_equal(collection, oracle)


def test_hot_shard_gains_copies_and_no_result_changes(start_cluster):
    cluster = start_cluster(node_count=6)
    collection = cluster.get_collection("items")
    populate_collection(collection, 24)
    collection.post("compact", full=True)
    queries = np.ones((256, DIMENSION))

    def add_segment_to_nearest_shard(row_id: int) -> None:
        collection.upsert([row_id], queries[:1])
        collection.post("compact")

    def has_last_segment_extra_copy() -> bool:
        return len(collection.describe()["segments"][-1]["node_ids"]) > 2

    add_segment_to_nearest_shard(1 << 20)
    # A second list could belong to another shard, which might gain the copy instead.
    expected_hits = collection.search(queries[0], k=10, nprobe=1)["hits"]
    expected_two_list_hits = collection.search(queries[0], k=100, nprobe=2)["hits"]

    def check_hits() -> None:
        for result in collection.search_batch(queries, k=10, nprobe=1):
            assert result["hits"] == expected_hits
        # Too few queries to make the second list's shard hot.
        for result in collection.search_batch(queries[:2], k=100, nprobe=2):
            assert result["hits"] == expected_two_list_hits

    with repeat_concurrently(check_hits):
        wait_until(has_last_segment_extra_copy, "the nearest list's shard has an extra copy")
    check_hits()
    segments = collection.describe()["segments"]
    assert sum(len(segment["node_ids"]) > 2 for segment in segments) < len(segments) / 3

    add_segment_to_nearest_shard(1 << 21)
    assert has_last_segment_extra_copy()


def test_unknown_layout_is_refused(collection):
    response = collection.client.send("PUT", collection.path, {"dimension": 2, "layout": "hash"})
    assert_error(response, 400, "INVALID_ARGUMENT", "layout", "list_range")


def test_processes_load_their_shares_into_one_import(shared_cluster, collection):
    def run_bench(node_id: str, *arguments: object) -> str:
        endpoint = shared_cluster.get_client(node_id).endpoint
        target = ["--endpoint", endpoint, "--collection", collection.name]
        dataset = ["--rows", 12_000, "--dimension", 1024, "--segment-rows", 4000]
        return run_sivf("bench", *target, *dataset, *arguments).stdout

    share = ["--load-job", run_bench("n0", "--start-load").strip(), "--process-count", 3]
    with ThreadPoolExecutor(3) as executor:
        list(executor.map(lambda i: run_bench(f"n{i}", *share, "--process-index", i), range(3)))
    assert collection.describe()["row_count"] == 12_000


def test_nodes_are_drained_removed_and_refilled_without_a_failed_query(start_cluster):
    cluster = start_cluster(node_count=4)
    collection = cluster.get_collection("items", "n3")
    oracle = populate_collection(collection, 9)
    collection.post("compact", full=True)
    query = np.ones(DIMENSION)

    def run_node_command(command: str, node_id: str, check: bool = True):
        target = ["--endpoint", collection.client.endpoint, "--json"]
        return run_sivf("node", command, node_id, *target, check=check)

    def search() -> None:
        response = collection.send("search", vector=query.tolist(), k=100, timeout_ms=10_000)
        assert response.status == 200, response.content
        oracle.assert_valid(response.body, query, 100)

    with repeat_concurrently(search):
        leader = collection.describe()["log_node_ids"][0]
        assert json.loads(run_node_command("drain", leader).stdout)["state"] == "draining"
        assert count_rows_on_node(collection, leader) == 0
        assert leader not in collection.describe()["log_node_ids"]
        assert "add a node first" in run_node_command("drain", "n3", check=False).stderr

        run_node_command("activate", leader)
        wait_until(lambda: count_rows_on_node(collection, leader) > 0, "the node has rows again")

        run_node_command("remove", "n1")
        cluster.kill("n1")
        wait_until(
            lambda: len(collection.client.call("GET", "/v1/cluster")["nodes"]) == 3,
            "the removed node is no longer listed",
        )
    assert_rows_equal(collection, oracle)
    assert "no node 'n9'" in run_node_command("drain", "n9", check=False).stderr
