"""Arrays, added attributes, count, scan and the search options, against a brute-force model."""

import json

import numpy as np
import pytest

from support.attributes import MirroredCollection
from support.client import MAX_TIMEOUT_MS, encode_rows, get_hit_ids
from support.cluster import run_sivf
from support.grpc_client import expect_error, messages, open_stub
from support.live_catalog import (
    ADDED_FILTERS,
    ADDED_SCHEMA,
    DIMENSION,
    EXACT,
    FILTERS,
    MAX_ID,
    QUERY,
    SCHEMA,
    assert_reads_equal_model,
    generate_products,
    list_matching_ids,
    select_expected_hits,
)
from support.workload import assert_error, run_client_command


@pytest.fixture
def mirror(collection):
    collection.create(DIMENSION, attributes=SCHEMA, segment_rows=1000, auto_compaction=False)
    mirror = MirroredCollection(collection)
    mirror.upsert(*generate_products([*range(0, 1200, 2), MAX_ID], seed=1))
    return mirror


def test_reads_equal_the_model_in_every_state_of_the_rows(shared_cluster, mirror, tmp_path):
    collection = mirror.collection
    other_node = shared_cluster.get_collection(collection.name, "n2")
    assert_reads_equal_model(other_node, mirror, FILTERS)

    mirror.upsert(*generate_products(range(1, 3000, 2), seed=2))
    collection.post("compact")
    described = collection.client.call("PATCH", collection.path, {"attributes": ADDED_SCHEMA})
    assert described["attributes"] == SCHEMA | ADDED_SCHEMA
    filters = FILTERS + ADDED_FILTERS
    assert_reads_equal_model(other_node, mirror, filters)

    mirror.import_rows(*generate_products(range(2500, 3600), seed=3, has_added_attributes=True))
    mirror.upsert(*generate_products(range(0, 3600, 9), seed=4, has_added_attributes=True))
    mirror.delete(range(0, 3600, 7))
    assert_reads_equal_model(other_node, mirror, filters)

    collection.post("compact", full=True)
    assert_reads_equal_model(other_node, mirror, filters)

    run_client_command("backup", collection, tmp_path / "backup")
    collection.client.call("DELETE", collection.path)
    run_client_command("restore", collection, tmp_path / "backup")
    assert_reads_equal_model(other_node, mirror, filters)


def test_every_node_accepts_an_attribute_once_it_is_added(shared_cluster, mirror):
    collection = mirror.collection
    for index in range(12):
        name = f"added{index}"
        collection.client.call("PATCH", collection.path, {"attributes": {name: "integer[]"}})
        writer = shared_cluster.get_collection(collection.name, f"n{1 + index % 2}")
        rows = [{"id": 1, "vector": QUERY, "attributes": {name: [index]}}]
        writer.post("upsert", rows=rows)
        assert writer.post("count", filter={"field": name, "eq": index})["row_count"] == 1


def test_refused_declaration_adds_no_attribute(mirror):
    collection = mirror.collection
    response = collection.client.send(
        "PATCH", collection.path, {"attributes": {"color": "keyword", "tags": "keyword"}}
    )
    assert_error(response, 409, "ALREADY_EXISTS")
    too_many = {f"name{index}": "bool" for index in range(62)}
    response = collection.client.send("PATCH", collection.path, {"attributes": too_many})
    assert_error(response, 400, "INVALID_ARGUMENT")
    repeated = collection.client.call("PATCH", collection.path, {"attributes": SCHEMA})
    assert repeated["attributes"] == SCHEMA


