"""A restore trains a collection that had no model, so its exact searches lose true neighbors.

Trigger: back up and restore a collection of 10,000 rows with `auto_compaction` off, which is
searched by brute force.
Observed: the restored collection has a model and segments. Searches with `precision: exact` return
other hits than at the snapshot, and no call returns the collection to brute force.
Expected: "Exact searches return what they did at the snapshot" (docs/backup.md).
--control: the searches give an `nprobe` that covers all lists.
"""

from operations_cluster import (
    IS_CONTROL,
    HarnessError,
    back_up_collection,
    create_collection,
    make_vector,
    run_scenario,
)

DIMENSION = 32
QUERY_COUNT = 200


def run(cluster):
    cluster.start_machines(range(3))
    create_collection(cluster, "source", 10000, DIMENSION, auto_compaction=False)
    backup = back_up_collection(cluster, "source", "backup")
    status, output = cluster.run_command(["restore", "--collection", "target", backup], range(3))
    if status != 0:
        raise HarnessError(output)
    request = {
        "vectors": [make_vector(10**6 + i, DIMENSION) for i in range(QUERY_COUNT)],
        "k": 50,
        "precision": "exact",
        "timeout_ms": 30000,
    }
    if IS_CONTROL:
        request["nprobe"] = 10000
    source, target = (
        cluster.call_checked(0, "POST", f"/v1/collections/{name}/search_batch", request)["results"]
        for name in ("source", "target")
    )
    different_count = sum(a["hits"] != b["hits"] for a, b in zip(source, target, strict=False))
    return different_count == 0, (
        f"{different_count} of {QUERY_COUNT} exact searches differ after the restore"
    )


run_scenario(run)
