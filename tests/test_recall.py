"""Recall at the default nprobe on data that is hard for an inverted index."""

import numpy as np
import pytest

from support import datasets
from support.waiting import wait_until
from support.workload import get_fingerprints, import_vectors

ROW_COUNT = 20_000
QUERY_COUNT = 1000
DIMENSION = 32
METRICS = ["l2", "cosine", "dot"]


def wait_for_retraining(collection, old_fingerprints):
    wait_until(lambda: get_fingerprints(collection) != old_fingerprints, "the model is replaced")
    collection.post("compact")  # Waits for the calibration, because jobs run in order.


@pytest.mark.parametrize("metric", METRICS)
@pytest.mark.parametrize("distribution", ["offset", "duplicates", "varying_norms"])
def test_default_nprobe_reaches_target_recall(collection, distribution, metric):
    generate_rows, generate_queries = datasets.DISTRIBUTIONS[distribution]
    rows = generate_rows(ROW_COUNT, DIMENSION, 1)
    import_vectors(collection, rows, "--metric", metric)

    queries = generate_queries(QUERY_COUNT, DIMENSION, 2)
    recall, scanned_share = datasets.measure_recall(collection, metric, rows, queries)

    assert recall >= 0.95
    assert scanned_share < 0.6


@pytest.mark.parametrize("metric", METRICS)
def test_default_nprobe_reaches_target_recall_after_drifted_inserts(collection, metric):
    generators = {datasets.generate_clustered: 0.8, datasets.generate_drifted: 0.2}
    old_rows, new_rows = (
        generate(int(share * ROW_COUNT), DIMENSION, 1) for generate, share in generators.items()
    )
    queries = [
        generate(int(share * QUERY_COUNT), DIMENSION, 2) for generate, share in generators.items()
    ]
    collection.create(DIMENSION, metric=metric, auto_compaction=False)
    import_vectors(collection, old_rows)

    datasets.insert_and_compact(collection, len(old_rows), new_rows)

    rows = np.concatenate([old_rows, new_rows])
    assert datasets.measure_recall(collection, metric, rows, np.concatenate(queries))[0] >= 0.95


@pytest.mark.parametrize("auto_compaction", [False, True])
def test_default_nprobe_reaches_target_recall_after_few_drifted_inserts(
    collection, auto_compaction
):
    """The drifted queries reach the target too, with or without a retraining."""
    dimension, drifted_share = 128, 0.04
    old_rows = datasets.generate_clustered(ROW_COUNT, dimension, 1)
    new_rows = datasets.generate_drifted(int(drifted_share * ROW_COUNT), dimension, 1)
    collection.create(dimension, metric="dot", auto_compaction=auto_compaction)
    import_vectors(collection, old_rows)

    datasets.insert_and_compact(collection, len(old_rows), new_rows)

    queries = datasets.generate_drifted(QUERY_COUNT, dimension, 2)
    rows = np.concatenate([old_rows, new_rows])
    assert datasets.measure_recall(collection, "dot", rows, queries)[0] >= 0.95


@pytest.mark.parametrize("metric", ["l2", "cosine"])
def test_recall_endpoint_reports_what_unseen_items_get_among_near_duplicates(collection, metric):
    items = datasets.generate_clustered(500, DIMENSION, 1)
    rows = np.repeat(items, 60, axis=0)
    rows += 0.02 * rows.std() * np.random.default_rng(1).standard_normal(rows.shape, np.float32)
    import_vectors(collection, rows, "--metric", metric)
    queries = datasets.generate_clustered(QUERY_COUNT, DIMENSION, 2).tolist()

    for options in ({}, {"nprobe": 1}):
        reported = collection.post("recall", query_count=QUERY_COUNT, **options)["mean_recall"]
        actual = collection.post("recall", vectors=queries, **options)["mean_recall"]

        assert actual < 0.8 if options else actual >= 0.95
        assert reported <= actual + 0.04
        assert options or reported >= 0.94


def test_target_recall_sets_the_recall_and_the_scanned_rows(collection):
    rows = np.random.default_rng(1).standard_normal((ROW_COUNT + 3 * QUERY_COUNT, 16), np.float32)
    rows, queries = np.split(rows, [ROW_COUNT])
    import_vectors(collection, rows)

    scanned_shares = []
    for target_recall in (0.7, 0.95, 0.99):
        collection.client.call("PATCH", collection.path, {"target_recall": target_recall})
        collection.post("compact")  # Waits for the calibration.
        recall, scanned_share = datasets.measure_recall(collection, "l2", rows, queries)
        print(f"{target_recall=}, {recall=}, {scanned_share=}")
        assert target_recall <= recall <= target_recall + 0.6 * (1 - target_recall)
        scanned_shares.append(scanned_share)

    assert scanned_shares[0] < 0.5 * scanned_shares[1] < 0.5 * scanned_shares[2] < 0.4


def test_model_refined_on_further_samples_suits_sorted_rows(collection):
    """With few lists, the rows suffice for mini-batches, each of which must cover all parts."""
    rows = datasets.generate_clustered(200_000, 4, 1)
    rows = rows[np.argsort(rows[:, 0], kind="stable")]
    import_vectors(collection, rows, "--list-count", 16)

    queries = datasets.generate_clustered(200, 4, 2)
    recall, scanned_share = datasets.measure_recall(collection, "l2", rows, queries)

    assert recall >= 0.95
    assert scanned_share < 0.25


def test_model_is_retrained_when_replaced_rows_have_drifted(collection):
    rows = datasets.generate_clustered(2 * ROW_COUNT, DIMENSION, 1)
    import_vectors(collection, rows, "--metric", "dot")
    old_fingerprints = get_fingerprints(collection)

    rows[:ROW_COUNT] = datasets.generate_drifted(ROW_COUNT, DIMENSION, 1)
    import_vectors(collection, rows[:ROW_COUNT], "--first-id", 0)

    wait_for_retraining(collection, old_fingerprints)
    generators = (datasets.generate_clustered, datasets.generate_drifted)
    queries = np.concatenate([generate(QUERY_COUNT // 2, DIMENSION, 2) for generate in generators])
    recall, scanned_share = datasets.measure_recall(collection, "dot", rows, queries)
    assert recall >= 0.95
    assert scanned_share < 0.2
