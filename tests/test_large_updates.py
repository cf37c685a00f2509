"""Updates that enlarge a row beyond the 4,096 bytes of attributes that a request may give it."""

import numpy as np
import pytest

from support.attributes import (
    MirroredCollection,
    assert_stored_rows_equal,
    encode_part,
    get_row_bits,
)
from support.workload import assert_error, run_client_command
from test_backup_stream import run_with_stream
from test_catalog_writes import commit_import

SCHEMA = {"tags": "keyword[]", "title": "keyword", "price": "float", "listed": "timestamp"}
# With its header and name, this attribute takes exactly 4,096 bytes.
FULL_ROW = {"tags": ["a" * 1020] * 4}
ARRAY_NAMES = [f"array{index}" for index in range(64)]
# JSON needs six bytes for each character.
LARGE_ARRAY = ["\x01" * 1000] * 4


def generate_rows(ids, attributes):
    return ids, np.array(ids, np.float32).reshape(-1, 1), [attributes] * len(ids)


def assert_rows_equal_model(mirror):
    assert_stored_rows_equal(mirror.collection, get_row_bits(mirror.rows))


def test_every_update_applies_to_full_rows_of_the_tail_a_segment_and_an_import(collection):
    collection.create(1, attributes=SCHEMA, auto_compaction=False)
    mirror = MirroredCollection(collection)
    mirror.upsert(*generate_rows([0, 1], FULL_ROW))
    collection.post("compact")
    mirror.upsert(*generate_rows([2, 3], FULL_ROW))
    job_id = collection.post("imports")["job_id"]
    ids, vectors, attributes = generate_rows([4, 5], FULL_ROW)
    mirror.rows.update(zip(ids, zip(vectors, attributes, strict=True), strict=True))

    mirror.update([(row_id, {"price": 2.5}) for row_id in (0, 2, 4)])
    mirror.update([(row_id, {"title": "b" * 1000}) for row_id in (1, 3, 5)])
    mirror.update_by_filter({"not": {"field": "price", "eq": 2.5}}, {"price": 7})
    mirror.update_by_filter({"field": "price", "eq": 2.5}, {"title": "c" * 1024})
    commit_import(collection, job_id, (ids, vectors, attributes))
    assert_rows_equal_model(mirror)
    collection.post("compact", full=True)
    assert_rows_equal_model(mirror)
    assert collection.post("count", filter={"field": "title", "prefix": "c"})["row_count"] == 3


def test_limits_of_requests_and_repeated_creation_are_unchanged_by_updates(collection):
    collection.create(1, attributes={"tags": "keyword[]"})
    collection.client.call("PATCH", collection.path, {"attributes": SCHEMA})
    mirror = MirroredCollection(collection)
    mirror.upsert(*generate_rows([0], FULL_ROW))
    mirror.update([(0, {"price": 1})])
    collection.create(1, attributes=SCHEMA)

    row = {"id": 0, "attributes": FULL_ROW | {"price": 2}}
    assert_error(collection.send("update", rows=[row]), 400, "INVALID_ARGUMENT", "4096")
    response = collection.send("upsert", rows=[row | {"vector": [0]}])
    assert_error(response, 400, "INVALID_ARGUMENT", "4096")
    assert len(collection.post("get", ids=list(range(10_000)))["rows"]) == 1
    assert_rows_equal_model(mirror)


@pytest.mark.parametrize("transfer", ["directory", "stream"])
def test_largest_rows_are_restored_and_stay_updatable(collection, tmp_path, transfer):
    collection.create(1, attributes=dict.fromkeys(ARRAY_NAMES, "keyword[]"))
    mirror = MirroredCollection(collection)
    mirror.upsert(*generate_rows([0, 1], {}))
    collection.post("compact")
    for name in ARRAY_NAMES[1:]:
        mirror.update([(0, {name: LARGE_ARRAY})])

    if transfer == "directory":
        run_client_command("backup", collection, tmp_path / "backup")
        collection.client.call("DELETE", collection.path)
        run_client_command("restore", collection, tmp_path / "backup")
    else:
        backup = run_with_stream("backup", collection)
        assert backup.returncode == 0, backup.stderr
        collection.client.call("DELETE", collection.path)
        restore = run_with_stream("restore", collection, input=backup.stdout)
        assert restore.returncode == 0, restore.stderr
    mirror.update_by_filter({"and": []}, {ARRAY_NAMES[0]: LARGE_ARRAY})
    assert_rows_equal_model(mirror)


@pytest.mark.parametrize("source", ["update", "import"])
def test_read_that_may_exceed_its_memory_is_refused_with_the_row_limit(collection, source):
    collection.create(1, attributes=dict.fromkeys(ARRAY_NAMES, "keyword[]"))
    mirror = MirroredCollection(collection)
    mirror.upsert(*generate_rows([0], {}))
    all_ids = list(range(10_000))
    assert len(collection.post("get", ids=all_ids)["rows"]) == 1
    if source == "update":
        for name in ARRAY_NAMES[:3]:
            mirror.update([(0, {name: LARGE_ARRAY})])
    else:
        job_id = collection.post("imports")["job_id"]
        part = encode_part(*generate_rows([1], dict.fromkeys(ARRAY_NAMES[:3], LARGE_ARRAY)))
        collection.client.call("PUT", f"/v1/jobs/{job_id}/parts/0", part)

    # The bound is 4,096 + 3 * 4,018 bytes, and 10,000 * 8,192 bytes are allowed.
    for action, request in [
        ("get", {"ids": all_ids}),
        ("search", {"vector": [0], "k": 5073, "include_attributes": True}),
    ]:
        response = collection.send(action, **request)
        assert_error(response, 400, "INVALID_ARGUMENT", "at most 5072", "16150 bytes")
    assert len(collection.post("get", ids=all_ids[:5072])["rows"]) == 1
    assert len(collection.post("search", vector=[0], k=10_000)["hits"]) == 1
