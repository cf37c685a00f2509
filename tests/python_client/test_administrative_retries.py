"""Repeated or split calls neither revert a later change nor reach a later collection."""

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
