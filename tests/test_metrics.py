"""The metrics count what clients observe."""

import math
import re
from pathlib import Path

import numpy as np

from support.client import encode_vector
from support.metrics import scrape_metrics
from support.oracle import generate_vectors
from support.waiting import wait_until
from support.workload import DIMENSION, import_vectors, populate_collection

DOCUMENTATION = Path(__file__).parents[1] / "docs/monitoring.md"
QUERY = encode_vector(np.ones(DIMENSION))
NO_REPAIR = ("--repair-delay-s", 3600)


def test_metrics_are_well_formed_and_documented(collection):
    populate_collection(collection, 1)
    collection.search(np.ones(DIMENSION))

    families = scrape_metrics(collection.client).families

    names = {family.name + ("_total" if family.type == "counter" else "") for family in families}
    assert names == set(re.findall(r"^\| `(sivf_\w+)`", DOCUMENTATION.read_text(), re.MULTILINE))
    for family in families:
        assert family.documentation
        series = [(sample.name, *sample.labels.items()) for sample in family.samples]
        assert len(set(series)) == len(series)
        if family.type != "histogram":
            continue
        buckets = []
        for sample in family.samples:
            if sample.name.endswith("_bucket"):
                buckets.append((float(sample.labels["le"]), sample.value))
            elif sample.name.endswith("_count"):
                assert all(list(column) == sorted(column) for column in zip(*buckets, strict=True))
                assert buckets[-1] == (math.inf, sample.value)
                buckets = []


def test_metrics_count_requests_stages_and_routing(start_cluster):
    cluster = start_cluster()
    populate_collection(cluster.get_collection("items"), 2)
    # Calibration searches on the controller, which adds to its stages.
    controller_id = cluster.get_client().call("GET", "/v1/cluster")["controller_node_id"]
    collection = cluster.get_collection("items", min(set(cluster.node_ids) - {controller_id}))
    queries = generate_vectors(7, DIMENSION, seed=1)

    collection.upsert(range(5000, 5003), queries[:3])
    collection.delete([5000])
    collection.get_rows([1, 2])
    collection.search_batch(queries)
    collection.search(queries[0], routing="per_segment")
    assert collection.send("search", vector=[1]).status == 400

    metrics = scrape_metrics(collection.client)
    for operation, count in {"search": 8, "upsert": 3, "delete": 1, "get": 2}.items():
        assert metrics.get_sum("sivf_request_items_total", operation=operation) == count
        assert metrics.get_sum("sivf_request_duration_seconds_sum", operation=operation) > 0
    assert metrics.get_sum("sivf_request_duration_seconds_count", operation="search") == 2
    assert metrics.get_sum("sivf_request_errors_total", operation="search", reason="invalid") == 1
    for stage in ("batch_wait", "read_index", "routing", "main_round", "tail_merge"):
        assert metrics.get_sum("sivf_search_stage_duration_seconds_count", stage=stage) >= 1
    assert metrics.get_sum("sivf_search_batch_queries_bucket", le="4") == 1
    assert metrics.get_sum("sivf_search_batch_queries_sum") == 8
    assert metrics.get_sum("sivf_search_read_rows_total") >= 8
    assert metrics.get_sum("sivf_collection_tail_rows", collection="items") == 2
    assert metrics.get_sum("sivf_collection_segments", collection="items") == 2
    assert metrics.get_sum("sivf_search_routed_queries_total", routing="shared") >= 7
    assert metrics.get_sum("sivf_search_routed_queries_total", routing="requested_per_segment") >= 1
    assert metrics.get_sum("sivf_search_routed_queries_total", routing="fallback") == 0

    import_vectors(collection, queries, "--first-id", 9000, centroids=queries[:2])
    assert collection.search(queries[0], k=1500, nprobe=1)["routing"] == "per_segment"

    metrics = scrape_metrics(collection.client)
    assert metrics.get_sum("sivf_search_routed_queries_total", routing="fallback") >= 1
    assert metrics.get_sum("sivf_search_widenings_total") >= 1
    assert metrics.get_sum("sivf_collection_fingerprints", collection="items") == 2


def test_metrics_count_hedges_failovers_and_missing_segments(start_cluster):
    cluster = start_cluster(node_count=5, serve_arguments=NO_REPAIR)
    populate_collection(cluster.get_collection("items"), 20)
    description = cluster.get_collection("items").describe()
    # The log keeps its quorum without these two nodes.
    holders = next(
        segment["node_ids"]
        for segment in description["segments"]
        if len(set(segment["node_ids"]) & set(description["log_node_ids"])) <= 1
    )
    collection = cluster.get_collection("items", min(set(cluster.node_ids) - set(holders)))

    def get_value(name: str, **labels: str) -> float:
        return scrape_metrics(collection.client).get_sum(name, **labels)

    def has_sent(attempt: str) -> bool:
        collection.send("search", vector=QUERY)
        return get_value("sivf_worker_requests_total", attempt=attempt) > 0

    with cluster.keep_paused(holders[0]):
        wait_until(lambda: has_sent("hedge"), "a hedge is counted")
    cluster.kill(*holders)
    wait_until(lambda: has_sent("failover"), "a failover is counted")
    wait_until(lambda: get_value("sivf_nodes", liveness="down") == 2, "two nodes are down")

    def is_refusal_counted() -> bool:
        assert collection.send("search", vector=QUERY).status != 200
        return get_value("sivf_request_errors_total", reason="segment_unavailable") > 0

    wait_until(is_refusal_counted, "a refusal is counted")
    assert get_value("sivf_search_partial_queries_total") == 0
    assert collection.post("search", vector=QUERY, allow_partial=True)["partial"]
    assert get_value("sivf_search_partial_queries_total") == 1
    lost_counts = [len(set(s["node_ids"]) & set(holders)) for s in description["segments"]]
    assert get_value("sivf_collection_under_replicated_segments") == np.count_nonzero(lost_counts)
    assert get_value("sivf_collection_unavailable_segments") == lost_counts.count(2)


def test_metrics_have_the_rows_and_latencies_of_existing_collections(collection):
    def list_labels() -> set[str]:
        families = scrape_metrics(collection.client).families
        return {sample.labels.get("collection") for family in families for sample in family.samples}

    collection.send("search", vector=QUERY)
    assert collection.name not in list_labels()
    populate_collection(collection, 1)
    collection.upsert([5000], np.ones((1, DIMENSION)))
    collection.search(np.ones(DIMENSION))

    metrics = scrape_metrics(collection.client)

    assert metrics.get_sum("sivf_collection_rows", collection=collection.name) == 1001
    name = "sivf_collection_request_duration_seconds_count"
    assert metrics.get_sum(name, collection=collection.name, operation="search") >= 1
    assert metrics.get_sum(name, collection=collection.name, operation="upsert") >= 1
    collection.client.call("DELETE", collection.path)
    wait_until(lambda: collection.name not in list_labels(), "the collection's series end")
