"""A node's absence of 15 s, far below the repair delay, makes the controller rewrite the whole
collection on the others.

Trigger: one node is down for 25 s. The collection has slightly too few lists for shards (under 8
per worker).
Observed: the shard count follows the number of live workers, so a shuffle starts after 10 s and
moves every row.
Expected: "A shorter absence moves no data" (docs/maintenance.md).
"""

import numpy as np
from storage_cluster import ViolationError, run_scenario, wait_until

ROW_COUNT = 300_000
PATH = "/v1/collections/items"


def run(cluster, arguments):
    cluster.start(3)
    cluster.call(0, "PUT", PATH, {"dimension": 8, "list_count": 16, "segment_rows": 50_000})
    cluster.import_rows(
        [0, 1, 2],
        "items",
        np.arange(ROW_COUNT),
        np.random.default_rng(1).standard_normal((ROW_COUNT, 8), np.float32),
    )

    def get_holders():
        return {
            segment["segment_id"]: segment["node_ids"]
            for segment in cluster.call(0, "GET", PATH)["segments"]
        }

    initial_holders = get_holders()
    if not arguments.control:
        cluster.stop_node(2)
    if wait_until(lambda: get_holders() != initial_holders, 25, 1):
        raise ViolationError(
            f"within 25 s of n2's absence, the segments {initial_holders} became {get_holders()}"
        )
    return "no segment changed"


run_scenario(run)
