"""A segment without a readable copy leaves the other segments of its holders available."""

import numpy as np
import pytest

from support.client import BRUTE_FORCE
from support.oracle import generate_vectors
from support.waiting import wait_until
from support.workload import DIMENSION, import_vectors

SEGMENT_ROWS = 1000
ROW_COUNT = 18 * SEGMENT_ROWS


@pytest.mark.parametrize("layout", ["row_range", "list_range"])
@pytest.mark.parametrize("corrupt_count", [1, 2])
def test_only_corrupt_segments_are_missing(start_cluster, layout, corrupt_count):
    # A repair would give the intact segments other holders.
    cluster = start_cluster(serve_arguments=["--repair-delay-s", 3600])
    collection = cluster.get_collection("items")
    collection.create(DIMENSION, layout=layout, segment_rows=SEGMENT_ROWS, auto_compaction=False)
    vectors = generate_vectors(ROW_COUNT, DIMENSION, seed=1)
    import_vectors(collection, vectors)
    collection.post("compact", full=True)
    segments = collection.describe()["segments"]
    queries = vectors[::500]
    expected_results = collection.search_batch(queries, k=10, **BRUTE_FORCE)

    def list_paths(node_id: str) -> dict:
        return {path.name: path for path in cluster.list_files(f"{node_id}/files/*/*.segment")}

    wait_until(
        lambda: len(cluster.list_files("n*/files/*/*.segment")) == 2 * len(segments),
        "the replaced segments are removed",
    )
    shared_names = sorted(list_paths("n1").keys() & list_paths("n2").keys())
    assert len(shared_names) > corrupt_count
    cluster.kill("n2")
    for name in shared_names[:corrupt_count]:
        with list_paths("n1")[name].open("r+b") as file:
            file.seek(4096)
            file.write(b"\xff" * 64)

    def search_partially(**options) -> list:
        return collection.search_batch(queries, allow_partial=True, timeout_ms=2000, **options)

    def find_partial_results() -> list | None:
        results = search_partially(k=10, **BRUTE_FORCE)
        counts = {len(result["missing_segment_ids"]) for result in results}
        return results if counts == {corrupt_count} else None

    results = wait_until(find_partial_results, "only the corrupt segments are missing")
    missing_ids = set(results[0]["missing_segment_ids"])
    found_count = 0
    for result, expected in zip(results, expected_results, strict=True):
        kept_hits = [hit for hit in expected["hits"] if hit in result["hits"]]
        assert result["hits"][: len(kept_hits)] == kept_hits
        assert len({hit["id"] for hit in result["hits"]}) == 10
        found_count += len(kept_hits)
    assert found_count > len(queries) * 10 * 0.7

    # Without `nprobe`, a search has several rounds.
    wait_until(
        lambda: all(
            set(result["missing_segment_ids"]) <= missing_ids and len(result["hits"]) == 200
            for result in search_partially(k=200)
        ),
        "no round misses an intact segment",
    )

    if layout == "row_range":
        for index, segment in enumerate(segments):
            row_id = index * SEGMENT_ROWS
            if segment["segment_id"] in missing_ids:
                assert collection.send("get", ids=[row_id]).status in (503, 504)
            else:
                assert np.allclose(collection.get_rows([row_id])[row_id], vectors[row_id])