def test_invalid_requests_name_their_cause(mirror):
    def make_upsert(attributes):
        return "upsert", {"rows": [{"id": 1, "vector": QUERY, "attributes": attributes}]}

    for (action, fields), message in [
        (make_upsert({"tags": "red"}), "has the type keyword[]"),
        (make_upsert({"tags": [1]}), "is an array of integers"),
        (make_upsert({"tags": ["a", 1]}), "tags[1] is invalid"),
        (make_upsert({"tags": [["a"]]}), "tags[0] is an array"),
        (make_upsert({"tags": [None]}), "tags[0] is null"),
        (make_upsert({"tags": ["a" * 1025]}), "has 1025 bytes"),
        (make_upsert({"tags": ["a" * 1000] * 5}), "4096"),
        (make_upsert({"path": []}), "is an empty array"),
        (("count", {"filter": {"field": "tags", "eq": ["a"]}}), "filter.eq is an array"),
        (("count", {"filter": {"field": "listing", "prefix": 1}}), "requires a keyword"),
        (("scan", {"filter": {"field": "absent", "eq": 1}}), "not a declared attribute"),
        (("scan", {"limit": 10_001}), "limit is"),
        (("search", {}), "'vector'"),
        (("search", {"id": 0, "vector": QUERY}), "expected exactly one"),
        (("search", {"id": 0, "group_by": "tags"}), "expected no array"),
        (("search", {"id": 0, "group_by": "absent"}), "not a declared attribute"),
        (("search", {"id": 0, "include_attributes": ["absent"]}), "not a declared attribute"),
        (("search", {"id": 0, "search_after": {"id": 1}}), "lacks 'distance' or 'id'"),
        (("search_batch", {"vectors": [QUERY] * 3, "k": 10_000, "group_by": "path"}), "25600"),
    ]:
        response = mirror.collection.send(action, **fields)
        assert_error(response, 400, "INVALID_ARGUMENT")
        assert message in response.body["error"]["message"]
    assert_error(mirror.collection.send("search", id=1, **EXACT), 404, "NOT_FOUND")


def test_group_beyond_the_largest_k_is_skipped_and_deep_cursor_is_refused(collection):
    collection.create(1, attributes={"listing": "integer"}, auto_compaction=False)
    for ids in (range(6000), range(6000, 10_300)):
        rows = encode_rows(ids, [[row_id] for row_id in ids])
        for row_id, row in zip(ids, rows, strict=True):
            row["attributes"] = {"listing": max(row_id - 10_200, 0)}
        collection.post("upsert", rows=rows)
    assert get_hit_ids(collection.search([0], k=3, group_by="listing")) == [0, 10_201, 10_202]
    cursor = {"distance": 9900**2, "id": 9900}
    assert get_hit_ids(collection.search([0], k=2, search_after=cursor)) == [9901, 9902]
    response = collection.send("search", vector=[0], k=100, search_after=cursor, **EXACT)
    assert_error(response, 400, "INVALID_ARGUMENT")


def test_count_is_refused_without_a_segment(outage):
    cluster, collection, _, holder_ids = outage
    with cluster.keep_paused(*holder_ids):
        response = collection.send("count", filter={"and": []})
        assert response.status in (503, 504)


@pytest.mark.release_only
def test_search_options_reach_the_recall_target(collection):
    random = np.random.default_rng(5)
    row_count, dimension, query_count = 20_000, 24, 200
    centers = random.normal(size=(100, dimension))
    vectors = centers[random.integers(100, size=row_count + query_count)]
    vectors = (vectors + random.normal(size=vectors.shape)).astype(np.float32)
    collection.create(dimension, attributes={"listing": "integer"})
    attributes = [{"listing": int(listing)} for listing in random.integers(40, size=row_count)]
    MirroredCollection(collection).import_rows(range(row_count), vectors[:row_count], attributes)

    def search(request, **options):
        return collection.post("search", **{"k": 10, **request, **EXACT, **options})["hits"]

    recalls = {"id": [], "group_by": [], "search_after": []}
    for index, vector in enumerate(vectors[row_count:].tolist()):
        cursor = search({"vector": vector}, k=30)[-1]
        for name, request in {
            "id": {"id": index},
            "group_by": {"vector": vector, "group_by": "listing"},
            "search_after": {"vector": vector, "search_after": cursor},
        }.items():
            hits = collection.post("search", k=10, timeout_ms=MAX_TIMEOUT_MS, **request)["hits"]
            recalls[name].append(sum(hit in hits for hit in search(request)) / 10)
    for name, values in recalls.items():
        # The target is a mean over all queries, which a sample misses by its standard error.
        assert np.mean(values) + 3 * np.std(values) / np.sqrt(query_count) >= 0.95, name


