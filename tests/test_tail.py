"""The brute-force scan of rows that are in no segment yet."""

import re
from pathlib import Path

import numpy as np
import pytest

from support.client import get_hit_ids, get_hits
from support.oracle import Oracle, compute_distances, generate_vectors

MIB = 1 << 20


def read_memory_bytes(pid: int, field: str) -> int:
    return int(re.search(rf"{field}:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())[1]) << 10


def reset_peak_memory(pid: int) -> None:
    Path(f"/proc/{pid}/clear_refs").write_text("5")


def test_distances_do_not_cancel_at_a_large_offset(collection):
    collection.create(4, auto_compaction=False)
    collection.upsert([1, 2], [[10002, 0, 0, 0], [10000.5, 0, 0, 0]])

    assert get_hits(collection.search([10000, 0, 0, 0])) == [(2, 0.25), (1, 4.0)]
    collection.post("compact")
    assert get_hits(collection.search([10000, 0, 0, 0])) == [(2, 0.25), (1, 4.0)]


@pytest.mark.parametrize("metric", ["l2", "dot"])
@pytest.mark.parametrize("offset", [2.0**13, 2.0**22, 2.0**60])
def test_near_ties_at_a_large_offset_equal_float64(collection, metric, offset):
    # Components differ by a few units in the last place, and every float64 sum is exact.
    steps = np.random.default_rng(1).integers(0, 4, (6064, 32))
    vectors = (offset + steps * np.spacing(np.float32(offset))).astype(np.float32)
    collection.create(32, metric=metric, auto_compaction=False)
    oracle = Oracle(metric)
    for target in (collection, oracle):
        target.upsert(range(6000, 0, -1), vectors[:6000])

    queries = vectors[6000:]
    for query, result in zip(queries, collection.search_batch(queries, k=50), strict=True):
        assert result["stats"]["tail_row_count"] == 6000
        assert get_hits(result) == oracle.search(query, 50)


def test_nearly_parallel_rows_equal_float64_under_cosine(collection):
    vectors = 10_000 + generate_vectors(3020, 32, seed=1)
    collection.create(32, metric="cosine", auto_compaction=False)
    oracle = Oracle("cosine")
    for target in (collection, oracle):
        target.upsert(range(3000), vectors[:3000])

    for query in vectors[3000:]:
        oracle.assert_exact(collection.search(query), query, 10)


def test_scratch_memory_does_not_grow_with_the_tail(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("backlog")
    collection.create(4, auto_compaction=False)
    vectors, queries = generate_vectors(2_000_000, 4, seed=1), generate_vectors(256, 4, seed=2)
    pids = [cluster.get_pid(node_id) for node_id in cluster.node_ids]
    scratch_bytes = []

    for first_row, row_count in [(0, 200_000), (200_000, 2_000_000)]:
        for start in range(first_row, row_count, 10_000):
            collection.upsert(range(start, start + 10_000), vectors[start : start + 10_000])
        for node_id in cluster.node_ids:
            description = cluster.get_collection("backlog", node_id).describe()
            assert description["tail_row_count"] == row_count
        for pid in pids:
            reset_peak_memory(pid)
        initial_bytes = sum(read_memory_bytes(pid, "VmHWM") for pid in pids)
        results = collection.search_batch(queries, k=50)
        scratch_bytes.append(sum(read_memory_bytes(pid, "VmHWM") for pid in pids) - initial_bytes)
        for index in (0, 100, 255):
            distances = compute_distances("l2", queries[index], vectors[:row_count])
            assert get_hit_ids(results[index]) == np.argsort(distances)[:50].tolist()

    # One byte per (row, query) pair would take 488 MiB.
    assert scratch_bytes[1] < scratch_bytes[0] + 32 * MIB
    assert scratch_bytes[0] < 128 * MIB
