"""A model whose sample exceeds each node's memory budget, and that has routing rule 2."""

import numpy as np
import pytest

from support import datasets
from support.client import get_hit_ids, get_hits
from support.workload import get_fingerprints, import_vectors, run_client_command

pytestmark = pytest.mark.release_only

ROW_COUNT = 80_000
DIMENSION = 256
LIST_COUNT = 4096


def test_nodes_train_it_together_and_it_routes_like_a_small_one(start_cluster, tmp_path):
    cluster = start_cluster(serve_arguments=["--memory-budget-mib", 256])
    collection = cluster.get_collection("items")
    collection.create(DIMENSION, list_count=LIST_COUNT, auto_compaction=False)
    rows = datasets.generate_clustered(ROW_COUNT, DIMENSION, 1)
    queries = datasets.generate_clustered(300, DIMENSION, 2)

    import_vectors(collection, rows)

    recall, scanned_share = datasets.measure_recall(collection, "l2", rows, queries)
    assert recall >= 0.94
    assert scanned_share < 0.1
    stored_ids = np.arange(0, ROW_COUNT, 400)
    results = collection.search_batch(rows[stored_ids], k=1, nprobe=1)
    assert [get_hit_ids(result) for result in results] == [[row_id] for row_id in stored_ids]
    for options in {}, {"nprobe": 300}:
        shared = collection.search_batch(queries, k=50, **options)
        per_segment = collection.search_batch(queries, k=50, routing="per_segment", **options)
        assert list(map(get_hits, per_segment)) == list(map(get_hits, shared))

    # The fingerprint includes the rule, which for supplied centroids would be 1.
    restored = cluster.get_collection("restored")
    run_client_command("backup", collection, tmp_path / "backup")
    run_client_command("restore", restored, tmp_path / "backup")
    assert get_fingerprints(restored) == get_fingerprints(collection)
