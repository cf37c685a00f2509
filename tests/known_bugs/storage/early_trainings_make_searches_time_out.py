"""After early trainings, the calibrations of small collections make searches time out (P130).

Trigger: with --memory-budget-mib 512, 70 collections get 3,000 rows of dimension 512, so most are
trained early. They then get 3 upserts per second in total. --control uses a budget of 4,096 MiB.
Observed: unpaced calibrations occupy the query threads, and a lone client's searches get 504.
Expected: as without early trainings, each search finishes within the default timeout.
"""

import collections
import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from storage_cluster import ViolationError, encode_vector, require, run_scenario, wait_until

DIMENSION = 512
COLLECTION_COUNT = 70
DURATION_S = 50
PATHS = [f"/v1/collections/tenant{index}" for index in range(COLLECTION_COUNT)]


def measure_query_cpu_s(cluster):
    return sum(
        int((thread / "schedstat").read_text().split()[0]) / 1e9
        for node_index in range(3)
        for thread in Path(f"/proc/{cluster.processes[f'n{node_index}'].pid}/task").iterdir()
        if (thread / "comm").read_text().startswith("sivf-query")
    )


def run(cluster, arguments):
    vectors = np.random.default_rng(1).standard_normal((3000, DIMENSION), np.float32)
    rows = [{"id": index, "vector": encode_vector(vector)} for index, vector in enumerate(vectors)]
    load_body = json.dumps({"rows": rows}).encode()
    update_body = json.dumps({"rows": rows[:400]}).encode()
    cluster.start(3, ["--memory-budget-mib", "4096" if arguments.control else "512"])

    def load_collection(path):
        cluster.call(0, "PUT", path, {"dimension": DIMENSION})
        return wait_until(
            lambda: cluster.send(0, "POST", path + "/upsert", load_body)[0] == 200, 60
        )

    require(all(map(load_collection, PATHS)), "an upsert was refused for 60 s")
    deadline = time.monotonic() + DURATION_S
    start_cpu_s = measure_query_cpu_s(cluster)

    def send_requests(suffix, body, interval_s):
        status_counts = collections.Counter()
        for index, path in enumerate(itertools.cycle(PATHS)):
            if time.monotonic() >= deadline:
                break
            status_counts[cluster.send(index % 3, "POST", path + suffix, body)[0]] += 1
            time.sleep(interval_s)
        return status_counts

    with ThreadPoolExecutor(1) as pool:
        pool.submit(send_requests, "/upsert", update_body, 0.3)
        status_counts = send_requests("/search", {"vector": rows[5]["vector"], "k": 1}, 0.03)
    summary = (
        f"searches by status: {dict(status_counts)}; the query threads used "
        f"{measure_query_cpu_s(cluster) - start_cpu_s:.0f} CPU seconds in {DURATION_S} s"
    )
    if status_counts[504] > 0:
        raise ViolationError(summary)
    return summary


run_scenario(run)
