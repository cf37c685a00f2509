"""When one of three nodes is down, repair fills the other two disks and stops all writes.

Trigger: disks that are about 75% full, one node that is down for longer than the repair delay, and
8 MB of upserts that arrive while the repair's transaction is open. A steady writer meets that
moment by chance.
Needs permission to mount a tmpfs.
Observed: repair copies segments without regard to free space, until the log cannot be written. The
transaction can then not be aborted, so its copies are never collected.
Expected: repair waits for space or for another worker, and writes continue while one node is down.
"""

import json
import shutil
import time

import numpy as np
from storage_cluster import ViolationError, encode_vector, require, run_scenario, wait_until

DIMENSION = 128
ROW_COUNT = 200_000
DISK_MIB = 100
PATH = "/v1/collections/items"


def run(cluster, arguments):
    random = np.random.default_rng(1)
    for node_index in range(3):
        cluster.mount_small_disk(node_index, DISK_MIB)
    cluster.start(3, ["--repair-delay-s", "600" if arguments.control else "3"])
    cluster.call(
        0,
        "PUT",
        PATH,
        {"dimension": DIMENSION, "segment_rows": 1000, "layout": "row_range", "list_count": 32},
    )
    vectors = random.standard_normal((ROW_COUNT, DIMENSION), np.float32)
    for begin in range(0, ROW_COUNT, 50_000):
        cluster.import_rows(
            [0, 1, 2],
            "items",
            np.arange(begin, begin + 50_000),
            vectors[begin : begin + 50_000],
            part_rows=2000,
        )
        time.sleep(2)

    def get_free_mib():
        return [
            round(shutil.disk_usage(cluster.get_data_directory(i)).free / 2**20, 2)
            for i in range(3)
        ]

    body = json.dumps(
        {"rows": [{"id": i, "vector": encode_vector(vectors[i])} for i in range(1000)]}
    ).encode()

    def send_upsert():
        return cluster.send(0, "POST", PATH + "/upsert", body)[0]

    print("free MiB before the absence:", get_free_mib(), flush=True)
    require(min(get_free_mib()) > 18, "the disks are too full before the absence")
    cluster.stop_node(2)
    wait_until(lambda: min(get_free_mib()) < 3, 25, 0.001)
    print("upsert statuses:", [send_upsert() for _ in range(16)], flush=True)
    if wait_until(lambda: send_upsert() == 200, 30, 1):
        return f"writes succeed while one node is down, and free MiB are {get_free_mib()}"
    status, free_mib = send_upsert(), get_free_mib()
    cluster.start_node(2)
    has_recovered = wait_until(lambda: send_upsert() == 200, 20, 1)
    raise ViolationError(
        f"while one node is down, every upsert gets {status} for 30 s, with free MiB {free_mib}; "
        f"20 s after its return, writes {'succeed' if has_recovered else 'are still refused'}"
    )


run_scenario(run)
