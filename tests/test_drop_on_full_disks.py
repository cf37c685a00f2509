"""An upsert that is larger than `disk_reserve` arrives just after the disks have filled."""

import contextlib
import json
from pathlib import Path

import numpy as np
import pytest

from support.client import encode_rows
from support.cluster import Cluster
from support.disks import fill_disk, mount_tmpfs
from support.waiting import wait_until

DIMENSION = 1024
DISK_SIZE = "400m"  # Large enough for a `disk_reserve` of the maximum size.
INITIAL_FREE_BYTES = 64 << 20
UPSERT_ROW_COUNT = 1536  # 6 MiB


def try_upsert_while_disks_fill(cluster: Cluster, filler_paths: list[Path]) -> bool:
    """Fills the disks before the last byte. Returns false if the leader noticed that first."""
    collection = cluster.get_collection("items")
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
        is_refused = connection.getresponse().status == 429
    # An admitted upsert is refused too, once a new leader has replaced its entry.
    logs = map(cluster.read_log, cluster.node_ids)
    return not is_refused or any("space for the uncommitted entries" in log for log in logs)


@pytest.mark.release_only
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
            lambda: try_upsert_while_disks_fill(cluster, filler_paths),
            "the leader admits an upsert before it notices the full disks",
        )

        wait_until(
            lambda: collection.client.send("DELETE", collection.path).status in (200, 404),
            "the collection is dropped",
        )
