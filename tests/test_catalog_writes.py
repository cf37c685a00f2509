"""Updates and writes by filter, against a brute-force model."""

import json

import numpy as np
import pytest

from support.attributes import MirroredCollection, encode_part
from support.cluster import run_sivf
from support.grpc_client import expect_error, messages, open_stub
from support.live_catalog import (
    DIMENSION,
    EXACT,
    FILTERS,
    QUERY,
    SCHEMA,
    assert_reads_equal_model,
    generate_products,
    scan_all_pages,
    select_expected_hits,
)
from support.workload import assert_error, run_client_command

CHECKED_FILTERS = [*FILTERS[1::3], {"field": "listing", "gte": 1000}]


def create_mirror(collection, row_count=1500):
    collection.create(DIMENSION, attributes=SCHEMA, segment_rows=1000, auto_compaction=False)
    mirror = MirroredCollection(collection)
    if row_count > 0:
        mirror.upsert(*generate_products(range(row_count), seed=1))
    return mirror


def get_attributes(collection):
    return {int(row["id"]): row["attributes"] for row in scan_all_pages(collection, 5000)}


def assert_attributes_equal_model(mirror):
    expected = {row_id: values for row_id, (_, values) in mirror.rows.items()}
    assert get_attributes(mirror.collection) == expected
    assert mirror.collection.describe()["row_count"] == len(expected)


def update_by_ids(mirror, seed):
    """Also repeats IDs, and names absent ones."""
    random = np.random.default_rng(seed)
    patches = [{"listing": 1000 + seed}, {"tags": ["red"], "path": None}, {"path": "men/new"}, {}]
    mirror.update([(int(row_id), random.choice(patches)) for row_id in random.choice(2200, 300)])


def edit_rows(mirror, seed):
    """Each filter depends on an earlier update, and a later one changes what it would match."""
    update_by_ids(mirror, seed)
    marked = {"field": "listing", "eq": 1000 + seed}
    mirror.delete_by_filter({"and": [marked, {"field": "path", "prefix": "men"}]})
    mirror.update_by_filter(marked, {"path": "men/moved", "tags": None})
    mirror.update_by_filter({"field": "listing", "eq": 10 + seed}, {"listing": 1000 + seed})
    request = {"vector": QUERY, "k": 2000}
    hits = mirror.collection.post("search", **request, **EXACT)["hits"]
    assert hits == select_expected_hits(mirror, request)


def test_reads_see_the_writes_in_every_state_of_the_rows(shared_cluster, collection, tmp_path):
    mirror = create_mirror(collection)
    other_node = shared_cluster.get_collection(collection.name, "n2")
    edit_rows(mirror, seed=1)
    assert_reads_equal_model(other_node, mirror, CHECKED_FILTERS)

    collection.post("compact")
    # So few updates by ID are not folded.
    update_by_ids(mirror, seed=2)
    assert_reads_equal_model(other_node, mirror, CHECKED_FILTERS)
    mirror.upsert(*generate_products(range(1400, 1800), seed=2))
    edit_rows(mirror, seed=3)
    assert_reads_equal_model(other_node, mirror, CHECKED_FILTERS)

    for seed, (action, fields) in enumerate([("compact", {"full": True}), ("train", {})], 4):
        job_id = collection.post(action, wait=False, **fields)["job_id"]
        edit_rows(mirror, seed)
        assert collection.client.wait_for_job(job_id)["state"] == "succeeded"
        assert_attributes_equal_model(mirror)

    edit_rows(mirror, seed=6)
    update_by_ids(mirror, seed=7)
    run_client_command("backup", collection, tmp_path / "backup")
    collection.client.call("DELETE", collection.path)
    run_client_command("restore", collection, tmp_path / "backup")
    assert_reads_equal_model(other_node, mirror, CHECKED_FILTERS)


def test_writes_survive_restarts_and_need_no_reachable_segment(start_cluster):
    cluster = start_cluster(node_count=5)
    collection = cluster.get_collection("items")
    mirror = create_mirror(collection, row_count=3000)
    collection.post("compact")
    edit_rows(mirror, seed=1)
    described = collection.describe()
    log_node_ids = set(described["log_node_ids"])
    holder_ids = min(
        (segment["node_ids"] for segment in described["segments"]),
        key=lambda node_ids: len(log_node_ids.intersection(node_ids)),
    )
    if len(log_node_ids.intersection(holder_ids)) > 1:
        holder_ids = holder_ids[:1]  # The log needs two replicas.
    mirror.collection = cluster.get_collection("items", min(log_node_ids - set(holder_ids)))
    with cluster.keep_paused(*holder_ids):
        update_by_ids(mirror, seed=2)
        mirror.delete_by_filter({"field": "tags", "eq": "red"})
        mirror.update_by_filter({"field": "path", "prefix": "women"}, {"tags": ["red"]})
    assert_attributes_equal_model(mirror)

    update_by_ids(mirror, seed=3)
    cluster.stop()
    cluster.start()
    assert_attributes_equal_model(mirror)


