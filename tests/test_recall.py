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
    """Calibration restores the mean recall, and retraining also that of the new rows."""
    dimension, drifted_share = 128, 0.04
    old_rows = datasets.generate_clustered(ROW_COUNT, dimension, 1)
    new_rows = datasets.generate_drifted(int(drifted_share * ROW_COUNT), dimension, 1)
    collection.create(dimension, metric="dot", auto_compaction=auto_compaction)
    import_vectors(collection, old_rows)
    old_fingerprints = get_fingerprints(collection)

    datasets.insert_and_compact(collection, len(old_rows), new_rows)

    queries = datasets.generate_drifted(QUERY_COUNT, dimension, 2)
    if auto_compaction:
        wait_for_retraining(collection, old_fingerprints)
    else:
        old_count = int(QUERY_COUNT / (1 + drifted_share))
        queries[:old_count] = datasets.generate_clustered(old_count, dimension, 2)
    rows = np.concatenate([old_rows, new_rows])
    assert datasets.measure_recall(collection, "dot", rows, queries)[0] >= 0.95


def test_model_refined_on_further_samples_suits_sorted_rows(collection):
    """With few lists, the rows suffice for mini-batches, each of which must cover all parts."""
    rows = datasets.generate_clustered(200_000, 4, 1)
    rows = rows[np.argsort(rows[:, 0])]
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
