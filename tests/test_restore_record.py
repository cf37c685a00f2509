"""Whatever a restoring collection accepts, its restore stays repeatable and undoes no write."""

import numpy as np
import pytest

from support.attributes import MirroredCollection, assert_stored_rows_equal, get_row_bits
from support.backups import SCHEMA, generate_rows
from support.client import Collection
from support.oracle import generate_vectors
from support.workload import DIMENSION, assert_error, get_fingerprints, import_vectors
from test_backup import assert_reads_are_refused, target  # noqa: F401
from test_backup_stream import list_jobs, run_with_stream

# More updates by filter than the edit history keeps for a restore.
UPDATE_COUNT = 300


@pytest.fixture(params=["absent", "existing"])
def failed_restore(request, collection, target) -> tuple[Collection, bytes, dict]:  # noqa: F811
    """A target whose restore has failed, the complete stream, and the rows to expect from it."""
    collection.create(DIMENSION, attributes=SCHEMA)
    mirror = MirroredCollection(collection)
    mirror.upsert(*generate_rows(range(200), seed=1))
    stream = run_with_stream("backup", collection).stdout
    if request.param == "existing":
        target.create(DIMENSION, attributes=SCHEMA)
    assert run_with_stream("restore", target, input=stream[:-1]).returncode == 1
    target.delete([7])
    del mirror.rows[7]
    return target, stream, get_row_bits(mirror.rows)


def restore_stream(collection: Collection, stream: bytes) -> None:
    result = run_with_stream("restore", collection, input=stream)
    assert result.returncode == 0, result.stderr


def test_no_job_can_be_cancelled_to_end_the_record(failed_restore):
    restored, stream, expected_rows = failed_restore
    (job,) = list_jobs(restored)
    assert job["state"] == "failed"
    record_path = f"/v1/jobs/{job['job_id'].rpartition('-')[0]}-1"
    assert_error(restored.client.send("DELETE", record_path), 404, "NOT_FOUND")

    restore_stream(restored, stream)
    assert_stored_rows_equal(restored, expected_rows)


def test_updates_beyond_the_edit_history_apply_to_the_restored_rows(failed_restore):
    restored, stream, expected_rows = failed_restore
    # A row gets the last value only if each update applies to it, in order.
    for stock in range(1, UPDATE_COUNT + 1):
        restored.post(
            "update", filter={"field": "stock", "eq": stock}, attributes={"stock": stock + 1}
        )
    for _, attributes in expected_rows.values():
        if "stock" in attributes:
            attributes["stock"] = UPDATE_COUNT + 1

    restore_stream(restored, stream)
    assert_stored_rows_equal(restored, expected_rows)


def test_import_does_not_end_the_state_and_wins_over_the_backup(failed_restore):
    restored, stream, expected_rows = failed_restore
    import_vectors(restored, np.ones((5, DIMENSION), np.float32), "--first-id", 198)
    assert_reads_are_refused(restored)

    restore_stream(restored, stream)
    imported_ids = range(198, 203)
    assert restored.get_rows(imported_ids) == dict.fromkeys(imported_ids, [1.0] * DIMENSION)
    assert restored.describe()["row_count"] == len(expected_rows.keys() | imported_ids)


def test_patched_settings_win_over_the_backup(failed_restore):
    restored, stream, expected_rows = failed_restore
    settings = {"target_recall": 0.9, "auto_compaction": False, "layout": "row_range"}
    restored.client.call("PATCH", restored.path, {"attributes": {"size": "integer"}, **settings})

    restore_stream(restored, stream)
    assert_stored_rows_equal(restored, expected_rows)
    description = restored.describe()
    assert description["attributes"] == SCHEMA | {"size": "integer"}
    assert {name: description[name] for name in settings} == settings


def test_another_backup_adds_its_attributes_and_needs_equal_settings(collection, failed_restore):
    restored, _, expected_rows = failed_restore
    patch = {"attributes": {"size": "integer"}, "target_recall": 0.9}
    collection.client.call("PATCH", collection.path, patch)
    collection.post("update", rows=[{"id": 3, "attributes": {"size": 4}}])
    stream = run_with_stream("backup", collection).stdout

    refusal = run_with_stream("restore", restored, input=stream)
    assert b"exists with other settings: target_recall;" in refusal.stderr
    restored.client.call("PATCH", restored.path, {"target_recall": 0.9})
    restore_stream(restored, stream)
    assert restored.post("get", ids=[3, 7])["rows"] == collection.post("get", ids=[3])["rows"]
    assert restored.describe()["row_count"] == len(expected_rows)


@pytest.mark.parametrize("is_update_first", [False, True])
def test_newer_backup_is_refused_only_if_a_filter_could_select_other_rows(
    collection,
    target,  # noqa: F811
    is_update_first,
):
    collection.create(DIMENSION, attributes={"stock": "integer"})
    rows = [{"id": i, "vector": [i] * DIMENSION, "attributes": {"stock": i % 2}} for i in range(10)]
    collection.post("upsert", rows=rows)
    first_stream = run_with_stream("backup", collection).stdout
    assert run_with_stream("restore", target, input=first_stream[:-1]).returncode == 1
    writes = [
        ("delete", {"filter": {"field": "stock", "eq": 0}}),
        ("update", {"rows": [{"id": 1, "attributes": {"stock": 0}}]}),
    ]
    for action, fields in reversed(writes) if is_update_first else writes:
        for subject in (collection, target):
            subject.post(action, **fields)

    result = run_with_stream("restore", target, input=run_with_stream("backup", collection).stdout)

    assert (result.returncode == 0) == is_update_first
    if not is_update_first:
        assert b"unknown whether that row matched" in result.stderr
        restore_stream(target, first_stream)
    assert target.get_rows(range(10)) == collection.get_rows(range(10))


def test_model_that_writes_have_trained_does_not_displace_the_saved_one(collection, target):  # noqa: F811
    vectors = generate_vectors(3000, DIMENSION, seed=1)
    import_vectors(collection, vectors[:2000], centroids=vectors[:9])
    stream = run_with_stream("backup", collection).stdout
    assert run_with_stream("restore", target, input=stream[:-1]).returncode == 1
    target.upsert(range(1990, 3000), -vectors[1990:])
    target.post("compact")
    target.delete([5, 2005])

    restore_stream(target, stream)
    assert get_fingerprints(target) == get_fingerprints(collection)
    assert target.describe()["model_list_count"] == 9
    vectors[1990:] *= -1
    expected_rows = {i: vectors[i].tolist() for i in range(3000) if i not in (5, 2005)}
    assert target.get_rows(range(3000)) == expected_rows


def test_request_of_release_0_3_0_leaves_an_existing_collection_readable(collection):
    collection.create(DIMENSION)
    response = collection.send(
        "imports", require_unwritten=False, require_empty=False, restore_token="backup"
    )
    assert_error(response, 400, "INVALID_ARGUMENT", "release 0.3.0")
    assert collection.get_rows([1]) == {}
