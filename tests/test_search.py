"""Search results against the float64 oracle."""

from pathlib import Path

import numpy as np
import pytest

from support.client import BRUTE_FORCE, get_hits
from support.oracle import Oracle, generate_vectors
from support.workload import DIMENSION, get_fingerprints, import_vectors, populate_collection


@pytest.mark.parametrize("metric", ["l2", "cosine", "dot"])
def test_exact_search_equals_brute_force_over_segments_and_tail(collection, metric):
    collection.create(19, metric=metric, segment_rows=1000, auto_compaction=False)
    oracle = Oracle(metric)
    for target in (collection, oracle):
        target.upsert(range(3000), generate_vectors(3000, 19, seed=1))
    collection.post("compact")
    for target in (collection, oracle):
        target.upsert(range(2500, 3500), generate_vectors(1000, 19, seed=2))
        target.delete(range(0, 3500, 7))

    for query in generate_vectors(10, 19, seed=3):
        oracle.assert_exact(collection.search(query, k=50, **BRUTE_FORCE), query, 50)
        oracle.assert_valid(collection.search(query, k=50), query, 50)


@pytest.mark.parametrize("metric", ["l2", "cosine", "dot"])
def test_default_settings_reach_target_recall(collection, metric):
    vectors, queries = generate_vectors(10_000, 16, seed=1), generate_vectors(200, 16, seed=2)
    import_vectors(collection, vectors, "--metric", metric, "--segment-rows", 2500)
    oracle = Oracle(metric)
    oracle.upsert(range(len(vectors)), vectors)

    results = collection.search_batch(queries, k=50)

    assert oracle.compute_recall(results, queries, 50) >= 0.95
    stats = [result["stats"] for result in results]
    mean_nprobe = np.mean([entry["nprobe"] for entry in stats])
    assert mean_nprobe == pytest.approx(collection.describe()["default_nprobe"], rel=0.15)
    scanned_shares = np.array([entry["scanned_row_count"] for entry in stats]) / len(vectors)
    assert np.max(scanned_shares) < 1
    assert np.mean(scanned_shares) < 0.55


@pytest.mark.parametrize("precision", ["exact", "quantized"])
def test_equal_distances_are_ordered_by_unsigned_id(collection, precision):
    collection.create(4, auto_compaction=False)
    ids = list(range(2**63 + 74, 2**63 - 26, -1))
    for first_index in range(3):
        collection.post("compact")
        collection.upsert(ids[first_index::3], [[1, 2, 3, 4]] * len(ids[first_index::3]))

    result = collection.search([1, 2, 3, 5], k=50, precision=precision)

    assert get_hits(result) == [(row_id, 1.0) for row_id in sorted(ids)[:50]]


def test_probes_widen_when_all_nearby_rows_are_deleted(collection):
    oracle = populate_collection(collection, 4)
    query = np.ones(DIMENSION)
    nearby_ids = [row_id for row_id, _ in oracle.search(query, 3940)]
    for target in (collection, oracle):
        target.delete(nearby_ids)

    result = collection.search(query, k=50, nprobe=1)

    oracle.assert_valid(result, query, 50)
    assert result["stats"]["nprobe"] > 1


def test_probe_count_is_as_requested_when_the_lists_supply_k_rows(collection):
    oracle = populate_collection(collection, 4, "--list-count", 16)

    for requested_count, expected_count in [(1, 1), (3, 3), (16, 16), (17, 16)]:
        result = collection.search(oracle.rows[5], k=2, nprobe=requested_count)
        assert result["stats"]["nprobe"] == expected_count
        assert get_hits(result)[0] == (5, 0.0)


def test_batch_equals_single_searches_on_one_snapshot(collection):
    populate_collection(collection, 3)
    queries = generate_vectors(20, DIMENSION, seed=1)

    results = collection.search_batch(queries)

    assert len({result["snapshot_version"] for result in results}) == 1
    assert [len(result["hits"]) for result in results] == [10] * 20
    assert list(map(get_hits, results)) == [get_hits(collection.search(query)) for query in queries]


def test_response_has_the_documented_fields(collection):
    populate_collection(collection, 3)
    version = collection.upsert([5000], np.ones((1, DIMENSION)))["snapshot_version"]

    result = collection.search(np.ones(DIMENSION), k=1, **BRUTE_FORCE)

    assert result["hits"] == [{"id": "5000", "distance": 0}]
    assert isinstance(result["snapshot_version"], str)
    assert int(result["snapshot_version"]) >= int(version)
    stats = result["stats"]
    assert (stats["segment_count"], stats["tail_row_count"], stats["routing_count"]) == (3, 1, 1)
    assert stats["scanned_row_count"] in (3000, 3001)
    assert 1 <= stats["worker_count"] <= 3
    assert stats["server_time_ms"] > 0


@pytest.mark.parametrize("metric", ["l2", "cosine", "dot"])
def test_extreme_components_are_scored_finitely_before_and_after_compaction(collection, metric):
    collection.create(DIMENSION, metric=metric, auto_compaction=False)
    vectors = generate_vectors(300, DIMENSION, seed=1)
    vectors[0], vectors[1], vectors[2, 0], vectors[3] = 3e38, -3e38, 3e38, 1e-45
    oracle = Oracle(metric)
    for target in (collection, oracle):
        target.upsert(range(300), vectors)

    for _ in range(2):
        for query in vectors[:5]:
            oracle.assert_valid(collection.search(query, k=300), query, 300)
        oracle.assert_exact(collection.search(vectors[4], **BRUTE_FORCE), vectors[4], 10)
        collection.post("compact", full=True)


def test_scalar_and_avx2_kernels_give_equal_bits(start_cluster):
    if "avx2" not in Path("/proc/cpuinfo").read_text().split():
        pytest.skip("the processor lacks AVX2")
    outcomes = []
    for instruction_set in ("scalar", "avx2"):
        cluster = start_cluster(serve_arguments=["--instruction-set", instruction_set])
        outcome = []
        for metric in ("l2", "cosine", "dot"):
            collection = cluster.get_collection(metric)
            collection.create(77, metric=metric, segment_rows=1000, auto_compaction=False)
            vectors = generate_vectors(3500, 77, seed=1)
            import_vectors(collection, vectors[:3000], centroids=vectors[:32])
            collection.upsert(range(3000, 3500), vectors[3000:])
            outcome.append(get_fingerprints(collection))
            for precision in ("quantized", "exact"):
                queries = generate_vectors(50, 77, seed=2)
                results = collection.search_batch(queries, k=50, nprobe=5, precision=precision)
                outcome += map(get_hits, results)
        outcomes.append(outcome)
        cluster.stop()

    assert outcomes[0] == outcomes[1]
