"""Deleting every row frees no space while one holder's disk is full.

Trigger: a foreign file fills the disk of one of three nodes (not with --control). All rows are then
deleted. With --compact, a full compaction follows. Needs permission to mount a tmpfs.
Observed: each fold fails because n2 cannot store its bitmap, so no segment is removed on any node,
and n2 is never ready again.
Expected: "To free space, cancel jobs, drop a collection, or delete rows" (docs/storage.md).
"""

import contextlib
import shutil

import numpy as np
from storage_cluster import ViolationError, run_scenario, wait_until

DIMENSION = 128
ROW_COUNT = 60_000
PATH = "/v1/collections/items"


def fill_disk(filler_path):
    with filler_path.open("ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(1 << 20))


def run(cluster, arguments):
    vectors = np.random.default_rng(1).standard_normal((ROW_COUNT, DIMENSION), np.float32)
    cluster.mount_small_disk(2, 96)
    cluster.start(3)
    cluster.call(0, "PUT", PATH, {"dimension": DIMENSION, "list_count": 16, "segment_rows": 10_000})
    cluster.import_rows([0], "items", np.arange(ROW_COUNT), vectors)
    directory = cluster.get_data_directory(2)

    def count_segments():
        return len(cluster.call(0, "GET", PATH)["segments"])

    segment_count = count_segments()
    if not arguments.control:
        fill_disk(directory / "filler")
    for begin in range(0, ROW_COUNT, 2000):
        cluster.call(0, "POST", PATH + "/delete", {"ids": list(range(begin, begin + 2000))})
    if arguments.compact:
        cluster.call(0, "POST", PATH + "/compact", {"full": True, "wait": False})

    if not wait_until(
        lambda: count_segments() == 0 and cluster.send(2, "GET", "/readyz")[0] == 200, 75
    ):
        raise ViolationError(
            f"75 s after all rows were deleted, {count_segments()} of {segment_count} segments "
            f"remain and n2 has {shutil.disk_usage(directory).free} free bytes; "
            f"/readyz: {cluster.send(2, 'GET', '/readyz')}"
        )
    return "the segments were removed and n2 is ready"


run_scenario(run, lambda parser: parser.add_argument("--compact", action="store_true"))
