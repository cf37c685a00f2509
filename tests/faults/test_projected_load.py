"""The static load's collection has projected codes, which survive rewrites and a lost disk."""

import numpy as np
from static_load import (
    PROJECTED_SETTINGS,
    REWRITE_JOBS,
    create_projected_searches,
    generate_projected_vectors,
)

from support.client import MAX_TIMEOUT_MS, get_hit_ids
from support.workload import import_vectors

FORMAT_VERSION_OFFSET = 8  # In the segment header.


def test_projected_codes_give_correct_hits_after_rewrites_and_lost_disks(start_cluster):
    cluster, vectors = start_cluster(), generate_projected_vectors()
    collection = cluster.get_collection("projected")
    collection.create(**PROJECTED_SETTINGS)
    import_vectors(collection, vectors)

    for node_id, (operation, options) in zip(cluster.node_ids, REWRITE_JOBS, strict=True):
        row_ids = np.arange(0, len(vectors), 25)
        collection.upsert(row_ids, vectors[row_ids])
        collection.post(operation, **options)
        cluster.kill(node_id)
        cluster.wipe(node_id)
        cluster.start()
        for body, expected_ids, _ in create_projected_searches(vectors):
            result = collection.post("search", timeout_ms=MAX_TIMEOUT_MS, **body)
            assert get_hit_ids(result) == expected_ids

    cluster.stop()
    paths = cluster.directory.rglob("*.segment")
    assert {path.read_bytes()[FORMAT_VERSION_OFFSET] for path in paths} == {3}
