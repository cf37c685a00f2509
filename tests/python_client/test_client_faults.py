"""The Python client's retries and failover."""

import json
from types import SimpleNamespace

import numpy as np
import pytest

import sivf
from sivf._dispatcher import Dispatcher, Response
from sivf._operations import CollectionOperations
from support.client import BRUTE_FORCE
from support.waiting import wait_until
from support.workload import DIMENSION

# The tests of the dispatcher perform no I/O.
ENDPOINTS = ["http://a.invalid", "http://b.invalid", "http://c.invalid"]


def make_error_response(status: int, code: str, **fields) -> Response:
    error = {"code": code, "retryable": status in (429, 503, 504), "message": "text", **fields}
    return Response(status, json.dumps({"error": error}).encode(), "1")


def test_retry_after_a_lost_response_does_not_undo_a_later_write(connect, proxy, client, name):
    products = connect(proxy.endpoint).create_collection(name, 1)
    proxy.drop_next_response("/upsert", lambda: client.get_collection(name).upsert([1], [[2]]))

    products.upsert([1], [[1]])

    assert len(proxy.get_bodies("/upsert")) >= 2
    assert products.get([1]).vectors.tolist() == [[2]]


def test_failed_batch_reports_the_written_rows_and_the_unknown_outcome(connect, proxy, name):
    connect(proxy.endpoint).create_collection(name, 1)
    products = connect(proxy.endpoint, retry_timeout_s=0).get_collection(name)
    proxy.drops_response = lambda method, path: len(proxy.get_bodies("/upsert")) == 2
    with pytest.raises(sivf.ConnectionFailedError, match=proxy.endpoint) as raised:
        products.upsert(range(25_000), np.ones((25_000, 1)))
    assert (raised.value.written_row_count, raised.value.outcome_unknown) == (10_000, True)


def test_invalid_session_is_replaced_only_if_no_attempt_can_have_applied(proxy, client, name):
    def recreate_collection():
        client.drop_collection(name)
        client.create_collection(name, 1)

    products = sivf.Client(proxy.endpoint).create_collection(name, 1)
    products.upsert([1], [[1]])
    recreate_collection()
    products.upsert([2], [[2]])
    assert products.get([1, 2]).ids.tolist() == [2]

    proxy.drop_next_response("/upsert", recreate_collection)
    with pytest.raises(sivf.InvalidArgumentError, match="session") as raised:
        products.upsert([3], [[3]])
    assert raised.value.outcome_unknown
    assert products.describe()["row_count"] == 0


def test_forgotten_session_is_replaced_only_if_no_attempt_can_have_applied():
    error = {"code": "UNKNOWN", "retryable": False, "message": "forgotten; open a new session"}
    forgotten = Response(500, json.dumps({"error": error}).encode(), None)
    session = Response(200, b'{"session_id": "1-2"}', None)
    success = Response(200, b'{"snapshot_version": "3"}', None)
    operations = CollectionOperations(Dispatcher("http://127.0.0.1:1"), "products")

    def delete_row(*outcomes: Response | Exception) -> list[str]:
        """Answers the attempts without any I/O, and returns the last part of their paths."""
        operation = operations.delete([1])
        attempts = [next(operation), *map(operation.send, outcomes[:-1])]
        with pytest.raises(StopIteration):
            operation.send(outcomes[-1])
        return [attempt.path.rpartition("/")[2] for attempt in attempts]

    delete_row(session, success)
    assert delete_row(forgotten, session, success) == ["delete", "sessions", "delete"]
    with pytest.raises(sivf.SivfError, match="forgotten") as raised:
        delete_row(TimeoutError(), forgotten)
    assert raised.value.outcome_unknown
    assert delete_row(session, success) == ["sessions", "delete"]


def test_batches_of_one_call_do_not_continue_in_a_recreated_collection(proxy, client, name):
    def recreate_after_first_batch(method: str, path: str) -> bool:
        if path.endswith("/upsert") and len(proxy.get_bodies("/upsert")) == 1:
            client.drop_collection(name)
            client.create_collection(name, 1)
        return False

    products = sivf.Client(proxy.endpoint).create_collection(name, 1)
    proxy.drops_response = recreate_after_first_batch
    with pytest.raises(sivf.InvalidArgumentError, match="session") as raised:
        products.upsert(range(10_001), np.ones((10_001, 1)))
    assert raised.value.written_row_count == 10_000
    assert products.describe()["row_count"] == 0


def test_retried_drop_spares_a_recreated_collection(proxy, client, name):
    client.create_collection(name, 1)
    proxy.drop_next_response(name, lambda: client.create_collection(name, 1).upsert([1], [[1]]))
    sivf.Client(proxy.endpoint).drop_collection(name)
    assert client.get_collection(name).describe()["row_count"] == 1


