"""Each query sees one snapshot while compaction, training and imports replace segments."""

import itertools

import numpy as np
import pytest

from support.client import BRUTE_FORCE, get_hit_ids, get_hits
from support.datasets import generate_clustered
from support.oracle import Oracle, generate_vectors
from support.waiting import wait_until
from support.workload import (
    DIMENSION,
    assert_rows_equal,
    get_fingerprints,
    import_vectors,
    populate_collection,
    repeat_concurrently,
)

QUERY = np.ones(DIMENSION)


def test_each_row_appears_once_during_flush_merge_and_training(shared_cluster, collection):
    oracle = populate_collection(collection, 2)
    reader = shared_cluster.get_collection(collection.name, "n1")

    def check_rows() -> str:
        result = reader.search(QUERY, k=10_000, **BRUTE_FORCE)
        oracle.assert_exact(result, QUERY, 10_000)
        return result["snapshot_version"]

    with repeat_concurrently(check_rows) as versions:
        for first_id in range(6):
            ids = range(first_id, 2000, 7)
            collection.upsert(ids, [oracle.rows[row_id] for row_id in ids])
            collection.post("compact")
            collection.post("compact", full=True)
            collection.post("train")

    assert list(map(int, versions)) == sorted(map(int, versions))
    assert versions[0] != versions[-1]


def test_each_row_appears_once_while_the_first_segment_is_built(collection):
    collection.create(DIMENSION, auto_compaction=False)
    oracle = Oracle()
    for target in (collection, oracle):
        target.upsert(range(100), generate_vectors(100, DIMENSION, seed=1))

    with repeat_concurrently(lambda: collection.search(QUERY, k=100, **BRUTE_FORCE)) as results:
        collection.post("compact")

    assert [results[index]["stats"]["tail_row_count"] for index in (0, -1)] == [100, 0]
    for result in results:
        oracle.assert_exact(result, QUERY, 100)


def test_replacing_import_is_seen_whole_or_not_at_all(shared_cluster, collection):
    # The second component of every row is the number of its import.
    def generate_version(version: int) -> np.ndarray:
        return np.column_stack([np.arange(3000), np.full(3000, version)]).astype(np.float32)

    collection.create(2, segment_rows=1000)
    collection.upsert(range(3000), generate_version(0))
    reader = shared_cluster.get_collection(collection.name, "n1")

    def read_version() -> int:
        hits = get_hits(reader.search([0, 0], k=10_000, **BRUTE_FORCE))
        version = round(hits[0][1] ** 0.5)
        assert hits == [(row_id, row_id**2 + version**2) for row_id in range(3000)]
        return version

    with repeat_concurrently(read_version) as versions:
        for version in range(1, 6):
            import_vectors(collection, generate_version(version), "--first-id", 0)
            assert read_version() == version
            collection.post("compact", full=True, wait=False)

    assert (versions[0], versions[-1], versions) == (0, 5, sorted(versions))


def test_rows_deleted_before_and_during_compaction_stay_deleted(collection):
    oracle = populate_collection(collection, 8)
    for target in (collection, oracle):
        target.delete(range(0, 8000, 2))
    remaining_ids = iter(range(1, 8000, 2))

    def delete_next_row() -> None:
        ids = list(itertools.islice(remaining_ids, 1))
        for target in (collection, oracle):
            target.delete(ids)

    with repeat_concurrently(delete_next_row):
        for _ in range(3):
            collection.post("compact", full=True)

    assert_rows_equal(collection, oracle)
    collection.post("compact", full=True)
    stored_row_count = sum(segment["row_count"] for segment in collection.describe()["segments"])
    assert stored_row_count == len(oracle.rows)


def test_updated_row_is_ranked_only_by_its_new_vector(collection):
    oracle = populate_collection(collection, 2)
    old_vector = oracle.rows[1]
    for target in (collection, oracle):
        target.upsert([1], [old_vector + 100])

    for full in (False, True, True):
        assert 1 not in get_hit_ids(collection.search(old_vector))
        assert_rows_equal(collection, oracle)
        collection.post("compact", full=full)


