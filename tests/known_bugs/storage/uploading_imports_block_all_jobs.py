"""64 imports that are still uploading, or were abandoned, block compaction, training and the
automatic first training.

Trigger: no fault. 64 calls of `POST /imports` without a commit, as from a client that keeps
crashing. No document has this limit.
Observed: `/compact` and `/train` get 429 until the uploads expire an hour later, and a tail of
25,000 rows is not trained.
Expected: "an import that is still uploading blocks nothing" (docs/maintenance.md). Refusing further
imports is fine.
"""

import numpy as np
from storage_cluster import ViolationError, run_scenario, wait_until

PATH = "/v1/collections/items"


def run(cluster, arguments):
    cluster.start(3)
    cluster.call(0, "PUT", PATH, {"dimension": 8})
    import_count = sum(
        cluster.send(0, "POST", PATH + "/imports")[0] == 200
        for _ in range(8 if arguments.control else 300)
    )
    cluster.upsert_rows(
        0, "items", range(25_000), np.random.default_rng(1).standard_normal((25_000, 8), np.float32)
    )
    is_trained = bool(wait_until(lambda: cluster.call(0, "GET", PATH)["segments"], 20))
    status, response = cluster.send(0, "POST", PATH + "/compact")
    if status != 200 or not is_trained:
        raise ViolationError(
            f"beside {import_count} uploading imports, the first training ran: {is_trained}; "
            f"/compact gets {status}: {response}"
        )
    return f"training and compaction run beside {import_count} uploading imports"


run_scenario(run)
