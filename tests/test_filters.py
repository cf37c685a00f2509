"""Attributes survive every path of a row, and filters select by them during the scan."""

import json

import numpy as np
import pytest

from support.attributes import MirroredCollection, encode_part
from support.client import BRUTE_FORCE, Collection, Json, get_hit_ids, get_hits
from support.oracle import generate_vectors
from support.workload import DIMENSION, assert_error, run_client_command

SCHEMA = {"category": "keyword", "price": "float", "stock": "integer", "active": "bool"}
CATEGORIES = ["shoes", "hats", "", 'naïve "ü" \\ \0 \n 鞋']
FILTERS = [
    {"field": "category", "eq": CATEGORIES[-1]},
    {"field": "category", "in": ["", "hats", "absent"]},
    {"field": "price", "gt": -0.5, "lte": 1},
    {"field": "stock", "eq": 2**62 + 17},
    {"field": "stock", "gte": 2**62 + 990},
    {"not": {"field": "active", "eq": True}},
    {"and": [{"field": "active", "eq": False}, {"not": {"field": "price", "lt": 2}}]},
    {"or": [{"field": "price", "lt": -3}, {"field": "stock", "in": [2**62, 2**62 + 1]}]},
    {"or": []},
]
QUERIES = generate_vectors(3, DIMENSION, seed=99)


def generate_rows(ids: range, seed: int) -> tuple[range, np.ndarray, list[Json]]:
    """Each row lacks each attribute with the probability 0.2."""
    random = np.random.default_rng(seed)

    def generate_attributes() -> Json:
        values = {
            "category": CATEGORIES[random.integers(len(CATEGORIES))],
            "price": random.normal(),
            "stock": 2**62 + int(random.integers(1000)),
            "active": bool(random.integers(2)),
        }
        return {name: value for name, value in values.items() if random.random() > 0.2}

    return ids, generate_vectors(len(ids), DIMENSION, seed), [generate_attributes() for _ in ids]


