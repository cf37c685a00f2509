"""Measures the latency of searches while a local cluster rebuilds a lost node's data.

Run with PYTHONPATH=tests. Searches have a fixed rate, and their latency counts from the scheduled
time. Prints one table row per phase.
"""

import argparse
import itertools
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from support.client import Collection, encode_vector
from support.cluster import Cluster
from support.datasets import generate_clustered
from support.waiting import wait_until
from support.workload import import_vectors

DIMENSION = 128
CLUSTER_SIZE = 3
LOST_NODE_ID = "n2"
PHASE_DURATION_S = 15


def send_queries(
    collection: Collection, query_rate: float, is_stopped: threading.Event
) -> list[tuple[float, float]]:
    """Returns the scheduled time and the latency of each search."""
    queries = itertools.cycle(map(encode_vector, generate_clustered(10_000, DIMENSION, seed=1)))
    samples, start = [], time.monotonic()
    while not is_stopped.wait(start - time.monotonic()):
        response = collection.send("search", vector=next(queries), k=50)
        if response.status != 200:
            raise RuntimeError(f"status {response.status}: {response.content!r}")
        samples.append((start, time.monotonic() - start))
        start += 1 / query_rate
    return samples


def lose_node(cluster: Cluster, collection: Collection) -> dict[str, float]:
    """Returns the start time of each phase."""
    start_times = {"All nodes": time.monotonic()}
    time.sleep(PHASE_DURATION_S)
    log_sizes = {node_id: len(cluster.read_log(node_id)) for node_id in cluster.node_ids}
    start_times["One node down"] = time.monotonic()
    cluster.kill(LOST_NODE_ID)
    wait_until(
        lambda: any(
            "changing the holders" in cluster.read_log(node_id)[size:]
            for node_id, size in log_sizes.items()
        ),
        "the repair starts",
    )
    start_times["Repair"] = time.monotonic()
    wait_until(
        lambda: all(LOST_NODE_ID not in s["node_ids"] for s in collection.describe()["segments"]),
        "the repair ends",
    )
    start_times["Repaired"] = time.monotonic()
    time.sleep(PHASE_DURATION_S)
    return start_times


def measure_phases(cluster: Cluster, row_count: int, query_rate: int) -> None:
    collections = [cluster.get_collection("items", node_id) for node_id in ("n0", "n1")]
    collections[0].create(DIMENSION, auto_compaction=False)
    import_vectors(collections[0], generate_clustered(row_count, DIMENSION, seed=0))
    collections[0].post("compact", full=True)
    is_stopped = threading.Event()
    with ThreadPoolExecutor(len(collections)) as executor:
        futures = [
            executor.submit(send_queries, collection, query_rate / len(collections), is_stopped)
            for collection in collections
        ]
        try:
            time.sleep(2 * PHASE_DURATION_S)  # The compaction's inputs are removed meanwhile.
            start_times = lose_node(cluster, collections[0])
        finally:
            is_stopped.set()
        times, latencies = np.concatenate([future.result() for future in futures]).T

    lost_paths = cluster.get_data_directory(LOST_NODE_ID).glob("files/*/*.segment")
    print(f"{LOST_NODE_ID} held {sum(path.stat().st_size for path in lost_paths) / 1e6:,.0f} MB")
    print("| Phase | Seconds | p50, ms | p99, ms | Maximum, ms |\n|---|---|---|---|---|")
    intervals = itertools.pairwise([*start_times.values(), times.max()])
    for name, (start, end) in zip(start_times, intervals, strict=True):
        percentiles = np.percentile(latencies[(times >= start) & (times < end)], [50, 99, 100])
        cells = (f"{value:.1f}" for value in [end - start, *1000 * percentiles])
        print(f"| {name} | {' | '.join(cells)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--query-rate", type=int, default=300, help="queries per second")
    arguments = parser.parse_args()
    serve_arguments = ["--repair-delay-s", PHASE_DURATION_S]
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory, "cluster"), CLUSTER_SIZE, serve_arguments) as cluster,
    ):
        measure_phases(cluster, arguments.rows, arguments.query_rate)


if __name__ == "__main__":
    main()
