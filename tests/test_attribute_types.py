"""The types float32 and timestamp round rows and filters equally, in every interface."""

import json

import numpy as np

from support.client import MAX_TIMEOUT_MS, Collection, get_hit_ids
from support.grpc_client import messages, open_stub
from support.workload import assert_error, run_client_command

SCHEMA = {"price": "float32", "time": "timestamp"}
WRITTEN_ROWS = [
    {"price": 4.1, "time": "2026-06-01T13:00:00+02:00"},
    {"price": 4.3, "time": "2026-06-01T12:00:00.0000019Z"},
    {"price": 16777217, "time": "2026-06-01 09:00:00-04:00"},
    {"price": -1e-60, "time": "1969-12-31T23:59:59.5Z"},
]
STORED_ROWS = [
    {"price": 4.099999904632568, "time": "2026-06-01T11:00:00Z"},
    {"price": 4.300000190734863, "time": "2026-06-01T12:00:00.000001Z"},
    {"price": 16777216, "time": "2026-06-01T13:00:00Z"},
    {"price": 0, "time": "1969-12-31T23:59:59.500000Z"},
]
FILTERS = [
    ({"field": "price", "eq": 4.1}, [0]),
    ({"field": "price", "gte": 4.1, "lte": 4.3}, [0, 1]),
    ({"field": "price", "gt": 4.3}, [2]),
    ({"field": "price", "in": [4.099999904632568, 16777217, 0]}, [0, 2, 3]),
    ({"field": "time", "gte": "2026-06-01T11:30:00Z"}, [1, 2]),
    ({"field": "time", "lt": "2026-06-01T20:00:00+09:00"}, [3]),
    ({"field": "time", "eq": "2026-06-01T14:00:00.0000011+02:00"}, [1]),
]


def assert_rows_and_filters_correct(collection: Collection) -> None:
    assert collection.describe()["attributes"] == SCHEMA
    rows = collection.post("get", ids=[0, 1, 2, 3])["rows"]
    assert [row["attributes"] for row in rows] == STORED_ROWS
    for clause, expected_ids in FILTERS:
        result = collection.search(np.zeros(1), filter=clause, include_attributes=True)
        assert get_hit_ids(result) == expected_ids, clause
        assert [hit["attributes"] for hit in result["hits"]] == [
            STORED_ROWS[i] for i in expected_ids
        ]


def test_values_are_equal_in_the_tail_in_segments_and_after_a_restore(collection, tmp_path):
    collection.create(1, attributes=SCHEMA, auto_compaction=False)
    rows = [{"id": i, "vector": [i], "attributes": row} for i, row in enumerate(WRITTEN_ROWS)]
    collection.post("upsert", rows=rows)
    assert_rows_and_filters_correct(collection)
    collection.post("compact")
    assert collection.describe()["tail_row_count"] == 0
    assert_rows_and_filters_correct(collection)

    options = ["--vector", 0, "--include-attributes", "--filter", json.dumps(FILTERS[0][0])]
    output = run_client_command("search", collection, *options).stdout
    assert json.dumps(STORED_ROWS[0], separators=(",", ":")) in output

    run_client_command("backup", collection, tmp_path / "backup")
    collection.client.call("DELETE", collection.path)
    run_client_command("restore", collection, tmp_path / "backup")
    assert_rows_and_filters_correct(collection)


def test_invalid_value_is_refused_in_a_row_and_in_a_filter(collection):
    collection.create(1, attributes=SCHEMA)
    for name, value in [("price", 1e39), ("time", "2026-06-01T12:00:00"), ("time", 1780315200)]:
        row = {"id": 1, "vector": [1], "attributes": {name: value}}
        for response in (
            collection.send("upsert", rows=[row]),
            collection.send("search", vector=[1], filter={"field": name, "lt": value}),
        ):
            assert_error(response, 400, "INVALID_ARGUMENT", f"has the type {SCHEMA[name]}")


def test_grpc_agrees_with_http(collection):
    types = {name: f"ATTRIBUTE_TYPE_{kind.upper()}" for name, kind in SCHEMA.items()}
    settings = {"dimension": 1, "attributes": types}
    creation = messages.CreateCollectionRequest(collection=collection.name, settings=settings)
    upsert = messages.UpsertRequest(collection=collection.name)
    for row_id, row in enumerate(WRITTEN_ROWS):
        values = {"price": {"number": row["price"]}, "time": {"keyword": row["time"]}}
        upsert.rows.add(id=row_id, vector=[row_id], attributes=values)
    options = {"filter": {"field": "price", "eq": {"number": 4.1}}, "include_attributes": True}
    options["timeout_ms"] = MAX_TIMEOUT_MS
    search = messages.SearchRequest(collection=collection.name, vector=[0], options=options)

    with open_stub(collection.client) as stub:
        assert stub.CreateCollection(creation).settings.attributes == creation.settings.attributes
        stub.Upsert(upsert)
        [hit] = stub.Search(search).attributes

    actual = {"price": hit.values["price"].number, "time": hit.values["time"].keyword}
    assert actual == STORED_ROWS[0]
    assert_rows_and_filters_correct(collection)
