"""Overwriting 61 MB of rows takes a multiple of --memory-budget-mib.

Trigger: three nodes run with --memory-budget-mib 1024. Four clients overwrite the same 20,000 rows
of dimension 768 for up to 40 s, 500 rows per request, and honor 429.
Observed: the peak RSS of each node exceeds the budget, so a cgroup of that size would kill it.
Expected: the peak RSS stays within the budget, if need be by refusing writes with 429. The load
stops once a node exceeds 2,500 MiB. With --control, each row is written once.
"""

import base64
import json
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from known_bug_support import Cluster, ViolationError, run_script

BUDGET_MIB = 1024


def check(directory, options):
    cluster = Cluster(directory, arguments=["--memory-budget-mib", BUDGET_MIB]).start_all()
    cluster.call("n0", "PUT", "items", {"dimension": 768})
    vectors = np.random.default_rng(1).normal(size=(20_000, 768)).astype("<f4")
    rows = [
        {"id": i, "vector": base64.b64encode(v.tobytes()).decode()} for i, v in enumerate(vectors)
    ]
    bodies = [json.dumps({"rows": rows[i : i + 500]}).encode() for i in range(0, len(rows), 500)]

    def get_peak_sizes_mib():
        texts = [
            Path(f"/proc/{cluster.processes[n].pid}/status").read_text() for n in cluster.node_ids
        ]
        return [int(re.search(r"VmHWM:\s*(\d+)", text)[1]) // 1024 for text in texts]

    def write_rows(client_index):
        write_count = 0
        while time.monotonic() < deadline and max(get_peak_sizes_mib()) < 2500:
            for body in bodies[client_index::4]:
                cluster.call(f"n{client_index % 3}", "POST", "items/upsert", body)
                write_count += 1
            if options.control:
                time.sleep(15)
                break
        return write_count

    deadline = time.monotonic() + 40
    with ThreadPoolExecutor(4) as executor:
        write_count = sum(executor.map(write_rows, range(4)))
    sizes = get_peak_sizes_mib()
    summary = (
        f"peak RSS {sizes} MiB with a budget of {BUDGET_MIB}, after {write_count} upserts of 1.5 MB"
    )
    if max(sizes) > BUDGET_MIB:
        raise ViolationError(summary)
    return summary


run_script(check)
