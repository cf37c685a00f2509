"""A session tells a retry from another request with its number, and reports the first version."""

import json

import pytest

from support.client import Collection, Json, Response

ROW = {"id": 1, "vector": [1], "attributes": {"price": 1}}
FILTER = {"field": "price", "in": [1, 2]}
# The requests of each action differ from its first one in one value.
WRITES: list[tuple[str, Json]] = [
    ("upsert", {"rows": [ROW]}),
    ("upsert", {"rows": [ROW | {"id": 2}]}),
    ("upsert", {"rows": [ROW | {"vector": [2]}]}),
    ("upsert", {"rows": [ROW | {"attributes": {"price": 2}}]}),
    ("delete", {"ids": [1]}),
    ("delete", {"ids": [2]}),
    ("delete", {"filter": FILTER}),
    ("delete", {"filter": FILTER | {"field": "stock"}}),
    ("delete", {"filter": FILTER | {"in": [1, 3]}}),
    ("delete", {"filter": {"field": "price", "gt": 1}}),
    ("delete", {"filter": {"field": "price", "lt": 1}}),
    ("delete", {"filter": {"not": FILTER}}),
    ("delete", {"filter": {"and": [FILTER]}}),
    ("update", {"rows": [{"id": 1, "attributes": {"price": 3}}]}),
    ("update", {"rows": [{"id": 2, "attributes": {"price": 3}}]}),
    ("update", {"rows": [{"id": 1, "attributes": {"price": 4}}]}),
    ("update", {"filter": FILTER, "attributes": {"price": 3}}),
]
ATTRIBUTES = {"price": "integer", "stock": "integer"}


def assert_refused(response: Response) -> None:
    assert (response.status, response.body["error"]["code"]) == (500, "UNKNOWN")


def test_write_without_nonce_is_acknowledged_only_for_the_applied_content(collection: Collection):
    collection.create(1, attributes=ATTRIBUTES)
    for applied in WRITES:
        identity = collection.create_write_identity()
        collection.post(applied[0], **applied[1], **identity)
        for action, fields in WRITES:
            response = collection.send(action, **fields, **identity)
            if (action, fields) == applied:
                assert response.status == 200
            else:
                assert_refused(response)


def test_retry_without_nonce_may_reorder_the_members_of_objects(collection: Collection):
    collection.create(1, attributes=ATTRIBUTES)
    values = {"price": 1, "stock": 2}
    requests: list[tuple[str, str, Json]] = [
        ("POST", "/upsert", {"rows": [ROW | {"attributes": values}]}),
        ("POST", "/update", {"rows": [{"id": 1, "attributes": values}]}),
        ("POST", "/delete", {"filter": {"field": "price", "lt": 5, "gt": 0}}),
        ("PATCH", "", {"attributes": {"weight": "integer", "color": "keyword"}}),
    ]
    for method, suffix, fields in requests:
        request = fields | collection.create_write_identity()
        reversed_request = json.loads(
            json.dumps(request), object_pairs_hook=lambda members: dict(reversed(members))
        )
        for body in (request, reversed_request):
            collection.client.call(method, collection.path + suffix, body)


def test_update_of_settings_without_nonce_is_acknowledged_only_if_applied(collection: Collection):
    collection.create(1)
    request = {"auto_compaction": False, **collection.create_write_identity()}
    for _ in range(2):
        collection.client.call("PATCH", collection.path, request)
    request["auto_compaction"] = True
    assert_refused(collection.client.send("PATCH", collection.path, request))


@pytest.mark.parametrize("nonce", [0, 7])
def test_retry_reports_the_version_of_the_applied_copy(start_cluster, nonce):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    collection.create(1, attributes=ATTRIBUTES)
    requests = [
        (action, {**fields, **collection.create_write_identity(), "nonce": nonce})
        for action, fields in WRITES
    ]
    expected = [collection.post(action, **request) for action, request in requests]

    cluster.restart(*cluster.node_ids)

    other = cluster.get_collection("items", "n1")
    assert [other.post(action, **request) for action, request in requests] == expected
