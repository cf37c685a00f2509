"""An upsert that is larger than `disk_reserve` arrives just after the disks have filled."""

import contextlib
import json
from pathlib import Path

import numpy as np

from support.client import Collection, encode_rows
from support.cluster import Cluster
from support.disks import fill_disk, mount_tmpfs
from support.known_issues import HAS_TRIGGER, expect_success, mark_known_issue
from support.waiting import wait_until

DIMENSION = 1024
DISK_SIZE = "400m"  # Large enough for a `disk_reserve` of the maximum size.
INITIAL_FREE_BYTES = 64 << 20
UPSERT_ROW_COUNT = 1536 if HAS_TRIGGER else 128  # 6 MiB or 0.5 MiB.


def try_upsert_while_disks_fill(collection: Collection, filler_paths: list[Path]) -> bool:
    """Fills the disks before the last byte. Returns false if the leader noticed that first."""
    for path in filler_paths:
        path.unlink(missing_ok=True)
        fill_disk(path, INITIAL_FREE_BYTES)
    collection.upsert(range(500), np.ones((500, DIMENSION)))
    rows = encode_rows(range(UPSERT_ROW_COUNT), np.ones((UPSERT_ROW_COUNT, DIMENSION)))
    body = json.dumps({"rows": rows}).encode()
    with contextlib.closing(collection.client.connect()) as connection:
        headers = {"Content-Length": str(len(body))}
        connection.request("POST", f"{collection.path}/upsert", body[:-1], headers)
        for path in filler_paths:
            fill_disk(path)
        connection.send(body[-1:])
        return connection.getresponse().status != 429


@mark_known_issue("A drop can fail on full disks", is_strict=False)
def test_collection_is_dropped_after_disks_fill_during_a_large_upsert(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    directories = [cluster.get_data_directory(node_id) for node_id in cluster.node_ids]
    with contextlib.ExitStack() as stack:
        for directory in directories:
            mount_tmpfs(directory, DISK_SIZE, stack)
        stack.enter_context(cluster)
        collection = cluster.get_collection("items")
        collection.create(DIMENSION)
        wait_until(
            lambda: all((directory / "disk_reserve").exists() for directory in directories),
            "each node has a disk_reserve",
        )
        filler_paths = [directory / "filler" for directory in directories]
        wait_until(
            lambda: try_upsert_while_disks_fill(collection, filler_paths),
            "the leader admits an upsert before it notices the full disks",
        )

        expect_success(lambda: collection.client.send("DELETE", collection.path), 15, (200, 404))
