"""Default searches for the neighbors of rows that are deleted or filtered out."""

import numpy as np
import pytest

from support.attributes import MirroredCollection
from support.oracle import generate_vectors
from support.recall_measurement import BruteForce, RecallMeter
from support.releases import CALIBRATED_RELEASES, use_previous_release
from support.waiting import wait_until
from support.workload import import_vectors, run_client_command

ROW_COUNT = 60_000
QUERY_COUNT = 1000
DIMENSION = 12
CATEGORY_COUNT = 12


@pytest.mark.parametrize("removal", ["deleted", "compacted", "filtered"])
def test_queries_of_an_absent_category_reach_target_recall(collection, removal):
    random = np.random.default_rng(7)
    centers = random.standard_normal((CATEGORY_COUNT, DIMENSION), np.float32)
    categories = random.integers(CATEGORY_COUNT, size=ROW_COUNT)
    rows = centers[categories] + random.standard_normal((ROW_COUNT, DIMENSION), np.float32)
    queries = centers[0] + random.standard_normal((5 * QUERY_COUNT, DIMENSION), np.float32)
    collection.create(DIMENSION, attributes={"category": "integer"}, auto_compaction=False)
    attributes = [{"category": category} for category in categories.tolist()]
    MirroredCollection(collection).import_rows(range(ROW_COUNT), rows, attributes)

    options = {}
    if removal == "filtered":
        options["filter"] = {"not": {"field": "category", "eq": 0}}
    else:
        collection.delete(np.flatnonzero(categories == 0).tolist())
    if removal == "compacted":
        collection.post("compact", full=True)

    brute_force = BruteForce("l2", rows)
    # The recall of one query varies the most at k = 1.
    for k, query_count in ((1, len(queries)), (10, 2 * QUERY_COUNT), (50, QUERY_COUNT)):
        sample = queries[:query_count]
        meter = RecallMeter(collection, brute_force, sample, k, categories != 0, **options)
        measurement = meter.measure_recall()
        print(f"{removal}, k={k}: {measurement}")
        assert measurement.recall >= 0.95, f"k={k}"
        assert measurement.scanned_share < 0.6, f"k={k}"


def generate_heavy_tailed_categories() -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Returns rows, their categories, and queries of the categories below 3."""
    random = np.random.default_rng(12)
    centers = 0.9 * random.standard_normal((25, 14))
    scales = random.uniform(0.6, 1.4, (len(centers), 1))

    def generate_rows(categories):
        offsets = scales[categories] * random.standard_t(6, (len(categories), 14))
        return (centers[categories] + offsets).astype(np.float32)

    shares = random.dirichlet(np.full(len(centers), 2))
    categories = random.choice(len(centers), ROW_COUNT, p=shares)
    rows, queries = generate_rows(categories), generate_rows(random.integers(3, size=QUERY_COUNT))
    return rows, categories, queries


@pytest.mark.parametrize("is_restored", [False, True])
def test_recalibration_keeps_recall_if_other_rows_remain_in_the_thinned_lists(
    collection, tmp_path, is_restored
):
    rows, categories, queries = generate_heavy_tailed_categories()
    import_vectors(collection, rows)
    collection.delete(np.flatnonzero(categories < 3).tolist())
    collection.post("compact", full=True)
    if is_restored:
        run_client_command("backup", collection, tmp_path / "backup")
        collection.client.call("DELETE", collection.path)
        run_client_command("restore", collection, tmp_path / "backup")

    meter = RecallMeter(collection, BruteForce("l2", rows), queries, 10, categories >= 3)
    measurement = meter.measure_recall()
    assert measurement.recall >= 0.95
    assert measurement.scanned_share < 0.6


def test_recall_holds_after_an_import_replaces_whole_segments(collection):
    rows, categories, queries = generate_heavy_tailed_categories()
    import_vectors(collection, rows)
    is_replaced = categories < 3
    replacements = rows[~is_replaced][: is_replaced.sum()]
    noise = np.random.default_rng(1).standard_normal(replacements.shape, np.float32)
    rows[is_replaced] = replacements + 0.3 * noise
    import_vectors(collection, rows, "--first-id", 0)

    measurement = RecallMeter(collection, BruteForce("l2", rows), queries, 10).measure_recall()
    print(measurement)
    assert measurement.recall >= 0.95
    assert measurement.scanned_share < 0.6


@pytest.mark.parametrize(("release_variable", "is_calibrated"), CALIBRATED_RELEASES)
def test_recall_holds_in_a_collection_that_an_earlier_release_restored(
    start_cluster, release_variable, is_calibrated, tmp_path
):
    rows, categories, queries = generate_heavy_tailed_categories()
    trained_row_count = 40_000
    with use_previous_release(release_variable):
        cluster = start_cluster()
        collection = cluster.get_collection("products")
        import_vectors(collection, rows[:trained_row_count])
        import_vectors(collection, rows[trained_row_count:], "--first-id", trained_row_count)
        collection.delete(np.flatnonzero(categories < 3).tolist())
        run_client_command("backup", collection, tmp_path / "backup")
        collection.client.call("DELETE", collection.path)
        run_client_command("restore", collection, tmp_path / "backup")
    cluster.stop()
    cluster.start()

    collection = cluster.get_collection("products")
    meter = RecallMeter(collection, BruteForce("l2", rows), queries, 10, categories >= 3)
    if not is_calibrated:
        assert meter.measure_recall().recall >= 0.95
        wait_until(lambda: meter.measure_recall().scanned_share < 0.6, "the calibration has ended")
    measurement = meter.measure_recall()
    print(measurement)
    assert measurement.recall >= 0.95
    assert measurement.scanned_share < 0.6


def test_collection_scans_every_list_once_deletes_leave_few_rows(collection):
    collection.create(DIMENSION, auto_compaction=False)
    rows = generate_vectors(2500, DIMENSION, seed=1)
    MirroredCollection(collection).import_rows(range(len(rows)), rows, [{}] * len(rows))
    list_count = collection.describe()["model_list_count"]

    def get_min_nprobe() -> int:
        """Any single query may need all lists, depending on the random training."""
        return min(
            result["stats"]["nprobe"] for result in collection.search_batch(rows[:100], k=10)
        )

    collection.delete(range(2001, len(rows)))
    assert get_min_nprobe() < list_count
    collection.delete([2000])
    assert get_min_nprobe() == list_count