def test_update_restores_no_row_and_its_retry_applies_once(collection):
    mirror = create_mirror(collection, row_count=10)
    collection.post("compact")
    mirror.delete([1])
    retried = {"rows": [{"id": row_id, "attributes": {"listing": -1}} for row_id in (1, 2, 20)]}
    retried |= collection.create_write_identity()
    takedown = {"filter": {"field": "listing", "eq": -2}, **collection.create_write_identity()}
    collection.post("update", **retried)
    collection.post("delete", **takedown)
    mirror.update([(2, {"listing": -2})])
    mirror.upsert(*generate_products([20], seed=2))
    collection.post("update", **retried)
    collection.post("delete", **takedown)
    assert_attributes_equal_model(mirror)


def commit_import(collection, job_id, rows):
    collection.client.call("PUT", f"/v1/jobs/{job_id}/parts/0", encode_part(*rows))
    collection.client.call("POST", f"/v1/jobs/{job_id}/commit", {"part_count": 1})
    assert collection.client.wait_for_job(job_id)["state"] == "succeeded"


@pytest.mark.parametrize("stored_row_count", [0, 300])
def test_writes_after_the_creation_of_an_import_apply_to_its_rows(collection, stored_row_count):
    mirror = create_mirror(collection, stored_row_count)
    mirror.update([(400, {"listing": -5})])
    job_id = collection.post("imports")["job_id"]
    ids, vectors, attributes = generate_products(range(200, 1400), seed=2)
    mirror.rows.update(zip(ids, zip(vectors, attributes, strict=True), strict=True))

    update_by_ids(mirror, seed=1)
    mirror.upsert(*generate_products(range(250, 350), seed=3))
    collection.post("compact")
    mirror.update_by_filter({"field": "listing", "eq": 1001}, {"tags": ["sale"], "listing": 7})
    takedown = {"field": "tags", "eq": "red"}
    stored_matches = scan_all_pages(collection, 1000, filter=takedown)
    mirror.delete_by_filter(takedown)
    for row in stored_matches:
        mirror.rows.pop(int(row["id"]), None)
    update_by_ids(mirror, seed=2)
    commit_import(collection, job_id, (ids, vectors, attributes))
    assert_attributes_equal_model(mirror)
    mirror.delete_by_filter({"field": "tags", "eq": "sale"})
    collection.post("compact", full=True)
    assert_attributes_equal_model(mirror)


def test_folds_make_room_for_more_writes_by_filter(collection):
    mirror = create_mirror(collection, row_count=200)
    collection.post("compact")

    def list_segment_ids():
        return [segment["segment_id"] for segment in collection.describe()["segments"]]

    segment_ids = list_segment_ids()
    for listing in range(1, 40):
        mirror.update_by_filter({"field": "listing", "eq": listing}, {"listing": listing + 1})
    assert_attributes_equal_model(mirror)
    assert list_segment_ids() == segment_ids


def test_invalid_writes_name_their_cause_and_change_nothing(collection):
    mirror = create_mirror(collection, row_count=5)
    valid = {"id": 0, "attributes": {"listing": -1}}
    clause = {"and": []}
    for action, fields, message in [
        ("update", {}, "either 'rows', or 'filter' and 'attributes'"),
        ("update", {"filter": clause}, "either 'rows'"),
        ("update", {"rows": [valid], "attributes": {}}, "either 'rows'"),
        ("update", {"rows": [], "filter": clause, "attributes": {}}, "either 'rows'"),
        ("update", {"rows": [{"id": 0}]}, "'attributes'"),
        ("update", {"rows": [valid | {"vector": QUERY}]}, "vector"),
        ("update", {"rows": [valid, {"id": 1, "attributes": {"x": None}}]}, "rows[1].attributes.x"),
        ("update", {"filter": clause, "attributes": {"listing": "a"}}, "attributes.listing"),
        ("update", {"filter": clause, "attributes": {"tags": [None]}}, "tags[0] is null"),
        ("delete", {"ids": [], "filter": clause}, "only one"),
        ("delete", {"filter": None}, "filter is null"),
        ("delete", {"filter": {"not": {"field": "x", "eq": 1}}}, "not a declared attribute"),
    ]:
        assert_error(collection.send(action, **fields), 400, "INVALID_ARGUMENT", message)
    assert_attributes_equal_model(mirror)


