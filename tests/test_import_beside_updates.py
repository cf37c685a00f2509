"""Imports that outlast the edit history."""

import numpy as np

from support.attributes import MirroredCollection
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
