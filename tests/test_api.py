"""The calls of the HTTP API, with valid requests."""

import numpy as np
import pytest

from support.client import encode_rows, encode_vector, get_hit_ids, get_hits
from support.oracle import generate_vectors
from support.waiting import wait_until
from support.workload import DIMENSION, assert_error, get_fingerprints, populate_collection


def test_new_collection_has_default_settings_and_no_rows(collection):
    description = collection.create(3)

    expected = {"dimension": 3, "metric": "l2", "replication_factor": 2, "auto_compaction": True}
    expected |= {"row_count": 0, "tail_row_count": 0, "max_list_row_count": 0, "segments": []}
    assert {field: description[field] for field in expected} == expected
    assert sorted(description["log_node_ids"]) == ["n0", "n1", "n2"]
    assert description["snapshot_version"].isdecimal()
    assert collection.name in collection.client.call("GET", "/v1/collections")["collections"]
    assert get_hits(collection.search([1, 2, 3])) == []
    assert collection.post("compact", full=True)["state"] == "succeeded"


def test_repeated_creation_succeeds_only_with_equal_settings(shared_cluster, collection):
    settings = {"dimension": 1, "metric": "dot", "list_count": 4, "segment_rows": 1000}
    collection.create(**settings)
    collection.upsert([1], [[1]])
    other = shared_cluster.get_collection(collection.name, "n1")

    for change in [{"dimension": 2}, {"metric": "l2"}, {"list_count": 5}, {"segment_rows": 2000}]:
        assert_error(other.client.send("PUT", other.path, settings | change), 409, "ALREADY_EXISTS")

    assert other.create(**settings).items() >= (settings | {"row_count": 1}).items()


def test_target_recall_is_set_at_creation_or_later(shared_cluster, collection):
    client, other = collection.client, shared_cluster.get_collection(collection.name, "n1")
    assert collection.create(2)["target_recall"] == 0.95
    assert collection.create(2, target_recall=0.95)["target_recall"] == 0.95
    response = client.send("PUT", collection.path, {"dimension": 2, "target_recall": 0.9})
    assert_error(response, 409, "ALREADY_EXISTS", "target_recall")

    for target_recall in [0.5, 0.99, 0.95]:
        client.call("PATCH", collection.path, {"target_recall": target_recall})
        client.call("PATCH", collection.path, {"auto_compaction": False})
        assert other.describe()["target_recall"] == target_recall