def test_empty_patches_and_filters_without_matches_change_nothing(collection):
    """An open import makes a delete by filter list the stored matches."""
    mirror = create_mirror(collection, row_count=20)
    collection.post("compact")
    collection.post("imports")
    mirror.update_by_filter({"and": []}, {})
    with open_stub(collection.client) as stub:
        clause = {"field": "listing", "gte": {"integer": 0}}
        stub.Update(messages.UpdateRequest(collection=collection.name, filter=clause))
        with expect_error("INVALID_ARGUMENT", "filter"):
            stub.Delete(messages.DeleteRequest(collection=collection.name, filter={}))
    assert_error(collection.send("delete", filter={}), 400, "INVALID_ARGUMENT", "filter")
    for clause in [{"or": []}, {"not": {"and": []}}, {"field": "listing", "in": []}]:
        mirror.delete_by_filter(clause)
    assert_attributes_equal_model(mirror)


@pytest.mark.parametrize("publication_order", [(0, 1), (1, 0)])
def test_deleted_row_of_a_later_import_replaces_that_of_an_earlier_one(
    collection, publication_order
):
    create_mirror(collection, row_count=0)
    job_ids = [collection.post("imports")["job_id"]]
    collection.post("update", rows=[{"id": 2, "attributes": {"path": "first import"}}])
    job_ids.append(collection.post("imports")["job_id"])
    collection.post("delete", filter={"field": "listing", "eq": -1})
    listings = [{0: 5, 1: -1, 2: 5, 3: -1}, {0: -1, 1: 6, 2: 6}]
    for index in publication_order:
        attributes = [{"listing": listing} for listing in listings[index].values()]
        rows = list(listings[index]), np.ones((len(attributes), DIMENSION)), attributes
        commit_import(collection, job_ids[index], rows)
        collection.post("compact", full=True)
    assert get_attributes(collection) == {1: {"listing": 6}, 2: {"listing": 6}}


def test_updates_reach_a_segment_that_precedes_the_first_attribute(collection):
    collection.create(1, auto_compaction=False)
    mirror = MirroredCollection(collection)
    mirror.import_rows(range(20), np.ones((20, 1)), [{}] * 20)
    collection.client.call("PATCH", collection.path, {"attributes": {"price": "integer"}})
    mirror.update([(row_id, {"price": row_id}) for row_id in range(10)])
    mirror.delete_by_filter({"field": "price", "lt": 2})
    mirror.update_by_filter({"not": {"field": "price", "gte": 0}}, {"price": 99})
    for deleted_id in (5, 15):
        assert collection.post("count", filter={"field": "price", "eq": 99})["row_count"] == 10
        mirror.delete([deleted_id])
        collection.post("compact")
        assert_attributes_equal_model(mirror)


def test_grpc_and_the_command_line_have_the_same_calls(collection):
    collection.create(1, attributes={"price": "float", "seller": "keyword"})
    rows = [{"id": i, "vector": [i], "attributes": {"price": i, "seller": "a"}} for i in range(6)]
    collection.post("upsert", rows=rows)
    name = collection.name
    with open_stub(collection.client) as stub:
        row = {"id": 0, "attributes": {"price": {"number": 9}}, "removed_attributes": ["seller"]}
        stub.Update(messages.UpdateRequest(collection=name, rows=[row]))
        clause = {"field": "price", "eq": {"number": 1}}
        values = {"seller": {"keyword": "b"}}
        stub.Update(messages.UpdateRequest(collection=name, filter=clause, attributes=values))
        clause = {"field": "price", "eq": {"number": 2}}
        stub.Delete(messages.DeleteRequest(collection=name, filter=clause))
        with expect_error("INVALID_ARGUMENT", "only one"):
            stub.Delete(messages.DeleteRequest(collection=name, filter=clause, ids=[1]))
        with expect_error("INVALID_ARGUMENT", "given twice"):
            row["removed_attributes"] = ["price"]
            stub.Update(messages.UpdateRequest(collection=name, rows=[row]))

    def run_command(action, **options):
        arguments = [f"--{option}={json.dumps(value)}" for option, value in options.items()]
        run_sivf(action, "--endpoint", collection.client.endpoint, "--collection", name, *arguments)

    run_command("update", rows=[{"id": 3, "attributes": {"price": 19.46}}])
    run_command("update", filter={"field": "price", "gt": 10}, attributes={"seller": None})
    run_command("delete", filter={"field": "price", "eq": 4})
    run_command("delete", ids=[5])
    assert get_attributes(collection) == {
        0: {"price": 9},
        1: {"price": 1, "seller": "b"},
        3: {"price": 19.46},
    }
