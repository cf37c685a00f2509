"""Repeating a full compaction, with no write in between, rewrites every segment again.

Trigger: no fault. A collection has two shards, and most rows of one are replaced by rows of the
other's region.
Observed: the first full compaction joins the two shards and drops the shard map. The second divides
the rows anew.
Expected: "Repeating it changes nothing" (docs/maintenance.md).
"""

import numpy as np
from storage_cluster import ViolationError, run_scenario

ROW_COUNT = 5000
PATH = "/v1/collections/items"


def run(cluster, arguments):
    vectors = np.column_stack(
        [np.arange(ROW_COUNT), np.random.default_rng(1).random(ROW_COUNT)]
    ).astype(np.float32)
    cluster.start(3)
    cluster.call(0, "PUT", PATH, {"dimension": 2, "segment_rows": 1000, "auto_compaction": False})
    cluster.import_rows([0], "items", np.arange(ROW_COUNT), vectors, centroids=vectors[::50])

    def compact_fully():
        cluster.call(0, "POST", PATH + "/compact", {"full": True})
        return [segment["segment_id"] for segment in cluster.call(0, "GET", PATH)["segments"]]

    compact_fully()
    cluster.upsert_rows(
        0, "items", np.arange(2000), vectors[:2000] if arguments.control else vectors[-2000:]
    )
    first_ids, second_ids = compact_fully(), compact_fully()
    if first_ids != second_ids:
        raise ViolationError(
            f"a full compaction left the segments {first_ids}, and repeating it {second_ids}"
        )
    return "the second full compaction changed nothing"


run_scenario(run)