def test_drop_succeeds_after_a_lost_response(proxy, client, name):
    client.create_collection(name, 1)
    proxy.drop_next_response(name)
    sivf.Client(proxy.endpoint).drop_collection(name)
    assert len(proxy.get_bodies(name)) >= 2
    assert name not in client.list_collections()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_no_call_fails_when_the_log_leader_does(connect, start_cluster, fault):
    cluster = start_cluster()
    products = connect(cluster.get_endpoints()).create_collection("items", 1)
    leader_id = products.describe()["log_node_ids"][0]
    for index in range(20):
        if index == 10:
            getattr(cluster, fault)(leader_id)
        products.upsert([index], [[index]])
        assert products.search([index], k=1).ids.tolist() == [index]
    assert products.describe()["row_count"] == 20
    cluster.resume(leader_id) if fault == "pause" else cluster.start()


def test_refusal_and_partial_result_name_the_missing_segments(outage):
    cluster, collection, _, holder_ids = outage
    segments = collection.describe()["segments"]
    expected = {entry["segment_id"] for entry in segments if set(entry["node_ids"]) <= holder_ids}
    products = sivf.Client(collection.client.endpoint, retry_timeout_s=0).get_collection("items")

    def search_for_missing_ids(allow_partial: bool) -> set[str]:
        try:
            result = products.search(np.ones(DIMENSION), allow_partial=allow_partial, **BRUTE_FORCE)
        except (sivf.UnavailableError, sivf.DeadlineExceededError) as error:
            return set() if allow_partial else set(error.missing_segment_ids)
        assert allow_partial
        assert result.partial
        return set(result.missing_segment_ids)

    with cluster.keep_paused(*holder_ids):
        wait_until(lambda: search_for_missing_ids(False) == expected, "a refusal")
        wait_until(lambda: search_for_missing_ids(True) == expected, "a partial result")


@pytest.mark.parametrize(
    ("status", "code", "error_class"),
    [
        (400, "INVALID_ARGUMENT", sivf.InvalidArgumentError),
        (401, "UNAUTHENTICATED", sivf.UnauthenticatedError),
        (403, "PERMISSION_DENIED", sivf.PermissionDeniedError),
        (404, "NOT_FOUND", sivf.NotFoundError),
        (409, "ALREADY_EXISTS", sivf.AlreadyExistsError),
        (429, "RESOURCE_EXHAUSTED", sivf.ResourceExhaustedError),
        (500, "CANCELLED", sivf.CancelledError),
        (500, "DATA_LOSS", sivf.DataLossError),
        (500, "ABORTED", sivf.SivfError),
        (503, "UNAVAILABLE", sivf.UnavailableError),
        (504, "DEADLINE_EXCEEDED", sivf.DeadlineExceededError),
    ],
)
def test_each_error_code_has_its_class(status, code, error_class):
    operation = Dispatcher(ENDPOINTS, retry_timeout_s=0).call("GET", "/")
    next(operation)
    with pytest.raises(sivf.SivfError, match="text") as raised:
        operation.send(make_error_response(status, code))
    error = raised.value
    assert (type(error), error.code, error.outcome_unknown) == (error_class, code, status >= 500)


def test_every_node_is_tried_at_once_before_the_backoff_grows():
    operation = Dispatcher(ENDPOINTS).call("GET", "/")
    failures = [OSError(), Response(502, b"<html>", None), make_error_response(503, "UNAVAILABLE")]
    attempts = [next(operation), *map(operation.send, 4 * failures)]
    assert sorted((attempt.endpoint, attempt.delay_s) for attempt in attempts[:3]) == [
        (endpoint, 0) for endpoint in ENDPOINTS
    ]
    assert 0 < attempts[3].delay_s <= 0.05
    assert 1 <= attempts[-1].delay_s <= 2


def test_overload_delays_the_retry_by_retry_after():
    operation = Dispatcher(ENDPOINTS).call("GET", "/")
    next(operation)
    assert operation.send(make_error_response(429, "RESOURCE_EXHAUSTED")).delay_s >= 1


@pytest.fixture
def set_time(monkeypatch):
    def set_dispatcher_time(time_s: float) -> None:
        monkeypatch.setattr("sivf._dispatcher.time", SimpleNamespace(monotonic=lambda: time_s))

    return set_dispatcher_time


def test_node_is_excluded_in_proportion_to_the_time_it_cost(set_time):
    def list_first_endpoints() -> set[str]:
        return {next(dispatcher.call("GET", "/")).endpoint for _ in range(6)}

    dispatcher = Dispatcher(ENDPOINTS)
    set_time(100)
    operation = dispatcher.call("GET", "/")
    failed_endpoint = next(operation).endpoint
    set_time(102)
    operation.send(TimeoutError())
    set_time(121)
    assert list_first_endpoints() == set(ENDPOINTS) - {failed_endpoint}
    set_time(123)
    assert list_first_endpoints() == set(ENDPOINTS)


def test_retry_timeout_raises_the_most_informative_error(set_time):
    set_time(100)
    operation = Dispatcher(ENDPOINTS, retry_timeout_s=30).call("GET", "/")
    next(operation)
    operation.send(make_error_response(503, "UNAVAILABLE", missing_segment_ids=["7"]))
    set_time(130)
    with pytest.raises(sivf.UnavailableError) as raised:
        operation.send(OSError())
    assert raised.value.missing_segment_ids == ("7",)