def test_grpc_has_the_same_calls(mirror):
    name = mirror.collection.name
    with open_stub(mirror.collection.client) as stub:
        added = {"sizes": messages.ATTRIBUTE_TYPE_INTEGER_ARRAY}
        described = stub.AddAttributes(
            messages.AddAttributesRequest(collection=name, attributes=added)
        )
        assert described.settings.attributes["tags"] == messages.ATTRIBUTE_TYPE_KEYWORD_ARRAY
        values = {"tags": {"keywords": {"values": ["b", "a"]}}, "sizes": {"integers": {}}}
        row = messages.Row(id=1, vector=QUERY, attributes=values)
        stub.Upsert(messages.UpsertRequest(collection=name, rows=[row]))
        mirror.rows[1] = np.array(QUERY), {"tags": ["b", "a"], "sizes": []}
        page = stub.Scan(
            messages.ScanRequest(collection=name, after_id=0, limit=1, include_vectors=True)
        )
        assert (list(page.rows), page.next_after_id) == ([row], 1)

        clause = {"field": "tags", "prefix": {"keyword": "red"}}
        expected_ids = list_matching_ids(mirror, {"field": "tags", "prefix": "red"})
        count = stub.Count(messages.CountRequest(collection=name, filter=clause))
        assert count.row_count == len(expected_ids)
        page = stub.Scan(messages.ScanRequest(collection=name, filter=clause, limit=10_000))
        assert [row.id for row in page.rows] == expected_ids
        assert not page.HasField("next_after_id")

        options = {"k": 50, "group_by": "listing", "max_distance": 110}
        options["search_after"] = {"distance": 60, "id": 0}
        expected = select_expected_hits(mirror, options | {"id": 0, "include_attributes": ["path"]})
        options |= {"attribute_names": ["path"], "timeout_ms": MAX_TIMEOUT_MS}
        result = stub.Search(messages.SearchRequest(collection=name, id=0, options=options))
        assert 0 < len(expected) < 50
        assert list(result.ids) == [int(hit["id"]) for hit in expected]
        assert [set(row.values) for row in result.attributes] == [
            set(hit["attributes"]) for hit in expected
        ]
        with expect_error("INVALID_ARGUMENT", "exactly one"):
            stub.Search(messages.SearchRequest(collection=name, id=0, vector=QUERY))


def test_commands_have_the_same_calls(mirror):
    collection, clause = mirror.collection, {"field": "tags", "eq": "red"}
    ids = list_matching_ids(mirror, clause)
    selection = ["--filter", json.dumps(clause)]
    assert run_client_command("count", collection, *selection).stdout == f"{len(ids)}\n"
    lines = run_client_command(
        "scan", collection, *selection, "--after-id", ids[0], "--limit", 2
    ).stdout.splitlines()
    assert [line.split()[0] for line in lines[1:3]] == list(map(str, ids[1:3]))
    assert json.loads(lines[1].split(maxsplit=1)[1]) == mirror.rows[ids[1]][1]
    assert lines[3].endswith(f"--after-id {ids[2]}")

    request = {"id": 0, "k": 10, "group_by": "path", "include_attributes": ["tags"]}
    request |= {"search_after": {"distance": 50, "id": "3"}, "max_distance": 100.5}
    output = run_client_command(
        "search",
        collection,
        *("--id", 0, "--group-by", "path", "--attribute", "tags", "--max-distance", 100.5),
        *("--search-after", json.dumps(request["search_after"]), "--json"),
        *("--timeout-ms", MAX_TIMEOUT_MS),
    )
    assert json.loads(output.stdout)["hits"] == select_expected_hits(mirror, request)
    target = ["--endpoint", collection.client.endpoint, "--attribute", "sizes=integer[]"]
    run_sivf("collection", "add-attributes", collection.name, *target)
    assert collection.describe()["attributes"] == SCHEMA | {"sizes": "integer[]"}
