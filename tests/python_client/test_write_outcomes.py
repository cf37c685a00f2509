"""An acknowledged write was applied, and a failed one is called unapplied only if it was."""

import asyncio
import copy
import json
import os
import pickle
import socket
from types import SimpleNamespace

import pytest

import sivf
from sivf._dispatcher import ConnectError, Dispatcher, Postponed, Response
from sivf._operations import CollectionOperations
from sivf.aio import AsyncClient

# The tests of operations perform no I/O.
ENDPOINTS = ["http://a.invalid", "http://b.invalid", "http://c.invalid"]
INVALID_SESSION = Response(
    400,
    b'{"error": {"code": "INVALID_ARGUMENT", "retryable": false, "message": "open a new session"}}',
    None,
)


def make_session_response(session_id: str) -> Response:
    return Response(200, json.dumps({"session_id": session_id}).encode(), None)


def make_operations_with_session() -> CollectionOperations:
    operations = CollectionOperations(Dispatcher(ENDPOINTS), "products")
    operation = operations.delete([1])
    next(operation)
    operation.send(make_session_response("first"))
    return operations


def opens_session(operations: CollectionOperations) -> bool:
    return next(operations.delete([1])).path.endswith("/sessions")


@pytest.mark.parametrize(
    "duplicate", [copy.deepcopy, lambda value: pickle.loads(pickle.dumps(value))]
)
def test_writes_of_a_copied_collection_are_applied(client, shared_cluster, name, duplicate):
    async def upsert_row(async_client, products, row_id):
        async with async_client:
            await products.upsert([row_id], [[row_id]])

    products = client.create_collection(name, 1)
    async_client = AsyncClient(shared_cluster.get_endpoints())
    original = async_client, async_client.get_collection(name)
    asyncio.run(upsert_row(*original, 1))
    duplicated = duplicate(original)
    asyncio.run(upsert_row(*original, 2))
    asyncio.run(upsert_row(*duplicated, 3))
    assert products.get([1, 2, 3]).ids.tolist() == [1, 2, 3]


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_forked_process_with_the_pid_of_its_ancestor_opens_a_session(monkeypatch):
    monkeypatch.setattr(os, "getpid", lambda: 1234)
    operations = make_operations_with_session()
    if (child_pid := os.fork()) == 0:
        try:
            os._exit(0 if opens_session(operations) else 1)
        finally:
            os._exit(2)
    assert os.waitpid(child_pid, 0)[1] == 0
    assert not opens_session(operations)


def test_unclosed_async_client_works_in_another_event_loop(client, shared_cluster, name):
    client.create_collection(name, 1)
    async_client = AsyncClient(shared_cluster.get_endpoints()[0])
    products = async_client.get_collection(name)
    with asyncio.Runner() as first, asyncio.Runner() as second:
        first.run(products.upsert([1], [[1]]))
        assert second.run(products.get([1])).ids.tolist() == [1]
        first.run(async_client.close())
        second.run(async_client.close())


@pytest.mark.parametrize("status", [200, 408, 499, 502])
def test_response_that_is_not_a_nodes_leaves_the_outcome_unknown(status):
    operation = Dispatcher(ENDPOINTS, retry_timeout_s=0).call("POST", "/")
    next(operation)
    with pytest.raises(sivf.ConnectionFailedError) as raised:
        operation.send(Response(status, b"", None))
    assert raised.value.outcome_unknown


def test_truncated_success_is_retried_with_the_same_sequence_number():
    operation = make_operations_with_session().delete([1])
    first = next(operation)
    second = operation.send(Response(200, b"", None))
    assert (second.body, second.endpoint == first.endpoint) == (first.body, False)


def test_drop_whose_response_was_lost_is_not_reported_as_absent(connect, proxy, client, name):
    client.create_collection(name, 1)
    proxy.drop_next_response(name)
    connect(proxy.endpoint).drop_collection(name)
    assert name not in client.list_collections()


def test_refused_connection_was_certainly_not_applied(connect):
    with socket.socket() as unlistening_socket:
        unlistening_socket.bind(("127.0.0.1", 0))
        endpoint = f"http://127.0.0.1:{unlistening_socket.getsockname()[1]}"
        with pytest.raises(sivf.ConnectionFailedError, match=endpoint) as raised:
            connect(endpoint, retry_timeout_s=0).get_collection("products").update_settings()
    assert not raised.value.outcome_unknown


def test_invalid_session_is_replaced_after_a_refused_connection():
    operation = make_operations_with_session().delete([1])
    next(operation)
    operation.send(ConnectError(ConnectionRefusedError()))
    assert operation.send(INVALID_SESSION).path.endswith("/sessions")


def test_concurrent_first_writes_share_sessions(proxy, client, name):
    async def upsert_rows():
        async with AsyncClient(proxy.endpoint) as async_client:
            products = async_client.get_collection(name)
            await asyncio.gather(*(products.upsert([row_id], [[1]]) for row_id in range(40)))

    products = client.create_collection(name, 1)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("sivf.aio.MAX_CONCURRENT_REQUESTS", 2)
        asyncio.run(upsert_rows())
    assert products.describe()["row_count"] == 40
    assert len(proxy.get_bodies("/sessions")) < 10


def test_postponed_attempt_avoids_a_node_that_failed_meanwhile():
    dispatcher = Dispatcher(ENDPOINTS)
    operations = [dispatcher.call("GET", "/") for _ in range(5)]
    endpoints = [next(operation).endpoint for operation in operations]
    operations[0].send(TimeoutError())
    assert operations[3].send(Postponed()).endpoint != endpoints[3] == endpoints[0]
    assert operations[4].send(Postponed()).endpoint == endpoints[4]


def test_postponed_retry_does_not_start_after_the_retry_timeout(monkeypatch):
    monkeypatch.setattr("sivf._dispatcher.time", clock := SimpleNamespace(monotonic=lambda: 100))
    operation = Dispatcher(ENDPOINTS, retry_timeout_s=30).call("GET", "/")
    next(operation)
    operation.send(TimeoutError())
    clock.monotonic = lambda: 131
    with pytest.raises(sivf.ConnectionFailedError) as raised:
        operation.send(Postponed())
    assert raised.value.outcome_unknown


def test_large_upsert_reads_only_settings_that_need_no_segment():
    operations = CollectionOperations(Dispatcher(ENDPOINTS), "products")
    operation = operations.upsert(range(10_001), [[1]] * 10_000 + [[0]])
    assert next(operation).path == "/v1/collections/products/id"
    identity = {"collection_id": "1", "metric": "cosine", "attributes": {}}
    with pytest.raises(sivf.InvalidArgumentError):
        operation.send(Response(200, json.dumps(identity).encode(), None))
