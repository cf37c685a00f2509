"""Imports that outlast the edit history."""

import time

import numpy as np

from support.attributes import MirroredCollection, encode_part
from support.waiting import wait_until
from test_catalog_writes import assert_attributes_equal_model, commit_import

# The edit history holds 256 of them for an import.
UPDATE_COUNT = 600


def generate_rows(ids, stage):
    return ids, np.ones((len(ids), 1)), [{"stage": stage + row_id % 3} for row_id in ids]


def test_import_receives_more_updates_by_filter_than_the_history_holds(collection):
    collection.create(1, attributes={"stage": "integer", "price": "integer"})
    mirror = MirroredCollection(collection)
    # The imported rows replace these, also if a later write deletes them.
    collection.upsert(range(10), np.ones((10, 1)))
    job_id = collection.post("imports", rows_precede_job=True)["job_id"]
    ids, vectors, attributes = generate_rows(range(30), stage=-2)
    mirror.rows.update(zip(ids, zip(vectors, attributes, strict=True), strict=True))

    mirror.delete_by_filter({"field": "stage", "eq": -2})
    for stage in range(UPDATE_COUNT):
        mirror.update_by_filter({"field": "stage", "eq": stage}, {"stage": stage + 1})
        if stage % 50 == 0:
            mirror.update([(stage // 20, {"price": stage})])
    commit_import(collection, job_id, (ids, vectors, attributes))

    assert_attributes_equal_model(mirror)
    assert (
        collection.post("count", filter={"field": "stage", "eq": UPDATE_COUNT})["row_count"] == 10
    )


def test_later_rows_are_refused_once_all_ambiguous_edits_are_in_a_file(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    collection.create(1, attributes={"stage": "integer"})
    job_id = collection.post("imports")["job_id"]
    collection.post("delete", filter={"field": "stage", "eq": 0})
    # The last of them starts the spill, which leaves the edit history empty.
    for _ in range(256):
        collection.post("update", filter={"field": "stage", "eq": 1}, attributes={"stage": 0})
    wait_until(lambda: cluster.list_files("n*/files/*/*.record"), "the edits are spilled")

    # No call tells when the spill is committed.
    part = encode_part(*generate_rows([3], stage=0))
    for _ in range(10):
        assert collection.client.send("PUT", f"/v1/jobs/{job_id}/parts/0", part).status == 409
        time.sleep(0.1)
