"""One full disk stops all folds, so writes are refused for good although every worker and holder is
live.

Trigger: three nodes, `replication_factor` 3, one full disk, and 16 million deletes. Needs
permission to mount a tmpfs.
Observed: every fold needs its bitmaps on all three nodes. At 16 million changes all writes get 429.
Expected: "Writes stay refused only while a segment has no live holder or fewer than
replication_factor workers are live" (docs/maintenance.md); with full disks, only "while two of a
log's replicas are full" (docs/operations.md).
"""

import json
import time

import numpy as np
from storage_cluster import ViolationError, run_scenario

ROW_COUNT = 20_000
REQUEST_COUNT = 1700
PATH = "/v1/collections/items"


def fill_disk(directory):
    with open(directory / "other_data", "ab", buffering=0) as file:
        try:
            while True:
                file.write(bytes(1 << 20))
        except OSError:
            pass


def run(cluster, arguments):
    cluster.mount_small_disk(2, 32)
    cluster.start(3)
    cluster.call(
        0,
        "PUT",
        PATH,
        {
            "dimension": 8,
            "segment_rows": 5000,
            "layout": "row_range",
            "replication_factor": 2 if arguments.control else 3,
        },
    )
    cluster.import_rows(
        [0],
        "items",
        np.arange(ROW_COUNT),
        np.random.default_rng(1).standard_normal((ROW_COUNT, 8), np.float32),
    )
    absent_ids = json.dumps(list(range(ROW_COUNT, ROW_COUNT + 9999)))[1:]
    for index in range(REQUEST_COUNT):
        deadline = time.monotonic() + 45
        while True:
            fill_disk(cluster.get_data_directory(2))
            status, response = cluster.send(
                0, "POST", PATH + "/delete", f'{{"ids": [{index}, {absent_ids}}}'.encode()
            )
            if status == 200:
                break
            if time.monotonic() > deadline:
                live_count = sum(
                    node["live"] for node in cluster.call(0, "GET", "/v1/cluster")["nodes"]
                )
                raise ViolationError(
                    f"with {live_count} live nodes, delete request {index} got {status} for 45 s: "
                    f"{response}"
                )
            time.sleep(0.5)
    return f"{REQUEST_COUNT} deletes of 10,000 IDs succeeded"


run_scenario(run)
