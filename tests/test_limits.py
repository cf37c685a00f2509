"""Overload, session expiry and job cancellation, through HTTP."""

import contextlib
import json
import random
import struct
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from support.client import MAX_TIMEOUT_MS, encode_rows, encode_vector
from support.waiting import wait_until
from support.workload import DIMENSION, assert_error, assert_rows_equal, populate_collection

MAX_SESSION_COUNT = 10_000
# With k = 10,000, the hits of one such batch fill a node's limit for large searches.
OVERLOAD_QUERY_COUNT = 100


def test_overload_is_refused_with_retry_after_and_ends(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    oracle = populate_collection(collection, 1)
    query = np.ones(DIMENSION)
    vectors = OVERLOAD_QUERY_COUNT * [encode_vector(query)]
    batch = {"vectors": vectors, "k": 10_000, "timeout_ms": MAX_TIMEOUT_MS}

    def get_refusal():
        response = collection.send("search", vector=vectors[0], k=10_000, timeout_ms=50)
        return response if response.status == 429 else None

    with contextlib.closing(collection.client.connect()) as connection:
        # Without a log quorum, the batch stays in progress.
        with cluster.keep_paused("n1", "n2"):
            connection.request("POST", f"{collection.path}/search_batch", json.dumps(batch))
            refusal = wait_until(get_refusal, "a large search gets 429")
            small_response = collection.send("search", vector=vectors[0], timeout_ms=50)
        results = json.load(connection.getresponse())["results"]

    assert_error(refusal, 429, "RESOURCE_EXHAUSTED", "too many searches")
    assert int(refusal.headers["Retry-After"]) > 0
    assert small_response.status in (503, 504)
    oracle.assert_exact(results[-1], query, 10_000)
    assert_rows_equal(collection, oracle)


def test_expired_session_acknowledges_a_retry_and_refuses_a_new_write(collection):
    collection.create(1)
    request = {"rows": encode_rows([1], [[5]]), **collection.create_write_identity()}
    collection.post("upsert", **request)
    collection.post("delete", ids=[1])

    def open_sessions(count: int) -> None:
        with contextlib.closing(collection.client.connect()) as connection:
            for _ in range(count):
                connection.request("POST", f"{collection.path}/sessions", "{}")
                assert "session_id" in json.load(connection.getresponse())

    with ThreadPoolExecutor(50) as executor:
        list(executor.map(open_sessions, 50 * [MAX_SESSION_COUNT // 50]))

    collection.post("upsert", **request)
    request["sequence_number"] += 1
    assert_error(collection.send("upsert", **request), 400, "INVALID_ARGUMENT", "expired session")
    request["sequence_number"] -= 2
    assert_error(collection.send("upsert", **request), 500, "UNKNOWN", "has forgotten")
    assert collection.get_rows([1]) == {}


def test_writes_with_random_sequence_numbers_apply_once(collection):
    collection.create(1)
    session_id = collection.post("sessions")["session_id"]
    generator = random.Random(1)
    numbers = [str(generator.getrandbits(64)) for _ in range(2500)]

    def delete_row(number: str) -> None:
        collection.post("delete", ids=[1], session_id=session_id, sequence_number=number)

    with ThreadPoolExecutor(20) as executor:
        list(executor.map(delete_row, numbers))
    collection.post("upsert", rows=encode_rows([1], [[5]]))
    delete_row(min(numbers, key=int))

    assert list(collection.get_rows([1])) == [1]


def test_cancelled_import_publishes_nothing_and_leaves_no_part(shared_cluster, collection):
    oracle = populate_collection(collection, 1)
    client = collection.client
    job_id = collection.post("imports")["job_id"]
    job_path = f"/v1/jobs/{job_id}"
    part = struct.pack(f"<II{DIMENSION}fQ", 1, DIMENSION, *DIMENSION * [1.0], 7)
    other_paths = shared_cluster.list_files("n0/files/*/*.part")
    client.call("PUT", f"{job_path}/parts/0", part)
    (part_path,) = shared_cluster.list_files("n0/files/*/*.part") - other_paths

    shared_cluster.get_client("n1").call("DELETE", job_path)

    job = client.wait_for_job(job_id)
    assert job["state"] == "failed"
    assert "cancelled" in job["error"]["message"]
    assert client.send("POST", f"{job_path}/commit", {"part_count": 1}).status != 200
    wait_until(lambda: not part_path.exists(), f"{part_path} is removed")
    assert_rows_equal(collection, oracle)


def test_cancelling_a_finished_job_changes_nothing(collection):
    oracle = populate_collection(collection, 1)
    job_id = collection.post("train", wait=False)["job_id"]
    assert collection.client.wait_for_job(job_id)["state"] == "succeeded"

    collection.client.call("DELETE", f"/v1/jobs/{job_id}")

    assert collection.client.wait_for_job(job_id)["state"] == "succeeded"
    assert_rows_equal(collection, oracle)
