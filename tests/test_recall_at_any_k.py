"""Default searches on rows whose top 50 is easier to find than other hits."""

import numpy as np
import pytest

from support import datasets
from support.attributes import MirroredCollection
from support.client import Collection
from support.recall_measurement import BruteForce, RecallMeter
from support.releases import CALIBRATED_RELEASES, use_previous_release
from support.waiting import wait_until
from support.workload import import_vectors

ROW_COUNT = 20_000
QUERY_COUNT = 2000
TARGET_RECALL = 0.95


def generate_item_views() -> list[np.ndarray]:
    """Returns rows and queries. The 8 views of an item differ along the principal axes."""
    random = np.random.default_rng(1)
    count, dimension, axis_count = ROW_COUNT + QUERY_COUNT, 64, 8
    items = 0.4 * random.standard_normal((count // 8, dimension), np.float32)
    vectors = items[random.permutation(count) // 8]
    vectors[:, :axis_count] += random.standard_normal((count, axis_count), np.float32)
    return np.split(vectors, [ROW_COUNT])


def assert_reaches_target(meter: RecallMeter, max_scanned_share: float = 1) -> None:
    measurement = meter.measure_recall()
    print(measurement)
    assert measurement.recall >= TARGET_RECALL, measurement
    assert measurement.scanned_share <= max_scanned_share, measurement


def import_groups(
    collection: Collection, metric: str, rows: np.ndarray, groups: np.ndarray
) -> None:
    collection.create(
        rows.shape[1], metric=metric, attributes={"group": "integer"}, auto_compaction=False
    )
    attributes = [{"group": group} for group in groups.tolist()]
    MirroredCollection(collection, metric).import_rows(range(len(rows)), rows, attributes)


def test_small_k_finds_other_views_of_an_item(collection):
    rows, queries = generate_item_views()
    import_vectors(collection, rows)

    for k, max_share in ((1, 0.99), (2, 0.99), (50, 0.7)):
        assert_reaches_target(
            RecallMeter(collection, BruteForce("l2", rows), queries, k), max_share
        )


def generate_unit_vectors() -> list[np.ndarray]:
    """Returns rows and queries."""
    random = np.random.default_rng(1)
    vectors = random.standard_normal((100, 32))[random.integers(100, size=ROW_COUNT + QUERY_COUNT)]
    vectors = (vectors + 0.7 * random.standard_normal(vectors.shape)) / np.sqrt(1 + np.arange(32))
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    return np.split(vectors.astype(np.float32), [ROW_COUNT])


def test_dot_search_finds_rows_promoted_below_the_longest_one(collection):
    rows, queries = generate_unit_vectors()
    rows[-1] *= 3.2
    collection.create(rows.shape[1], metric="dot", auto_compaction=False)
    import_vectors(collection, rows)
    rows[:20] *= 3
    datasets.insert_and_compact(collection, 0, rows[:20])

    assert_reaches_target(RecallMeter(collection, BruteForce("dot", rows), queries, 10))


def test_dot_search_finds_rows_promoted_beside_a_long_category(collection):
    rows, queries = generate_unit_vectors()
    rows[-100:] = 3.2 * (rows[-1] + 0.05 * rows[-100:])
    collection.create(rows.shape[1], metric="dot", auto_compaction=False)
    import_vectors(collection, rows)
    rows[:20] *= 3
    datasets.insert_and_compact(collection, 0, rows[:20])

    assert_reaches_target(RecallMeter(collection, BruteForce("dot", rows), queries, 10))


def test_dot_search_finds_few_rows_promoted_beside_a_large_long_category(collection):
    rows, queries = generate_unit_vectors()
    category_row_count = 6000
    noise = np.random.default_rng(2).standard_normal((category_row_count, rows.shape[1]))
    category = rows[-1] + 0.03 * noise
    rows[-category_row_count:] = 3.2 * category / np.linalg.norm(category, axis=1, keepdims=True)
    collection.create(rows.shape[1], metric="dot", auto_compaction=False)
    import_vectors(collection, rows)
    rows[:3] *= 3
    datasets.insert_and_compact(collection, 0, rows[:3])

    assert_reaches_target(RecallMeter(collection, BruteForce("dot", rows), queries, 1), 0.8)


@pytest.mark.parametrize("is_promoted_later", [False, True])
def test_dot_search_finds_few_long_rows(collection, is_promoted_later):
    unit_rows, queries = generate_unit_vectors()
    rows = np.concatenate([4 * unit_rows[:10], unit_rows[10:]])
    collection.create(rows.shape[1], metric="dot", auto_compaction=False)
    import_vectors(collection, unit_rows if is_promoted_later else rows)
    if is_promoted_later:
        datasets.insert_and_compact(collection, 0, rows[:10])

    assert_reaches_target(RecallMeter(collection, BruteForce("dot", rows), queries, 1), 0.8)


def test_large_k_and_narrow_filter_find_rows_of_a_second_topic(collection):
    random = np.random.default_rng(1)
    count, shape = ROW_COUNT + 1000, (150, 256)
    topics = random.exponential(1, shape) * (random.random(shape) < 0.04)
    vectors = 1e-3 + 0.3 * (random.random((count, shape[1])) < 0.03)
    for mean_weight in (1, 0.6):
        weights = random.exponential(mean_weight, (count, 1))
        vectors += weights * topics[random.integers(len(topics), size=count)]
    rows, queries = np.split(vectors.astype(np.float32), [ROW_COUNT])
    groups = np.arange(ROW_COUNT) % 25
    import_groups(collection, "cosine", rows, groups)

    brute_force = BruteForce("cosine", rows)
    assert_reaches_target(RecallMeter(collection, brute_force, queries, 10), 0.5)
    assert_reaches_target(RecallMeter(collection, brute_force, queries[:400], 300))
    clause = {"field": "group", "eq": 0}
    meter = RecallMeter(collection, brute_force, queries, 10, groups == 0, filter=clause)
    assert_reaches_target(meter)


@pytest.mark.parametrize(("release_variable", "is_calibrated"), CALIBRATED_RELEASES)
def test_recall_holds_after_an_upgrade(start_cluster, release_variable, is_calibrated):
    with use_previous_release(release_variable):
        cluster = start_cluster()
    views, products = cluster.get_collection("views"), cluster.get_collection("products")
    view_rows, view_queries = generate_item_views()
    import_groups(views, "l2", view_rows, np.zeros(ROW_COUNT, int))
    random = np.random.default_rng(7)
    centers = random.standard_normal((12, 12), np.float32)
    groups = random.integers(len(centers), size=3 * ROW_COUNT)
    rows = centers[groups] + random.standard_normal((len(groups), 12), np.float32)
    queries = centers[0] + random.standard_normal((QUERY_COUNT, 12), np.float32)
    import_groups(products, "l2", rows, groups)
    products.delete(np.flatnonzero(groups == 0).tolist())

    cluster.stop()
    cluster.start()
    if not is_calibrated:
        first = RecallMeter(products, BruteForce("l2", rows), queries, 10, groups != 0)
        assert first.measure_recall().recall >= TARGET_RECALL
        wait_until(lambda: first.measure_recall().scanned_share <= 0.8, "the calibration has ended")
    for node_id in cluster.node_ids:
        products = cluster.get_collection("products", node_id)
        meter = RecallMeter(products, BruteForce("l2", rows), queries, 10, groups != 0)
        assert_reaches_target(meter, 0.8)

    meter = RecallMeter(
        cluster.get_collection("views"), BruteForce("l2", view_rows), view_queries, 1
    )
    wait_until(lambda: meter.measure_recall().recall >= TARGET_RECALL, "k = 1 is calibrated")


@pytest.mark.release_only
def test_k_above_the_square_of_the_dimension_reaches_target_recall(collection: Collection) -> None:
    row_count, target_recall = 330_000, 0.8
    random = np.random.default_rng(2)
    vectors = random.standard_normal((row_count + 100, 8))
    vectors = (vectors * random.lognormal(0, 0.5, (len(vectors), 1))).astype(np.float32)
    rows, queries = np.split(vectors, [row_count])
    collection.create(8, metric="dot", target_recall=target_recall)
    import_vectors(collection, rows)

    for k in (1000, 5000):
        measurement = RecallMeter(collection, BruteForce("dot", rows), queries, k).measure_recall()
        print(f"k={k}: {measurement}")
        assert measurement.recall >= target_recall, measurement
