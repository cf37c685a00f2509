"""Default searches whose queries or hits are unlike a random sample of the stored rows.

The larger sizes show that no scan of a whole small collection hides a miss.
"""

import time

import numpy as np
import pytest

from support import datasets
from support.client import Collection
from support.recall_measurement import BruteForce, Measurement, RecallMeter, split_rows
from support.workload import import_vectors

pytestmark = pytest.mark.release_only

TARGET_RECALL = 0.95
LARGE_ROW_COUNT = 320_000


def measure_recall(
    collection: Collection, metric: str, rows: np.ndarray, queries: np.ndarray, k: int
) -> Measurement:
    measurement = RecallMeter(collection, BruteForce(metric, rows), queries, k).measure_recall()
    print(f"k={k}: {measurement}")
    return measurement


def draw_means(random: np.random.Generator, rows: np.ndarray, shape: tuple[int, int]) -> np.ndarray:
    """Returns `shape[0]` means of `shape[1]` random rows each."""
    return rows[random.integers(len(rows), size=shape)].mean(axis=1)


@pytest.mark.parametrize(("row_count", "dimension"), [(30_000, 64), (LARGE_ROW_COUNT, 32)])
def test_means_of_offset_rows_reach_target_recall_from_the_first_query(
    collection: Collection, row_count: int, dimension: int
) -> None:
    random = np.random.default_rng(5)
    labels = (random.random(row_count) ** 2 * 200).astype(int)
    rows = random.standard_normal((200, dimension))[labels]
    rows += 0.7 * random.standard_normal(rows.shape)
    rows = (rows * (1 + random.pareto(2.5, (row_count, 1))) + 1).astype(np.float32)
    import_vectors(collection, rows)

    means = draw_means(random, rows, (600, 64))
    measurement = measure_recall(collection, "l2", rows, means, 10)
    assert measurement.recall >= TARGET_RECALL, measurement
    # The level of the central queries does not apply to the others.
    assert measure_recall(collection, "l2", rows, rows[:200], 10).scanned_share < 0.4


# The outcome depends on the training, so the small collection is trained several times.
@pytest.mark.parametrize(("row_count", "training_count"), [(80_000, 6), (LARGE_ROW_COUNT, 1)])
def test_means_of_gaussian_rows_reach_target_recall_from_the_first_query(
    collection: Collection, row_count: int, training_count: int
) -> None:
    random = np.random.default_rng(1)
    rows = random.standard_normal((row_count, 10)).astype(np.float32)
    queries = draw_means(random, rows, (500, 9))
    for _ in range(training_count):
        collection.client.send("DELETE", collection.path)
        rows = random.permutation(rows)  # Another order yields another model.
        import_vectors(collection, rows)

        measurement = measure_recall(collection, "l2", rows, queries, 100)
        assert measurement.recall >= TARGET_RECALL, measurement
    for k in (1000, 10_000):
        means = draw_means(random, rows, (20, 9))
        assert measure_recall(collection, "l2", rows, means, k).recall >= TARGET_RECALL
    assert measure_recall(collection, "l2", rows, rows[:200], 100).scanned_share < 0.4


@pytest.mark.parametrize(("row_count", "dimension"), [(40_000, 64), (LARGE_ROW_COUNT, 48)])
def test_audits_restore_the_recall_of_new_views_of_items_within_a_minute(
    collection: Collection, row_count: int, dimension: int
) -> None:
    """Each item has one stored view, so only the true neighbors of real queries show the need."""
    axis_count, graded_count, queries_per_second, duration_s = 8, 1000, 10, 60
    random = np.random.default_rng(3)
    items = 0.4 * random.standard_normal((row_count, dimension), np.float32)
    views = np.concatenate([items, items[: graded_count + queries_per_second * duration_s]])
    views[:, :axis_count] += random.standard_normal((len(views), axis_count), np.float32)
    rows, graded_queries, earlier_queries = np.split(views, [row_count, row_count + graded_count])
    import_vectors(collection, rows)

    is_unaudited = []
    for batch in split_rows(earlier_queries, queries_per_second):
        results = collection.search_batch(batch, k=1)
        is_unaudited.append(all(result["stats"]["recall_unaudited"] for result in results))
        time.sleep(1)

    assert is_unaudited[0]
    assert collection.describe()["measured_recall"]["miss_factor"] > 1
    assert measure_recall(collection, "l2", rows, graded_queries, 1).recall >= 0.94
    # The level of k = 1 does not apply to another class.
    assert measure_recall(collection, "l2", rows, graded_queries[:100], 50).scanned_share < 0.5


@pytest.mark.parametrize(("promoted_count", "max_share"), [(20, 0.3), (2000, 1)])
def test_dot_search_finds_upserted_long_rows_without_a_calibration(
    collection: Collection, promoted_count: int, max_share: float
) -> None:
    random = np.random.default_rng(3)
    labels = random.integers(600, size=LARGE_ROW_COUNT + 1000)
    vectors = random.standard_normal((600, 32), np.float32)[labels]
    vectors += np.float32(0.5) * random.standard_normal(vectors.shape, np.float32)
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    rows, queries = np.split(vectors, [LARGE_ROW_COUNT])
    import_vectors(collection, rows, "--metric", "dot")
    calibrated_nprobe = collection.describe()["default_nprobe"]
    rows[:promoted_count] *= 4

    datasets.insert_and_compact(collection, 0, rows[:promoted_count])

    assert collection.describe()["default_nprobe"] == calibrated_nprobe
    for k in (1, 10):
        measurement = measure_recall(collection, "dot", rows, queries, k)
        assert measurement.recall >= TARGET_RECALL
        assert measurement.scanned_share < max_share


def test_short_rows_at_the_mean_of_long_rows_reach_target_recall(collection: Collection) -> None:
    """The short rows are central queries, but no mean of rows resembles them."""
    row_count, dimension = 24_000, 256
    random = np.random.default_rng(3)
    shape = (row_count + 600, dimension)
    vectors = random.standard_normal(shape)
    vectors += 3 * random.standard_normal((30, dimension))[random.integers(30, size=len(vectors))]
    vectors[::2] *= 1e30
    rows = vectors[:row_count].astype(np.float32)
    collection.create(dimension, list_count=512)
    import_vectors(collection, rows)

    is_short = np.arange(row_count) % 2 == 1
    meter = RecallMeter(collection, BruteForce("l2", rows), rows[is_short][:300], 10, is_short)
    measurement = meter.measure_recall()
    print(measurement)
    assert measurement.recall >= TARGET_RECALL, measurement
