"""The tails of untrained collections grow beyond the whole memory budget.

Trigger: with --memory-budget-mib 512, 80 collections get 7.3 MiB of vectors each, which is too
little for a first training. With --control, one collection gets all these rows.
Observed: no upsert is refused, and every node holds 586 MiB of tails.
Expected: flushes or 429 keep the tails within twice their limit of 192 MiB (docs/overload.md).
"""

import argparse
import re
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

DIMENSION = 768
BATCH_COUNT = 80
BATCH_ROW_COUNT = 2500
BUDGET_MIB = 512
MAX_TAIL_MIB = 2 * 192


def measure_tail_mib(cluster: Cluster) -> float:
    metrics = cluster.call(0, "GET", "/metrics")
    row_counts = re.findall(r"^sivf_collection_tail_rows\{.*\} (\S+)$", metrics, re.MULTILINE)
    require(row_counts, "/metrics lacks sivf_collection_tail_rows")
    return sum(map(float, row_counts)) * DIMENSION * 4 / (1 << 20)


def measure_resident_mib(cluster: Cluster) -> int:
    status = Path(f"/proc/{cluster.processes['n0'].pid}/status").read_text()
    return int(status.partition("RssAnon:")[2].split()[0]) >> 10


def run(cluster: Cluster, arguments: argparse.Namespace) -> str:
    vectors = np.random.default_rng(1).standard_normal((BATCH_ROW_COUNT, DIMENSION), np.float32)
    encoded_vectors = [encode_vector(vector) for vector in vectors]
    cluster.start(3, ["--memory-budget-mib", str(BUDGET_MIB)])
    refused_count = 0
    for index in range(BATCH_COUNT):
        path = f"/v1/collections/items{0 if arguments.control else index}"
        if index == 0 or not arguments.control:
            cluster.call(0, "PUT", path, {"dimension": DIMENSION})
        rows = [
            {"id": row_id, "vector": vector}
            for row_id, vector in enumerate(encoded_vectors, index * BATCH_ROW_COUNT)
        ]
        status, response = cluster.send(0, "POST", path + "/upsert", {"rows": rows})
        require(status in (200, 429), f"an upsert returned {status}: {response}")
        refused_count += status == 429

    is_bounded = wait_until(lambda: measure_tail_mib(cluster) <= MAX_TAIL_MIB, 15, interval_s=1)
    summary = (
        f"{refused_count} of {BATCH_COUNT} upserts got 429; with a budget of {BUDGET_MIB} MiB, n0 "
        f"has {measure_tail_mib(cluster):.0f} MiB of tails and uses "
        f"{measure_resident_mib(cluster)} MiB"
    )
    if not is_bounded:
        raise ViolationError(summary)
    return summary


run_scenario(run)
