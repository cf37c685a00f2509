"""Audits of ordinary queries narrow the scan of their class. Other queries keep their recall."""

import numpy as np
import pytest

from support import datasets
from support.recall_measurement import BruteForce, RecallMeter
from support.waiting import wait_until
from support.workload import import_vectors

pytestmark = pytest.mark.release_only

TARGET_RECALL = 0.95
K = 50
# Smaller collections always have wide margins.
ROW_COUNT = 80_000
DIMENSION = 48
CATEGORY_COUNT = 40
QUERY_COUNT = 500
CLUSTER_COUNT = 20
CLUSTER_ROW_COUNT = 200


@pytest.mark.parametrize("metric", ["l2", "cosine"])
def test_audited_class_keeps_recall_of_near_duplicates_and_of_a_deleted_category(
    shared_cluster, collection, metric
):
    random = np.random.default_rng(9)
    centers = random.standard_normal((CATEGORY_COUNT, DIMENSION), np.float32)
    spreads = (0.95 ** np.arange(DIMENSION)).astype(np.float32)

    def draw_items(categories: np.ndarray) -> np.ndarray:
        noise = random.standard_normal((len(categories), DIMENSION), np.float32)
        return (centers[categories] + noise) * spreads

    def draw_ordinary_items(count: int) -> np.ndarray:
        return draw_items(random.integers(1, CATEGORY_COUNT, size=count))

    originals = draw_ordinary_items(CLUSTER_COUNT)

    def draw_duplicates(count: int) -> np.ndarray:
        noise = random.standard_normal((count, DIMENSION), np.float32)
        return originals[np.arange(count) % CLUSTER_COUNT] + np.float32(0.01) * noise

    categories = random.integers(CATEGORY_COUNT, size=ROW_COUNT)
    # Half of each cluster of near duplicates lies in a second segment.
    half_count = CLUSTER_COUNT * CLUSTER_ROW_COUNT // 2
    rows = np.concatenate([draw_items(categories), draw_duplicates(2 * half_count)])
    collection.create(DIMENSION, metric=metric, auto_compaction=False)
    import_vectors(collection, rows[:-half_count])
    datasets.insert_and_compact(collection, len(rows) - half_count, rows[-half_count:])
    coordinators = [
        shared_cluster.get_collection(collection.name, node_id)
        for node_id in shared_cluster.node_ids
    ]

    def is_audited() -> bool:
        results = [
            result
            for coordinator in coordinators
            for result in coordinator.search_batch(draw_ordinary_items(8), k=K)
        ]
        return np.mean([result["stats"]["recall_unaudited"] for result in results]) < 0.5

    brute_force = BruteForce(metric, rows)
    deleted_ids = np.flatnonzero(categories == 0)
    is_kept = ~np.isin(np.arange(len(rows)), deleted_ids)
    deleted_queries = draw_items(np.zeros(QUERY_COUNT, int))
    # The truth comes first, so that the audits have no time to react to these queries.
    ordinary = RecallMeter(collection, brute_force, draw_ordinary_items(2 * QUERY_COUNT), K)
    duplicates = RecallMeter(collection, brute_force, draw_duplicates(QUERY_COUNT), K)
    deleted = RecallMeter(collection, brute_force, deleted_queries, K, is_kept)
    wait_until(is_audited, "the audits confirm the level of ordinary queries")

    measurements = [ordinary.measure_recall(), duplicates.measure_recall()]
    collection.delete(deleted_ids.tolist())
    measurements.append(deleted.measure_recall())

    print(*measurements, sep="\n")
    assert min(measurement.recall for measurement in measurements) >= TARGET_RECALL, measurements
