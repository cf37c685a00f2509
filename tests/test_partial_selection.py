"""With any search option, a partial result lacks only the rows of the segments that it names."""

import itertools
from typing import Any

import numpy as np
import pytest

from support.attributes import MirroredCollection
from support.client import BRUTE_FORCE, Json, get_hit_ids
from support.oracle import generate_vectors
from support.waiting import wait_until

ROW_COUNT = 10_000
ROWS_PER_GROUP = 20
DIMENSION = 8
K = 10
PAGE_OFFSET = 50


def select_best_rows(ids: list[int], groups: np.ndarray) -> list[int]:
    """Returns the first of `ids` in each group, in their order."""
    _, ranks = np.unique(groups[ids], return_index=True)
    return [ids[rank] for rank in sorted(ranks)]


@pytest.mark.parametrize("layout", ["row_range", "list_range"])
def test_partial_selection_has_all_hits_of_the_other_segments(start_cluster, layout: str) -> None:
    cluster = start_cluster(node_count=5)
    collection = cluster.get_collection("items")
    collection.create(
        DIMENSION,
        layout=layout,
        segment_rows=1000,
        auto_compaction=False,
        attributes={"listing": "integer"},
    )
    groups = np.random.default_rng(1).permutation(ROW_COUNT) // ROWS_PER_GROUP
    centers = generate_vectors(ROW_COUNT // ROWS_PER_GROUP, DIMENSION, seed=2)
    vectors = centers[groups] + 0.01 * generate_vectors(ROW_COUNT, DIMENSION, seed=3)
    attributes = [{"listing": int(group)} for group in groups]
    MirroredCollection(collection).import_rows(range(ROW_COUNT), vectors, attributes)
    description = collection.describe()
    holder_ids = next(
        set(segment["node_ids"])
        for segment in description["segments"]
        if len(set(segment["node_ids"]) & set(description["log_node_ids"])) <= 1
    )
    lost_ids = {
        segment["segment_id"]
        for segment in description["segments"]
        if set(segment["node_ids"]) <= holder_ids
    }
    collection = cluster.get_collection("items", min(set(cluster.node_ids) - holder_ids))
    cluster.kill(*holder_ids)

    def search(**request: Any) -> Json:
        """Repeats the search until no segment of a running node misses its timeout."""
        timeouts_ms = itertools.cycle((2000, 4000, 8000))

        def try_search() -> Json | None:
            options = {"allow_partial": True, "timeout_ms": next(timeouts_ms), **BRUTE_FORCE}
            response = collection.send("search", **request, **options)
            if response.status != 200 or set(response.body["missing_segment_ids"]) != lost_ids:
                return None
            return response.body

        return wait_until(try_search, f"a search with {list(request)} names only {lost_ids}")

    row_id = get_hit_ids(search(vector=[0] * DIMENSION, k=1))[0]
    vector = vectors[row_id].tolist()
    reference = search(vector=vector, k=1000)
    nearest_ids = get_hit_ids(reference)
    best_ids = select_best_rows(nearest_ids, groups)

    page = search(vector=vector, k=K, search_after=reference["hits"][PAGE_OFFSET - 1])
    assert get_hit_ids(page) == nearest_ids[PAGE_OFFSET : PAGE_OFFSET + K]
    assert get_hit_ids(search(vector=vector, k=K, group_by="listing")) == best_ids[:K]
    assert get_hit_ids(search(id=row_id, k=K)) == nearest_ids[1 : K + 1]
    assert get_hit_ids(search(id=row_id, k=K, group_by="listing")) == best_ids[1 : K + 1]
    # The row could be in a missing segment, so 404 would be wrong.
    if layout == "row_range":
        index = next(
            index
            for index, segment in enumerate(description["segments"])
            if segment["segment_id"] in lost_ids
        )
        assert collection.send("search", id=1000 * index, allow_partial=True).status in (503, 504)