def assert_filters_correct(collection: Collection, mirror: MirroredCollection) -> None:
    for clause in FILTERS:
        oracle = mirror.select_matches(clause)
        options = {"k": 40, "filter": clause, "include_attributes": True}
        exact = collection.search_batch(QUERIES, **options, **BRUTE_FORCE)
        shared = collection.search_batch(QUERIES, **options)
        for query, exact_result, result in zip(QUERIES, exact, shared, strict=True):
            oracle.assert_exact(exact_result, query, 40)
            oracle.assert_valid(result, query, 40)
            for hit in result["hits"]:
                assert hit["attributes"] == mirror.rows[int(hit["id"])][1]
    ids = list(mirror.rows)[:: len(mirror.rows) // 500 + 1]
    rows = collection.post("get", ids=ids)["rows"]
    assert [row["attributes"] for row in rows] == [mirror.rows[row_id][1] for row_id in ids]


def assert_routing_modes_equal(collection: Collection) -> None:
    for clause in FILTERS:
        shared = collection.search_batch(QUERIES, k=40, filter=clause)
        for query, expected in zip(QUERIES, shared, strict=True):
            actual = collection.search(query, k=40, filter=clause, routing="per_segment")
            assert get_hits(actual) == get_hits(expected)
            assert actual["stats"]["nprobe"] == expected["stats"]["nprobe"]


def test_filters_hold_across_flush_import_merge_and_training(shared_cluster, collection):
    description = collection.create(DIMENSION, attributes=SCHEMA, auto_compaction=False)
    assert description["attributes"] == SCHEMA
    mirror = MirroredCollection(collection)
    reader = shared_cluster.get_collection(collection.name, "n1")
    steps = [
        lambda: mirror.upsert(*generate_rows(range(3000), seed=1)),
        lambda: collection.post("compact"),
        lambda: mirror.upsert(*generate_rows(range(0, 4000, 3), seed=2)),
        lambda: mirror.import_rows(*generate_rows(range(2000, 9000), seed=3)),
        lambda: mirror.delete(range(0, 9000, 7)),
        lambda: collection.post("compact", full=True),
        lambda: collection.post("train"),
    ]
    for step in steps:
        step()
        assert_filters_correct(reader, mirror)
    assert_routing_modes_equal(reader)


def test_filters_hold_across_shuffle_paused_worker_and_restart(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("products")
    collection.create(DIMENSION, attributes=SCHEMA, segment_rows=5000, auto_compaction=False)
    mirror = MirroredCollection(collection)
    mirror.import_rows(*generate_rows(range(30_000), seed=1))
    collection.post("compact", full=True)
    list_begins = {segment["list_begin"] for segment in collection.describe()["segments"]}
    assert len(list_begins) > 2
    mirror.upsert(*generate_rows(range(0, 31_000, 20), seed=2))
    collection.post("compact")
    mirror.upsert(*generate_rows(range(0, 32_000, 30), seed=3))
    assert_routing_modes_equal(collection)

    with cluster.keep_paused("n2"):
        assert_filters_correct(collection, mirror)
    cluster.restart("n0", "n1", "n2")
    assert_filters_correct(collection, mirror)


@pytest.mark.parametrize("nprobe", [{}, {"nprobe": 1}])
def test_returns_k_rows_when_the_only_matches_are_in_distant_lists(collection, nprobe):
    collection.create(DIMENSION, attributes=SCHEMA, auto_compaction=False)
    vectors = generate_vectors(10_000, DIMENSION, seed=1)
    vectors[:60] += 50
    mirror = MirroredCollection(collection)
    mirror.import_rows(range(10_000), vectors, [{"active": i < 60} for i in range(10_000)])
    clause = {"field": "active", "eq": True}

    result = collection.search(QUERIES[0], k=50, filter=clause, **nprobe)

    mirror.select_matches(clause).assert_valid(result, QUERIES[0], 50)


def test_default_nprobe_grows_only_with_a_filter_and_keeps_recall(collection):
    row_count = 60_000
    collection.create(16, attributes={"rank": "integer", "x": "float"}, auto_compaction=False)
    vectors = generate_vectors(row_count, 16, seed=1)
    mirror = MirroredCollection(collection)
    attributes = [{"rank": i, "x": float(x)} for i, x in enumerate(vectors[:, 0])]
    mirror.import_rows(range(row_count), vectors, attributes)
    queries = generate_vectors(40, 16, seed=2)
    default_nprobe = collection.describe()["default_nprobe"]

    nprobes = [result["stats"]["nprobe"] for result in collection.search_batch(queries, k=50)]
    assert np.mean(nprobes) == pytest.approx(default_nprobe, rel=0.2)
    assert max(nprobes) <= 4 * default_nprobe
    assert collection.search(queries[0], k=50, nprobe=3)["stats"]["nprobe"] == 3
    all_rows = {"field": "rank", "gte": 0}
    results = collection.search_batch(queries, k=50, filter=all_rows)
    assert mirror.select_matches(all_rows).compute_recall(results, queries, 50) >= 0.95
    assert np.mean([result["stats"]["nprobe"] for result in results]) <= 1.5 * np.mean(nprobes)
    for selectivity in (0.5, 0.01, 0.0001):
        independent = {"field": "rank", "lt": round(selectivity * row_count)}
        correlated = {"field": "x", "lt": float(np.quantile(vectors[:, 0], selectivity))}
        for clause in (independent, correlated):
            oracle = mirror.select_matches(clause)
            results = collection.search_batch(queries, k=50, filter=clause)
            assert oracle.compute_recall(results, queries, min(50, len(oracle.rows))) >= 0.95
            assert np.mean([result["stats"]["nprobe"] for result in results]) > np.mean(nprobes)
            # A partial search keeps no threshold between rounds.
            for options in ({"routing": "per_segment"}, {"allow_partial": True}, {}):
                others = collection.search_batch(queries, k=50, filter=clause, **options)
                for other, result in zip(others, results, strict=True):
                    assert other["partial"] or other["hits"] == result["hits"]


def test_widened_search_scans_each_list_once_despite_the_approximate_list_order(collection):
    row_count, dimension = 30_000, 8
    collection.create(
        dimension, attributes={"rank": "integer"}, list_count=1024, auto_compaction=False
    )
    mirror = MirroredCollection(collection)
    attributes = [{"rank": i} for i in range(row_count)]
    mirror.import_rows(range(row_count), generate_vectors(row_count, dimension, seed=1), attributes)
    queries = generate_vectors(200, dimension, seed=2)
    options = {"k": 300, "filter": {"field": "rank", "lt": 900}, "nprobe": 128}

    results = collection.search_batch(queries, **options)

    expected = collection.search_batch(queries, routing="per_segment", **options)
    assert {result["stats"]["nprobe"] for result in results} == {512}
    assert list(map(get_hits, results)) == list(map(get_hits, expected))


def test_upsert_replaces_all_attributes_of_a_row(collection):
    collection.create(DIMENSION, attributes=SCHEMA)
    mirror = MirroredCollection(collection)
    mirror.upsert([1], QUERIES[:1], [{"price": 3, "stock": 4.0}])
    collection.post("compact")
    row = collection.send("get", ids=[1]).content
    assert b'"attributes":{"price":3.0,"stock":4}' in row

    mirror.upsert([1], QUERIES[:1], [{"active": True}])

    assert collection.post("get", ids=[1])["rows"][0]["attributes"] == {"active": True}
    assert collection.search(QUERIES[0], filter={"field": "price", "eq": 3})["hits"] == []
    assert "attributes" not in collection.search(QUERIES[0])["hits"][0]


def test_invalid_attributes_are_named_and_change_nothing(collection):
    collection.create(1, attributes=SCHEMA)
    collection.create(1, attributes=dict(reversed(SCHEMA.items())))
    for schema, status, code in [
        ({"price": "integer"}, 409, "ALREADY_EXISTS"),
        ({"price": "decimal"}, 400, "INVALID_ARGUMENT"),
    ]:
        body = {"dimension": 1, "attributes": schema}
        assert_error(collection.client.send("PUT", collection.path, body), status, code, "price")
    part_path = f"/v1/jobs/{collection.post('imports')['job_id']}/parts/0"
    for name, value in [
        ("color", "red"),
        ("price", "3"),
        ("stock", 2.5),
        ("stock", 2**63),
        ("active", 1),
        ("category", None),
        ("category", "x" * 1025),
    ]:
        rows = [{"id": 1, "vector": [1]}, {"id": 2, "vector": [1], "attributes": {name: value}}]
        response = collection.send("upsert", rows=rows)
        assert_error(response, 400, "INVALID_ARGUMENT", f"rows[1].attributes.{name} ")
        part = encode_part([1, 2], np.ones((2, 1)), [{}, {name: value}])
        assert_error(collection.client.send("PUT", part_path, part), 400, "INVALID_ARGUMENT", name)
    response = collection.client.send("PUT", part_path, encode_part([1, 2], np.ones((2, 1)), [{}]))
    assert_error(response, 400, "INVALID_ARGUMENT", "attributes for 1 rows, expected 2")
    assert collection.describe()["row_count"] == 0


def test_filter_limits_and_errors(collection):
    collection.create(1, attributes=SCHEMA)
    collection.upsert([1], [[1]])
    collection.post("compact")
    deepest = {"not": {"field": "active", "eq": True}}
    for _ in range(30):
        deepest = {"and": [deepest]}
    assert get_hit_ids(collection.search([1], filter=deepest)) == [1]
    for clause, message in [
        ({"not": deepest}, "limit of 32 on a filter's depth"),
        ({"or": [{"or": []}] * 1024}, "limit of 1024 clauses"),
        ({"field": "stock", "eq": 1, "in": [1] * 10_000}, "limit of 10000 values"),
        ({"not": {"field": "color", "eq": "red"}}, "filter.not.field 'color' is not a declared"),
        ({"field": "price", "lt": "3"}, "'price' has the type float"),
    ]:
        response = collection.send("search", vector=[1], filter=clause)
        assert_error(response, 400, "INVALID_ARGUMENT", message)


def test_search_command_filters_and_prints_attributes(collection):
    collection.create(1, attributes=SCHEMA)
    attributes = [{"category": "hats"}, {"category": "shoes"}]
    MirroredCollection(collection).upsert([1, 2], np.array([[1], [2]]), attributes)
    clause = json.dumps({"field": "category", "eq": "shoes"})

    output = run_client_command(
        "search", collection, "--vector", 0, "--filter", clause, "--include-attributes"
    ).stdout
    refusal = run_client_command("search", collection, "--vector", 0, "--filter", "{", check=False)

    assert [line.split() for line in output.splitlines()[:-1]] == [
        ["RANK", "ID", "DISTANCE", "ATTRIBUTES"],
        ["1", "2", "4", '{"category":"shoes"}'],
    ]
    assert refusal.returncode != 0
    assert "--filter is '{', expected JSON" in refusal.stderr
