"""Invalid requests get the documented error, which names the cause, and change nothing."""

import contextlib

import pytest

from support.client import Response, encode_rows, encode_vector
from support.workload import assert_error

VECTOR = [1.0, 2.0]
ROW = {"id": 2, "vector": VECTOR}
INVALID_VECTORS = [
    [],
    [1],
    [1, 2, 3],
    [0, 0],
    [1, 1e39],
    [1, "2"],
    [1, None],
    [1, True],
    [[1, 2]],
    "not base64!",
    "AAAA",
    encode_vector([1, float("nan")]),
    encode_vector([1, float("inf")]),
    encode_vector([1, 2, 3]),
]
INVALID_IDS = [-1, 2**64, str(2**64), 1.5, "", "0x10", "1.0", "seven", None, True]
INVALID_SEARCH_OPTIONS = {
    "k": [0, -1, 10_001, 1.5, "3"],
    "nprobe": [0, -1],
    "timeout_ms": [-1, 60_001],
    "allow_partial": ["true", 1],
    "routing": ["fastest"],
    "precision": ["float"],
    "top_k": [5],
}
INVALID_SETTINGS = {
    "dimension": [0, 4097, -1, "2"],
    "metric": ["manhattan"],
    "replication_factor": [1, 0],
    "segment_rows": [999],
    "list_count": [0],
    "auto_compaction": ["no"],
    "target_recall": [0, 0.49, 1, 95, "0.9"],
    "dimensions": [2],
}


@pytest.fixture
def assert_invalid(collection):
    """Asserts that a POST is refused. Afterwards, asserts that the rows are unchanged."""
    collection.create(2, metric="cosine", auto_compaction=False)
    collection.upsert([1], [VECTOR])

    def assert_invalid(action: str, body: dict | bytes, *message_parts: str) -> None:
        response = collection.client.send("POST", f"{collection.path}/{action}", body)
        assert response.status == 400, f"{action} {str(body)[:200]}"
        assert_error(response, 400, "INVALID_ARGUMENT", *message_parts)

    yield assert_invalid
    assert collection.get_rows([1]) == {1: VECTOR}
    assert collection.describe()["row_count"] == 1


@pytest.mark.parametrize("vector", INVALID_VECTORS, ids=str)
def test_invalid_vector_is_refused_by_position(assert_invalid, vector):
    assert_invalid("upsert", {"rows": [ROW, {"id": 1, "vector": vector}]}, "rows[1].vector")
    assert_invalid("search", {"vector": vector}, "vector")
    assert_invalid("search_batch", {"vectors": [VECTOR, vector]}, "vectors[1]")


def test_invalid_id_is_refused_by_position(assert_invalid):
    for row_id in INVALID_IDS:
        assert_invalid("upsert", {"rows": [ROW, ROW | {"id": row_id}]}, "rows[1].id")
        assert_invalid("delete", {"ids": [1, row_id]}, "ids[1]")
        assert_invalid("get", {"ids": [1, row_id]}, "ids[1]")


def test_invalid_search_option_is_refused_by_name(assert_invalid):
    for field, values in INVALID_SEARCH_OPTIONS.items():
        for value in values:
            assert_invalid("search", {"vector": VECTOR, field: value}, field)


def test_missing_and_unknown_fields_are_refused_by_name(assert_invalid):
    for action, field in [("upsert", "rows"), ("delete", "ids"), ("search", "vector")]:
        assert_invalid(action, {}, field)
    assert_invalid("upsert", {"rows": [{"vector": VECTOR}]}, "id")
    assert_invalid("upsert", {"rows": [ROW | {"payload": 1}]}, "payload")
    assert_invalid("delete", {"ids": [1], "sequence_number": 1}, "session_id")
    for action in ("compact", "train", "sessions"):
        assert_invalid(action, {"force": True}, "force")


def test_malformed_json_is_refused(assert_invalid):
    for body in [b'{"ids": [1]', b'{"ids": [1]} x', b"[1]", b'{"ids": [1], "ids": [1]}', b"\xff"]:
        assert_invalid("delete", body)
    assert_invalid("delete", b'{"ids": ' + b"[" * 100_000)
    assert_invalid("search", b'{"vector": [NaN, 1]}')


def test_request_beyond_a_limit_is_refused(assert_invalid):
    assert_invalid("upsert", {"rows": encode_rows(range(10_001), [VECTOR] * 10_001)}, "10000")
    assert_invalid("delete", {"ids": list(range(10_001))}, "10000")
    assert_invalid("get", {"ids": list(range(10_001))}, "10000")
    assert_invalid("search_batch", {"vectors": [VECTOR] * 1025}, "1024")


@pytest.mark.usefixtures("assert_invalid")
def test_write_of_an_unknown_session_is_refused(collection):
    for session_id in ("999999999", "unknown"):
        response = collection.send("delete", ids=[1], session_id=session_id, sequence_number=1)
        assert response.status in (400, 404)
        assert "session" in response.body["error"]["message"]


def test_unknown_session_skips_no_check_of_the_replication_factor(collection):
    collection.create(1)
    identity = {"session_id": collection.post("sessions")["session_id"] + "000"}
    body = {"replication_factor": 5, "sequence_number": 1, **identity}
    assert collection.client.send("PATCH", collection.path, body).status == 400
    assert collection.describe()["replication_factor"] == 2


def test_oversized_body_is_refused_before_it_is_sent(collection):
    with contextlib.closing(collection.client.connect()) as connection:
        connection.putrequest("POST", f"{collection.path}/upsert")
        connection.putheader("Content-Length", str((64 << 20) + 1))
        connection.endheaders()
        response = connection.getresponse()
        assert_error(
            Response(response.status, response.headers, response.read()), 413, "INVALID_ARGUMENT"
        )


def test_invalid_settings_create_and_change_nothing(collection):
    client = collection.client
    for field, values in INVALID_SETTINGS.items():
        for value in values:
            response = client.send("PUT", collection.path, {"dimension": 2, field: value})
            assert_error(response, 400, "INVALID_ARGUMENT", field)
    assert_error(client.send("GET", collection.path), 404, "NOT_FOUND")

    collection.create(2)
    for field, value in [
        ("dimension", 3),
        ("metric", "dot"),
        ("replication_factor", 1),
        ("target_recall", 1),
    ]:
        response = client.send("PATCH", collection.path, {"auto_compaction": False, field: value})
        assert_error(response, 400, "INVALID_ARGUMENT", field)
    assert collection.describe()["auto_compaction"] is True


@pytest.mark.parametrize("name", ["x" * 65, "a.b", "a%20b", "caf%C3%A9"])
def test_invalid_collection_name_is_refused(shared_cluster, name):
    response = shared_cluster.get_client().send("PUT", f"/v1/collections/{name}", {"dimension": 2})

    assert_error(response, 400, "INVALID_ARGUMENT")


def test_absent_collection_job_and_path_are_not_found(collection):
    requests = {"upsert": {"rows": [ROW]}, "delete": {"ids": [1]}, "get": {"ids": [1]}}
    requests |= {"search": {"vector": VECTOR}, "sessions": {}, "compact": {}, "train": {}}
    for action, fields in requests.items():
        assert_error(collection.send(action, **fields), 404, "NOT_FOUND", collection.name)
    for method, path in [("DELETE", collection.path), ("GET", "/v1/jobs/1"), ("GET", "/v2")]:
        assert_error(collection.client.send(method, path), 404, "NOT_FOUND")
    assert_error(
        collection.client.send("GET", f"{collection.path}/search"), 405, "INVALID_ARGUMENT"
    )
