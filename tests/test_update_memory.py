"""The memory of real nodes during updates, their replay, and gRPC calls with arrays."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import grpc
import numpy as np
import pytest

from support.cluster import Cluster
from support.grpc_client import messages, open_channel, services
from support.waiting import wait_until
from test_catalog_writes import commit_import

pytestmark = pytest.mark.release_only

BUDGET_MIB = 768
ROW_COUNT = 10_000
RETRYABLE_CODES = ("UNAVAILABLE", "DEADLINE_EXCEEDED", "RESOURCE_EXHAUSTED")
TEXT_NAMES = ["title", "description", "image_url"]
SCHEMA = {"price": "integer", **dict.fromkeys(TEXT_NAMES, "keyword")}
TEXTS = dict.fromkeys(TEXT_NAMES, "t" * 1000)


def assert_peaks_within_budget(cluster: Cluster) -> None:
    for node_id in cluster.node_ids:
        status = Path(f"/proc/{cluster.get_pid(node_id)}/status").read_text()
        peak_kib = int(status.split("VmHWM:")[1].split()[0])
        assert peak_kib >> 10 <= BUDGET_MIB, node_id


def call_with_retries(method: Callable[[Any], Any], request: object) -> Any:
    def try_call() -> list[Any]:
        try:
            return [method(request)]
        except grpc.RpcError as error:
            if error.code().name not in RETRYABLE_CODES:
                raise
            return []

    return wait_until(try_call, "the gRPC call succeeds")[0]


def test_updates_of_tail_rows_and_their_replay_stay_within_the_budget(start_cluster) -> None:
    cluster = start_cluster(serve_arguments=["--memory-budget-mib", BUDGET_MIB])
    collection = cluster.get_collection("items")
    collection.create(1, attributes=SCHEMA, auto_compaction=False)
    rows = [{"id": row_id, "vector": [row_id], "attributes": TEXTS} for row_id in range(ROW_COUNT)]
    collection.post("upsert", rows=rows)
    for price in range(60):
        collection.post("update", filter={"and": []}, attributes={"price": price})
    assert_peaks_within_budget(cluster)

    cluster.restart(*cluster.node_ids)
    for node_id in cluster.node_ids:
        count = cluster.get_collection("items", node_id).post(
            "count", filter={"field": "price", "eq": 59}
        )
        assert count["row_count"] == ROW_COUNT
    assert_peaks_within_budget(cluster)


def test_updates_of_segment_rows_stay_within_the_budget(start_cluster) -> None:
    cluster = start_cluster(serve_arguments=["--memory-budget-mib", BUDGET_MIB])
    collection = cluster.get_collection("items")
    collection.create(1, attributes=SCHEMA)
    job_id = collection.post("imports")["job_id"]
    vectors = np.arange(ROW_COUNT, dtype=np.float32).reshape(-1, 1)
    commit_import(collection, job_id, (range(ROW_COUNT), vectors, [TEXTS] * ROW_COUNT))
    for price in range(40):
        rows = [{"id": row_id, "attributes": {"price": price}} for row_id in range(ROW_COUNT)]
        collection.post("update", rows=rows)
        count = collection.post("count", filter={"field": "price", "eq": price})
        assert count["row_count"] == ROW_COUNT
    assert_peaks_within_budget(cluster)


def test_fold_of_a_shared_array_stays_within_the_budget(start_cluster) -> None:
    row_count = 200_000
    cluster = start_cluster(serve_arguments=["--memory-budget-mib", BUDGET_MIB])
    collection = cluster.get_collection("items")
    collection.create(1, attributes={"codes": "keyword[]"})
    vectors = np.arange(row_count, dtype=np.float32).reshape(-1, 1)
    commit_import(
        collection,
        collection.post("imports")["job_id"],
        (range(row_count), vectors, [{}] * row_count),
    )
    codes = [str(index).ljust(100, "c") for index in range(39)]
    collection.post("update", filter={"and": []}, attributes={"codes": codes})
    wait_until(lambda: cluster.list_files("n*/files/*/*.bitmap"), "the update is folded")
    count = collection.post("count", filter={"field": "codes", "eq": codes[7]})
    assert count["row_count"] == row_count
    assert_peaks_within_budget(cluster)


def test_grpc_arrays_stay_within_the_budget(start_cluster) -> None:
    cluster = start_cluster(serve_arguments=["--memory-budget-mib", BUDGET_MIB])
    collection = cluster.get_collection("items")
    collection.create(1, attributes={"codes": "keyword[]"})
    row = {"id": 1, "vector": [1], "attributes": {"codes": {"keywords": {"values": [""] * 2000}}}}
    row_bytes = messages.UpsertRequest(rows=[row]).SerializeToString()
    request = messages.UpsertRequest(collection="items").SerializeToString() + row_bytes * 10_000
    with open_channel(collection.client) as channel:
        call_with_retries(channel.unary_unary("/sivf.v1.VectorSearch/Upsert"), request)
        get_request = messages.GetRequest(collection="items", ids=[1] * 10_000)
        response = call_with_retries(services.VectorSearchStub(channel).Get, get_request)
    assert len(response.rows) == 10_000
    assert len(response.rows[-1].attributes["codes"].keywords.values) == 2000
    assert_peaks_within_budget(cluster)
