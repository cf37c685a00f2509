"""A segment without a live row stays if both holders are full, and delays the folds of the others.

Trigger: foreign files fill the disks of two of five workers (one with --control), neither of which
has a log. All rows are then deleted. Needs permission to mount a tmpfs.
Observed: segments remain for over a minute, also those with a holder that has space.
Expected: "A segment without a live row is removed" (docs/storage.md).
"""

import contextlib
import time

import numpy as np
from storage_cluster import ViolationError, run_scenario, wait_until

DIMENSION = 64
ROW_COUNT = 60_000
PATH = "/v1/collections/items"
TIMEOUT_S = 80


def fill_disk(filler_path):
    with filler_path.open("ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(1 << 20))


def run(cluster, arguments):
    vectors = np.random.default_rng(1).standard_normal((ROW_COUNT, DIMENSION), np.float32)
    cluster.start(3)
    for node_index in (3, 4):
        cluster.mount_small_disk(node_index, 256)
        cluster.start_node(node_index, ["--roles", "worker"])
    cluster.wait_until_ready([3, 4])
    cluster.call(0, "PUT", PATH, {"dimension": DIMENSION, "list_count": 16, "segment_rows": 1500})
    cluster.import_rows([0], "items", np.arange(ROW_COUNT), vectors)

    def get_holders():
        return [set(segment["node_ids"]) for segment in cluster.call(0, "GET", PATH)["segments"]]

    segment_count = len(get_holders())
    for node_index in [3] if arguments.control else [3, 4]:
        fill_disk(cluster.get_data_directory(node_index) / "filler")
    for begin in range(0, ROW_COUNT, 10_000):
        cluster.call(0, "POST", PATH + "/delete", {"ids": list(range(begin, begin + 10_000))})
    start_time = time.monotonic()
    if not wait_until(lambda: not get_holders(), TIMEOUT_S):
        holders = get_holders()
        raise ViolationError(
            f"{TIMEOUT_S} s after all rows were deleted, {len(holders)} of {segment_count} "
            f"segments remain; only {holders.count({'n3', 'n4'})} have two full holders"
        )
    return f"all segments were removed within {time.monotonic() - start_time:.0f} s"


run_scenario(run)
