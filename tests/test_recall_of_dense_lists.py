"""Recall in lists so dense that the default bounds of their fine lists lose hits."""

import re

import numpy as np
import pytest

from support import datasets
from support.client import Collection
from support.cluster import Cluster
from support.workload import import_vectors

ROW_COUNT = 1_000_000  # The least at which a calibration measures the pruning.
QUERY_COUNT = 200
DIMENSION = 64
TOPIC_COUNT = 40
TOPIC_WEIGHTS = (1, 0.9, 0.8, 0.7, 0.6, 0.5)


def generate_topic_sums(row_count: int, seed: int) -> np.ndarray:
    """Returns rows whose neighbors also share topics that no centroid reflects."""
    topics = np.random.default_rng(0).standard_normal((TOPIC_COUNT, DIMENSION), np.float32)
    random = np.random.default_rng([1, seed])
    rows: np.ndarray = 0.2 * random.standard_normal((row_count, DIMENSION), np.float32)
    for weight in TOPIC_WEIGHTS:
        rows += weight * topics[random.integers(TOPIC_COUNT, size=row_count)]
    return rows


@pytest.mark.release_only
def test_calibration_widens_lossy_bounds_instead_of_scanning_more_lists(
    collection: Collection, shared_cluster: Cluster
) -> None:
    rows = generate_topic_sums(ROW_COUNT, seed=1)
    collection.create(DIMENSION, list_count=64, target_recall=0.99)
    import_vectors(collection, rows)

    queries = generate_topic_sums(QUERY_COUNT, seed=2)
    recall, scanned_share = datasets.measure_recall(collection, "l2", rows, queries)

    assert recall >= 0.99
    assert scanned_share < 0.5
    logs = "".join(map(shared_cluster.read_log, shared_cluster.node_ids))
    margins = re.findall(rf"{collection.name}: selected the list margin ([\d.]+)", logs)
    assert 1 < float(margins[-1]) < 2
