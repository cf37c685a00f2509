"""A Python `upsert` of several requests fails while a segment has no live holder.

Trigger: five nodes; kill the two holders of a segment, at most one of which is a log replica. Then
upsert 10,001 rows (or about 4,000 of dimension 768).
Observed: 10,000 rows are written at once, but 10,001 rows fail after the retry timeout, because the
client first calls `describe`, whose exact row count needs the segments. The error also has
`outcome_unknown=True`, although no write was sent.
Expected: "with all of a segment's holders down, writes continue".
"""

import os
import signal
import time

import numpy as np
from client_harness import IS_CONTROL, FailureError, run_scenario

import sivf


def check_upsert(cluster):
    generator = np.random.default_rng(0)
    client = sivf.Client(cluster.endpoints)
    products = client.create_collection("products", 8, segment_rows=1000, auto_compaction=False)
    products.upsert(range(10_000), generator.random((10_000, 8)))
    products.compact()
    info = products.describe()
    holders = next(
        segment["node_ids"]
        for segment in info["segments"]
        if len(set(segment["node_ids"]) & set(info["log_node_ids"])) <= 1
    )
    for node_id in holders:
        os.kill(cluster.get_node_pids()[node_id], signal.SIGKILL)
    time.sleep(6)
    products.upsert(range(5000, 15_000), generator.random((10_000, 8)))
    row_count = 10_000 if IS_CONTROL else 10_001
    start_time = time.monotonic()
    try:
        products.upsert(range(row_count), generator.random((row_count, 8)))
    except sivf.SivfError as error:
        raise FailureError(
            f"an upsert of 10000 rows succeeded, but one of {row_count} failed after"
            f" {time.monotonic() - start_time:.0f} s with {error!r},"
            f" outcome_unknown={error.outcome_unknown}"
        ) from None
    return f"{row_count} rows were written while {holders} were down"


run_scenario(check_upsert, node_count=5)
