"""Repeated or split calls neither revert a later change nor reach a later collection."""

import contextlib
import json

import numpy as np
import pytest

import sivf

ROW_COUNT = 1100  # More than one request of `get` or `search_batch`.
CALLS = {
    "update_settings": lambda collection: collection.update_settings(auto_compaction=True),
    "compact": lambda collection: collection.compact(),
    "train": lambda collection: collection.train(list_count=2),
}


def create_with_rows(client, name):
    collection = client.create_collection(name, 2, auto_compaction=False)
    collection.upsert(range(ROW_COUNT), np.arange(2 * ROW_COUNT).reshape(-1, 2))
    return collection


def recreate_with_rows(client, name):
    client.drop_collection(name)
    create_with_rows(client, name)


def test_retried_creation_does_not_outlive_a_drop(connect, client, proxy, name):
    proxy.drop_next_response(name, lambda: client.drop_collection(name))
    with pytest.raises(sivf.SivfError) as raised:
        connect(proxy.endpoint).create_collection(name, 2)
    assert raised.value.outcome_unknown
    assert name not in client.list_collections()


def test_retried_creation_succeeds_without_a_drop(connect, proxy, name):
    proxy.drop_next_response(name)
    assert connect(proxy.endpoint).create_collection(name, 2).describe()["dimension"] == 2


def test_creation_replaces_a_session_that_precedes_a_drop(connect, client, proxy, name):
    def drop_after_session(method, path):
        proxy.drops_response = lambda method, path: False
        client.drop_collection(name)
        return False

    client.create_collection(name, 3)
    proxy.drops_response = drop_after_session
    assert connect(proxy.endpoint).create_collection(name, 2).describe()["dimension"] == 2


def test_retried_update_does_not_revert_a_later_one(connect, client, proxy, name):
    collection = client.create_collection(name, 2)
    proxy.drop_next_response(name, lambda: collection.update_settings(auto_compaction=True))
    connect(proxy.endpoint).get_collection(name).update_settings(auto_compaction=False)
    assert collection.describe()["auto_compaction"]


@pytest.mark.parametrize("action", ["compact", "train"])
def test_repeated_job_request_returns_the_first_job(client, proxy, shared_cluster, name, action):
    create_with_rows(client, name)
    with sivf.Client(proxy.endpoint) as proxied_client:
        CALLS[action](proxied_client.get_collection(name))
    body = json.loads(proxy.get_bodies(f"/{action}")[-1])
    job = shared_cluster.get_collection(name).post(action, **body)
    assert proxy.requests[-1][0].startswith(f"/v1/jobs/{job['job_id']}?")


@pytest.mark.parametrize("action", CALLS)
def test_retried_call_spares_a_recreated_collection(connect, client, proxy, name, action):
    create_with_rows(client, name)
    path_suffix = name if action == "update_settings" else f"/{action}"
    proxy.drop_next_response(path_suffix, lambda: recreate_with_rows(client, name))
    with pytest.raises(sivf.SivfError):
        CALLS[action](connect(proxy.endpoint).get_collection(name))
    description = client.get_collection(name).describe()
    assert (description["auto_compaction"], description["segments"]) == (False, [])


@pytest.mark.parametrize("action", ["get", "search_batch"])
def test_split_read_does_not_mix_two_collections(connect, client, proxy, name, action):
    def recreate_after_first_read(method, path):
        if path.endswith(f"/{action}"):
            proxy.drops_response = lambda method, path: False
            recreate_with_rows(client, name)
        return False

    create_with_rows(client, name)
    proxy.drops_response = recreate_after_first_read
    read = getattr(connect(proxy.endpoint).get_collection(name), action)
    with pytest.raises(sivf.NotFoundError, match="dropped during the call"):
        read(range(ROW_COUNT) if action == "get" else np.zeros((ROW_COUNT, 2)))


@pytest.mark.parametrize("action", ["get", "search_batch"])
def test_split_read_through_a_switched_alias_has_one_collection(
    connect, client, proxy, name, action
):
    alias, empty_name = f"{name}_alias", f"{name}_empty"
    targets = iter([empty_name, name])  # A switch, and its rollback after the next request.

    def switch_after_read(method, path):
        if path.endswith(f"/{action}") and (target := next(targets, None)):
            client.set_alias(alias, target)
        return False

    create_with_rows(client, name)
    client.create_collection(empty_name, 2)
    client.set_alias(alias, name)
    proxy.drops_response = switch_after_read
    collection = connect(proxy.endpoint).get_collection(alias)
    if action == "get":
        assert len(collection.get(range(ROW_COUNT)).ids) == ROW_COUNT
    else:
        results = collection.search_batch(np.zeros((ROW_COUNT, 2)), k=1, timeout_ms=60_000)
        assert [len(result.ids) for result in results] == [1] * ROW_COUNT
    client.delete_alias(alias)
    client.drop_collection(empty_name)


def test_unanswered_write_continues_in_the_next_collection_of_an_alias(client, name):
    alias, next_name = f"{name}_alias", f"{name}_next"
    collections = [client.create_collection(each, 2) for each in (name, next_name)]
    client.set_alias(alias, name)
    collection = client.get_collection(alias)
    collection.upsert([0], [[0, 0]])

    def time_out_first_attempt():
        operation = collection._operations.upsert([1], [[1, 1]])
        next(operation)
        client.set_alias(alias, next_name)
        outcome = TimeoutError()
        with contextlib.suppress(StopIteration):
            while True:
                outcome = yield operation.send(outcome)

    collection._transport.run(time_out_first_attempt())
    assert [each.scan().ids.tolist() for each in collections] == [[0], [1]]
    client.delete_alias(alias)
    client.drop_collection(next_name)


def test_retried_deletion_of_an_absent_alias_fails(connect, proxy, name):
    proxy.drop_next_response(name)
    with pytest.raises(sivf.NotFoundError):
        connect(proxy.endpoint).delete_alias(name)
