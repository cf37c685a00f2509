"""The cluster measures the recall of the searches that its users send."""

import pytest

from support.attributes import MirroredCollection
from support.cluster import run_sivf
from support.metrics import scrape_metrics
from support.oracle import generate_vectors
from support.waiting import wait_until
from support.workload import DIMENSION

ROW_COUNT = 5000


def test_recall_of_filtered_searches_is_shown_on_another_node(shared_cluster, collection):
    collection.create(DIMENSION, attributes={"group": "integer"}, auto_compaction=False)
    mirror = MirroredCollection(collection)
    ids = range(ROW_COUNT)
    vectors = generate_vectors(ROW_COUNT, DIMENSION, seed=0)
    mirror.import_rows(ids, vectors, [{"group": row_id % 2} for row_id in ids])
    other = shared_cluster.get_collection(collection.name, "n1")
    no_samples = {"mean_recall": None, "sample_count": 0, "miss_factor": 1}
    assert other.describe()["measured_recall"] == no_samples
    clause = {"field": "group", "eq": 1}
    queries = generate_vectors(1, DIMENSION, seed=1)

    results = collection.search_batch(queries, k=100, filter=clause)

    assert results[0]["stats"]["recall_unaudited"]
    assert not collection.search(queries[0], nprobe=1)["stats"]["recall_unaudited"]
    wait_until(lambda: other.describe()["measured_recall"] != no_samples, "a sample arrives")
    recall = mirror.select_matches(clause).compute_recall(results, queries, 100)
    expected = {"mean_recall": pytest.approx(recall), "sample_count": 1, "miss_factor": 1}
    assert other.describe()["measured_recall"] == expected
    metrics = scrape_metrics(other.client)
    assert [
        metrics.get_sum(f"sivf_collection_{name}", collection=collection.name)
        for name in ("measured_recall", "recall_samples", "miss_factor")
    ] == list(expected.values())
    status = run_sivf("status", "--endpoint", other.client.endpoint).stdout
    line = [line for line in status.splitlines() if line.startswith(collection.name)][-1]
    assert f" {recall:.3f} (1) " in line
