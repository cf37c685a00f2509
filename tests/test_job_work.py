"""The searches of a calibration, which dominate the duration of a job on few rows."""

import contextlib
from collections.abc import Iterator

import pytest

from support.cluster import Cluster
from support.metrics import scrape_metrics
from support.oracle import generate_vectors
from support.workload import DIMENSION, import_vectors

ROW_COUNT = 10_000
# About 1.5 times the measured values.
MAX_INCREASES = {
    "sivf_search_routed_queries_total": 6500,
    "sivf_search_read_rows_total": 9_000_000,
}


def sum_metric(cluster: Cluster, name: str) -> float:
    return sum(scrape_metrics(cluster.get_client(n)).get_sum(name) for n in cluster.node_ids)


@contextlib.contextmanager
def assert_bounded_searches(cluster: Cluster) -> Iterator[None]:
    start_values = {name: sum_metric(cluster, name) for name in MAX_INCREASES}
    yield
    for name, max_increase in MAX_INCREASES.items():
        assert 0 < sum_metric(cluster, name) - start_values[name] <= max_increase, name


# The counts do not depend on the build, but a job that is retried after a timeout can double them.
@pytest.mark.release_only
def test_small_import_and_training_need_bounded_searches(start_cluster):
    cluster = start_cluster(node_count=5)
    collection = cluster.get_collection("items")
    collection.create(DIMENSION, segment_rows=1000, list_count=32, auto_compaction=False)
    with assert_bounded_searches(cluster):
        import_vectors(collection, generate_vectors(ROW_COUNT, DIMENSION, seed=0))
    with assert_bounded_searches(cluster):
        collection.post("train")
