"""A few rows unlike those that the model was trained on are found without retraining."""

import numpy as np
import pytest

from support import datasets
from support.attributes import MirroredCollection
from support.client import get_hits
from support.waiting import wait_until
from support.workload import get_fingerprints, import_vectors

ROW_COUNT = 20_000
DRIFTED_ROW_COUNT = 80
DIMENSION = 128
OLD_ROWS = datasets.generate_clustered(ROW_COUNT, DIMENSION, 1)


@pytest.mark.parametrize(
    ("metric", "centroids"),
    [("l2", None), ("cosine", None), ("dot", None), ("cosine", OLD_ROWS[:400])],
)
def test_queries_like_few_drifted_rows_reach_target_recall(collection, metric, centroids):
    new_rows = datasets.generate_drifted(DRIFTED_ROW_COUNT, DIMENSION, 1)
    collection.create(DIMENSION, metric=metric, auto_compaction=False)
    import_vectors(collection, OLD_ROWS, centroids=centroids)

    datasets.insert_and_compact(collection, ROW_COUNT, new_rows)

    rows = np.concatenate([OLD_ROWS, new_rows])
    queries = datasets.generate_drifted(300, DIMENSION, 2)
    recall, scanned_share = datasets.measure_recall(collection, metric, rows, queries)
    assert recall >= 0.95
    # tests/known_bugs/test_unfamiliar_queries.py has the limit of 0.8 for cosine.
    assert scanned_share < (0.8 if metric == "l2" else 1)


@pytest.mark.parametrize("metric", ["l2", "cosine", "dot"])
def test_queries_like_the_trained_rows_scan_few_lists_at_any_norm(collection, metric):
    import_vectors(collection, OLD_ROWS, "--metric", metric)
    queries = datasets.generate_clustered(1000, DIMENSION, 2)

    nprobes = [result["stats"]["nprobe"] for result in collection.search_batch(queries, k=50)]

    assert np.mean(nprobes) == pytest.approx(collection.describe()["default_nprobe"], rel=0.25)
    if metric != "l2":
        scaled_results = collection.search_batch(1024 * queries, k=50)
        assert [result["stats"]["nprobe"] for result in scaled_results] == nprobes


@pytest.mark.parametrize("metric", ["l2", "cosine", "dot"])
def test_queries_like_a_trained_minority_reach_target_recall(collection, metric):
    rows = np.concatenate([OLD_ROWS, datasets.generate_drifted(ROW_COUNT // 10, DIMENSION, 1)])
    import_vectors(collection, rows, "--metric", metric)

    queries = datasets.generate_drifted(1000, DIMENSION, 2)
    recall, scanned_share = datasets.measure_recall(collection, metric, rows, queries)

    assert recall >= 0.95
    assert scanned_share < 0.5


def test_drifted_rows_survive_a_merge_and_obey_filters_and_deletes(collection):
    collection.create(
        DIMENSION, metric="cosine", attributes={"group": "integer"}, auto_compaction=False
    )
    new_rows = datasets.generate_drifted(DRIFTED_ROW_COUNT, DIMENSION, 1)
    new_ids = range(ROW_COUNT, ROW_COUNT + DRIFTED_ROW_COUNT)
    mirror = MirroredCollection(collection, "cosine")
    for ids, rows in ((range(ROW_COUNT), OLD_ROWS), (new_ids, new_rows)):
        mirror.import_rows(ids, rows, [{"group": row_id % 10} for row_id in ids])
    collection.post("compact", full=True)
    mirror.delete(new_ids[::3])
    clause = {"field": "group", "gt": 0}
    queries = datasets.generate_drifted(100, DIMENSION, 2)
    options = {"k": 10, "filter": clause, "include_attributes": True}

    results = collection.search_batch(queries, **options)

    oracle = mirror.select_matches(clause)
    assert oracle.compute_recall(results[:20], queries[:20], 10) >= 0.95
    for query, result in zip(queries, results, strict=True):
        oracle.assert_valid(result, query, 10)
        assert all(hit["attributes"] == {"group": int(hit["id"]) % 10} for hit in result["hits"])
    per_segment = collection.search_batch(queries, routing="per_segment", **options)
    assert list(map(get_hits, per_segment)) == list(map(get_hits, results))


@pytest.mark.release_only
@pytest.mark.parametrize("has_placeholders", [False, True])
def test_rows_that_fill_one_list_start_a_retraining(collection, has_placeholders):
    collection.create(DIMENSION)
    import_vectors(collection, np.zeros_like(OLD_ROWS) if has_placeholders else OLD_ROWS)
    old_fingerprints = get_fingerprints(collection)

    new_rows = OLD_ROWS[0] + 0.01 * OLD_ROWS
    datasets.insert_and_compact(collection, 0 if has_placeholders else ROW_COUNT, new_rows)

    wait_until(lambda: get_fingerprints(collection).isdisjoint(old_fingerprints), "a new model")


@pytest.mark.release_only
def test_overwriting_upserted_placeholders_starts_a_retraining(collection):
    rows = datasets.generate_clustered(3 * ROW_COUNT, DIMENSION, 1)
    collection.create(DIMENSION)
    datasets.insert_and_compact(collection, 0, np.zeros_like(rows))

    datasets.insert_and_compact(collection, 0, rows)

    def scans_few_rows():
        return collection.search(rows[0], k=10)["stats"]["scanned_row_count"] < len(rows) / 2

    wait_until(scans_few_rows, "a model of the new rows")
