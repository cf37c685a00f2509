"""A tail is flushed although fewer workers than `replication_factor` are live."""

import json

import numpy as np
import pytest

from support.client import RETRYABLE_STATUSES, encode_rows
from support.waiting import wait_until

DIMENSION = 4096
BATCH_ROW_COUNT = 500
BATCH_COUNT = 24  # 235 MiB of tail memory, at a limit of 192.


@pytest.mark.release_only
def test_load_with_replication_factor_3_continues_while_one_of_three_nodes_is_down(start_cluster):
    cluster = start_cluster(serve_arguments=["--memory-budget-mib", 768])
    collection = cluster.get_collection("items")
    collection.create(DIMENSION, replication_factor=3, list_count=1)
    cluster.kill("n2")
    vectors = np.random.default_rng(1).standard_normal((BATCH_ROW_COUNT, DIMENSION), np.float32)

    def try_upsert(body: bytes) -> bool:
        response = collection.client.send("POST", f"{collection.path}/upsert", body)
        assert response.status in (200, *RETRYABLE_STATUSES), response.content
        return response.status == 200

    for begin in range(0, BATCH_COUNT * BATCH_ROW_COUNT, BATCH_ROW_COUNT):
        rows = encode_rows(range(begin, begin + BATCH_ROW_COUNT), vectors)
        body = json.dumps({"rows": rows}).encode()
        wait_until(lambda body=body: try_upsert(body), f"the upsert from ID {begin} succeeds")
    assert collection.describe()["row_count"] == BATCH_COUNT * BATCH_ROW_COUNT