def test_recreated_collection_has_no_old_row_on_any_node(shared_cluster, collection):
    views = [shared_cluster.get_collection(collection.name, f"n{index}") for index in range(3)]

    for index in range(6):
        vector = [1.0] * (1 + index // 2)
        views[index % 3].create(len(vector))
        views[(index + 1) % 3].upsert([index], [vector])
        assert [get_hit_ids(view.search(vector)) for view in views] == [[index]] * 3
        assert views[(index + 2) % 3].client.call("DELETE", collection.path) == {}
        for view in views:
            assert_error(view.send("search", vector=vector), 404, "NOT_FOUND", collection.name)


def test_patch_changes_compaction_and_the_number_of_copies(collection):
    populate_collection(collection, 2)

    for changes in [{"replication_factor": 3}, {"replication_factor": 2, "auto_compaction": True}]:
        assert collection.client.call("PATCH", collection.path, changes).items() >= changes.items()
        wait_until(
            lambda count=changes["replication_factor"]: all(
                len(segment["node_ids"]) == count for segment in collection.describe()["segments"]
            ),
            f"the segments follow {changes}",
        )


def test_ids_and_vector_bits_round_trip_in_request_order(collection):
    collection.create(4, auto_compaction=False)
    ids = [2**64 - 1, 0, 2**53 + 1, 2**63]
    vector = [0.1, -0.0, 1e-45, 16_777_217]
    rows = [{"id": row_id, "vector": vector} for row_id in ids[:2]]
    collection.post("upsert", rows=rows + encode_rows(ids[2:], [vector] * 2))

    for _ in range(2):
        rows = collection.post("get", ids=[ids[0], 12345, *map(str, ids[1:])])["rows"]
        assert [row["id"] for row in rows] == list(map(str, ids))
        for row in rows:
            assert encode_vector(row["vector"]) == encode_vector(vector)
            assert (row["vector"], row["attributes"]) == (np.float32(vector).tolist(), {})
        assert get_hit_ids(collection.post("search", vector=vector)) == sorted(ids)
        collection.post("compact")


def test_last_row_of_an_id_wins_and_absent_ids_are_deleted_silently(collection):
    collection.create(1)

    collection.upsert([1, 2, 1], [[1], [2], [3]])
    collection.delete([2, 2, 99])

    assert collection.get_rows([1, 2]) == {1: [3]}
    assert collection.describe()["row_count"] == 1


def test_requests_at_the_limits_succeed(collection):
    collection.create(1)
    collection.upsert(range(10_000), generate_vectors(10_000, 1, seed=1))

    assert len(collection.get_rows(range(10_000))) == 10_000
    assert len(collection.search([0], k=10_000, timeout_ms=60_000)["hits"]) == 10_000
    assert len(collection.search_batch([[0]] * 1024)) == 1024
    collection.delete(range(10_000))
    assert collection.describe()["row_count"] == 0


def test_longest_name_and_largest_dimension_are_accepted(shared_cluster):
    collection = shared_cluster.get_collection("Az09_-".ljust(64, "x"))
    vectors = generate_vectors(3, 4096, seed=1)
    collection.create(4096)
    collection.upsert(range(3), vectors)
    collection.post("compact")

    assert get_hits(collection.search(vectors[1], k=1)) == [(1, 0.0)]
    collection.client.call("DELETE", collection.path)


@pytest.mark.parametrize("action", ["compact", "train"])
def test_job_without_wait_can_be_followed_on_another_node(shared_cluster, collection, action):
    collection.create(DIMENSION, segment_rows=1000, auto_compaction=False)
    collection.upsert(range(2500), generate_vectors(2500, DIMENSION, seed=1))

    job_id = collection.post(action, wait=False)["job_id"]
    job = shared_cluster.get_client("n1").wait_for_job(job_id)

    assert (job["state"], job["collection"]) == ("succeeded", collection.name)
    row_counts = [segment["row_count"] for segment in collection.describe()["segments"]]
    assert sum(row_counts) == 2500
    assert max(row_counts) <= 1000
    assert len(get_fingerprints(collection)) == 1


def test_every_node_reports_its_health_and_the_members(shared_cluster):
    endpoints = {name: shared_cluster.get_client(name).endpoint for name in shared_cluster.node_ids}

    for node_id in shared_cluster.node_ids:
        client = shared_cluster.get_client(node_id)
        assert client.send("GET", "/livez").status == 200
        wait_until(client.is_ready, f"{node_id} is ready")
        view = client.call("GET", "/v1/cluster")
        assert view["node_id"] == node_id
        assert {node["node_id"]: node["endpoint"] for node in view["nodes"]} == endpoints


@pytest.mark.parametrize("id_count", [2, 500])
def test_get_returns_the_same_rows_as_numbers_and_base64(collection, id_count):
    """A worker searches for few IDs, and scans a segment's IDs for many."""
    oracle = populate_collection(collection, 2)
    collection.post("delete", ids=[3])
    ids = [*range(3 * id_count, 0, -3), 1 << 40]
    expected = [(row_id, encode_vector(oracle.rows[row_id])) for row_id in ids[:-2]]

    for encoding, to_base64 in (("numbers", encode_vector), ("base64", str)):
        rows = collection.post("get", ids=ids, vector_encoding=encoding)["rows"]
        assert [(int(row["id"]), to_base64(row["vector"])) for row in rows] == expected