def test_repeated_compaction_changes_nothing(collection):
    collection.create(DIMENSION, auto_compaction=False)
    collection.upsert(range(1000), generate_vectors(1000, DIMENSION, seed=1))
    collection.post("compact", full=True)
    segments, hits = collection.describe()["segments"], get_hits(collection.search(QUERY, k=100))

    for full in (False, True):
        collection.post("compact", full=full)
        description = collection.describe()
        assert (description["row_count"], description["tail_row_count"]) == (1000, 0)
        assert description["segments"] == segments
        assert get_hits(collection.search(QUERY, k=100)) == hits


@pytest.mark.parametrize(
    ("generate_rows", "dimension", "list_count"),
    [(generate_vectors, 32, 32), (generate_clustered, 96, 64)],
    ids=["plain", "projected"],
)
def test_merge_of_merged_segments_equals_a_direct_build(
    collection, generate_rows, dimension, list_count
):
    vectors, queries = generate_rows(4000, dimension, seed=1), generate_rows(50, dimension, seed=2)
    collection.create(dimension, auto_compaction=False)
    for first_id in range(0, 4000, 500):
        rows = vectors[first_id : first_id + 500]
        import_vectors(collection, rows, "--first-id", first_id, centroids=vectors[:list_count])
        collection.post("compact", full=True)
    merged_results = collection.search_batch(queries, k=50, nprobe=4)

    import_vectors(collection, vectors, "--first-id", 0)

    direct_results = collection.search_batch(queries, k=50, nprobe=4)
    assert list(map(get_hits, merged_results)) == list(map(get_hits, direct_results))


def test_paused_query_finishes_on_one_snapshot(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    oracle = populate_collection(collection, 4)
    ranking = [row_id for row_id, _ in oracle.search(QUERY, 51)]
    reader = cluster.get_collection("items", "n2")

    with (
        repeat_concurrently(lambda: reader.search(QUERY, k=50, **BRUTE_FORCE)) as results,
        cluster.keep_paused("n2"),
    ):
        delete_version = int(collection.delete(ranking[:1])["snapshot_version"])
        collection.post("compact", full=True)

    assert int(results[-1]["snapshot_version"]) >= delete_version
    for result in results:
        is_deleted = int(result["snapshot_version"]) >= delete_version
        assert get_hit_ids(result) == (ranking[1:] if is_deleted else ranking[:50])


def test_training_under_load_removes_the_skew_of_a_new_distribution(collection):
    oracle = populate_collection(collection, 2)
    shifted = generate_vectors(11_000, DIMENSION, seed=1) + 50
    # The mean recall of fewer queries has a sampling error near the calibration's margin.
    queries = shifted[10_000:]
    for target in (collection, oracle):
        target.upsert(range(2000, 12_000), shifted[:10_000])
    collection.post("compact", full=True)
    old_fingerprints = get_fingerprints(collection)
    assert collection.describe()["max_list_row_count"] > 2000

    with repeat_concurrently(
        lambda: oracle.assert_valid(collection.search(queries[0]), queries[0], 10)
    ):
        collection.post("train", list_count=100)

    assert len(get_fingerprints(collection) - old_fingerprints) == 1
    assert collection.describe()["max_list_row_count"] < 1000
    assert oracle.compute_recall(collection.search_batch(queries, k=50), queries, 50) >= 0.95


def test_collection_is_trained_and_indexed_without_a_call(collection):
    collection.create(DIMENSION)
    vectors = generate_vectors(30_000, DIMENSION, seed=1)
    oracle = Oracle()
    for target, start in itertools.product((collection, oracle), range(0, 30_000, 10_000)):
        target.upsert(range(start, start + 10_000), vectors[start : start + 10_000])

    wait_until(lambda: collection.describe()["segments"], "the first segment is built")

    assert collection.describe()["default_nprobe"] >= 1
    oracle.assert_exact(collection.search(QUERY, k=50, **BRUTE_FORCE), QUERY, 50)
