"""Search results against the float64 oracle."""

import pytest

from support.client import BRUTE_FORCE
from support.oracle import Oracle, generate_vectors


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
