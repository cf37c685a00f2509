"""A collection cannot be dropped if its disks fill during a write of over 4 MiB.

Trigger: a foreign file fills all three disks just before the last byte of an upsert of 6 MiB
arrives. With --control, the upsert has 0.5 MiB. Needs permission to mount a tmpfs.
Observed: the upsert exceeds `disk_reserve` and blocks the log, so the drop fails.
Expected: "To free space, cancel jobs, drop a collection, or delete rows" (docs/storage.md).
"""

import argparse
import contextlib
import http.client
import json
import os
import shutil
from pathlib import Path

import numpy as np
from storage_cluster import (
    Cluster,
    ViolationError,
    encode_vector,
    require,
    run_scenario,
    wait_until,
)

DIMENSION = 1024
DISK_MIB = 400  # Large enough for a `disk_reserve` of the maximum size.
PATH = "/v1/collections/items"


def fill_disk(directory: Path, free_bytes: int) -> None:
    with (directory / "filler").open("ab") as file:
        while (byte_count := shutil.disk_usage(directory).free - free_bytes) > 0:
            with contextlib.suppress(OSError):  # The node may have allocated a block meanwhile.
                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, byte_count)


def run(cluster: Cluster, arguments: argparse.Namespace) -> str:
    directories = [cluster.get_data_directory(node_index) for node_index in range(3)]
    for node_index in range(3):
        cluster.mount_small_disk(node_index, DISK_MIB)
    cluster.start(3)
    cluster.call(0, "PUT", PATH, {"dimension": DIMENSION})
    cluster.upsert_rows(0, "items", range(500), np.ones((500, DIMENSION)))
    require(
        wait_until(lambda: all((path / "disk_reserve").exists() for path in directories), 30),
        "a node has no disk_reserve after 30 s",
    )
    for directory in directories:
        fill_disk(directory, free_bytes=64 << 20)

    vector = encode_vector(np.ones(DIMENSION))
    row_count = 128 if arguments.control else 1536
    body = json.dumps({"rows": [{"id": i, "vector": vector} for i in range(row_count)]}).encode()
    connection = http.client.HTTPConnection("127.0.0.1", cluster.get_http_port(0), timeout=70)
    connection.request("POST", PATH + "/upsert", body[:-1], {"Content-Length": str(len(body))})
    for directory in directories:
        fill_disk(directory, free_bytes=0)
    connection.send(body[-1:])
    upsert_status = connection.getresponse().status
    require(upsert_status != 429, "the leader noticed the full disks before the upsert")

    responses = []

    def drop_collection() -> bool:
        responses.append(cluster.send(0, "DELETE", PATH))
        return responses[-1][0] in (200, 404)

    if not wait_until(drop_collection, 15):
        raise ViolationError(
            f"the upsert got {upsert_status}, and the drop failed for 15 s: {responses[-1]}"
        )
    return f"the upsert got {upsert_status}, and the collection was dropped"


run_scenario(run)
