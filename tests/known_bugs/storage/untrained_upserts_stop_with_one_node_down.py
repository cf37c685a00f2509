"""With one of three nodes down, one-row upserts get 429 if `replication_factor` is 3 (P47).

Trigger: with --memory-budget-mib 512, n2 is down while 50 such collections get 7.3 MiB each.
Observed: their first trainings cannot finish, so their upserts get 429 until n2 returns.
Expected: "Reads and writes continue while any one node is down" (docs/guarantees.md).
--control leaves n2 running.
"""

import json

import numpy as np
from storage_cluster import ViolationError, encode_vector, require, run_scenario, wait_until

DIMENSION = 768
COLLECTION_COUNT = 50
ROW_COUNT = 2500
TIMEOUT_S = 30


def run(cluster, arguments):
    vectors = np.random.default_rng(1).standard_normal((ROW_COUNT, DIMENSION), np.float32)
    rows = [{"id": index, "vector": encode_vector(vector)} for index, vector in enumerate(vectors)]
    body = json.dumps({"rows": rows}).encode()
    paths = [f"/v1/collections/tenant{index}" for index in range(COLLECTION_COUNT)]
    cluster.start(3, ["--memory-budget-mib", "512"])
    for path in paths:
        cluster.call(0, "PUT", path, {"dimension": DIMENSION, "replication_factor": 3})
    # The first collection is smaller than the others, and larger than an equal share.
    cluster.call(0, "POST", paths[0] + "/upsert", {"rows": rows[:1500]})
    if not arguments.control:
        cluster.stop_node(2)
    for path in paths[1:]:
        status, response = cluster.send(0, "POST", path + "/upsert", body)
        require(status in (200, 429, 503), f"an upsert returned {status}: {response}")
    for path in paths[1:]:
        cluster.send(0, "POST", path + "/upsert", {"rows": rows[:1000]})

    def upsert_one_row():
        return cluster.send(0, "POST", paths[0] + "/upsert", {"rows": rows[:1]})

    if not wait_until(lambda: upsert_one_row()[0] == 200, TIMEOUT_S, interval_s=1):
        raise ViolationError(f"after {TIMEOUT_S} s, a one-row upsert gets {upsert_one_row()}")
    return "the one-row upsert succeeded"


run_scenario(run)
